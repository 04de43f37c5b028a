// Package server is the region server: it opens the regions that the catalog
// assigns to it and answers clients' requests for them.
//
// A process (Server) outlives its incarnations. An incarnation holds one lease
// and one log, and owns regions until it is fenced.
//
// Invariants:
//   - A read pins its view first and checks the lease and the ownership of that
//     exact region afterwards, so no newer owner existed when the view was taken.
//   - A region is served only with its stored manifest, after all its logs were
//     replayed. That is read from the metastore, or was announced by the move whose
//     id the route has. The local disk never decides ownership.
//   - A region stops answering before the transaction that hands it over is sent,
//     and resumes only when that transaction can no longer commit.
//   - An incarnation opens a region at most once per epoch, because its own live
//     log cannot be replayed.
//   - Handlers never block a connection. A request that must wait takes a slot of
//     a bounded queue, or is refused.
//
// client_port.go lists every method. The main ones call, in this order:
//
//	get    read.go   serveRead, appendGet, pinView, region.View.Get
//	scan   read.go   serveRead, appendScan, appendScanPage, pinView, region.View.Scan
//	write  write.go  handleMutate, submitMutation, admitWrite, region.Region.Mutate,
//	                 and sendReply once the write is durable
package server
