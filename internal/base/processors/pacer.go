package processors

import "time"

const (
	// pacerInterval is how long a thread that waits for this CPU can be delayed.
	pacerInterval = 150 * time.Microsecond
	// stepsPerClockRead keeps the clock's cost small beside steps of one row.
	stepsPerClockRead = 4
)

// Pacer lets a long computation yield its CPU. Linux often queues a woken thread, such as that of the event
// loop, behind a running one although other CPUs are idle. A get would then wait for a whole page of a
// scan; see journal/sql-speed.md. The zero value is ready for use.
type Pacer struct {
	stepCount int
	dueTime   time.Duration
}

var (
	pacerTimeOrigin = time.Now()
	// yieldPacedCPU is a variable, so that a test can replace it.
	yieldPacedCPU = yieldCPU
)

// CountStep yields the CPU once in each pacerInterval. After a longer yield it runs for as long as that took,
// or else another busy thread would take a whole time slice for each interval.
func (p *Pacer) CountStep() {
	if p.stepCount++; p.stepCount%stepsPerClockRead != 0 {
		return
	}
	if now := time.Since(pacerTimeOrigin); p.dueTime == 0 {
		p.dueTime = now + pacerInterval
	} else if now > p.dueTime {
		yieldPacedCPU()
		resumeTime := time.Since(pacerTimeOrigin)
		p.dueTime = resumeTime + max(pacerInterval, resumeTime-now)
	}
}
