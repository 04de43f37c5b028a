package mutants_test

func init() { mutants = append(mutants, confirmationMutants...) }

var confirmationMutants = []mutant{
	{
		"confirmation: an inline read waits for it",
		"server/read.go", "s.holdReply(call, r.owner.Load())", "",
		"server", "ConfirmingServer",
	},
	{
		"confirmation: a queued read waits for it",
		"server/read_confirmation.go", "<-result != nil", "false",
		"server", "ConfirmingServer",
	},
	{
		"confirmation: a refusal for a missing right waits for it",
		"server/authorization.go", "s.holdReply(call, current)", "_ = current",
		"server", "RefusalForAMissingRight",
	},
	{
		"confirmation: deletion protection waits for it",
		"server/delete_range.go", "s.waitForOwnership(ctx, regions[0].owner)", "ctx.Err()",
		"server", "FormerOwnerFindsNoRow",
	},
	{
		"confirmation: it needs every replica of a segment",
		"cluster/lease/confirmation.go", "stamp = min(stamp, link.confirmation.coveredStamp)", "stamp = max(stamp, link.confirmation.coveredStamp)",
		"cluster/lease", "ConfirmationNeeds",
	},
	{
		"confirmation: it needs an unsealed log",
		"cluster/lease/confirmation_requests.go", "if grant.IsSealed {", "if false {",
		"cluster/lease", "SealedReplicaConfirmsNothing",
	},
	{
		"confirmation: it needs a lease that has not ended",
		"cluster/lease/confirmation.go", "if c.lessee.HasEnded() {", "if false {",
		"cluster/lease", "SealOfItsOwnReplica",
	},
	{
		"confirmation: an answer covers only the calls before its request",
		"cluster/lease/confirmation_requests.go", "max(state.coveredStamp, state.requestStamp)", "c.lastStamp",
		"cluster/lease", "AnswerToAnEarlierMessage",
	},
	{
		"confirmation: a grant covers only the calls before its heartbeat",
		"cluster/lease/confirmation.go", "link.grantTime-1", "link.expiry",
		"cluster/lease", "AnswerToAnEarlierMessage",
	},
}
