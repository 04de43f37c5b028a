// Package overlay routes the connections between nodes around failed links.
//
// A connection is direct while its link works. When a peer leaves a write
// unanswered, the node probes the link; if the probe fails, it searches for a path
// through other nodes, and dials that peer through tunnels until the direct link
// works again. The layers above therefore see only complete partitions: two nodes
// that a path connects reach each other. See journal/partial-partitions.md.
//
// Invariants:
//   - A working link carries no additional bytes.
//   - A link's connections are closed only when its route changes.
//   - A working route is left only for the direct link. A paused or restarting
//     peer changes no route.
//   - The dialer chooses the whole path, so relays hold no routes and cannot loop.
//   - A relay dials only the peer addresses of the cluster's nodes, and no
//     coordinator that leaves its own writes unanswered.
package overlay
