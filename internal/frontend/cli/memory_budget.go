package cli

import (
	"fmt"
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

const (
	minMemoryMiB    = 128
	baseMemoryBytes = admission.BaseBytes
	// tlsConnectionBytes is the memory of a client's TLS connection, with its part of the polls.
	tlsConnectionBytes = 16 << 10
	// Huge pages make about 25 MiB more of the executable resident.
	minHugeCodeBudget = 2 << 30

	memoryFlagUsage = "memory budget of the process (default: half of the machine's or container's memory, at most GOMEMLIMIT)"
)

// memoryBudget is the memory of a process, in bytes. What its shares leave is for
// connections, logs and the garbage collector's slack.
type memoryBudget int64

func (b memoryBudget) getEngineBytes() int64 { return int64(b-baseMemoryBytes) * 2 / 3 }

// getHugePageBytes covers nearly all of a large heap, whose page faults would otherwise delay
// requests. Pages that are populated near the limit would exceed the budget.
func (b memoryBudget) getHugePageBytes() int64 {
	return max(b.getEngineBytes(), int64(b-4*baseMemoryBytes))
}

// newServerBudget returns the share of a server's requests.
func (b memoryBudget) newServerBudget(hasTLS bool) *admission.Budget {
	process := &admission.Process{MemoryBytes: int64(b)}
	budget := process.NewBudget(int64(min(b/4, baseMemoryBytes+b/8)))
	if hasTLS {
		budget.MaxConnectionCount = min(budget.MaxConnectionCount, int((b-baseMemoryBytes)/tlsConnectionBytes))
	}
	return budget
}

// newGatewayBudget returns the share of a gateway's calls. Its SQL port may borrow half of that.
func (b memoryBudget) newGatewayBudget() *admission.Budget {
	process := &admission.Process{MemoryBytes: int64(b)}
	return process.NewBudget(int64(b-baseMemoryBytes) * 3 / 4)
}

// applyMemoryBudget chooses the budget and limits the Go heap to it.
func applyMemoryBudget(memoryMiB int64) (memoryBudget, error) {
	availableBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil && memoryMiB == 0 {
		return 0, fmt.Errorf("find the machine's memory size; set --memory-mib: %w", err)
	}
	availableBytes = min(availableBytes, readThrottlingBytes(os.DirFS("/")))
	runtimeLimitBytes := debug.SetMemoryLimit(-1)
	budgetBytes, err := chooseBudgetBytes(memoryMiB, int64(availableBytes), runtimeLimitBytes)
	if err != nil {
		return 0, err
	}
	debug.SetMemoryLimit(budgetBytes - baseMemoryBytes/2)
	return memoryBudget(budgetBytes), nil
}

// chooseBudgetBytes takes the flag --memory-mib, the memory of the cgroup or else
// the machine (zero if unknown), and GOMEMLIMIT.
func chooseBudgetBytes(memoryMiB, availableBytes, runtimeLimitBytes int64) (int64, error) {
	limitMiB, limitName := runtimeLimitBytes>>20, "GOMEMLIMIT"
	if availableBytes > 0 && availableBytes < runtimeLimitBytes {
		limitMiB, limitName = availableBytes>>20, "the memory of the machine or container"
	}
	switch {
	case limitMiB < minMemoryMiB:
		return 0, fmt.Errorf("%s is %d MiB, expected at least %d", limitName, limitMiB, minMemoryMiB)
	case memoryMiB == 0:
		return max(min(availableBytes/2, runtimeLimitBytes), minMemoryMiB<<20), nil
	case memoryMiB < minMemoryMiB:
		return 0, fmt.Errorf("--memory-mib is %d, expected at least %d", memoryMiB, minMemoryMiB)
	case memoryMiB > limitMiB:
		return 0, fmt.Errorf("--memory-mib is %d, but %s is %d MiB", memoryMiB, limitName, limitMiB)
	}
	return memoryMiB << 20, nil
}
