package region

import (
	"cmp"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// maxReceiptCount bounds Manifest.UploadReceipts. Unlike a request id, a receipt does not
// expire, so a client that was killed during a commit can learn its outcome days later.
const maxReceiptCount = 16

// uniteReceipts drops a receipt only from a full list whose first timestamp is at least its own.
func uniteReceipts(left []*pb.UploadReceipt, right ...*pb.UploadReceipt) []*pb.UploadReceipt {
	united := slices.Concat(left, right)
	slices.SortFunc(united, func(a, b *pb.UploadReceipt) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.UploadId, b.UploadId))
	})
	united = slices.CompactFunc(united, func(a, b *pb.UploadReceipt) bool { return a.UploadId == b.UploadId })
	return united[max(len(united)-maxReceiptCount, 0):]
}

// AdvanceReceiptTimestamp returns a lower bound of the timestamp of the ingestion's receipt. It is above
// those of all current receipts, so receipts are dropped in commit order even after a clock repair.
func (i *Ingestion) AdvanceReceiptTimestamp() int64 {
	r := i.region
	r.mutex.Lock()
	defer r.mutex.Unlock()
	i.receiptTimestamp = max(i.receiptTimestamp, i.beginTime.CellTimestamp, r.clock.GetWriteTime().Timestamp)
	if receipts := r.manifest.UploadReceipts; len(receipts) > 0 {
		i.receiptTimestamp = max(i.receiptTimestamp, receipts[len(receipts)-1].Timestamp+1)
	}
	return i.receiptTimestamp
}

// FindReceipt reports whether the ingestion with uploadID, which must have ended, has
// committed. A false result holds only if its timestamp, or a result of its AdvanceReceiptTimestamp, is above horizon.
func (r *Region) FindReceipt(uploadID uint64) (isCommitted bool, horizon int64, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	receipts := r.manifest.UploadReceipts
	if len(receipts) >= maxReceiptCount {
		horizon = receipts[0].Timestamp
	}
	isCommitted = slices.ContainsFunc(receipts, func(receipt *pb.UploadReceipt) bool { return receipt.UploadId == uploadID })
	return isCommitted, horizon, r.state.checkOwned()
}
