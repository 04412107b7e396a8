# Each read of a wide table cost the square of its 32-bit counters

- **Found by** the independent test of the clients.
- **Showed as** 62 s of CPU time for one new row of 3,840 columns named like `sw1_p2_ifInOctets`, on a loaded host. 5548648 took 2.2 s, and the same table with `ifHCInOctets` 2.3 s. A feed with a shorter poll interval reads several polls at once, and its batches are that late.
- **Cause:** in each read, `_check_hidden_wraps` called `get_evidence_kind` for every pair of a counter that is not named as 64-bit and any counter. Each call built a regular expression.
- **Fix:** `EvidenceIndex` indexes the counters by prefix and suffix once for each read.
- **Test:** `test_cost_of_a_read_is_linear_in_the_number_of_counters`. `test_index_finds_the_evidence_of_all_pairs` shows that the results are the same.
