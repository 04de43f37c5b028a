// Package history is the record of what clients sent and received. Times are
// monotonic offsets from the start of the run.
package history

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"time"
)

const formatVersion = 2

// Kind is the type of an operation.
type Kind string

// The kinds of operation. A multi-get or a batch is one operation per row.
const (
	KindGet Kind = "get"
	// KindProbe is a get sent to one server, whether or not it owns the row.
	KindProbe Kind = "probe"
	// KindOther is the failure of a call outside the rows of the history.
	KindOther       Kind = "other"
	KindMutate      Kind = "mutate"
	KindDeleteRange Kind = "delete_range"
	KindScan        Kind = "scan"
	// KindQuery reads the table with a schema. Key describes the call, and the load checks the result.
	KindQuery Kind = "query"
	// KindRegionAction is an administrative call such as a move or a split, which Client names.
	KindRegionAction Kind = "region_action"
)

// Outcome says how an operation ended.
type Outcome string

// The outcomes.
const (
	OutcomeOK Outcome = "ok"
	// OutcomeUnavailable is a timeout or a retryable error; nothing applied.
	OutcomeUnavailable Outcome = "unavailable"
	// OutcomeRefused is a write that names a dropped family, or that its batch abandoned
	// after an unknown outcome in its row, or a region action that does not fit the table; nothing applied.
	OutcomeRefused Outcome = "refused"
	// OutcomeUnknown is a write that may have applied, or may still apply.
	OutcomeUnknown Outcome = "unknown"
	// OutcomeWrongAnswer is a query whose result the acknowledged writes contradict.
	OutcomeWrongAnswer Outcome = "wrong_answer"
	// OutcomeError is an error that no valid request may get.
	OutcomeError Outcome = "error"
)

// Operation is one call and its reply.
type Operation struct {
	Kind Kind `json:"kind"`
	// Client names the caller; for a probe, the server that answered.
	Client  string        `json:"client"`
	Call    time.Duration `json:"call"`
	Return  time.Duration `json:"return"`
	Outcome Outcome       `json:"outcome"`
	Error   string        `json:"error,omitempty"`
	// Refusal is set if the error names a lack of resources, or a clock in the future.
	Refusal Refusal `json:"refusal,omitempty"`

	// Key is the row of a get, a probe or a mutation.
	Key      string   `json:"key,omitempty"`
	Mutation Mutation `json:"mutation,omitzero"`
	Result   Result   `json:"result,omitzero"`
	// BatchIndex counts from 1 the mutations that must apply in order. They share
	// Client and Call.
	BatchIndex int `json:"batch_index,omitempty"`
	// LacksRequestID is set for a mutation without a cookie or token, whose resends a gateway recognizes by their content.
	LacksRequestID bool `json:"lacks_request_id,omitempty"`
	// Row is the reply of a get or a probe.
	Row Row `json:"row,omitzero"`
	// Range is the request of a scan or a range delete.
	Range Range `json:"range,omitzero"`
	// Rows are what a scan delivered, also before an error.
	Rows []ScannedRow `json:"rows,omitempty"`
}

// Auditor is the Client of the preload and of the reads of the whole table.
const Auditor = "auditor"

// Refusal is an error that only a fault may cause.
type Refusal string

// The refusals.
const (
	RefusalNoSpace    Refusal = "no_space"
	RefusalOverloaded Refusal = "overloaded"
	// RefusalFutureClock is the refusal of a merge because the clock of a region is in the future.
	RefusalFutureClock Refusal = "future_clock"
)

// FaultPeriod lasts from the first of some overlapping faults until they are ended.
type FaultPeriod struct {
	Start, End time.Duration
	// IsMasked is set if every region must serve meanwhile.
	IsMasked, FillsDisks bool
	// LacksSpace is set if a snapshot, restore or backup may wait for disk space meanwhile.
	LacksSpace bool
	// BlocksFlushes is set if the second of two racks has no reserve either, so that flushes wait too.
	BlocksFlushes bool
}

// BackwardStep is a time from which cluster time may be Size behind its highest earlier offset.
type BackwardStep struct{ Time, Size time.Duration }

// Range is the keys in [Start, End), where an empty End is unbounded. The other
// fields apply to scans.
type Range struct {
	Start    string `json:"start,omitempty"`
	End      string `json:"end,omitempty"`
	Reverse  bool   `json:"reverse,omitempty"`
	Limit    int    `json:"limit,omitempty"`
	PageRows int    `json:"page_rows,omitempty"`
}

// Contains reports whether key is in [Start, End).
func (r Range) Contains(key string) bool {
	return key >= r.Start && (r.End == "" || key < r.End)
}

// ScannedRow is a row and the time at which a scan delivered it.
type ScannedRow struct {
	Key  string        `json:"key"`
	Row  Row           `json:"row"`
	Time time.Duration `json:"time"`
}

// Event is a fault, its end, or a region action.
type Event struct {
	Time   time.Duration `json:"time"`
	Kind   string        `json:"kind"`
	Detail string        `json:"detail,omitempty"`
}

// History is a whole run on a table that was empty at its start.
type History struct {
	StartTime time.Time
	// Keys are all keys that the run may write, in ascending order.
	Keys       []string
	Events     []Event
	Operations []Operation
}

// header is the first line of an encoded history.
type header struct {
	Version   int       `json:"version"`
	StartTime time.Time `json:"start_time"`
	Keys      []string  `json:"keys"`
	Events    []Event   `json:"events"`
}

// Write encodes the history as JSON Lines: a header, then one line per operation.
func (h *History) Write(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	if err := encoder.Encode(header{formatVersion, h.StartTime, h.Keys, h.Events}); err != nil {
		return err
	}
	for index := range h.Operations {
		if err := encoder.Encode(&h.Operations[index]); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// Read decodes what Write encoded.
func Read(input io.Reader) (*History, error) {
	decoder := json.NewDecoder(input)
	var first header
	if err := decoder.Decode(&first); err != nil {
		return nil, fmt.Errorf("read history header: %w", err)
	}
	if first.Version != formatVersion {
		return nil, fmt.Errorf("read history: version=%d, expected %d", first.Version, formatVersion)
	}
	decoded := &History{StartTime: first.StartTime, Keys: first.Keys, Events: first.Events}
	for decoder.More() {
		var operation Operation
		if err := decoder.Decode(&operation); err != nil {
			return nil, fmt.Errorf("read history operation %d: %w", len(decoded.Operations), err)
		}
		decoded.Operations = append(decoded.Operations, operation)
	}
	return decoded, nil
}
