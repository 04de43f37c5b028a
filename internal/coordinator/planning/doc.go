// Package planning decides which servers own and store regions: at a table's creation,
// in a recovery, and in the balancer's passes. It performs no I/O and reads no clock.
//
// Each kind of imbalance has a threshold that starts the work and a stricter
// target that ends it, and no move makes its receiver cross a threshold. So a
// balanced cluster stays as it is.
package planning
