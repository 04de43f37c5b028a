// Package variant selects the designs that journal/asynchronous-journal.md compares.
package variant

import (
	"os"
	"slices"
	"strings"
)

// Each switch is set if REGIONDB_VARIANT, a comma-separated list, has its name.
var (
	CachedJournal   = isSelected("cached")
	InlineAIO       = isSelected("inline")
	WriteThreadOnly = isSelected("thread")
	RuntimeWakeups  = isSelected("runtime")
	QueuedPageReads = isSelected("queued")
	LongBatches     = isSelected("long")
	Reno            = isSelected("reno")
	HugePages       = isSelected("huge")
)

func isSelected(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("REGIONDB_VARIANT"), ","), name)
}
