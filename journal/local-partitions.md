# Cutting a local node off without privileges

**Decision.** The nodes of a local cluster advertise the ports of a relay, which identifies each dialer by its socket's inode and withholds the bytes of a cut link. It needs no root, and no code in the nodes.

## Problem

`cluster isolate` must cut a node off from other nodes while clients still reach it. The cut has to be made outside the node, or the test would exercise a test switch instead of timeouts. The tests run without root.

## Options

| Option | Outcome |
| --- | --- |
| nftables or network namespaces | Real packet loss, but needs root. |
| A drop filter attached to the node's sockets through `pidfd_getfd` | No relay in the data path, but it needs ptrace rights, which many distributions deny between unrelated processes. |
| Nodes dial through a SOCKS proxy and identify themselves | etcd's transport bypasses proxies for loopback addresses, so coordinators could not be cut. |
| Nodes advertise a relay's port, and the relay identifies the dialer by its socket's inode | Chosen. It works for etcd and under TLS, and nodes need no code for it. |

None of the rejected options was built; the outcomes are from their documented requirements.

The relay withholds bytes instead of closing connections, because a reset is the easy case for failure detection. It looks a dialer up only while a cut is in force.

The first lookup asked the kernel for a dump of all sockets and listed every node's descriptors, once per link. An idle cluster hid the cost. With eight clusters on four cores, the 130 links of each looked up their dialers at once when a cut began, the links that were not cut stalled, and their timeouts opened further links: five of eight `verify` runs stayed unavailable for 30 s. An exact socket lookup and one shared listing removed the stall.

The overlay's probes brought it back, in one `verify` run of 200. A socket that closed while its lookup waited was in no listing, so each caused another. Once that queue exceeded a probe's timeout, every new socket closed in it. Lookups now share any listing that began after them. With 25 ms added to each listing, one of three runs of link matrices showed the same collapse before this change, and none of three after it.

The relay adds a hop to each replicated write. `bench` therefore uses it only when the workload has an `isolate` fault, and `cluster up --direct` leaves it out.

A full disk is injected the same way, from outside: the node's file size limit is set to zero.
