# The leader with overlapped steps

## Problem

With `update_delay = 1`, two steps run while a third awaits its commit. The leader listed two steps, stored two spike baselines,
delayed a step by waiting after each commit, and had one number for both a step's period and its latency.

## Decisions

- **Views list `2 + update_delay` steps.** A value that a commit chooses, a spike limit or a [layout](shard-layouts.md), applies to the first step
  that was not listed before it. The store has one value for each step after the head, and the last also serves later steps. So a stored pair of
  baselines stays valid, and an update can change the depth without a migration.
- **A throttle paces the listing.** A step is listed one usual period plus the delay after its predecessor, and two steps stay in flight.
- **Timeouts derive from the latency,** since the first step after a fault overlaps nothing. The throttle and the status use the period.
  The leader does not see a step start, so it counts from the listing or from the commit two steps earlier, whichever is later.
  Under a backlog that gives two periods, which is an upper bound.

## Throttles that lost

For a period of 2 s, a latency of 3 s and a delay of 0.25 s. These follow from the rules; only the last was run, in `tests/coordinator/test_pipeline_depth.py`.

| Rule | Period | |
|---|---|---|
| Wait after each commit, with one step listed | 3.25 s | The smallest delay costs the whole overlap |
| The same, with two steps listed | 2 s | The delay has no effect until latency and delay exceed two periods |
| Delay the commit | 2 s | The pipeline absorbs it, and a long delay looks like a stuck step |
| Pace the listing | 2.25 s | |

While it paces, the leader measures the period with the delay in it. Using that as the usual period would add the delay again in
every step, so the throttle keeps the value from before its delay.

## Found on the way

An update that lowers the depth would let a learning-rate command take effect before an older, pending one. It now gets the older one's step.

A command during a halt does precede a pending one. It won only until it was committed and dropped from the settings, and then the older one
changed a listed step. Repeating the newer command at the older one's step put a command in the log that no reply names. Applying each
from the step of its reply let the older one undo the newer one for good. No rule keeps both the order and the older reply's step, unless
the newer command leaves the halted step alone, whose cause it may have to remove. So the older one now moves to the halted step, where the newer one replaces it.
