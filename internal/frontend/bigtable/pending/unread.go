package pending

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// gRPC's C library acknowledges a ping on a thread of its own, but fails a streaming call at its
// deadline unless the program has read every message. Its caller then resends the writes of the
// unread messages. So each message of such a confirmed reply leaves an unread record: the digest
// of those writes together, and in place of an id the deadline, before which nothing matches it.

// unreadMarker follows the deadline in an unread record.
const unreadMarker = "unread\x00\x00"

// unreadKey has a nil connection if any connection may bring the resend.
type unreadKey struct {
	connection *pingconn.Conn
	digest     Digest
}

func (r *record) isUnread() bool { return string(r[recordBytes-len(unreadMarker):]) == unreadMarker }

func (r *record) getDeadline() time.Time { return time.UnixMicro(r.getID().GetIssueTime()) }

func (r *record) setDeadline(deadline time.Time) {
	id := row.NewRequestID(deadline)
	copy(id[len(id)-len(unreadMarker):], unreadMarker)
	r.setID(id)
}

// prependDigest returns the digest of a list of writes, from those of its first write and of the rest.
func prependDigest(first, rest Digest) Digest {
	var encoded [2 * digestBytes]byte
	binary.LittleEndian.PutUint64(encoded[:], uint64(first))
	binary.LittleEndian.PutUint64(encoded[digestBytes:], uint64(rest))
	return Digest(max(xxhash.Sum64(encoded[:]), 1))
}

// markWholeCall returns the digest of a list of writes that no other write precedes. Only a caller
// that has read a message can put that message's failed writes before the unread ones.
func markWholeCall(digest Digest) Digest { return prependDigest(0, digest) }

// listUnreadDigests returns a digest for each message from which on a write may have applied.
func (c *Call) listUnreadDigests() (digests []Digest) {
	// A success may have gone to a deliberate equal call, so it leaves the matched record as it is.
	if c.expiryTime.IsZero() || len(c.matchedUnread) > 0 && !slices.ContainsFunc(c.writes, func(write Write) bool { return write.isUnknown() }) {
		return nil
	}
	var digest Digest
	replyNumber, mayHaveApplied := 0, false
	firstFailureIndex := slices.IndexFunc(c.writes, func(write Write) bool { return write.ReplyNumber != 0 && write.Err != nil })
	for index, write := range slices.Backward(c.writes) {
		if write.ReplyNumber == 0 {
			continue
		}
		digest, mayHaveApplied = prependDigest(write.Digest, digest), mayHaveApplied || write.mayHaveApplied()
		if !mayHaveApplied {
			continue
		}
		if write.ReplyNumber != replyNumber {
			digests, replyNumber = append(digests, 0), write.ReplyNumber
		}
		digests[len(digests)-1] = digest
		if firstFailureIndex < 0 || firstFailureIndex >= index {
			digests[len(digests)-1] = markWholeCall(digest)
		}
	}
	return digests
}

// matchUnread withholds the longest suffix of the writes that repeats an unread record after its deadline.
func (t *Tracker) matchUnread(c *Call) {
	if slices.ContainsFunc(c.writes, func(write Write) bool { return write.ReplyNumber == 0 }) {
		return // A resend has no such write.
	}
	t.releaseClosedConnections()
	var digest Digest
	start, now := len(c.writes), time.Now()
	matchSuffix := func(index int, digest Digest) {
		for _, connection := range [...]*pingconn.Conn{c.connection, nil} {
			if unread := t.unread[connection][digest]; unread != nil && now.After(unread.getDeadline()) {
				start, c.matchedUnread = index, append(c.matchedUnread, unreadKey{connection, digest})
			}
		}
	}
	for index, write := range slices.Backward(c.writes) {
		digest = prependDigest(write.Digest, digest)
		matchSuffix(index, digest)
	}
	matchSuffix(0, markWholeCall(digest))
	for index := start; index < len(c.writes); index++ {
		c.writes[index].IsMatched, c.writes[index].IsWithheld = true, true
	}
}

// getEarliestResendTime bounds the caller's deadline. A request carries only its timeout, so
// expiryTime is late by the request's delay. Another 4% allow for the caller's rounding of the timeout.
// The request had arrived by latestArrivalTime.
func (c *Call) getEarliestResendTime(latestArrivalTime time.Time) time.Time {
	remaining := c.expiryTime.Sub(latestArrivalTime)
	maxDelay := latestArrivalTime.Sub(c.connection.GetEarliestSendTime(c.streamID))
	return latestArrivalTime.Add(max(0, remaining-remaining/25-maxDelay))
}

// addUnread stores the unread records of a confirmed call. They replace those that it matched.
func (t *Tracker) addUnread(c *Call) error {
	if len(c.unreadDigests) == 0 {
		return nil
	}
	var added []*mappedRecord
	deadline := c.getEarliestResendTime(c.replyTime)
	for _, digest := range c.unreadDigests {
		var content record
		content.setDigest(digest)
		content.setDeadline(deadline)
		allocated, err := t.file.allocateRecord(content)
		if err != nil {
			for _, unused := range added {
				t.file.freeRecord(unused)
			}
			return err
		}
		added = append(added, allocated)
	}
	for _, key := range c.matchedUnread {
		if matched := t.unread[key.connection][key.digest]; matched != nil {
			delete(t.unread[key.connection], key.digest)
			t.file.freeRecord(matched)
		}
	}
	for _, unread := range added {
		t.putUnread(c.connection, unread)
	}
	return nil
}

// putUnread replaces the record of an earlier equal call, whose program was evidently running.
func (t *Tracker) putUnread(connection *pingconn.Conn, added *mappedRecord) {
	if t.unread[connection] == nil {
		t.unread[connection] = map[Digest]*mappedRecord{}
	}
	if previous := t.unread[connection][added.getDigest()]; previous != nil {
		t.file.freeRecord(previous)
	}
	t.unread[connection][added.getDigest()] = added
}

// releaseClosedConnections frees the unread records of callers that have left, and lets
// any connection match those of a connection that broke.
func (t *Tracker) releaseClosedConnections() {
	for connection, records := range t.unread {
		if connection == nil || connection.GetState() == pingconn.StateOpen {
			continue
		}
		delete(t.unread, connection)
		for _, unread := range records {
			if connection.GetState() == pingconn.StateClosedByCaller {
				t.file.freeRecord(unread)
			} else {
				t.putUnread(nil, unread)
			}
		}
	}
}

func (t *Tracker) expireUnread() {
	oldest := time.Now().Add(-retention)
	for _, records := range t.unread {
		for digest, unread := range records {
			if unread.getDeadline().Before(oldest) {
				delete(records, digest)
				t.file.freeRecord(unread)
			}
		}
	}
}
