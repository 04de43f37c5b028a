package metastore

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// positionMarkKey is rewritten for each position, because writes of rows advance no revision.
const positionMarkKey = "cluster/position-mark"

// CheckPosition returns a new position, and whether the history has passed through earlier. Unlike
// a HistoryGuard, it accepts no loss after a forced start: a copy of the disks can be started so too.
func (s *Store) CheckPosition(ctx context.Context, earlier Position) (current Position, isInHistory bool, _ error) {
	result, err := CommitTxn(ctx, s.kv, &Txn{
		Puts: []*Entry{NewPut(positionMarkKey, &pb.Empty{})}, Reads: []string{epochKey, FormatKey(endedEpochPrefix, earlier.EpochID)},
	})
	if err != nil {
		return current, false, err
	}
	epoch, endRevision := &pb.Counter{}, result.Entries[1].Revision
	if result.Entries[0].Revision != 0 {
		err = DecodeValue(result.Entries[0], epoch)
	}
	isInHistory = earlier.EpochID == epoch.Value || earlier.Revision < endRevision
	return Position{epoch.Value, result.Revision}, isInHistory || earlier.Revision == 0, err
}
