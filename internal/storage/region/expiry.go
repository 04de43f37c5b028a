package region

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// A file is rewritten at the latest when 1/expiredShare of it has expired.
	expiredShare = 3
	// It is rewritten earlier at the start of an interval without expiries that lasts
	// minExpiryGap, and 1/expiryGapShare of the time until that deadline.
	minExpiryGap   = time.Minute
	expiryGapShare = 2
	// minExpiryDelay keeps a short TTL from rewriting a file several times a second.
	minExpiryDelay       = 10 * time.Second
	maxExpirySampleCount = 1 << 10
	noExpiry             = math.MaxInt64
)

// expirySampler finds out when the bytes of a new file expire. Each sample is the expiry
// of one byte; sampled bytes are about stride apart.
type expirySampler struct {
	schema  *pb.Schema
	random  *rand.Rand
	samples []int64
	// first and last bound all expiries, sampled or not. last is zero if there is none.
	first, last               int64
	stride, bytesBeforeSample int
}

// newExpirySampler returns nil, which ignores all cells, if schema has no TTL.
func newExpirySampler(schema *pb.Schema) *expirySampler {
	if getShortestTTL(schema) == 0 {
		return nil
	}
	return &expirySampler{schema: schema, random: rand.New(rand.NewPCG(0, 0)), first: noExpiry, stride: 16}
}

// addCells takes a row or a fragment of one.
func (s *expirySampler) addCells(cells *row.Row, hasOneTimestamp bool) {
	if s == nil || len(cells.Data) == 0 {
		return
	}
	family := s.schema.Families[0]
	if hasOneTimestamp && len(s.schema.Families) == 1 {
		s.addBytes(len(cells.Data), getCellExpiry(family, cells.MinTimestamp, 0))
		return
	}
	var reader row.CellReader
	newerCount := 0
	for reader.Reset(cells); reader.Next(); {
		cell := &reader.Cell
		if family.GetName() != string(cell.Family) {
			family = s.schema.FindFamily(cell.Family)
		}
		s.addBytes(1+len(cell.Value), getCellExpiry(family, cell.Timestamp, newerCount))
		newerCount++
		if !reader.HasOlderVersion {
			newerCount = 0
		}
	}
}

// getCellExpiry returns the last TTL clock at which a cell with newerCount newer versions exists.
func getCellExpiry(family *pb.Family, timestamp int64, newerCount int) int64 {
	ttl := family.GetTtlMicroseconds()
	if ttl <= 0 || newerCount < int(family.GetMinVersions()) || timestamp > noExpiry-ttl {
		return noExpiry
	}
	return max(timestamp+ttl, 1)
}

func (s *expirySampler) addBytes(byteCount int, expiry int64) {
	if expiry != noExpiry {
		s.first, s.last = min(s.first, expiry), max(s.last, expiry)
	}
	// A fixed distance could hit the same column of every row.
	for s.bytesBeforeSample -= byteCount; s.bytesBeforeSample < 0; s.bytesBeforeSample += s.stride/2 + s.random.IntN(s.stride) {
		if len(s.samples) == maxExpirySampleCount {
			for index := range maxExpirySampleCount / 2 {
				s.samples[index] = s.samples[2*index]
			}
			s.samples, s.stride = s.samples[:maxExpirySampleCount/2], 2*s.stride
		}
		s.samples = append(s.samples, expiry)
	}
}

// selectRewriteTime returns the TTL clock after which the file is rewritten, or zero
// for never. Each rewrite drops a third of the file or begins a long interval without
// expiries, so cells that expire continuously do not cause continuous rewrites.
func (s *expirySampler) selectRewriteTime(now int64) int64 {
	if s == nil || s.last == 0 {
		return 0
	}
	slices.Sort(s.samples)
	deadline, selected := min(s.samples[len(s.samples)/expiredShare], s.last), s.first
	for _, sample := range s.samples {
		next := min(sample, deadline)
		if next-selected >= max(minExpiryGap.Microseconds(), (deadline-selected)/expiryGapShare) {
			break
		}
		selected = next
	}
	return max(selected, now+minExpiryDelay.Microseconds())
}
