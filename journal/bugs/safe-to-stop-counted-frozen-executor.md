# `safe-to-stop` counted a holder whose executor was frozen

- **Found by** the independent test of the readiness probe.
- **Showed as** no commit for 20.1 s after an approved stop in an idle job.
- **Cause:** the probe tested the disk and the links. An idle executor gets no call, so nothing tested it.
- **Fix:** a probe passes only once the executor has a state and has answered a call after the request. An idle one gets a ping. The watchdog ends a ping that hangs, and a failed ping reloads the state without counting as a failed step. A running call counts while it is shorter than the last step's compute, or slow on every holder, so that long calls and a hanging batch block no drain.
- **Test:** `test_approved_stop_beside_an_idle_executor_causes_no_stall`, `test_idle_executor_that_has_exited_is_restarted_by_the_probe`. On real processes, `safe-to-stop` refused after `SIGSTOP` of an executor, and approved 21 s later, after that executor's restart.
- **Failed attempt:** a new method `ping` ended an executor whose `python` had release `5548648`, as the independent test showed. The ping is now a request that every release rejects in a reply.
- **Cost:** one call for each probe of an idle member.
