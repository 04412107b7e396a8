# The old host of a moved node received its messages

- **Found by** the independent test of coordinators.
- **Showed as** 71 s without a commit with one of three coordinators down, after the old host of a moved one had booted.
- **Cause:** a node sent on the newest connection that had the peer's name.
- **Fix:** the handshake announces the process's address. If it differs from the expected one, or two processes have one name, the node dials the address and prefers the process that answers. Always refusing other connections was rejected: a peer can have another address behind a proxy.
- **Related:** with that alone, a moved worker still stalled commits on real processes: each new leader could register the old process, and coordinators, which had no address for it, answered either. They now use the stored address of a worker that they have heard from two. The other process's messages are dropped while the one at the address is heard.
- **Test:** `tests/transport/test_moved_nodes.py`, `test_follower_sends_to_the_registered_process_of_a_worker`.
- **Cost:** one field in the handshake, and one more connection to a node of an earlier release.
