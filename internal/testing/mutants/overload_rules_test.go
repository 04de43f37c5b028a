package mutants_test

func init() {
	mutants = append(mutants, []mutant{
		{
			"overload: work that has begun stops new work",
			"base/admission/queue.go", "begun.isUrgent(now) &&", "false &&",
			"base/admission", "OverloadKeepsGoodput",
		},
		{
			"overload: a stall is no evidence of overload",
			"base/admission/queue.go", "now.Sub(q.overloadStart) >= maxWait", "true",
			"base/admission", "StallRefusesNoCall",
		},
		{
			"overload: two stalls are no lasting overload",
			"base/admission/queue.go", "q.waiterCount == 0 && q.shedTimeout == 0", "false",
			"base/admission", "SeparateStalls",
		},
		{
			"overload: the scans of one client stop no new scan of another",
			"base/admission/queue.go", "len(q.begun.keys) <= maxExemptingKeyCount", "false",
			"base/admission", "ScansOfOneClient",
		},
		{
			"overload: a canceled call that is reported as unsent is never sent",
			"network/rpc/held_calls.go", "c.backlog.windows[WindowRow].queue.RemoveWaiter(waiter)", "_ = waiter",
			"network/rpc", "CanceledHeldCall",
		},
		{
			"overload: a batch does not start after its deadline",
			"server/queue.go", "limiter.AcquireInTime(from.ctx, terms,", "limiter.AcquireInTime(from.ctx, admission.Terms{},",
			"server", "ExpiredBatch",
		},
		{
			"overload: gRPC decodes the header block of a refused call",
			"frontend/bigtable/pingconn/refusal.go", "append(f.carriedBlocks, block...),", "f.carriedBlocks,",
			"frontend/bigtable/pingconn", "ServedCallsKeepTheirHeaders",
		},
		{
			"overload: an unread reply is no call in progress",
			"frontend/bigtable/server.go", "defer pingconn.EndCall(stream.Context())", "",
			"frontend/bigtable", "UnreadRepliesOfOneCaller",
		},
		{
			"overload: a shed write has an unknown outcome",
			"frontend/bigtable/overload.go", "case isShed && isRead:", "case isShed && len(call.FullMethodName) > 0:",
			"frontend/bigtable", "ShedWriteHasAnUnknownOutcome",
		},
		{
			"overload: an attempt with a cookie is not refused at its headers",
			"frontend/bigtable/overload.go", " || call.HasCookie", "",
			"frontend/bigtable", "ShedWriteHasAnUnknownOutcome",
		},
		{
			"overload: a batch keeps no turn while another server stalls",
			"../client/window.go", "if len(heldTurns) > 0 {", "if false {",
			"server", "KeepsNoTurn",
		},
	}...)
}
