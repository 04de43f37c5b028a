package clientrpc

import (
	"cmp"
	"encoding/binary"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// AggregateRequest reads one page as Scan does. The reply has the page's groups in
// place of its rows.
type AggregateRequest struct {
	Query aggregate.Query
	Scan  ScanRequest
}

// Append appends the request's encoding.
func (r *AggregateRequest) Append(buffer []byte) []byte { return r.Scan.Append(r.Query.Append(buffer)) }

// Decode sets the request from payload.
func (r *AggregateRequest) Decode(payload []byte) error {
	decoder := row.NewDecoder(payload)
	r.Query = *aggregate.ReadQuery(&decoder)
	rest, err := decoder.GetRest("aggregate request")
	return cmp.Or(markInvalid(cmp.Or(err, r.Query.Validate())), r.Scan.Decode(rest))
}

// SelectRequest reads one page as Scan does. The reply has the results of a plan in place of its rows.
type SelectRequest struct {
	// Plan is a result of aggregate.Plan.Encode, and Ranges are those of its ranges that the scan reaches.
	Plan   []byte
	Ranges []row.Range
	Scan   ScanRequest
}

// Append appends the request's encoding.
func (r *SelectRequest) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(row.AppendBytes(buffer, r.Plan), uint64(len(r.Ranges)))
	for _, keys := range r.Ranges {
		buffer = keys.Append(buffer)
	}
	return r.Scan.Append(buffer)
}

// Decode sets the request from payload, which it aliases.
func (r *SelectRequest) Decode(payload []byte) error {
	decoder := row.NewDecoder(payload)
	r.Plan = decoder.ReadBytes()
	rangeCount := decoder.ReadCount()
	if rangeCount > aggregate.MaxRangeCount {
		return rpc.Errorf(rpc.CodeInvalid, "select request has %d key ranges, expected at most %d", rangeCount, aggregate.MaxRangeCount)
	}
	r.Ranges = make([]row.Range, rangeCount)
	for index := range r.Ranges {
		r.Ranges[index] = decoder.ReadRange()
	}
	rest, err := decoder.GetRest("select request")
	return cmp.Or(markInvalid(err), r.Scan.Decode(rest))
}
