# The old host of a moved node received its messages

- **Found by** the independent test of coordinators.
- **Showed as** 71 s without a commit with one of three coordinators down, after the old host of a moved one had booted.
- **Cause:** a node sent on the newest connection that had the peer's name.
- **Fix:** the handshake announces the process's address. If it differs from the expected one, or two processes have one name, the node dials the address and prefers the process that answers. Refusing other connections was rejected: a peer can have another address behind a proxy.
- **Test:** `tests/transport/test_moved_nodes.py`.
- **Cost:** one field in the handshake, and one more connection to a node of an earlier release.
