package change

import (
	"encoding/binary"
	"math"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// MaxUndividedRowBytes is the size up to which no page ends between the entries of one row of one write.
const MaxUndividedRowBytes = 1 << 20

// ProbeTime as the time of Query.From asks for no entry, but for the time of the region's last
// write: Page.Next then follows it. A region with an undecided tail returns ProbeTime.
// If Query.Until is ProbeTime too, Page.Next has the least time that any owner could give a write now, or SteppedClockTime.
const ProbeTime = math.MaxInt64

// SteppedClockTime answers for a region whose change times are ahead after a backward step, and so measure no duration.
const SteppedClockTime = ProbeTime - 1

// Query selects one page of a region's changes.
type Query struct {
	Keys row.Range
	// From is the least position to return. The zero Position selects the oldest retained change.
	From Position
	// Until, unless zero, is the last time to return.
	Until int64
	// MaxSchemaVersion ends the page before a KindFamilies with a higher version.
	MaxSchemaVersion uint64
	// IgnoresRetention accepts any From whose changes are still stored.
	IgnoresRetention bool
}

// Status says why a page ends.
type Status uint8

// The statuses.
const (
	// StatusPartial means that more changes may be readable at once.
	StatusPartial Status = iota
	// StatusCurrent means that no change that was acknowledged before the request remains.
	StatusCurrent
	// StatusUndecided means that later changes are in an undecided tail.
	StatusUndecided
	// StatusAtFamilies means that the next change is a KindFamilies with Page.SchemaVersion.
	StatusAtFamilies
	// StatusDisabled, StatusExpired and StatusLost refuse the query. For the last two,
	// Page.Next is the least position that the region accepts.
	StatusDisabled
	StatusExpired
	StatusLost
)

// Page is the answer to a Query.
type Page struct {
	Status Status
	// EndKey is normally that of the region. The page covers only the query's keys before it.
	EndKey []byte
	// Next is the From of the next query. No change before it will appear later.
	Next Position
	// SchemaVersion is that of the region, unless the status is StatusAtFamilies.
	SchemaVersion uint64
	// ClockSteps are the change times that cluster time has passed twice.
	ClockSteps []row.TimeRange
	// Entries are encoded one after another, in the order of their positions.
	Entries []byte
}

func (p Position) appendEncoding(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(p.Time)), p.Index)
}

func readPosition(decoder *row.Decoder) Position {
	return Position{Time: decoder.ReadInt64(), Index: decoder.ReadUvarint()}
}

// Append appends the query's encoding.
func (q *Query) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(q.From.appendEncoding(q.Keys.Append(buffer)), uint64(q.Until)), q.MaxSchemaVersion)
	if q.IgnoresRetention {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// ReadQuery reads a value written by Query.Append.
func ReadQuery(decoder *row.Decoder) Query {
	return Query{
		Keys: decoder.ReadRange(), From: readPosition(decoder), Until: decoder.ReadInt64(),
		MaxSchemaVersion: decoder.ReadUvarint(), IgnoresRetention: decoder.ReadUvarint() != 0,
	}
}

// Append appends the page's encoding.
func (p *Page) Append(buffer []byte) []byte {
	buffer = p.Next.appendEncoding(row.AppendBytes(append(buffer, byte(p.Status)), p.EndKey))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, p.SchemaVersion), uint64(len(p.ClockSteps)))
	for _, step := range p.ClockSteps {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(step.Start)), uint64(step.End))
	}
	return append(buffer, p.Entries...)
}

// Decode sets the page from payload.
func (p *Page) Decode(payload []byte) (err error) {
	decoder := row.NewDecoder(payload)
	*p = Page{Status: Status(decoder.ReadUvarint()), EndKey: decoder.ReadBytes(), Next: readPosition(&decoder), SchemaVersion: decoder.ReadUvarint()}
	for range decoder.ReadCount() {
		p.ClockSteps = append(p.ClockSteps, row.TimeRange{Start: decoder.ReadInt64(), End: decoder.ReadInt64()})
	}
	p.Entries, err = decoder.GetRest("page of changes")
	return err
}
