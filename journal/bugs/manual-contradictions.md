# The manual contradicted itself

- **Found by** the review of the promises at 5548648, which listed 14 contradictions.
- **Fixed:** eleven, by a fix of the product or by a correction of the page that was wrong. They concerned successors, updates, repeated requests and batches,
  shards, ports, skips, the loss of the store, unportable operators, cut etcd links and the requirements.
- **Alerts:** the rules were wrong. See [conditions without an alert](conditions-without-alerts.md).
- **Time:** the guarantees say that only P4 depends on time, but a holder that is silent for 3 s no longer counts as P1's survivor. Both hold: no delay makes
  a step commit with one copy, or on stale state, but timeouts decide who is a holder. The introduction now names the three promises whose terms a timeout decides. No promise changed.
- **Versions:** an update can change PyTorch, but the package requires 2.13.0. `build_revised_manifest` takes the new environment's fingerprint and compares no version,
  so the limit is the numerics profile's. The page on updates now says so. No update to another PyTorch version was run, since the profile supports only one.
