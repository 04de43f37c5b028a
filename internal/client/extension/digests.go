package extension

// JoinDigestConditions returns the conjunction of results of SelectionEquals without KeysOnly.
var JoinDigestConditions = functions.JoinDigestConditions
