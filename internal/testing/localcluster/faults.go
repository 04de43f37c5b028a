package localcluster

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
)

// KillNode sends SIGKILL to each named node and returns when they are gone.
func (c *Cluster) KillNode(names ...string) error {
	return c.stopNodes(context.Background(), syscall.SIGKILL, names...)
}

// pauseTimeout bounds the wait for a system call that a signal cannot interrupt.
const pauseTimeout = 30 * time.Second

// PauseNode freezes the node's process, and returns when its files no longer change.
func (c *Cluster) PauseNode(name string) error {
	return c.applyToProcess(name, func(pid int) error {
		if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(context.Background(), pauseTimeout)
		defer cancel()
		return waitUntil(ctx, func() error { return checkStopped(pid) })
	})
}

// ResumeNode continues a paused process.
func (c *Cluster) ResumeNode(name string) error {
	return c.applyToProcess(name, func(pid int) error { return syscall.Kill(pid, syscall.SIGCONT) })
}

// SetDiskFull makes the file writes of the node's process fail, or succeed
// again.
func (c *Cluster) SetDiskFull(name string, full bool) error {
	return c.applyToProcess(name, func(pid int) error { return setFileWritesRefused(pid, full) })
}

// WipeNode empties the data directory of a stopped node.
func (c *Cluster) WipeNode(name string) error {
	node, err := c.GetNode(name)
	if err != nil {
		return err
	}
	if isRunning(node.PID, node.DataDirectory) {
		return fmt.Errorf("wipe %s: process %d is running", name, node.PID)
	}
	if err := os.RemoveAll(node.DataDirectory); err != nil {
		return err
	}
	return os.Mkdir(node.DataDirectory, 0o755)
}

// SetClockOffset steps the node's wall clock to the real time plus offset. The
// cluster needs Options.ClockFaults.
func (c *Cluster) SetClockOffset(name string, offset time.Duration) error {
	if !c.description.Load().Options.ClockFaults {
		return fmt.Errorf("set clock offset of %s: the cluster was created without ClockFaults", name)
	}
	return renameio.WriteFile(c.getClockOffsetPath(name), []byte(offset.String()), 0o644)
}

func (c *Cluster) applyToProcess(name string, apply func(pid int) error) error {
	node, err := c.GetNode(name)
	if err != nil {
		return err
	}
	if !isRunning(node.PID, node.DataDirectory) {
		return fmt.Errorf("node %s is not running", name)
	}
	return apply(node.PID)
}
