package etcd

import (
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
)

// flipRevisionBit toggles the bit with value 4 in the stored ModRevision of markedKey.
func (c *testCluster) flipRevisionBit(slot int) {
	// The tag and the one-byte value of CreateRevision, and the tag of ModRevision, follow the key.
	c.damageText(slot, markedKey+"\x10", func(file *os.File, offset int64) { c.flipBit(file, offset+int64(len(markedKey))+3) })
}

func newConditionalPut(revision int64) *metastore.Txn {
	return &metastore.Txn{Conditions: []*metastore.Condition{metastore.RequireRevision(markedKey, revision)}, Puts: []*metastore.Entry{{Key: "conditional"}}}
}

func TestDivergedMemberAcknowledgesNothing(t *testing.T) {
	for name, revisionMask := range map[string]int64{"wrong refusal": 0, "wrong commit": 4} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			revision, leader := c.writeMarkedKey(), c.findLeader()
			follower := (leader + 1) % 3
			damaged := c.nodes[follower].serving.Load()
			c.flipRevisionBit(follower)
			_, err := metastore.CommitTxn(c.getContext(), c.nodes[leader], newConditionalPut(revision^revisionMask))
			require.NoError(t, err)

			_, err = damaged.Txn(c.getContext(), &metastore.Txn{Reads: []string{"conditional"}})
			require.Error(t, err)
			_, err = damaged.Txn(c.getContext(), &metastore.Txn{Puts: []*metastore.Entry{{Key: "unrelated"}}})
			require.Error(t, err)
			c.waitUntil("the member has stopped", func() bool { return damaged.getDamage() != nil })
			// This verification does not read the file, so it also detects transient damage.
			require.ErrorContains(t, damaged.getDamage(), "led to revision")
			c.requireMarkedValue(0, 1, 2)
			entry, err := metastore.GetEntry(c.getContext(), c.nodes[follower], "conditional")
			require.NoError(t, err)
			require.Equal(t, revisionMask == 0, entry.Revision != 0)
		})
	}
}

func TestWrongOutcomeWithoutAWriteIsNotReturned(t *testing.T) {
	for name, buildTxn := range map[string]func(revision int64) *metastore.Txn{
		"refusal": newConditionalPut,
		"read": func(revision int64) *metastore.Txn {
			return &metastore.Txn{Conditions: newConditionalPut(revision ^ 4).Conditions, Reads: []string{"absent"}}
		},
		"deletion": func(revision int64) *metastore.Txn {
			return &metastore.Txn{Conditions: newConditionalPut(revision ^ 4).Conditions, Deletes: []string{"absent"}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			serving, revision := c.nodes[0].serving.Load(), c.writeMarkedKey()
			c.flipRevisionBit(0)
			_, err := serving.Txn(c.getContext(), buildTxn(revision))
			require.ErrorContains(t, err, "metastore database is damaged")
		})
	}
}

func TestEntryThatDecodesAsEmptyIsNotAbsent(t *testing.T) {
	c := startMarkedCluster(t, 1)
	serving := c.nodes[0].serving.Load()
	c.damageText(0, markedKey, func(file *os.File, offset int64) {
		// The key's length now includes three integer fields and the value field.
		_, err := file.WriteAt([]byte{byte(len(markedKey) + 3*2 + 2 + len(markedValue))}, offset-1)
		require.NoError(t, err)
	})
	_, err := serving.Txn(c.getContext(), &metastore.Txn{Reads: []string{markedKey}})
	require.ErrorContains(t, err, "metastore database is damaged")
}

func TestTransientDamageLeavesNoDivergence(t *testing.T) {
	c := startCluster(t, 3)
	revision, leader := c.writeMarkedKey(), c.findLeader()
	follower := (leader + 1) % 3
	damaged, intact := c.nodes[follower].serving.Load(), c.nodes[leader].serving.Load()
	// A member that stops waits for its calls, so the directory remains until the repair.
	damaged.calls.RLock()
	unlockCalls := sync.OnceFunc(damaged.calls.RUnlock)
	defer unlockCalls()
	c.flipRevisionBit(follower)
	c.commitTxn(leader, newConditionalPut(revision))
	committedIndex := intact.server.CommittedIndex()
	c.waitUntil("the transaction is applied", func() bool { return damaged.server.AppliedIndex() >= committedIndex || damaged.getDamage() != nil })
	c.flipRevisionBit(follower)
	unlockCalls()

	entry, err := metastore.GetEntry(c.getContext(), c.nodes[follower], "conditional")
	require.NoError(t, err)
	require.NotZero(t, entry.Revision)
}
