// Package copycheck checks a status that reports full replication against the disks: each
// file of a table, snapshot or dropped table, and each closed log segment, must be on three
// machines in as many racks as possible. It shares no code with placement or the status.
//
// The cluster keeps running. So the check reads the metastore before the status and after
// the disks, and reports only what lacks copies under both readings.
package copycheck

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
)

const (
	// maxStatusAge exceeds the age of the reports from which the leader builds a status.
	maxStatusAge       = 100 * time.Millisecond
	maxTruncationDelay = 500 * time.Millisecond
	// scanCount scans of the disks must all miss a copy, because a scan is not atomic.
	scanCount        = 2
	maxReportedCount = 5
)

// ErrMissingCopies marks a status that the disks contradict.
var ErrMissingCopies = errors.New("the status reports full replication")

// Checker checks one cluster.
type Checker struct {
	Metastore metastore.KV
	GetStatus func(context.Context) (client.Status, error)
	// OpenDisk returns a server's data directory. A nil disk is assumed to hold its copies.
	OpenDisk func(serverName string) (disk vfs.FS, directory string)
}

// CheckRepaired returns nil if the status reports full replication and the disks agree,
// and ErrMissingCopies if they do not. Any other error may be temporary. No fault may be in
// force, and every server must have joined, because a status notices a fault with a delay.
func (c Checker) CheckRepaired(ctx context.Context) error {
	before, err := loadLayout(ctx, c.Metastore)
	if err != nil {
		return err
	}
	clock.Sleep(ctx, maxStatusAge)
	status, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	if !isFullyReplicated(status) {
		return errors.New(status.Summary)
	}
	var defects []defect
	disks := map[uint64]*diskContents{}
	for range scanCount {
		for _, id := range slices.Sorted(maps.Keys(before.servers)) {
			if disks[id] == nil {
				disks[id] = newDiskContents()
			}
			if err := disks[id].addScan(c.OpenDisk(before.servers[id].Name)); err != nil {
				return fmt.Errorf("scan the disk of %s: %w", before.servers[id].Name, err)
			}
		}
		after, err := loadLayout(ctx, c.Metastore)
		if err != nil {
			return err
		}
		if defects = listLastingDefects(before, after, disks); len(defects) == 0 {
			return nil
		}
	}
	return c.reportDefects(ctx, defects)
}

// isFullyReplicated holds for a healthy status, and also despite a warning about clocks or links.
func isFullyReplicated(status client.Status) bool {
	return status.Leader != "" && status.LiveServerCount == len(status.Servers) && len(status.Awaited) == 0 &&
		status.UnavailableRegionCount+status.UnderReplicatedCount+status.RackViolationCount == 0
}

// listLastingDefects returns the defects under before that also exist under after.
func listLastingDefects(before, after *layout, disks map[uint64]*diskContents) []defect {
	laterSubjects := map[string]bool{}
	for _, later := range after.listDefects(disks) {
		laterSubjects[later.subject] = true
	}
	return slices.DeleteFunc(before.listDefects(disks), func(earlier defect) bool { return !laterSubjects[earlier.subject] })
}

// reportDefects omits the segments that are truncated within maxTruncationDelay. Their records
// were probably in files already: an owner stores a truncation in the background.
func (c Checker) reportDefects(ctx context.Context, defects []defect) error {
	clock.Sleep(ctx, maxTruncationDelay)
	last, err := loadLayout(ctx, c.Metastore)
	if err != nil {
		return err
	}
	var messages []string
	for _, found := range defects {
		if found.position >= last.logs[found.incarnation].GetStartPosition() {
			messages = append(messages, found.subject+" "+found.description)
		}
	}
	if len(messages) == 0 {
		return errors.New("a truncation of a log was in progress")
	}
	slices.Sort(messages)
	return fmt.Errorf("%w, but the disks have %d defects: %s", ErrMissingCopies, len(messages), strings.Join(messages[:min(len(messages), maxReportedCount)], "; "))
}
