// Package planning decides which servers own and store regions: at a table's creation,
// in a recovery, and in the balancer's passes. It performs no I/O and reads no clock.
//
// The balancer lowers one objective, whose terms are, in order of precedence:
//
//  1. the load above each server's limit (relief.go);
//  2. the regions above each server's limit, while other servers are absent (excess.go);
//  3. the variance of each table's region counts, and
//  4. that of the total counts, both by the regions' homes (evenness.go);
//  5. the differences between disks (disk_balance.go);
//  6. the variance of the regions that each successor of a server would receive (successors.go).
//
// Each move lowers one term and raises no earlier one, so no sequence of moves is a cycle.
// Only a disk far above the mean gives up regions against the counts, and it receives none back.
// Work on a term starts at a threshold and ends at a stricter target, so noise starts none.
// See journal/balancer.md.
package planning
