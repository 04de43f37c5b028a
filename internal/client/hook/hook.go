// Package hook passes unexported functions of package client to package extension, which
// declares their types. It cannot name those types, because package client imports it.
package hook

// Package client sets these when it is initialized.
var (
	CallAdmin, CallServer, GetClusterID, RecordRangeDeletion any
	Echo, StartEcho, ConvertCells                            any
	WithRowAdmission, GetBufferedBytes                       any
	SetFingerprint, FingerprintIsNew, RoundToMilliseconds    any
)
