package simulation

import (
	"bytes"
	"context"
	"io"
	"math"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

const maxSyncLatency = 2 * time.Millisecond

// setDiskFault makes node's disk run extra before each operation. Every sync
// also takes time, during which a power loss drops the data. The context of
// extra ends when the disk gets another fault.
func (s *simulation) setDiskFault(node string, extra func(context.Context, memfs.Operation, *sharedRandom) error) {
	if cancel := s.diskFaultCancels[node]; cancel != nil {
		cancel()
	}
	ctx, cancel := context.WithCancel(s.t.Context())
	s.diskFaultCancels[node] = cancel
	random := &sharedRandom{random: s.forkRandom()}
	s.Disks[node].SetFault(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			select {
			case s.diskSyncs <- node:
			default:
			}
			time.Sleep(random.drawDuration(maxSyncLatency))
		}
		return extra(ctx, operation, random)
	})
}

func (s *simulation) restoreDisk(node string) {
	s.Disks[node].SetCapacity(1 << 40)
	s.setDiskFault(node, func(context.Context, memfs.Operation, *sharedRandom) error { return nil })
}

func (s *simulation) slowDisk(node string) {
	limit := drawOne(s, 40*time.Millisecond, 300*time.Millisecond)
	s.setDiskFault(node, func(_ context.Context, _ memfs.Operation, random *sharedRandom) error {
		time.Sleep(random.drawDuration(limit))
		return nil
	})
}

func (s *simulation) blockDisk(node string) {
	s.setDiskFault(node, func(ctx context.Context, _ memfs.Operation, _ *sharedRandom) error {
		<-ctx.Done()
		return nil
	})
}

func (s *simulation) fillDisk(node string) { s.Disks[node].SetCapacity(0) }

// failDisk fails some or all operations with an I/O error.
func (s *simulation) failDisk(node string) {
	period := drawOne(s, 1, 3, 20)
	s.setDiskFault(node, func(_ context.Context, _ memfs.Operation, random *sharedRandom) error {
		if random.drawChance(period) {
			return syscall.EIO
		}
		return nil
	})
}

func (s *simulation) listDamageableServers() []string {
	return slices.DeleteFunc(s.listRunningServers(), func(name string) bool {
		return !s.damaged[name] && len(s.damaged) >= maxDamagedCount
	})
}

func (s *simulation) emptyDisk(node string) { s.replaceDisk(node, memfs.New()) }

func (s *simulation) restoreOldDisk(node string) { s.replaceDisk(node, s.oldDisks[node].Clone()) }

func (s *simulation) replaceDisk(node string, disk *memfs.FS) {
	s.damaged[node] = true
	s.killNode(node)
	s.Disks[node] = disk
}

// saveOldDisks copies each disk that has no copy, and renews some other copies.
func (s *simulation) saveOldDisks() {
	for _, name := range s.serverNames {
		if s.oldDisks[name] == nil || s.drawChance(2) {
			s.oldDisks[name] = s.Disks[name].Clone()
		}
	}
}

// corruptFiles inverts one byte in about half of node's sorted files and log
// journals. Half of the time it kills the server, which empties its caches.
func (s *simulation) corruptFiles(node string) {
	s.damaged[node], s.hasCorruption = true, true
	disk := s.Disks[node]
	disk.SetFault(nil)
	disk.SetCapacity(1 << 40)
	for _, directory := range []string{"files", "log"} {
		directory = filepath.Join(memcluster.DataDirectory, directory)
		names, _ := disk.ListDirectory(directory) // A starting server may have none.
		for _, name := range names {
			// The server may have deleted the file since.
			if file, err := disk.OpenFile(filepath.Join(directory, name)); err == nil && s.drawChance(2) {
				s.corruptFile(file)
			}
		}
	}
	s.restoreDisk(node)
	if s.drawChance(2) {
		s.killNode(node)
	}
}

func (s *simulation) corruptFile(file vfs.File) {
	content, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	require.NoError(s.t, err)
	if content = bytes.TrimRight(content, "\x00"); len(content) > 0 {
		offset := s.random.IntN(len(content))
		_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
		require.NoError(s.t, err)
	}
}
