package logstore

import "context"

// probeIncarnation names no log, so garbage collection drops its records.
const probeIncarnation = 0

// ProbeDisk appends an empty record and waits for its sync. Under load it shares the
// sync of other appends.
func (s *Store) ProbeDisk(ctx context.Context) error {
	result := make(chan error, 1)
	if err := s.Append(AppendRequest{
		Mode: AppendCopy, ProcessID: s.config.ProcessID, Incarnation: probeIncarnation, Records: AppendRecord(nil, probeIncarnation, 0, Record{}),
	}, func(err error) { result <- err }); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
