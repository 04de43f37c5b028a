package extension

// NewClaimMutation returns a step of a row.Claim in the region of key. It changes no row.
var NewClaimMutation = functions.NewClaimMutation
