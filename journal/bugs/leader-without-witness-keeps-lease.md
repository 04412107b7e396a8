# A leader that no worker heard kept its lease

- **Found by** the independent test of coordinators.
- **Showed as** over 60 s without a commit, after the leader crashed and its successor had lost its links to the workers.
- **Cause:** with one coordinator down, a write needs a worker's witness. The rule for an isolated leader ran only after the first write of a term, and not while a registration waited for a write.
- **Fix:** a leader releases its term if a write has waited 3.5 s for a witness while a peer hears more workers, or 10.5 s while a peer hears any. A first version yielded at most every 30 s, which made a repeated fault last 25 s.
- **Test:** `test_new_leader_without_worker_links`, `test_leader_yields_if_its_write_of_a_registration_gets_no_witness`.
- **Cost:** if one coordinator is down and no worker can write, the term changes every 10.5 s.
