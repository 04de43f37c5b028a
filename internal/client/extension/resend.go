package extension

var (
	// IssueRequestID returns a new id, whose time is the client's estimate of cluster time, and the id of the table in key's cached route.
	IssueRequestID = functions.IssueRequestID
	// WithSharedID is Mutation.WithRequestID for an id of IssueRequestID, or a successor of one, that other processes may
	// send too. One of them may apply a mutation that was refused here, so in a batch the later mutations of its
	// row fail with client.ErrUnresolvedRow. Only MutateBatch finds the result of an id that was sent in a batch.
	// Unless tableID is zero, the mutation is not sent to a later table with the same name.
	WithSharedID = functions.WithSharedID
	// WithTableID keeps a mutation from any later table than the one with tableID.
	WithTableID = functions.WithTableID
	// IsTableReplaced reports whether err is the refusal of a later table with the same name.
	IsTableReplaced = functions.IsTableReplaced
	// ObserveRequestID calls observeID with each id that the client issues for mutation, before it
	// sends that id. An id is replaced only if no attempt with it can have applied. An error
	// of observeID ends the write, or its batch, without sending that id.
	ObserveRequestID = functions.ObserveRequestID
)
