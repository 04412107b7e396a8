# The limits of access control that remain

The trust model is that of [the guarantees](../docs/guarantees.md): a key's holder fails, but does not lie. A theft is answered by a revocation or a renewal, and the question there is
whether the key really ends. Each limit below has no fix, or none that changes an outcome under that model. These are arguments, and nothing here was measured.

## A token joins any number of workers, and takes the names of offline ones

A server whose disk was erased has only its name and the token, which all nodes of a DaemonSet share. It must get its name back with no operator, every night, and a new node must get a new name.
Any other holder of the token sends the same request, so the leader cannot admit one and refuse the other. A list of names, or a count, admits the thief to each free entry, and every reclaim
frees many. Two are enough for a wrong result. Only a secret for each server tells them apart, and that is the fleet file.

Two honest servers with one name are the same case: to the leader, the first is a disk that was lost. A live name is refused. An offline one loses its key but not its data, and joins again once the other stops.

## A producer can make the leader give way

P4 requires that of a leader which a producer cannot reach. A producer that is cut off from the leader, and one that only declines to contact it, cause the same messages at every coordinator.
So a rule that ignores the second ignores the first. A handover is an ordinary election, which loses no batch, and its timeout doubles up to 15 s while it repeats.
A lying producer needs none of this to stop training: it can fill the queue. The event names it, unless it only reports the leader as unreachable, and `revoke` ends it.

## An operator runs any installed program with `update`

Selecting the code that workers run is the purpose of `update`, so no honest operator is refused a path, and a path that is no interpreter fails the update's check.
Against a lying one, a list of interpreters is no boundary: `model` names any installed module, whose import runs before its class is checked, and `options` reach that code.
A list of both would have to change on every worker for each new version, and an empty default would refuse the manual's upgrade.
The boundary that holds is the worker's account, which the shipped unit and DaemonSet confine.

## XXH3 allows crafted collisions

A collision matters only if someone supplies a second value for a digest. Only workers and coordinators supply states and tensors, and they do not lie. For random damage, 128 bits of XXH3 serve as well as BLAKE3.
A producer chooses batches, and those have BLAKE3. A crafted batch gives every honest holder the same result, so there is no second value.
Two lying workers need no collision, since they vote for any digest. Released logs contain the XXH3 digests, and must replay.

## Disks and backups are not encrypted

A node must restart unattended, while every other node is down, and replay its checkpoint. All that it needs to decrypt is then on its own host, where a thief of the disk finds it too,
unless the host has a hardware key. That is disk encryption. Against the host's owner, the weights are in memory anyway.
For a backup, a key in the fleet's directory would protect against the storage's owner, whom the model trusts. It would also make `restore --log-only` need that directory.

## A stolen coordinator key works until the third `renew`

`revoke` ends its certificate at once, and the removal ends its etcd keys. What remains is `issuer.key`, which certifies workers and tokens, and a stolen authority.

- A certificate that a thief signs with the authority equals a genuine one, so only dropping the authority ends it. A node can drop it only once its peers have new certificates (run 2), which they can present only
  once it trusts the new authority (run 1). Three copies are thus the least without an outage, and nothing makes the operator wait between them.
- The same holds for an issuer and the joined workers that it has certified. A list in the store cannot separate them from a thief's, who could write the store.
  Refusing the issuer at once is possible, but is a crash of all those workers together, which can lose every stage.

etcd revokes only by serial number. If an earlier release recorded none and the certificate is gone, no entry can name that key, and only the renewal ends it.
