package fault

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

const maxDamagedServerCount, maxDamagedCoordinatorCount = 2, 1

// diskState holds sets of nodes.
type diskState struct {
	// maxCount bounds the size of lost, and that of corrupt.
	maxCount int
	// A node stays in corrupt, because only the daily scrub finds every bad copy.
	lost, corrupt, saved map[string]bool
}

// SaveDisk copies the disk of a running node for a later old_disk fault.
func (i *Injector) SaveDisk(node string) error {
	i.disks.saved[node] = true
	return i.cluster.SaveDisk(node)
}

// HasSavedDisk reports whether an unused copy of node's disk exists.
func (i *Injector) HasSavedDisk(node string) bool { return i.disks.saved[node] }

// ListLostServerDisks returns the servers that have lost their disk since MarkRepaired.
func (i *Injector) ListLostServerDisks() []string {
	return selectNames(i.cluster.ListServerNames(), func(node string) bool { return i.disks.lost[node] })
}

// HasCorruption reports whether any file has been corrupted.
func (i *Injector) HasCorruption() bool { return len(i.disks.corrupt) > 0 }

// IsCorrupt reports whether node may have a corrupt copy that it has not noticed.
func (i *Injector) IsCorrupt(node string) bool { return i.disks.corrupt[node] }

// MarkRepaired notes that everything has three copies again, in as many racks as possible.
func (i *Injector) MarkRepaired() {
	clear(i.disks.lost)
	i.isRepaired = true
}

func (i *Injector) isDamaged(node string) bool { return i.disks.lost[node] || i.disks.corrupt[node] }

func (i *Injector) countDamaged(nodes []string) int { return len(selectNames(nodes, i.isDamaged)) }

// listDamageableDisks returns the running nodes that may join the set damaged.
func (i *Injector) listDamageableDisks(damaged map[string]bool) []string {
	return selectNames(i.listRunningNodes(), func(node string) bool {
		peers, maxDamagedCount := i.cluster.ListCoordinatorNames(), maxDamagedCoordinatorCount
		if i.isServer(node) {
			peers, maxDamagedCount = i.cluster.ListServerNames(), maxDamagedServerCount
		}
		disk, _ := i.cluster.OpenDisk(node)
		return disk != nil && (damaged[node] || len(damaged) < i.disks.maxCount) && (i.isDamaged(node) || i.countDamaged(peers) < maxDamagedCount)
	})
}

func (i *Injector) listLosableDisks() []string { return i.listDamageableDisks(i.disks.lost) }

func (i *Injector) listLosableServerDisks() []string {
	return selectNames(i.listLosableDisks(), i.isServer)
}

func (i *Injector) listSavedDisks() []string {
	return selectNames(i.listLosableDisks(), i.HasSavedDisk)
}

func (i *Injector) listCorruptibleDisks() []string {
	return selectNames(i.listDamageableDisks(i.disks.corrupt), i.isServer)
}

func (i *Injector) emptyDisk(_ context.Context, node string) error {
	i.disks.lost[node] = true
	return errors.Join(i.killNodes(node), i.cluster.WipeNode(node))
}

func (i *Injector) restoreOldDisk(_ context.Context, node string) error {
	i.disks.lost[node] = true
	delete(i.disks.saved, node)
	return errors.Join(i.killNodes(node), i.cluster.RestoreSavedDisk(node))
}

func (i *Injector) fillDisk(_ context.Context, server string) error {
	i.deferUnlessStopped(server, func() error { return i.cluster.SetDiskFull(server, false) })
	return i.cluster.SetDiskFull(server, true)
}

// nearlyFillDisk leaves little space, only a part of the disk's reserve, or too little for a compaction.
func (i *Injector) nearlyFillDisk(_ context.Context, server string) error {
	return i.setDiskFault(server, DiskFault{ForeignFraction: DrawOne(i.random, 0.95, 0.999, 0.9999)})
}

// applyToAllServers turns the fault of one server into that of every running one.
func applyToAllServers(begin beginFunction) beginFunction {
	return func(i *Injector, ctx context.Context, _ string) (err error) {
		for _, server := range i.listRunningServers() {
			err = errors.Join(err, begin(i, ctx, server))
		}
		return err
	}
}

func (i *Injector) slowDisk(_ context.Context, server string) error {
	return i.setDiskFault(server, DiskFault{MaxDelay: DrawOne(i.random, 40*time.Millisecond, 300*time.Millisecond)})
}

func (i *Injector) blockDisk(_ context.Context, server string) error {
	return i.setDiskFault(server, DiskFault{IsStalled: true})
}

func (i *Injector) failDisk(_ context.Context, server string) error {
	return i.setDiskFault(server, DiskFault{ErrorPeriod: DrawOne(i.random, 1, 3, 20)})
}

func (i *Injector) setDiskFault(server string, fault DiskFault) error {
	interceptor := i.cluster.(DiskInterceptor)
	interceptor.SetDiskFault(server, fault)
	i.deferUnlessStopped(server, func() error {
		interceptor.SetDiskFault(server, DiskFault{})
		return nil
	})
	return nil
}

// corruptFiles damages about half of a server's sorted files and log journals.
// Half of the time it also kills the server, which empties its caches.
func (i *Injector) corruptFiles(_ context.Context, server string) error {
	i.disks.corrupt[server] = true
	if interceptor, isIntercepted := i.cluster.(DiskInterceptor); isIntercepted {
		interceptor.SetDiskFault(server, DiskFault{}) // It would also hit the writes below.
	}
	disk, dataDirectory := i.cluster.OpenDisk(server)
	// The number of files varies between runs, so it must not advance i.random.
	random := i.random.ForkRandom()
	for _, directory := range []string{"files", "log"} {
		directory = filepath.Join(dataDirectory, directory)
		names, _ := disk.ListDirectory(directory) // A starting server may have none.
		for _, name := range selectNames(names, func(string) bool { return random.DrawChance(2) }) {
			// The server may have deleted the file since.
			if err := corruptFile(disk, filepath.Join(directory, name), random); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	if i.random.DrawChance(2) {
		return i.killNodes(server)
	}
	return nil
}

// corruptFile inverts one byte before the file's zeroed tail.
func corruptFile(disk vfs.FS, path string, random Random) error {
	file, err := disk.OpenFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	content = bytes.TrimRight(content, "\x00")
	if err != nil || len(content) == 0 {
		return err
	}
	if simulated, isSimulated := disk.(interface{ MarkTorn(path string) }); isSimulated {
		simulated.MarkTorn(path)
	}
	offset := random.IntN(len(content))
	_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
	return err
}
