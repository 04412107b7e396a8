# Renewing certificates

## Problem

`init --reissue` refused coordinators, nothing replaced an authority, and a reissued key left the old one valid.
A stolen coordinator key, or the authority's tenth year, therefore ended the job.

## Options

| Option | Verdict |
|---|---|
| Sign the same keys again with later dates | One copy to each machine, but no help against theft |
| Revoke by serial number, through the metadata store | A thief with a coordinator's key can write that store, etcd does not read it, and a stolen authority issues new serial numbers |
| The leader sends new keys to the nodes | A stolen coordinator could then install its own authority everywhere |
| Cross-sign the new authority, to save one copy | Existing authorities have a path length of 0, and an expired one can vouch for nothing |
| Trust both authorities, switch certificates, remove the old authority (chosen) | Three copies, and one procedure for expiry and for every stolen key |

Only the last was built.

- **Reloading.** Python cannot remove an authority from an `SSLContext`, and aiohttp and urllib3 keep the context
  that they were given. `TlsContext` delegates each new connection to an inner context, and replaces that when the
  files change. Restarting each worker three times would have been 720 drains.
- **Checking a step.** Starting a step early locks nodes out. The command therefore connects to every server with a
  certificate of the new authority, and in the last step with one of the old. That tests the running process, which
  matters for etcd: its source loads the key for each handshake, but the authorities only at start.
- **Open connections** close when their peer's issuer is removed, since a thief could keep one open for ever.
- **Expiry.** A certificate used to be valid ten years from its own issue, which was untrue past its authority's end.
  Now all end with the authority, so one date on a coordinator describes the fleet.

## Measurements

| Run | Result |
|---|---|
| `tests/provisioning/test_renewal_under_load.py`: 0.2 s steps, six etcd restarts | Longest stall 0.30 s in 151 steps, and the replay matches |
| A fleet that `88917a0` created and trained, then upgraded and renewed | Longest time from submission to commit 0.32 s in 179 steps |

## Validity, and how a revocation spreads

Connections between nodes check only the expiry, so a worker whose clock is behind can still join. The HTTP API and etcd
also check the start of the validity, which is a day before the issue.

The name goes into the metadata store, and onto each worker's disk. Every node then closes that
name's connections, ends its open requests and refuses new ones. A node that has heard no leader for 20 s, and a coordinator
that has heard no majority either, serves nobody: no state, log, snapshot, manifest, commits, events or validation results.
`revoke` returns once every coordinator and every member of a stage has the name, or after 25 s if one does not answer. A
restarted node serves no batch and no state until it has the list. `livestage start`, `history show` and `history choose` work
without a leader. The lists on that coordinator's disk and of the workers that it hears apply to them, so a restored disk undoes no revocation.
