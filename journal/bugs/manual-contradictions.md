# The manual contradicted itself (open)

- **Found by** the review of the promises at 5548648, which listed 14 contradictions.
- **Fixed:** eleven, by a fix of the product or by a correction of the page that was wrong. They concerned successors, updates, repeated requests and batches,
  shards, ports, skips, the loss of the store, unportable operators, cut etcd links and the requirements.
- **Open, alerts:** the manual says that alerts report the same conditions as `status`. A pause and the notice of an idle feed have no alert, which
  `test_each_lasting_condition_fires_an_alert_of_its_severity` asserts. `LivestageNonFiniteSteps` needs over three steps in 15 minutes, and `LivestageCorruption` has no condition.
- **Open, time:** the guarantees say that only P4 depends on time, but a holder that is silent for 3 s no longer counts as P1's survivor. P1 states that condition.
- **Open, versions:** an update can change PyTorch, but the package requires 2.13.0.
