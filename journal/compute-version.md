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
