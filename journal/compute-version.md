# Changing computed bits without losing a job

Many fixes of wrong results change a step's bits. A holder that restarts repeats its committed steps, and so does a replay. An unmarked
change of one kernel had already [lost jobs at an upgrade](bugs/upgrade-loses-convolution-stage.md).

| Option | Why not, or why |
|---|---|
| A new numerics profile or `executor` probe | Workers would refuse every existing job |
| A field of the step's plan | Several fixes change the build and the layout of the image, which one executor cannot switch between steps. Nodes of `5548648` also reject an unknown field of a plan |
| **A job key, which a revision adds** | An executor is built for one revision. The log, the holders' trials and replay already handle revisions |

The leader adds that revision itself, because a wrong result must not wait for an operator. It waits until every registered node has reported
the version, since an older one cannot decode the key. An absent server therefore delays it, and `livestage update` applies it regardless.
The cost is one update's trial: a second executor on each holder until the revision's first step.

## The versions that each release wrote

| Release | Metadata store | Feed's read log | Wire protocol |
|---|---|---|---|
| `88917a0` (0.1) | 1 | 1 | 1 |
| `ac6e081` | 2 | 2 | 2 |
| `5548648` | 3 | 3 | 3 |
| `4c704af5` | 3 | 5 | 3 |

The job key `compute_version` names the executor's rules. Every new job and revision has version 3. The steps of version 2, and those without a version, keep the
results of earlier releases, including the wrong ones. No such step runs after [the upgrade](../docs/updates.md#upgrade-from-an-earlier-release), except to repeat it. The releases without a version differ in the rounding of
convolutions and in the seeds of a build, and the log does not name them. So a replay or a restarted holder runs such a step as
each of them did, until the digests match.
