// Package diskprobe finds a disk that hangs or fails, whether or not its node has anything to write.
package diskprobe

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

const (
	// FileName is the file that a Probe overwrites.
	FileName = "disk-probe"
	// StallTimeout is the age at which an unfinished write is a failure.
	StallTimeout = 5 * time.Second
	// SlowLatency makes a disk slow, if minSlowCount consecutive writes take it.
	SlowLatency  = 500 * time.Millisecond
	minSlowCount = 3
	interval     = time.Second
)

// Probe syncs one byte every second. The zero value reports no failure.
type Probe struct {
	// MinFreeBytes, unless zero, is the free space below which the disk is full. Set it before Run.
	MinFreeBytes int64
	// PauseFactor times the duration of a write, at most StallTimeout, precedes the wait for the next one. Set it before Run.
	PauseFactor time.Duration

	isFull, hasWritten atomic.Bool
	mutex              sync.Mutex
	// startTime is that of the write in progress, or zero.
	startTime   time.Time
	lastErr     error
	lastLatency time.Duration
	// slowCount counts the consecutive writes of SlowLatency or more.
	slowCount int
}

// Run probes directory until ctx ends. A full disk is no failure: it still takes writes to reserved space.
func (p *Probe) Run(ctx context.Context, disk vfs.FS, directory string) {
	for isActive := true; isActive; isActive = clock.WaitForTick(ctx, interval) {
		p.mutex.Lock()
		p.startTime = time.Now()
		p.mutex.Unlock()
		err := syncByte(disk, filepath.Join(directory, FileName))
		isFull := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
		if isFull {
			err = nil
		} else if p.MinFreeBytes > 0 {
			space, _ := disk.GetSpace(directory) // A failure gives no capacity, like a file system without sizes.
			isFull = space.CapacityBytes > 0 && space.FreeBytes < p.MinFreeBytes
		}
		p.isFull.Store(isFull)
		p.mutex.Lock()
		p.startTime, p.lastErr, p.lastLatency = time.Time{}, err, time.Since(p.startTime)
		if p.slowCount++; p.lastLatency < SlowLatency {
			p.slowCount = 0
		}
		p.mutex.Unlock()
		p.hasWritten.Store(true)
		if p.PauseFactor > 0 && err == nil {
			clock.Sleep(ctx, min(p.PauseFactor*p.GetLatency(), StallTimeout))
		}
	}
}

// syncByte overwrites in place, which needs no commit of the file system's journal.
func syncByte(disk vfs.FS, path string) error {
	file, err := disk.OpenFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = disk.CreateFile(path)
	}
	if err != nil {
		return err
	}
	if _, err = file.WriteAt([]byte{0}, 0); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// IsFull reports whether the last probe found no space, or under MinFreeBytes.
func (p *Probe) IsFull() bool { return p.isFull.Load() }

// GetLatency returns the duration of the last write, or the age of the one in progress if that is longer.
func (p *Probe) GetLatency() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.startTime.IsZero() {
		return p.lastLatency
	}
	return max(p.lastLatency, time.Since(p.startTime))
}

// WaitForLatency is GetLatency once the first write has ended, or has taken limit.
func (p *Probe) WaitForLatency(ctx context.Context, limit time.Duration) time.Duration {
	for !p.hasWritten.Load() && p.GetLatency() < limit && clock.Sleep(ctx, time.Millisecond) {
		continue
	}
	return p.GetLatency()
}

// IsSlow reports whether the last writes have all taken SlowLatency or more.
func (p *Probe) IsSlow() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.slowCount >= minSlowCount
}

// GetImpairment says why the disk takes no writes, or returns "".
func (p *Probe) GetImpairment() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case !p.startTime.IsZero() && time.Since(p.startTime) > StallTimeout:
		return fmt.Sprintf("its disk has not completed a write for over %v", StallTimeout)
	case p.lastErr != nil:
		return "its disk fails writes: " + p.lastErr.Error()
	default:
		return ""
	}
}
