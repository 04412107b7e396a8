# Where a node listens

A node bound whatever its own resolver gave for its name, and Debian gives 127.0.1.1. Binding the resolved addresses
unless they are loopback would still fail in silence where a machine and its peers resolve a name differently. So a DNS
name now means all interfaces, with no lookup. Two nodes on one machine with two names and one port now conflict,
but with an error. etcd keeps binding a literal address, since `init` cannot know whether a machine is behind NAT, and
the alternative opens etcd on every interface of every fleet.

## Slow name servers

A node that connects to a DNS name tries all its addresses. If the lookup takes over 0.25 s, it uses the name's last result,
and closes that connection if the lookup then gives another.
