package change

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

// CheckResult is the result that deletion protection had, or would have had, for a
// range deletion or restore. The values are stored, and a higher one is more restrictive.
type CheckResult uint8

// The results.
const (
	// CheckAbsent is that of a write before cluster version 3, of an ingestion with several ranges or
	// from an earlier client, or of an unprotected copy.
	CheckAbsent CheckResult = iota
	CheckPassed
	// CheckIncomplete means that the protection would have waited for a region or a concurrent write.
	CheckIncomplete
	CheckFailed
)

// DeletionCheck is the optional end of the body of a KindDeleteRange.
type DeletionCheck struct {
	Result CheckResult
	// Keys is the checked range: that of a whole restore, or of one request of a DeleteRange or an ingestion.
	// The first request has the whole call's range, and the others, with later keys, follow its acknowledgment.
	Keys row.Range
}

// Append appends the check's encoding, which is empty for CheckAbsent.
func (c DeletionCheck) Append(buffer []byte) []byte {
	if c.Result == CheckAbsent {
		return buffer
	}
	return c.Keys.Append(append(buffer, byte(c.Result)))
}

// Decode reads a check from the start of input and returns the rest.
func (c *DeletionCheck) Decode(input []byte) ([]byte, error) {
	if *c = (DeletionCheck{}); len(input) == 0 {
		return nil, nil
	}
	c.Result = CheckResult(input[0])
	return c.Keys.Decode(input[1:])
}
