package clientrpc

import (
	"cmp"
	"encoding/binary"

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
func (r *AggregateRequest) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(r.Query.Encoding))
	return r.Scan.Append(binary.AppendUvarint(buffer, uint64(r.Query.PrefixLength)))
}

// Decode sets the request from payload.
func (r *AggregateRequest) Decode(payload []byte) error {
	decoder := row.NewDecoder(payload)
	r.Query = aggregate.Query{Encoding: aggregate.Encoding(decoder.ReadUvarint()), PrefixLength: int(decoder.ReadInt64())}
	rest, err := decoder.GetRest("aggregate request")
	return cmp.Or(markInvalid(cmp.Or(err, r.Query.Validate())), r.Scan.Decode(rest))
}
