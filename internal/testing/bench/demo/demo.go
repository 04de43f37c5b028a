// Package demo holds the workload and the live display of the demo command.
package demo

import (
	_ "embed" // for the workload file
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// minDuration leaves time for the kill and the recovery.
const minDuration = 3 * time.Second

//go:embed workload.json
var workloadFile []byte

// NewWorkload returns the demo's workload, with the kill after a third of the
// duration.
func NewWorkload(duration time.Duration) (*workload.Workload, error) {
	if duration < minDuration {
		return nil, fmt.Errorf("duration=%v, expected at least %v", duration, minDuration)
	}
	w, err := workload.Parse(workloadFile)
	if err != nil {
		return nil, err
	}
	w.DurationSeconds = workload.Seconds(duration.Seconds())
	w.Faults[0].AtSeconds = workload.Seconds((duration / 3).Truncate(time.Second).Seconds())
	return w, nil
}
