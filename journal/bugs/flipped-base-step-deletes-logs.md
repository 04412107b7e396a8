# One flipped bit in a base snapshot deleted two logs

- **Found by** the independent test of the core.
- **Showed as** a coordinator with an empty disk that started its log beyond the head, after which the damaged one copied that file and deleted its segments.
- **Cause:** no checksum covers a snapshot's step, and a peer's file was published without a comparison with the log.
- **Fix:** a copy is published only if its step and digests match the commit record, from this coordinator's log or else a peer's.
- **Test:** `test_copy_with_a_wrong_step_is_never_published`.
- **Cost:** one more read of up to 8 MB for each copy.
