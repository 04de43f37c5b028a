package clientrpc

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Limits on one page of a scan. A page exceeds MaxPageBytes by at most one row.
const (
	MaxPageRows  = 1 << 20
	MaxPageBytes = 4 << 20
)

// Target selects the region that a request is for.
type Target struct {
	// ClusterID names the cluster that assigned TableID; see CheckClusterID.
	ClusterID uint64
	TableID   uint64
	// RouteVersion is a catalog version at which the client's route was current. A server with
	// an older catalog waits for it before it redirects, and a redirect has the newer routes.
	RouteVersion int64
	Key          []byte
	// Before selects the region with the keys just before Key, and with an empty
	// Key the last region.
	Before bool
}

// NewRangeTarget returns the target, without table and version, of the region
// in which a scan of keys begins.
func NewRangeTarget(keys row.Range, reverse bool) Target {
	if reverse {
		return Target{Key: keys.End, Before: true}
	}
	return Target{Key: keys.Start}
}

func (t *Target) appendHeader(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, t.ClusterID)
	return binary.AppendUvarint(binary.AppendUvarint(buffer, t.TableID), uint64(t.RouteVersion))
}

// decodeHeader returns a decoder for the rest of payload.
func (t *Target) decodeHeader(payload []byte) row.Decoder {
	decoder := row.NewDecoder(payload)
	*t = Target{ClusterID: decoder.ReadUvarint(), TableID: decoder.ReadUvarint(), RouteVersion: decoder.ReadInt64()}
	return decoder
}

// GetRequest reads one row.
type GetRequest struct {
	Target    Target
	Selection row.Selection
}

// Append appends the request's encoding.
func (r *GetRequest) Append(buffer []byte) []byte {
	return r.Selection.Append(row.AppendBytes(r.Target.appendHeader(buffer), r.Target.Key))
}

// Decode sets the request from payload.
func (r *GetRequest) Decode(payload []byte) error {
	decoder := r.Target.decodeHeader(payload)
	r.Target.Key = decoder.ReadBytes()
	if err := decodeLastField(&decoder, "get request", r.Selection.Decode); err != nil {
		return err
	}
	return r.Validate()
}

// Validate checks the request against the limits.
func (r *GetRequest) Validate() error {
	return markInvalid(cmp.Or(row.ValidateKey(r.Target.Key), r.Selection.Validate()))
}

// ScanRequest reads one page from the region in which the scan of Range begins.
type ScanRequest struct {
	// Target has the Key and Before of NewRangeTarget(Range, Reverse).
	Target    Target
	Range     row.Range
	Reverse   bool
	MaxRows   int
	MaxBytes  int
	Selection row.Selection
	// AcceptsSeries permits series in the page. Servers of release 0.5.0 refuse it.
	AcceptsSeries bool
}

// Append appends the request's encoding.
func (r *ScanRequest) Append(buffer []byte) []byte {
	buffer = appendBool(r.Range.Append(r.Target.appendHeader(buffer)), r.Reverse)
	buffer = binary.AppendUvarint(buffer, uint64(r.MaxRows))
	buffer = binary.AppendUvarint(buffer, uint64(r.MaxBytes))
	if buffer = r.Selection.Append(buffer); r.AcceptsSeries {
		return append(buffer, acceptsSeriesField...)
	}
	return buffer
}

// acceptsSeriesField is the optional last field of a ScanRequest.
const acceptsSeriesField = "\x01"

func (r *ScanRequest) decodeSelection(input []byte) ([]byte, error) {
	rest, err := r.Selection.Decode(input)
	if r.AcceptsSeries = string(rest) == acceptsSeriesField; r.AcceptsSeries {
		rest = nil
	}
	return rest, err
}

// Decode sets the request from payload.
func (r *ScanRequest) Decode(payload []byte) error {
	decoder := r.Target.decodeHeader(payload)
	r.Range, r.Reverse = decoder.ReadRange(), decoder.ReadUvarint() != 0
	r.MaxRows, r.MaxBytes = int(decoder.ReadUvarint()), int(decoder.ReadUvarint())
	start := NewRangeTarget(r.Range, r.Reverse)
	r.Target.Key, r.Target.Before = start.Key, start.Before
	if err := decodeLastField(&decoder, "scan request", r.decodeSelection); err != nil {
		return err
	}
	return r.Validate()
}

// Validate checks the request against the limits.
func (r *ScanRequest) Validate() error {
	if r.MaxRows < 1 || r.MaxRows > MaxPageRows || r.MaxBytes < 1 || r.MaxBytes > MaxPageBytes {
		return rpc.Errorf(rpc.CodeInvalid, "scan page has maxRows=%d and maxBytes=%d, expected 1 to %d and 1 to %d",
			r.MaxRows, r.MaxBytes, MaxPageRows, MaxPageBytes)
	}
	return markInvalid(cmp.Or(validateRange(r.Range), r.Selection.Validate()))
}

// MutateRequest changes one row.
type MutateRequest struct {
	Target   Target
	ID       row.RequestID
	Mutation row.Mutation
	// WriterToken is zero, or that of a pb.Follower. Only an entry of a batch may have one.
	WriterToken uint64
}

// Append appends the request's encoding.
func (r *MutateRequest) Append(buffer []byte) []byte {
	buffer = row.AppendBytes(r.Target.appendHeader(buffer), r.Target.Key)
	return appendWriterToken(r.Mutation.Append(append(buffer, r.ID[:]...)), r.WriterToken)
}

// Decode sets the request from payload.
func (r *MutateRequest) Decode(payload []byte) error { return r.DecodeCharged(payload, nil) }

// DecodeCharged is Decode that charges memory for the operations.
func (r *MutateRequest) DecodeCharged(payload []byte, memory *admission.Reservation) error {
	decoder := r.Target.decodeHeader(payload)
	r.Target.Key = decoder.ReadBytes()
	copy(r.ID[:], decoder.ReadFixed(row.RequestIDBytes))
	decodeMutation := func(input []byte) ([]byte, error) {
		rest, err := r.Mutation.DecodeCharged(input, memory)
		return cutWriterToken(rest, &r.WriterToken), err
	}
	if err := decodeLastField(&decoder, "mutate request", decodeMutation); err != nil {
		return err
	}
	return r.Validate()
}

// Validate checks the request against the limits.
func (r *MutateRequest) Validate() error {
	return cmp.Or(checkGatewayRelease(&r.Mutation), markInvalid(cmp.Or(row.ValidateKey(r.Target.Key), r.ID.Validate(), r.Mutation.Validate())))
}

// DeleteRangeRequest deletes the part of Range in the region that contains its
// start. The reply is the end of that part, empty when it is unbounded.
type DeleteRangeRequest struct {
	// Target has Range.Start as its Key.
	Target Target
	ID     row.RequestID
	Range  row.Range
	// WriterToken is zero, or that of a pb.Follower.
	WriterToken uint64
	// SourceCheck follows WriterToken in a request of `regiondb replicate` of release 0.5.0. Servers ignore it.
	SourceCheck change.DeletionCheck
}

// Append appends the request's encoding.
func (r *DeleteRangeRequest) Append(buffer []byte) []byte {
	return r.SourceCheck.Append(appendWriterToken(r.Range.Append(append(r.Target.appendHeader(buffer), r.ID[:]...)), r.WriterToken))
}

// Decode sets the request from payload.
func (r *DeleteRangeRequest) Decode(payload []byte) error {
	decoder := r.Target.decodeHeader(payload)
	copy(r.ID[:], decoder.ReadFixed(row.RequestIDBytes))
	r.Range = decoder.ReadRange()
	r.Target.Key = r.Range.Start
	decodeToken := func(input []byte) ([]byte, error) {
		tokenBytes := min(len(input), 8)
		if rest := cutWriterToken(input[:tokenBytes], &r.WriterToken); len(rest) > 0 {
			return input, nil
		}
		return r.SourceCheck.Decode(input[tokenBytes:])
	}
	return cmp.Or(decodeLastField(&decoder, "delete range request", decodeToken), markInvalid(validateRange(r.Range)))
}

// appendWriterToken appends the optional last field of a write.
func appendWriterToken(buffer []byte, token uint64) []byte {
	if token == 0 {
		return buffer
	}
	return binary.LittleEndian.AppendUint64(buffer, token)
}

func cutWriterToken(input []byte, token *uint64) (rest []byte) {
	*token = 0
	if len(input) == 8 {
		*token = binary.LittleEndian.Uint64(input)
	}
	if *token == 0 {
		return input
	}
	return nil
}

func validateRange(keys row.Range) error {
	if keys.IsEmpty() {
		return fmt.Errorf("key range [%.64q, %.64q) is empty", keys.Start, keys.End)
	}
	return keys.Validate()
}

// decodeLastField passes the unread input to decode, which must consume it.
func decodeLastField(decoder *row.Decoder, subject string, decode func([]byte) ([]byte, error)) error {
	rest, err := decoder.GetRest(subject)
	if err == nil {
		rest, err = decode(rest)
	}
	if err == nil && len(rest) > 0 {
		err = fmt.Errorf("%s has %d trailing bytes: %w", subject, len(rest), row.ErrMalformed)
	}
	return markInvalid(err)
}

func markInvalid(err error) error {
	if err == nil {
		return nil
	}
	return rpc.Errorf(rpc.CodeInvalid, "%w", err)
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}
