# Stalls and loss spikes on the dashboard

An audit saw a 75 s stall drawn as 4.98 s: the chart divided the time between two points by their steps. The loss axis covered only
the means, so a spike left the chart. Beyond 4,096 steps, each point also sampled only its first 16 steps.

| Option | Result |
|---|---|
| The maximum of the sampled steps | Not built. After a day at 2 s a step, it sees one step in 16 |
| Read the whole log in one request | Not built. The leader's work for one request would grow with the job |
| Store summaries beside the log | Not built. A new stored format, for a display |
| Extend each cached point by 16 steps a request, and merge two points when the stride doubles | Chosen. A request reads at most 4,096 records, as before |

By calculation, a new leader completes a day's curve after 16 requests, and a week's after 128. The page asks once a second, and
meanwhile shows the share that was read, and "at least". In Chromium, a 7.5 s pause in 700 steps of a real cluster was drawn as 7.53 s.

`report.html` labeled goodput as "on time". Goodput counts the steps that commit before the scenario ends, so it is 100% after any
stop from which the job catches up. A count of late steps was tried, but a saturated feed keeps a queue, so its steps are always late. The
page now gives the longest stop, the number of stops and the longest wait.
