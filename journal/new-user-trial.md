# A new user's trial

A language model that had written none of livestage did this trial, and no person took part. It followed the
README and `docs/` of commit bdbb0ab, and opened the source only to fix problems and to write the formats page.
Each figure is from one run.

## Installing

On a shared 32-core AMD EPYC host with a load average of 25 to 55, and fast downloads:

| Method | Cores | Install | `livestage demo` |
|---|---|---|---|
| A wheel, in a new environment outside the checkout | 4 | 25 s to build, 84 s to install | Passed in 58 s |
| `pip install git+file://...` | 4 | 90 s | Passed in 58 s |
| `make demo` in a new clone | 2 | 98 s | Passed in 59 s |

## A fleet

Eleven one-core virtual machines: an operator's host, three coordinators with etcd, and seven workers, addressed
by host name and started by hand. The systemd units and the dashboard were not part of the trial. The model was
a new package: a two-stage regressor with batch normalization, dropout, SGD with momentum and a cosine schedule,
with three holders per stage and 1.1 MB of state. `check` and `init` ran on a twelfth machine. The feed followed a
file that grew by 64 rows a second, with a title, semicolons and decimal commas.

| Step | Result |
|---|---|
| `check`, `init`, start, feed | Worked at the first attempt |
| Drain: dry run, cancel, two of a stage's three holders; uncordon; SIGTERM | As documented. A dry run of five workers exited with 3 and named the stages at risk |
| Pause, learning rate, resume | All three are in the log at step 133 |
| Power loss on a holder, then on the leader | Training continued |
| `export`; `export --every 2 --keep 2` | The export loaded into the unsplit model. Two snapshots were kept, and the schedule outlasted both halts |
| `model_error` runbook | `status` showed the traceback, and `skip-step` continued |
| `stage_lost` runbook, with all of a stage's disks erased | `recover --from-snapshot` took 8.7 s |
| The feed killed and restarted | 22,661 rows gave 1,416 batches of 16, with 5 rows waiting |
| `log copy`, `log verify`, `replay` of 1,193 steps | The same SHA-256 as the export, in 17 s |
| A successor job on the same machines | Failed at `recover`. After the fix, its 23 tensors at step 0 equaled the export's, and it trained |

On one host, the forecaster also trained five steps on each of the Milan, CESNET and NAB data sets, with no CSV option.

## What went wrong

| Problem | Change |
|---|---|
| `recover` read a successor's `initial_snapshot` at its path on the host that ran `init`. Every test had used one file system | It downloads the coordinators' copy |
| No page gave the steps of a successor job. Queued batches stay behind, and the new job's feed would repeat the old rows | A procedure in Operations |
| The holder target fell with the fleet, so `status` said "the target is 2" for a job with three holders, and the low-redundancy alert could not fire after an even loss of servers | `status` gives the job's setting and the workers that it needs. A new metric and alert compare the two |
| With a coordinator down, `log verify` printed nothing for 25 s, when the trial stopped it | It waits 5 s for each coordinator, and has `--timeout` |
| `status` counted live coordinators, but did not name the missing one | It is listed as offline |
| During `stage_lost`, `status` showed migrations with "0.0 MB left" | They say that there is no holder to copy from |
| `check` estimated 1.9 TB of disk writes a day for the small example, because it assumes 8 ms steps back to back. The manual suggested a default of 2 s | The report and the manual state the assumption |
| `cluster up` suggested `export --output`, which does not exist, and the README linked to missing pages | Both were corrected. A test now checks the manual's links, command lines and format versions |
| The manual had no install commands for a fleet, and no section on `export` | Added |
| A permanent server that registered last stayed a spare | Documented: it displaces no holder |
