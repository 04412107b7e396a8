# Validation on a Kafka topic scored trained rows

- **Found by** an independent test of the clients.
- **Showed as** up to 240 of 240 held-out rows that had been trained on, and `--steps` feeds that could not resume.
- **Cause:** the rows were divided by their index in the order in which the brokers had answered.
- **Fix:** partitions are sorted, and each is divided by `--train-fraction`. So further records never move a trained row into the validation.
- **Test:** `test_training_and_validation_divide_each_partition` in `tests/feed/test_kafka.py`.
- **Cost:** `--steps` takes one partition after the other.
