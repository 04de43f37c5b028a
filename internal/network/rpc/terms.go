package rpc

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

// The timeout field of a request for rows has these flags. Release 0.5.0 ignores that field of such requests.
const (
	hasBegunFlag         = 1 << 23
	isDelayedFlag        = 1 << 22
	maxTermsMilliseconds = isDelayedFlag - 1
)

// MinReportedDelay is the wait in a Window from which a call is delayed. One with a short timeout is so earlier.
const MinReportedDelay = 2 * maxTargetDelay

// Terms is what the queues of the client and the server know about a request for rows.
type Terms struct {
	admission.Terms
	// Window is known only to the client.
	Window Window
	// IsDelayed tells the server that the client holds an excess of requests for it.
	IsDelayed bool
}

// AfterWait returns the terms of a call that has waited for a Window.
func (t Terms) AfterWait(duration time.Duration) Terms {
	t.IsDelayed = t.IsDelayed || duration >= t.getDelayThreshold()
	t.Timeout -= duration
	return t
}

func (t Terms) getDelayThreshold() time.Duration { return min(MinReportedDelay, t.Timeout/8) }

// GetMinDelay returns a lower bound of the call's wait for a Window.
func (t Terms) GetMinDelay() time.Duration {
	if !t.IsDelayed {
		return 0
	}
	return t.getDelayThreshold()
}

func (t Terms) encodeField() uint32 {
	// Rounding up lets the caller's deadline pass before the server's.
	field := uint32(min(max(t.Timeout.Milliseconds(), 0)+1, maxTermsMilliseconds))
	if t.HasBegun {
		field |= hasBegunFlag
	}
	if t.IsDelayed {
		field |= isDelayedFlag
	}
	return field
}

// SendWithTerms is Send for a request for rows, which counts in terms.Window. While WindowRow is full, its
// calls are held, and may be reordered or fail with ErrBacklog. So payload must not change until the call has ended.
func (c *Client) SendWithTerms(method Method, terms Terms, payload []byte, onReply func(payload []byte, err error)) PendingCall {
	return c.sendRequest(header{kind: uint8(method), timeoutMilliseconds: terms.encodeField()}, &terms, payload, onReply)
}

// GetTerms decodes what SendWithTerms sent. The terms of a client of release 0.5.0 are zero.
func (c *Call) GetTerms() Terms {
	field := c.Timeout.Milliseconds()
	return Terms{
		Terms:     admission.Terms{Timeout: time.Duration(field&maxTermsMilliseconds) * time.Millisecond, HasBegun: field&hasBegunFlag != 0},
		IsDelayed: field&isDelayedFlag != 0,
	}
}

// WithQueueDelay returns a responder whose reply says that the call has also waited for delay behind other work.
func (r Responder) WithQueueDelay(delay time.Duration) Responder {
	r.queueMilliseconds = uint32(min(int64(r.queueMilliseconds)+delay.Milliseconds(), maxTimeoutMilliseconds))
	return r
}

// getQueueDelay decodes the field that is the timeout in a request.
func (h header) getQueueDelay() time.Duration {
	return time.Duration(h.timeoutMilliseconds) * time.Millisecond
}
