# The leader kept the body of every retry

- **Found by** the independent test of coordinators.
- **Showed as** 923 MiB of growth in 80 s, while one producer repeated a batch without a majority.
- **Cause:** the callback of each repeated request held its body, in case every coordinator had lost the batch.
- **Fix:** the body replaces a lost batch on arrival. A batch keeps its four newest requests and refuses older ones, which also filled the limit on waiting requests.
- **Test:** `test_memory_of_repeated_submissions`.
- **Cost:** none measured.
