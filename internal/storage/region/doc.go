// Package region stores one key range: it orders and logs writes, serves reads
// from immutable views, and flushes and compacts files. An Engine runs the
// regions of one server under one memory budget.
//
// A write takes the next sequence number and a strictly higher timestamp, is
// appended to the log and the memtable, and stays pending until the log reports
// it durable. The read point is the timestamp of the last durable record. It is
// also the TTL clock, unless that record freezes expiry at an earlier time (package regionclock). While
// the log is stalled, the manifest advances it (expiry_advancer.go). So every answer is a function of durable state.
//
// A read starts at View.Get or View.Scan in view.go. A write calls, in this order:
//
//	write.go          Mutate, submitWrites  validate, and take the mutex
//	write_execute.go  executeWrite          answer a duplicate, or build a record
//	                  appendRecord          append it to the log
//	                  applyRecord           insert it into the memtable, still invisible
//	write_pending.go  queueReply            queue the reply in log order
//	                  completeRecord        the log's callback: move the read point, reply
//
// A write that depends on its row reads it in write_resolve.go. If that needs a file,
// it and the writes behind it continue from the queue of write_deferred.go.
//
// Whatever else changes a region writes its files through a job (job.go), and then calls
// commitChange (manifest.go). If it must be ordered with the writes, it first calls
// pauseWrites (quiesce.go). memory_ledger.go lists all that takes memory.
//
// Invariants:
//   - A row's update is one log record. The read point passes it after it is
//     durable and before it is acknowledged.
//   - A read-modify-write sees every earlier write, pending ones too. Every
//     reply that depends on a pending write waits until that write is durable.
//   - A request id applies at most once. The files and logs of a manifest hold
//     every applied id that its dedup.Horizon does not refuse.
//   - Files hold only durable records. A memtable leaves the view, and its log
//     records are released, only after a manifest with its file is committed.
//   - A compaction replaces files that are adjacent in age.
//   - Reads share no lock with writes, flushes or compactions, and no mutex is
//     held across I/O.
package region
