package pending

import (
	"context"
	"time"
)

// A program that exits with its reply answers no ping after the trailers. But Node's client builds no further
// attempt from the entries whose outcomes it has read, and only such an attempt has new timestamps. So once it has
// confirmed the message, a record needs to match only the same request, which a lower layer may still repeat.

// outcomeTimeout bounds the delay of the trailers.
const outcomeTimeout = time.Second

// SendOutcomes follows Finish, for a caller whose writes have an ExactDigest. It calls send, whose one message
// of messageBytes has all outcomes, and waits for the caller to confirm it.
func (c *Call) SendOutcomes(ctx context.Context, messageBytes int, send func() error) error {
	ctx, cancel := context.WithTimeout(ctx, outcomeTimeout)
	defer cancel()
	isConfirmed, err := c.connection.ConfirmMessage(ctx, messageBytes, send)
	c.tracker.mutex.Lock()
	defer c.tracker.mutex.Unlock()
	c.hasReadOutcomes = isConfirmed && !c.isAbandoned()
	return err
}

// narrowRecords gives the records of c their exact digests.
func (c *Call) narrowRecords() {
	for _, narrowed := range c.records {
		if narrowed.exactDigest != 0 {
			narrowed.setDigest(narrowed.exactDigest)
			_ = narrowed.storeCopy() // The former digest matches more.
		}
	}
}

// widenRecords gives the records that write repeats exactly its Digest, because its own resend may have new timestamps.
func (t *Tracker) widenRecords(write *Write) error {
	for len(t.unconfirmed[write.ExactDigest]) > 0 {
		records := t.unconfirmed[write.ExactDigest]
		widened := records[0].mappedRecord
		widened.setDigest(write.Digest)
		if err := widened.storeCopy(); err != nil {
			widened.setDigest(write.ExactDigest)
			return err
		}
		setList(t.unconfirmed, write.ExactDigest, records[1:])
		t.addUnconfirmed([]*mappedRecord{widened})
	}
	return nil
}
