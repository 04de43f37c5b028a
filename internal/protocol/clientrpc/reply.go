package clientrpc

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// ScanTrailer follows the page in a scan reply, so that a server writes rows
// straight into the reply.
type ScanTrailer struct {
	// ResumeKey bounds the rest of the range: it is the inclusive start of a
	// forward scan's rest and the exclusive end of a reverse scan's.
	ResumeKey []byte
	// IsEnd is set when the requested range is complete. ResumeKey is then unused.
	IsEnd    bool
	RowCount int
	// RouteVersion and RouteCause are of the region that read the page, and
	// CatalogVersion is of its server. They let a client count the scans during
	// which a region changed; a split on one server causes no redirect.
	RouteVersion, CatalogVersion int64
	RouteCause                   pb.RouteCause
}

// AppendScanTrailer appends trailer to a reply that holds a page.
func AppendScanTrailer(reply []byte, trailer ScanTrailer) []byte {
	pageEnd := len(reply)
	reply = row.AppendBytes(appendBool(reply, trailer.IsEnd), trailer.ResumeKey)
	for _, field := range [...]int64{int64(trailer.RowCount), trailer.RouteVersion, trailer.CatalogVersion, int64(trailer.RouteCause)} {
		reply = binary.AppendUvarint(reply, uint64(field))
	}
	return binary.BigEndian.AppendUint16(reply, uint16(len(reply)-pageEnd))
}

// DecodeScanReply divides a scan reply into its page and trailer.
func DecodeScanReply(reply []byte) (page []byte, trailer ScanTrailer, err error) {
	trailerEnd := len(reply) - 2
	if trailerEnd < 0 || int(binary.BigEndian.Uint16(reply[trailerEnd:])) > trailerEnd {
		return nil, trailer, fmt.Errorf("scan reply of %d bytes has no trailer: %w", len(reply), row.ErrMalformed)
	}
	pageEnd := trailerEnd - int(binary.BigEndian.Uint16(reply[trailerEnd:]))
	decoder := row.NewDecoder(reply[pageEnd:trailerEnd])
	trailer = ScanTrailer{
		IsEnd: decoder.ReadUvarint() != 0, ResumeKey: decoder.ReadBytes(), RowCount: int(decoder.ReadInt64()),
		RouteVersion: decoder.ReadInt64(), CatalogVersion: decoder.ReadInt64(), RouteCause: pb.RouteCause(decoder.ReadInt64()),
	}
	return reply[:pageEnd], trailer, decoder.Finish("scan trailer")
}

// AppendExplanation begins the reply of rpc.MethodExplainGet. The page follows.
func AppendExplanation(reply []byte, explanation *pb.Explanation) ([]byte, error) {
	encoded, err := proto.Marshal(explanation)
	return row.AppendBytes(reply, encoded), err
}

// DecodeExplanation divides the reply of rpc.MethodExplainGet.
func DecodeExplanation(reply []byte) (explanation *pb.Explanation, page []byte, err error) {
	decoder := row.NewDecoder(reply)
	encoded := decoder.ReadBytes()
	page, err = decoder.GetRest("explanation")
	if err != nil {
		return nil, nil, err
	}
	explanation = &pb.Explanation{}
	return explanation, page, proto.Unmarshal(encoded, explanation)
}
