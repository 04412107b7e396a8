# An unportable operator in a rare branch committed

- **Found by** a review of the manual's stated limits.
- **Showed as** a step that ran `svdvals`, `solve` or `embedding_bag` with no error, as did an optimizer that decomposes a matrix in its fifth step. Another CPU need not replay those bits.
- **Cause:** only the example batch was audited.
- **Fix:** every new step [records such operators](../model-contract.md#unportable-operators-in-every-step), and halts before it commits. A replay and a holder's repeat of a committed step are not checked.
- **Test:** `tests/compute/test_operator_guard.py`.
- **Cost:** up to 1.5% of a step. A running job also halts if it only logs such an operator's result.
- **Open:** NumPy calls, and 16-bit, complex or sparse products in a rare branch. Both have expected failures in that file.
