package coordinator

import (
	"context"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// maxUnfinishedImportCount bounds pb.Table.UnfinishedImports, of which each takes at most 31 bytes.
const maxUnfinishedImportCount = 256

// recordImport is idempotent. It is not audited, because a writer could displace the records of administrators.
func (a *admin) recordImport(ctx context.Context, request *pb.AdminRequest, recorded *pb.RecordImport) error {
	found, err := a.tracker.findTable(request.Table)
	if err != nil {
		return err
	}
	if found.Id != recorded.GetTableId() {
		return rpc.Errorf(rpc.CodeNotFound, "table %q has id=%d, but the import began with id=%d", found.Name, found.Id, recorded.GetTableId())
	}
	_, err = a.store.UpdateTable(ctx, found.Id, func(table *pb.Table) error {
		if err := authorizeCaller(request, table); err != nil {
			return err
		}
		run := recorded.GetRun()
		table.UnfinishedImports = slices.DeleteFunc(table.UnfinishedImports, func(other *pb.UnfinishedImport) bool {
			return other.RowDigest == run.GetRowDigest() && (other.RunId == run.GetRunId() || !recorded.IsFinished)
		})
		if recorded.IsFinished {
			return nil
		}
		table.UnfinishedImports = append(table.UnfinishedImports[max(len(table.UnfinishedImports)+1-maxUnfinishedImportCount, 0):],
			&pb.UnfinishedImport{RowDigest: run.GetRowDigest(), RunId: run.GetRunId(), StartTime: run.GetStartTime()})
		return checkTableSize(table)
	})
	return convertNotFound(err, found.Id)
}
