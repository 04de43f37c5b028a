package cli

import (
	"fmt"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

const (
	minMemoryMiB = 128
	// baseMemoryBytes is the part of the budget for code, stacks and buffers.
	baseMemoryBytes = 64 << 20
)

// applyMemoryBudget limits the Go heap, and returns the shares of the engine and of
// requests. The rest is for connections, logs and the garbage collector's slack.
func applyMemoryBudget(memoryMiB int64) (engineBytes int64, requests *admission.Budget, err error) {
	availableBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil && memoryMiB == 0 {
		return 0, nil, fmt.Errorf("find the machine's memory size; set --memory-mib: %w", err)
	}
	runtimeLimitBytes := debug.SetMemoryLimit(-1)
	budgetBytes, err := chooseBudgetBytes(memoryMiB, int64(availableBytes), runtimeLimitBytes)
	if err != nil {
		return 0, nil, err
	}
	debug.SetMemoryLimit(budgetBytes - baseMemoryBytes/2)
	requestBytes := min(budgetBytes/4, baseMemoryBytes+budgetBytes/8)
	return (budgetBytes - baseMemoryBytes) * 2 / 3, admission.NewBudget(requestBytes), nil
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
