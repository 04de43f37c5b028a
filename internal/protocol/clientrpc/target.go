package clientrpc

import (
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// DecodeTarget returns the target, without its key, of a request that reads or writes a table.
// For a batch it is that of the first entry. It decodes no plan, selection or mutation.
func DecodeTarget(method rpc.Method, payload []byte) (target Target, err error) {
	decoder := row.NewDecoder(payload)
	switch method {
	case rpc.MethodMultiGet, rpc.MethodMultiScan, rpc.MethodReadChanges:
		decoder.ReadFixed(lengthBytes)
	case rpc.MethodMutateBatch:
		decoder.ReadFixed(lengthBytes)
		decoder.ReadUvarint() // The predecessor distance.
	case rpc.MethodGetPinned:
		decoder.ReadFixed(uint64(len(PinID{})))
	case rpc.MethodAggregate:
		aggregate.ReadQuery(&decoder)
	case rpc.MethodSelect:
		decoder.ReadBytes()
		for range min(decoder.ReadCount(), aggregate.MaxRangeCount) {
			decoder.ReadRange()
		}
	}
	if payload, err = decoder.GetRest("request"); err == nil {
		decoder = target.decodeHeader(payload)
		_, err = decoder.GetRest("request")
	}
	return target, markInvalid(err)
}
