package fleet

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

// JoinTimeout is how long the leader and a generator wait for each other.
const JoinTimeout = 5 * time.Minute

const greetingTimeout = 10 * time.Second

// StartInProcess runs count generators in the calling process.
func StartInProcess(ctx context.Context, count int, store driver.Store) *Fleet {
	f := &Fleet{}
	for index := range count {
		leaderEnd, generatorEnd := net.Pipe()
		f.generators = append(f.generators, rpc.NewClient(leaderEnd))
		// The result only tells whether the leader finished, which the leader knows.
		f.running.Go(func() { _ = serveLeader(ctx, generatorEnd, Identity{index, count}, store) })
	}
	return f
}

// StartProcesses runs count generators as child processes of the current
// executable. getArguments returns the command line that makes one of them join.
func StartProcesses(ctx context.Context, count int, environment []string, getArguments func(leaderAddress string, identity Identity) []string) (*Fleet, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()

	// A child that exits early ends the wait. Until all have joined, a failure
	// kills the children; afterwards they exit when their connection closes.
	joinContext, abortJoin := context.WithCancelCause(ctx)
	defer abortJoin(nil)
	f := &Fleet{generators: make([]*rpc.Client, count)}
	var children []*os.Process
	for index := 0; index < count && err == nil; index++ {
		command := exec.Command(executable, getArguments(listener.Addr().String(), Identity{index, count})...)
		command.Env, command.Stderr = slices.Concat(environment, os.Environ()), os.Stderr
		// Linux divides the CPU between sessions first. In the leader's session, all
		// generators together would get the share of a single server.
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		err = command.Start()
		if err == nil {
			children = append(children, command.Process)
			f.running.Go(func() { abortJoin(fmt.Errorf("generator %d exited: %w", index, command.Wait())) })
		}
	}
	if err == nil {
		err = f.acceptGenerators(joinContext, listener)
	}
	if err != nil {
		for _, child := range children {
			_ = child.Kill() // fails only if the child has exited
		}
		f.Close()
		return nil, err
	}
	return f, nil
}

// Accept waits until count generators have joined through the listener.
func Accept(ctx context.Context, listener net.Listener, count int) (*Fleet, error) {
	f := &Fleet{generators: make([]*rpc.Client, count)}
	if err := f.acceptGenerators(ctx, listener); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *Fleet) acceptGenerators(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithTimeout(ctx, JoinTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for joinedCount := range f.generators {
		conn, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("%d of %d generators joined: %w", joinedCount, len(f.generators), cmp.Or(context.Cause(ctx), err))
		}
		client := rpc.NewClient(conn)
		if err := f.admitGenerator(ctx, client); err != nil {
			client.Close()
			return fmt.Errorf("generator at %s: %w", conn.RemoteAddr(), err)
		}
	}
	return nil
}

func (f *Fleet) admitGenerator(ctx context.Context, client *rpc.Client) error {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	var greeting Greeting
	switch err := callGenerator(ctx, client, "GetGreeting", Empty{}, &greeting); {
	case err != nil:
		return err
	case greeting.ProtocolVersion != protocolVersion:
		return fmt.Errorf("protocolVersion=%d, expected %d", greeting.ProtocolVersion, protocolVersion)
	case greeting.Count != len(f.generators):
		return fmt.Errorf("generator count=%d, expected %d", greeting.Count, len(f.generators))
	case greeting.Index < 0 || greeting.Index >= greeting.Count || f.generators[greeting.Index] != nil:
		return fmt.Errorf("generator index=%d, expected an unused index below %d", greeting.Index, greeting.Count)
	}
	f.generators[greeting.Index] = client
	return nil
}
