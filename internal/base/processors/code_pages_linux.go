package processors

import (
	"bytes"
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

// The kernel refuses to collapse the pages of a new executable until it has written them.
const maxCollapseAttemptCount, collapseRetryInterval = 10, time.Second

// UseHugeCodePages maps the executable's code and constants with huge pages of the page cache. A request runs
// through over a hundred small ones, and the kernel's part of it evicts them from the TLB. It does nothing on a kernel or
// file system without such pages, and may read the whole executable. See journal/request-cpu-floor.md.
func UseHugeCodePages(ctx context.Context) {
	if mode, err := os.ReadFile(hugePageModePath); err != nil || bytes.Contains(mode, []byte("[never]")) {
		return
	}
	ranges := listCodeRanges()
	for range maxCollapseAttemptCount {
		isIncomplete := false
		for _, code := range ranges {
			// The advice also applies to the pages that the kernel evicts and reads again.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, code.start, code.end-code.start, unix.MADV_HUGEPAGE)
			_, _, errno := unix.Syscall(unix.SYS_MADVISE, code.start, code.end-code.start, unix.MADV_COLLAPSE)
			isIncomplete = isIncomplete || errno == unix.EAGAIN
		}
		if !isIncomplete || !clock.Sleep(ctx, collapseRetryInterval) {
			return
		}
	}
}

type addressRange struct{ start, end uintptr }

// listCodeRanges returns the whole huge pages within the executable's read-only mappings.
func listCodeRanges() (ranges []addressRange) {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	path, _ := process.Executable()
	mappings, _ := process.ProcMaps() // Either failure leaves no range.
	for _, mapping := range mappings {
		code := addressRange{alignToHugePage(mapping.StartAddr), mapping.EndAddr &^ (hugePageBytes - 1)}
		if path != "" && mapping.Pathname == path && !mapping.Perms.Write && code.start < code.end {
			ranges = append(ranges, code)
		}
	}
	return ranges
}
