package filestore

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Each disk keeps a reserve, with which deletions are logged, flushed and compacted:
//
//	free bytes below                  effect
//	reserve + a tenth of the disk     DISK_STATE_HIGH
//	reserve                           DISK_STATE_FULL; bulk copies are refused
//	reserve / compactionFloorDivisor  compactions are refused; the rest is for the log and flushes
//
// A disk that was filled without a reserve has a lower floor for compactions: half of its free bytes.
// A state ends at a quarter above its threshold. See journal/full-disks.md.
const (
	compactionFloorDivisor = 3
	// The floor for a compaction output of one chunk is at most singleChunkFloorFactor times its size.
	// So a deleted or expired region is compacted on an almost full disk, and no series of outputs fills it.
	singleChunkFloorFactor = 2
	// The disk is measured before it could reach its reserve at maxFillBytesPerSecond.
	maxFillBytesPerSecond              = 1 << 30
	minSpaceInterval, maxSpaceInterval = 50 * time.Millisecond, time.Second
)

// getReserveBytes returns a fifth of a small disk, and 21 GB of one with 4 TB. A full compaction
// writes a whole region before it frees any byte, so the reserve is twice the size at which
// the coordinator splits one: 1/64 of the disk, counted here as 1 to 8 GiB.
func getReserveBytes(capacityBytes int64) int64 {
	maxRegionBytes := min(max(capacityBytes/64, 1<<30), 8<<30)
	return min(capacityBytes/5, 2*maxRegionBytes+capacityBytes/1000)
}

func classifySpace(space vfs.Space, previous pb.DiskState) pb.DiskState {
	isBelow := func(thresholdBytes int64, state pb.DiskState) bool {
		if previous >= state {
			thresholdBytes += thresholdBytes / 4
		}
		return space.CapacityBytes > 0 && space.FreeBytes <= thresholdBytes
	}
	switch reserveBytes := getReserveBytes(space.CapacityBytes); {
	case isBelow(reserveBytes, pb.DiskState_DISK_STATE_FULL):
		return pb.DiskState_DISK_STATE_FULL
	case isBelow(reserveBytes+space.CapacityBytes/10, pb.DiskState_DISK_STATE_HIGH):
		return pb.DiskState_DISK_STATE_HIGH
	default:
		return pb.DiskState_DISK_STATE_NORMAL
	}
}

// spaceMonitor samples the disk in the background, so that a stuck disk blocks no caller.
type spaceMonitor struct {
	// The free bytes are sampledBytes less admittedBytes. A sample includes the chunks that were
	// written before it began, so those in flight stay charged.
	capacityBytes, sampledBytes, admittedBytes, writtenBytes atomic.Int64
	state                                                    atomic.Int32
	stateChanges                                             chan struct{}
	// maxFreeBytes is the highest sample.
	maxFreeBytes atomic.Int64
}

func (m *spaceMonitor) recordSample(space vfs.Space, writtenBytes int64) {
	m.sampledBytes.Store(space.FreeBytes + writtenBytes)
	if space.FreeBytes > m.maxFreeBytes.Load() {
		m.maxFreeBytes.Store(space.FreeBytes)
	}
	m.capacityBytes.Store(space.CapacityBytes)
	if state := int32(classifySpace(space, pb.DiskState(m.state.Load()))); m.state.Swap(state) != state {
		syncutil.SendSignal(m.stateChanges)
	}
}

func (m *spaceMonitor) runSampling(ctx context.Context, disk vfs.FS, directory string) {
	for interval := time.Duration(0); clock.Sleep(ctx, interval); {
		interval = maxSpaceInterval
		writtenBytes := m.writtenBytes.Load()
		if space, err := disk.GetSpace(directory); err == nil && space.CapacityBytes > 0 {
			m.recordSample(space, writtenBytes)
			fillSeconds := float64(space.FreeBytes-getReserveBytes(space.CapacityBytes)) / maxFillBytesPerSecond
			interval = max(time.Duration(min(fillSeconds, maxSpaceInterval.Seconds())*float64(time.Second)), minSpaceInterval)
		}
	}
}

// reserveChunk refuses a chunk that would use more of the reserve than its file may. The caller
// adds any other to writtenBytes when its write has ended.
func (m *spaceMonitor) reserveChunk(request *pb.WriteChunkRequest) error {
	var floorBytes int64
	byteCount := int64(len(request.Data))
	switch reserveBytes := getReserveBytes(m.capacityBytes.Load()); {
	case request.Purpose == pb.FilePurpose_FILE_PURPOSE_BULK || request.IsThrottled:
		floorBytes = reserveBytes
	case request.Purpose == pb.FilePurpose_FILE_PURPOSE_COMPACTION:
		floorBytes = min(reserveBytes/compactionFloorDivisor, m.maxFreeBytes.Load()/2+1)
		if request.Offset == 0 && request.IsLast {
			floorBytes = min(floorBytes, singleChunkFloorFactor*byteCount)
		}
	}
	if admittedBytes := m.admittedBytes.Add(byteCount); floorBytes > 0 && m.sampledBytes.Load()-admittedBytes < floorBytes {
		m.admittedBytes.Add(-byteCount)
		return rpc.Errorf(rpc.CodeNoSpace, "the disk is full")
	}
	return nil
}

// GetSpace returns the disk's last measurement, which is zero before the first.
func (s *Store) GetSpace() vfs.Space {
	return vfs.Space{CapacityBytes: s.space.capacityBytes.Load(), FreeBytes: max(s.space.sampledBytes.Load()-s.space.writtenBytes.Load(), 0)}
}

// GetDiskState returns the state that this server should publish.
func (s *Store) GetDiskState() pb.DiskState { return pb.DiskState(s.space.state.Load()) }

// WatchDiskState returns the channel that receives a signal, for one receiver, when the state changes.
func (s *Store) WatchDiskState() <-chan struct{} { return s.space.stateChanges }

func isFull(server *pb.Server) bool { return server.GetDiskState() == pb.DiskState_DISK_STATE_FULL }
