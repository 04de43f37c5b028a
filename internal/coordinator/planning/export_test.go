package planning

import "github.com/kobalt-grid/regiondb/internal/protocol/pb"

const (
	CountTolerance         = countTolerance
	UtilizationTolerance   = utilizationTolerance
	MaxCountMovesPerServer = maxCountMovesPerServer
	MaxCopyCount           = maxCopyCount
	MaxMovesPerServer      = maxMovesPerServer
	SuccessorCheckPeriod   = successorCheckPeriod
	HotMemory              = hotMemory
)

func (p *Planner) SelectSuccessor(regionID uint64, owner *pb.Server, replicaIDs []uint64) uint64 {
	return p.selectSuccessor(regionID, owner, replicaIDs)
}
