# A revoked operator's tokens stayed valid

- **Found by** reading the manual.
- **Showed as** a join with the token of a revoked, reissued or removed operator, for up to ten years.
- **Cause:** only an event recorded who had requested a token.
- **Fix:** the token's certificate names the operator's key id and start time, and every entry that revokes that key also revokes the token. The revocation list gets no entry, and a restore cannot lose the link.
- **Test:** `test_operator_and_its_tokens_end_without_a_copied_file`.
- **Cost:** a DaemonSet needs a new token when its operator's key ends. Joined workers stay. Tokens of 0.5 name no operator, and end only by their own name, their expiry or a renewal.
