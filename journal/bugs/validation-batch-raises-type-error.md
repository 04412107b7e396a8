# `validate_model` raised `TypeError` for a batch that is a list

- **Found by** the independent test of clients.
- **Showed as** a `TypeError` from `bytes`. An integer became that many zero bytes.
- **Cause:** the [check of `submit_batch`](client-raises-other-exceptions.md) was not shared with validations.
- **Fix:** both calls use `view_payload`, which raises `InvalidInputError`.
- **Test:** `test_validation_batch_of_another_type_raises_a_livestage_error`.
- **Cost:** none.
