# The leader kept every refused upload in memory

- **Found by** an independent test at the system's limits.
- **Showed as** 9 GB more in 27 s, with a full queue and four retrying producers.
- **Cause:** `await_callback` raised an error that its own frame and future referred to. The cycle kept the traceback's frames, and so the body, until the collection each minute.
- **Fix:** it drops those references, and the traceback that the error had from the coordinator. Every request waits through this function.
- **Test:** `test_refused_body_is_in_no_reference_cycle`.
- **Cost:** none. A retry still uploads its whole batch before it is refused.
