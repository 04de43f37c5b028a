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

// SendWithTerms is Send for a request for rows, which counts in terms.Window.
func (c *Client) SendWithTerms(method Method, terms Terms, payload []byte, onReply func(payload []byte, err error)) PendingCall {
	// Rounding up lets the caller's deadline pass before the server's.
	request := header{kind: uint8(method), timeoutMilliseconds: uint32(min(max(terms.Timeout.Milliseconds(), 0)+1, maxTermsMilliseconds))}
	if terms.HasBegun {
		request.timeoutMilliseconds |= hasBegunFlag
	}
	if terms.IsDelayed {
		request.timeoutMilliseconds |= isDelayedFlag
	}
	return c.sendRequest(request, &terms, payload, onReply)
}

// GetTerms decodes what SendWithTerms sent. The terms of a client of release 0.5.0 are zero.
func (c *Call) GetTerms() Terms {
	field := c.Timeout.Milliseconds()
	return Terms{
		Terms:     admission.Terms{Timeout: time.Duration(field&maxTermsMilliseconds) * time.Millisecond, HasBegun: field&hasBegunFlag != 0},
		IsDelayed: field&isDelayedFlag != 0,
	}
}

// WithQueueDelay returns a responder whose reply says that the call has waited for delay behind other work.
func (r Responder) WithQueueDelay(delay time.Duration) Responder {
	r.queueMilliseconds = uint32(min(delay.Milliseconds(), maxTimeoutMilliseconds))
	return r
}

// getQueueDelay decodes the field that is the timeout in a request.
func (h header) getQueueDelay() time.Duration {
	return time.Duration(h.timeoutMilliseconds) * time.Millisecond
}
