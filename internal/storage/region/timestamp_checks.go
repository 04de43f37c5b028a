package region

import (
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// checkTimestamps refuses a caller's timestamp that is too fine for the table, that would
// hide every later write, or that no read would return. The families must be in schema.
func checkTimestamps(schema *pb.Schema, mutation *row.Mutation, now *regionclock.WriteTime) error {
	for _, operations := range [...][]row.Operation{mutation.Operations, mutation.ElseOperations} {
		for index := range operations {
			if operation := &operations[index]; operation.HasExplicitTimestamp() {
				if err := checkTimestamp(schema, operation, now); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func checkTimestamp(schema *pb.Schema, operation *row.Operation, now *regionclock.WriteTime) error {
	timestamp := operation.Timestamp
	if !now.IsReplay {
		if err := row.CheckTimestampLead(timestamp, now.ClusterTime); err != nil {
			return err
		}
	}
	if !now.IsReplay && now.Granularity > 1 && timestamp%now.Granularity != 0 {
		return fmt.Errorf("timestamp is %d, expected a multiple of the table's granularity of %d microseconds: %w", timestamp, now.Granularity, ErrInvalid)
	}
	family := schema.FindFamily(operation.Family)
	if family.TtlMicroseconds == 0 {
		return nil
	}
	switch ttl, expiryTime := family.TtlMicroseconds, now.GetExpiryTime(); {
	case timestamp >= expiryTime-ttl:
	case regionclock.IsInFuture(expiryTime, now.ClusterTime) && timestamp >= now.ClusterTime-ttl:
		if now.IsCopy {
			return fmt.Errorf("a cell with timestamp=%d would expire at once, until the copy's region has reset its TTL clock: %w", timestamp, ErrUnavailable)
		}
		return fmt.Errorf("a cell with timestamp=%d would expire at once, because the region's clock is in the future; run `regiondb clock repair`: %w", timestamp, ErrInvalid)
	case operation.RefusesExpired && family.MinVersions == 0:
		return fmt.Errorf("%w: %w", operation.NewExpiredError(time.Duration(ttl)*time.Microsecond, now.ClusterTime), ErrInvalid)
	}
	return nil
}
