# `check` refused a finite SGD model

- **Found by** the independent test of models.
- **How it showed.** `check` blamed the example batch for a non-finite value, although the job trained.
- **Cause.** It used a stage's outputs as their gradients, and SGD diverged.
- **Fix.** The substitute gradient has a norm of at most 0.001.
- **Test.** `test_check_accepts_a_finite_sgd_model`.
