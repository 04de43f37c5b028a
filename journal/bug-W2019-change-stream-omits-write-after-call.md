# W2019: a change stream without a start time omitted a write after its call

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** On loopback, 40 of 40 streams omitted a write that began just after the gateway had received their call. After the first fix, about 1 of 100 still did.
- **Cause:** A stream started after each region's last write at the time of its probe, and moved back only if that took over 50 ms ([W71](bug-W71-change-stream-starts-late.md)). The first fix moved back to the start of the call's handler, which can follow the reply to a later call of the connection. It also took the region's clock for exact, but that leads by its owner's round trip to the coordinators, and the owner can change.
- **Fix:** A second probe asks for the least time that any owner could give a write, and the gateway subtracts the time since it read the call's headers. One goroutine reads a connection's headers in order.
- **What a gateway can know:** Bigtable's API defines the start only as the current time, and gives a caller no sign of it before the first message. A gRPC call returns before its headers are sent. So a write on another connection, or through another gateway, is in no order with the call until a reply on the call's connection has arrived. A caller that needs an earlier start passes `start_time`.
- **Rejected:** Always subtracting from the watermark, which can be a write of 400 ms before. Starting at the connection's last acknowledged ping, which is a true lower bound of the call, but can be hours old, and an earlier range deletion fails a stream.
- **Cost:** One or two more rounds to open a stream. It can include the writes of one round trip to the region and one to the coordinators before its call. Servers of 0.6.0 answer the second probe with their last write, so during an upgrade it can include more. A region whose clock is ahead after a backward step measures no duration, and starts at its probe, which is still before the first message.
- **Test:** `TestChangeStreamHasAWriteThatBeginsJustAfterItsCall`, `TestChangeStreamStartsAtTheHeadersOfItsCall`, `TestChangeStreamHasAWriteOfAFormerOwnerWithASmallerClockError`.
