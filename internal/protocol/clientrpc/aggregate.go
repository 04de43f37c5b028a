package clientrpc

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// hasPeriodFlag is added to the value encoding of a request with a period. A server
// without periods therefore refuses the request as one with an unknown encoding.
const hasPeriodFlag = 64

// intervalEndSuffix follows the period of a query with IsIntervalEnd. A server of release 0.5.0
// therefore refuses the request as one with an unknown period.
const intervalEndSuffix = " by interval end"

// AggregateRequest reads one page as Scan does. The reply has the page's groups in
// place of its rows.
type AggregateRequest struct {
	Query aggregate.Query
	Scan  ScanRequest
}

// Append appends the request's encoding.
func (r *AggregateRequest) Append(buffer []byte) []byte {
	if r.Query.Period == "" {
		buffer = binary.AppendUvarint(buffer, uint64(r.Query.Encoding))
	} else {
		buffer = binary.AppendUvarint(buffer, uint64(r.Query.Encoding|hasPeriodFlag))
		period := []byte(r.Query.Period)
		if r.Query.IsIntervalEnd {
			period = append(period, intervalEndSuffix...)
		}
		buffer = row.AppendBytes(row.AppendBytes(buffer, period), []byte(r.Query.TimeZone))
	}
	return r.Scan.Append(binary.AppendUvarint(buffer, uint64(r.Query.PrefixLength)))
}

// Decode sets the request from payload.
func (r *AggregateRequest) Decode(payload []byte) error {
	decoder := row.NewDecoder(payload)
	r.Query = aggregate.Query{Encoding: aggregate.Encoding(decoder.ReadUvarint())}
	if r.Query.Encoding&hasPeriodFlag != 0 {
		r.Query.Encoding &^= hasPeriodFlag
		period, isIntervalEnd := bytes.CutSuffix(decoder.ReadBytes(), []byte(intervalEndSuffix))
		r.Query.Period, r.Query.IsIntervalEnd, r.Query.TimeZone = aggregate.Period(period), isIntervalEnd, string(decoder.ReadBytes())
	}
	r.Query.PrefixLength = int(decoder.ReadInt64())
	rest, err := decoder.GetRest("aggregate request")
	return cmp.Or(markInvalid(cmp.Or(err, r.Query.Validate())), r.Scan.Decode(rest))
}
