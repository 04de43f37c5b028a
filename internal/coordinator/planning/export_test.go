package planning

const (
	CountTolerance    = countTolerance
	MaxMovesPerServer = maxMovesPerServer
)
