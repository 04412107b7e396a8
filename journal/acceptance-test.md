# One acceptance test

`check`, `init`, `cluster up` and `update` compared at most one forward pass with the unsplit module. Each wrong gradient or update that
a tester found would have needed a guard of its own. All four now train the stages and the unsplit model for three steps.

| Problem | Choice | Rejected by reasoning, not measured |
|---|---|---|
| Adam turns the rounding error of a zero gradient into a full update | The unsplit model continues with the stages' gradients and weights, after comparing them | A loose tolerance, which hides real errors |
| Each stage has its own seed | One PyTorch stream for both runs; other generators restart around each module | Constant draws, which hide noise that `checkpoint` recomputes wrongly |
| The unsplit model may not fit in memory | Up to 1 GiB of state. Above it, the output comparison and the guards remain, so none was removed | File-backed weights, which need the job's size on disk several times |

A wrong call in the reference first showed only as the warning that the unsplit model fails, so a test asserts that warning's absence.
