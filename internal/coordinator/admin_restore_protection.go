package coordinator

import (
	"cmp"
	"context"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/cluster/protection"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// checkedKeyPrefix holds, by request id, the pb.AdminOutcome of the checks that precede a range restore's writes.
const checkedKeyPrefix = requestKeyPrefix + "checked/"

// checkRestoreOnce returns a refusal only if no attempt of the restore has written, or ever will. It
// repeats no passed check, because the rows in keys could then be the restore's own. The owners
// still check each write. loadErr is the error of loadRestoredParts.
func (a *admin) checkRestoreOnce(ctx context.Context, restore partRestore, parts []metastore.SnapshotPart, keys row.Range, loadErr error) error {
	key := metastore.FormatKey(checkedKeyPrefix, restore.requestID)
	hasPassed := func() (bool, error) {
		stored := &pb.AdminOutcome{}
		revision, err := metastore.ReadRecord(ctx, a.kv, key, stored)
		return err == nil && revision != 0 && stored.Code == 0, err
	}
	isPassed := false
	checkErr := retryOperation(ctx, func() (err error) {
		if isPassed, err = hasPassed(); isPassed || err != nil || loadErr != nil {
			return err
		}
		if err := checkRestorable(restore.snapshot, a.tracker.getCatalog().GetTable(restore.tableID)); err != nil {
			return err
		}
		return protection.CheckRange(ctx, a.pool, a.tracker.getCatalog, restore.tableID, keys)
	})
	if isPassed {
		return nil
	}
	if checkErr = cmp.Or(checkErr, loadErr); checkErr == nil {
		checkErr = a.verifyParts(ctx, restore.snapshot, restore.tableID, parts, keys)
	}
	if checkErr = a.storeFirstOutcome(ctx, key, checkErr); checkErr != nil {
		if isPassed, err := hasPassed(); isPassed || err != nil { // A concurrent attempt may have stored its outcome first.
			return err
		}
	}
	return checkErr
}
