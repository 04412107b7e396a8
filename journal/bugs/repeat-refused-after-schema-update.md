# A repeated batch was refused after an update of the batch schema

- **Found by** the independent test of the core.
- **Showed as** `InvalidInputError` for the repeat of a committed batch. A producer that then submits those rows in the new form trains on them twice.
- **Cause:** the API validated the batch before the sequence number and the digest were compared.
- **Fix:** an invalid batch with an accepted sequence number is treated as a repeat. If its digest differs, it gets the validation error.
- **First version:** the independent test of the fix got step 0 for a malformed batch with an inherited number, whose digest is not compared.
  Such a batch gets the validation error again.
- **Tests:** `test_repeat_of_a_batch_gets_its_step_after_an_update_of_the_schema`, `test_invalid_batch_with_an_inherited_sequence_number_is_refused`.
- **Cost:** the refusal of an invalid batch needs a confirmed term, so it waits during an outage of the store.
