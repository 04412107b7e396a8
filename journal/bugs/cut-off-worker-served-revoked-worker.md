# A worker without a leader served a revoked worker

- **Found by** the review of revocations.
- **Showed as** a step record, 45 s after `revoke`.
- **Cause:** only the leader's views carry a revocation, and a worker served without them indefinitely.
- **Fix:** a worker serves data for 20 s after a view that shows a current leader. In an idle job it asks for one every 10 s.
- **Cost:** an export or a copy stalls once no coordinator has led for 20 s.
- **Test:** `test_worker_without_leader_serves_no_revoked_worker`.
