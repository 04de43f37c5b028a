package metastore

// Roster is the former name of CoordinatorDirectory.
type Roster = CoordinatorDirectory

// NewRoster is the former name of NewCoordinatorDirectory.
var NewRoster = NewCoordinatorDirectory
