package logstore

import "context"

// probeIncarnation names no log, so garbage collection drops its records.
const probeIncarnation = 0

// ProbeDisk appends an empty record and waits for its sync. Under load it shares the
// sync of other appends.
func (s *Store) ProbeDisk(ctx context.Context) error {
	return s.AppendAndWait(ctx, AppendRequest{
		Mode: AppendCopy, ProcessID: s.config.ProcessID, Incarnation: probeIncarnation, Records: AppendRecord(nil, probeIncarnation, 0, Record{}),
	})
}
