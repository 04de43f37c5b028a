package pending

import (
	"time"
	"weak"

	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
)

// arrivalTable finds a first attempt that arrives after its resend, whose record may be deleted already.
// Digests share its slots. A collision costs only a ping.
type arrivalTable struct {
	startTime time.Time
	slots     [1 << 16]arrivalSlot
}

// arrivalSlot has the last arrival, and the last one on another connection, as offsets from startTime.
type arrivalSlot struct {
	connection              weak.Pointer[pingconn.Conn]
	lastOffset, otherOffset time.Duration
}

// recordCall reports whether an equal write may have arrived on another connection since the caller began c.
func (a *arrivalTable) recordCall(c *Call) (mayFollowResend bool) {
	connection, offset := weak.Make(c.connection), time.Since(a.startTime)
	sendOffset := c.connection.GetEarliestSendTime(c.streamID).Sub(a.startTime)
	for _, digest := range c.digests {
		slot := &a.slots[digest%Digest(len(a.slots))]
		if slot.connection != connection {
			slot.connection, slot.otherOffset = connection, slot.lastOffset
		}
		slot.lastOffset = offset + 1 // Zero means no arrival.
		mayFollowResend = mayFollowResend || slot.otherOffset > sendOffset
	}
	return mayFollowResend
}
