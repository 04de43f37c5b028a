package simulation

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/testing/fault"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/load"
)

const (
	maxSyncLatency    = 2 * time.Millisecond
	diskCapacityBytes = 1 << 40
)

// SetDiskFault also ends a full disk. Every sync takes time, even without a
// fault, during which a power loss drops the data.
func (c *cluster) SetDiskFault(name string, diskFault fault.DiskFault) {
	if cancel := c.diskFaultCancels[name]; cancel != nil {
		cancel()
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	c.diskFaultCancels[name] = cancel
	random := &sharedRandom{random: c.random.ForkRandom()}
	c.Disks[name].SetCapacity(diskCapacityBytes)
	c.Disks[name].SetForeignBytes(int64(diskFault.ForeignFraction * diskCapacityBytes))
	c.Disks[name].SetFault(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			select {
			case c.diskSyncs <- name:
			default:
			}
			time.Sleep(random.drawDuration(maxSyncLatency))
		}
		switch {
		case diskFault.IsStalled:
			<-ctx.Done()
		case diskFault.MaxDelay > 0:
			time.Sleep(random.drawDuration(diskFault.MaxDelay))
		case diskFault.ErrorPeriod > 0 && random.drawChance(diskFault.ErrorPeriod):
			return syscall.EIO
		}
		return nil
	})
}

func (c *cluster) SetDiskFull(name string, isFull bool) error {
	if isFull {
		c.Disks[name].SetCapacity(0)
	} else {
		c.Disks[name].SetCapacity(diskCapacityBytes)
	}
	return nil
}

func (c *cluster) OpenDisk(name string) (vfs.FS, string) {
	if !c.isServer(name) {
		return nil, ""
	}
	return c.Disks[name], memcluster.DataDirectory
}

func (c *cluster) WipeNode(name string) error {
	c.replaceDisk(name, memfs.New())
	return nil
}

func (c *cluster) SaveDisk(name string) error {
	c.savedDisks[name] = c.Disks[name].Clone()
	return nil
}

func (c *cluster) RestoreSavedDisk(name string) error {
	c.replaceDisk(name, c.savedDisks[name])
	delete(c.savedDisks, name)
	return nil
}

// checkNearlyFullDisks requires that deletions succeed, and that writes are refused with the
// cause while every disk has only a part of its reserve. The round then requires that they resume.
func (s *simulation) checkNearlyFullDisks() {
	const detectionDelay, minReserveBytes = 3 * time.Second, 2 << 30
	time.Sleep(detectionDelay)
	ctx, cancel := context.WithTimeout(s.t.Context(), fault.MaxUnavailable)
	defer cancel()
	table, key := s.client.Table(tableName), []byte(load.UnusedKey)
	_, err := table.Mutate(ctx, client.NewMutation(key).DeleteRow())
	assert.NoError(s.t, errors.Join(err, table.DeleteRange(ctx, client.Range{Start: key, End: []byte("row-unusee")})), "deletions on nearly full disks")
	status, err := s.client.GetStatus(ctx)
	assert.NoError(s.t, err)
	var nonFullCount int
	for _, server := range status.Servers {
		if server.DiskFreeBytes > minReserveBytes {
			nonFullCount++
		}
	}
	if nonFullCount < placement.ReplicaCount {
		_, err = table.Mutate(ctx, client.NewMutation(key).Set("left", "q", nil))
		assert.ErrorIs(s.t, err, client.ErrNoSpace)
	}
}
