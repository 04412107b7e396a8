# Holders renewed a cut-off coordinator's lease

- **Found by** the review of revocations.
- **Showed as** the log, 45 s after `revoke`, from a follower that was cut off with most holders.
- **Cause:** a revocation needs no majority of the members, so hearing them proves nothing.
- **Fix:** only a leader or a majority of coordinators renews the lease, and not with heartbeats from before a pause.
- **Cost:** a lone coordinator that does not lead stops serving after 20 s.
- **Test:** `test_follower_cut_off_with_holders_serves_no_revoked_operator`.
