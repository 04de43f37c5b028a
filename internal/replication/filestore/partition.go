package filestore

import (
	"fmt"
	"time"
)

// partitionDuration is how long reads must keep failing to be an impairment. Such
// failures belong together if they are less than suspicionDuration apart.
const partitionDuration = 4 * time.Second

// partitionDetector notices reads that fail because live replicas do not answer this
// server. Another owner may reach them, which is not so for dead replicas.
type partitionDetector struct {
	firstFailure, lastFailure time.Time
}

func (d *partitionDetector) recordFailure() {
	if time.Since(d.lastFailure) > suspicionDuration {
		d.firstFailure = time.Now()
	}
	d.lastFailure = time.Now()
}

func (d *partitionDetector) getImpairment() string {
	if time.Since(d.lastFailure) > suspicionDuration || d.lastFailure.Sub(d.firstFailure) < partitionDuration {
		return ""
	}
	return fmt.Sprintf("live replicas of a file without a local copy have not answered for over %v", partitionDuration)
}
