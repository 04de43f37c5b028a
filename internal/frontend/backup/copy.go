package backup

import (
	"context"
	"fmt"
	"io"
	"sync"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Copy is a backup of tableName in source and its restore in destination, with the files passing
// through this process. createTable gets the destination's temporary snapshot, and the cursor of
// the source's changes that it lacks.
func Copy(ctx context.Context, source, destination *client.Client, tableName string, options Options,
	createTable func(ctx context.Context, snapshotName string, cursor client.ChangeCursor) error,
) error {
	if _, err := describeFollowedTable(ctx, source, tableName); err != nil {
		return err
	}
	exporter := newSession(source, nil, "replicate", Options{})
	return exporter.holdManifest(ctx, tableName, func(ctx context.Context, manifest *pb.BackupManifest) error {
		cursor, hasCursor := getCursor(manifest)
		if !hasCursor {
			return fmt.Errorf("the change retention of table %q was removed", tableName)
		}
		files := map[string]backupfile.File{}
		for _, file := range listFiles(manifest) {
			files[file.ObjectName] = file
		}
		job := restoreJob{session: newSession(destination, nil, "replicate", options), manifest: manifest, copies: &inventory{}}
		job.openObject = func(ctx context.Context, name string) (io.ReadCloser, error) {
			return exporter.openExport(ctx, files[name]), nil
		}
		job.options.Progress.TotalBytes.Store(sumObjectSizes(listFiles(manifest)))
		return job.holdImport(ctx, tableName, func(ctx context.Context, snapshot *pb.Snapshot) error {
			// Release 0.5.0 reports a file of a later format as an outage, which would be retried without end.
			if job.clusterVersion < clusterversion.V4 && exporter.clusterVersion >= clusterversion.V4 {
				return fmt.Errorf("the source has cluster version %d, whose files the destination cannot read; upgrade the destination first, and run `regiondb upgrade finalize` there: %w",
					exporter.clusterVersion, client.ErrInvalid)
			}
			if err := job.importSnapshot(ctx, snapshot); err != nil {
				return err
			}
			return createTable(ctx, snapshot.Name, cursor)
		})
	})
}

// exportReader is the object of a file that a server is sending.
type exportReader struct {
	*io.PipeReader
	cancel context.CancelFunc
	sender sync.WaitGroup
}

// openExport relays one attempt, since it cannot take back what was read. After a failure,
// the caller's retry opens the file again.
func (s *session) openExport(ctx context.Context, file backupfile.File) *exportReader {
	reader, writer := io.Pipe()
	ctx, cancel := context.WithCancel(ctx)
	export := &exportReader{PipeReader: reader, cancel: cancel}
	export.sender.Go(func() {
		err := s.runExport(ctx, file, func() uint64 { return 0 }, func(_ backupfile.File, object io.Reader) error {
			defer cancel()
			_, err := io.Copy(writer, object)
			return err
		})
		if err != nil {
			err = rpc.Errorf(rpc.CodeUnavailable, "read %s from the source cluster: %s", file.ObjectName, err.Error())
		}
		writer.CloseWithError(err)
	})
	return export
}

func (r *exportReader) Close() error {
	defer r.sender.Wait()
	r.cancel()
	return r.PipeReader.Close()
}
