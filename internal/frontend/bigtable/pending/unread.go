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
// deadline unless the program has read the reply. Its caller then resends the writes.
// So such a confirmed reply leaves an unread record: the digest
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

// hashUnreadWrites returns the digest of the writes with MayBeUnread.
func (c *Call) hashUnreadWrites() (digest Digest) {
	for _, write := range slices.Backward(c.writes) {
		if write.MayBeUnread {
			digest = prependDigest(write.Digest, digest)
		}
	}
	return prependDigest(0, digest)
}

// getUnreadDigest returns zero if the call needs no new unread record.
func (c *Call) getUnreadDigest() Digest {
	// A success may have gone to a deliberate equal call, so it leaves the matched record as it is.
	if c.expiryTime.IsZero() || len(c.matchedUnread) > 0 && !slices.ContainsFunc(c.writes, func(write *Write) bool { return write.isUnknown() }) ||
		!slices.ContainsFunc(c.writes, func(write *Write) bool { return write.MayBeUnread && write.mayHaveApplied() }) {
		return 0
	}
	return c.hashUnreadWrites()
}

// matchUnread withholds the writes of a call that repeats an unread record after its deadline.
func (t *Tracker) matchUnread(c *Call) {
	if slices.ContainsFunc(c.writes, func(write *Write) bool { return !write.MayBeUnread }) {
		return // A resend has no such write.
	}
	t.releaseClosedConnections()
	digest := c.hashUnreadWrites()
	for _, connection := range [...]*pingconn.Conn{c.connection, nil} {
		if unread := t.unread[connection][digest]; unread != nil && time.Now().After(unread.getDeadline()) {
			c.matchedUnread = append(c.matchedUnread, unreadKey{connection, digest})
			for index := range c.writes {
				c.writes[index].IsMatched, c.writes[index].IsWithheld = true, true
			}
		}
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

// addUnread stores the unread record of a confirmed call. It replaces those that the call matched.
func (t *Tracker) addUnread(c *Call) error {
	if c.unreadDigest == 0 {
		return nil
	}
	var content record
	content.setDigest(c.unreadDigest)
	content.setDeadline(c.getEarliestResendTime(c.replyTime))
	added, err := t.file.allocateRecord(content)
	if err != nil {
		return err
	}
	for _, key := range c.matchedUnread {
		if matched := t.unread[key.connection][key.digest]; matched != nil {
			delete(t.unread[key.connection], key.digest)
			t.file.freeRecord(matched)
		}
	}
	t.putUnread(c.connection, added)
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
