//go:build linux

// Command echobench measures the cost of one unbatched call. It starts an echo
// server as a second process and calls it open loop, each request on a random
// one of many connections.
package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/rpc"
	"github.com/kobalt-grid/regiondb/internal/security"
	"github.com/kobalt-grid/regiondb/internal/transport"
)

const (
	methodEcho rpc.Method = iota + 1
	methodGetUsage
	methodGetMemory

	requestBytes = 40
	// maxPacerRate is the rate that one sending thread sustains.
	maxPacerRate = 25_000
)

type options struct {
	isServer                           bool
	connectionCount, rate, serverProcs int
	replyBytes                         int
	duration                           time.Duration
	certificateDirectory               string
}

func main() {
	var o options
	flag.BoolVar(&o.isServer, "serve", false, "run as the server until standard input ends")
	flag.IntVar(&o.connectionCount, "connections", 4000, "number of connections")
	flag.IntVar(&o.rate, "rate", 5000, "requests per second")
	flag.IntVar(&o.serverProcs, "procs", 2, "GOMAXPROCS of the server")
	flag.IntVar(&o.replyBytes, "reply-bytes", 200, "size of a reply")
	flag.DurationVar(&o.duration, "duration", 2*time.Second, "length of the measurement")
	flag.StringVar(&o.certificateDirectory, "certs", "", "use TLS, with certificates that are created in this directory")
	flag.Parse()
	credentials, err := createCredentials(o.certificateDirectory)
	if err != nil {
		log.Fatal(err)
	}
	run := runGenerator
	if o.isServer {
		run = runServer
	}
	if err := run(o, credentials.NewClientNetwork(transport.TCP{})); err != nil {
		log.Fatal(err)
	}
}

func createCredentials(directory string) (*security.Credentials, error) {
	if directory == "" {
		return nil, nil
	}
	if _, err := security.CreateCertificates(directory, nil, nil); err != nil {
		return nil, err
	}
	return security.Load(filepath.Join(directory, "node"))
}

// usage is cumulative for one process.
type usage struct{ CPUMicroseconds, AllocationCount, ContextSwitchCount float64 }

func measureUsage() usage {
	var resources unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &resources) // fails only on invalid arguments
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return usage{float64(resources.Utime.Nano()+resources.Stime.Nano()) / 1e3, float64(memory.Mallocs), float64(resources.Nvcsw)}
}

// measureMemory returns the bytes of heap and stacks in use, once pools are emptied and stacks shrunk.
func measureMemory() float64 {
	for range 3 {
		debug.FreeOSMemory()
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapInuse + memory.StackInuse)
}

func runServer(o options, network transport.Network) error {
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		return err
	}
	server, reply := rpc.NewServer(slog.Default()), make([]byte, o.replyBytes)
	server.Handle(methodEcho, func(call *rpc.Call) { call.Reply(append(call.GetReplyBuffer(), reply...)) })
	server.HandleAsync(methodGetUsage, func(context.Context, []byte) ([]byte, error) {
		return binary.Append(nil, binary.LittleEndian, measureUsage())
	})
	server.HandleAsync(methodGetMemory, func(context.Context, []byte) ([]byte, error) {
		return binary.Append(nil, binary.LittleEndian, measureMemory())
	})
	server.Serve(listener)
	fmt.Println(listener.Addr())
	_, _ = os.Stdin.Read(make([]byte, 1))
	return nil
}

func fetchValue[Value any](client *rpc.Client, method rpc.Method) (value Value) {
	reply, err := client.Call(context.Background(), method, nil)
	if err == nil {
		_, err = binary.Decode(reply, binary.LittleEndian, &value)
	}
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func runGenerator(o options, network transport.Network) error {
	server := exec.Command(os.Args[0], append(os.Args[1:], "-serve")...)
	server.Env, server.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", o.serverProcs)), os.Stderr
	input, inputErr := server.StdinPipe()
	output, outputErr := server.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, server.Start()); err != nil {
		return err
	}
	var address string
	if _, err := fmt.Fscanln(bufio.NewReader(output), &address); err != nil {
		return err
	}
	control := rpc.NewClient(network, address)
	emptyServerBytes, emptyClientBytes := fetchValue[float64](control, methodGetMemory), measureMemory()
	clients := make([]*rpc.Client, o.connectionCount)
	for index := range clients {
		clients[index] = rpc.NewClient(network, address)
		if _, err := clients[index].Call(context.Background(), methodEcho, nil); err != nil {
			return err
		}
	}
	serverKiB := (fetchValue[float64](control, methodGetMemory) - emptyServerBytes) / 1024 / float64(len(clients))
	clientKiB := (measureMemory() - emptyClientBytes) / 1024 / float64(len(clients))

	generateLoad(clients, o.rate, o.duration/5)
	serverBefore, clientBefore := fetchValue[usage](control, methodGetUsage), measureUsage()
	latencies := generateLoad(clients, o.rate, o.duration)
	clientAfter, serverAfter := measureUsage(), fetchValue[usage](control, methodGetUsage)
	slices.Sort(latencies)
	count := float64(len(latencies))
	fmt.Printf("rate=%d procs=%d server_us=%.1f switches=%.2f allocations=%.2f client_us=%.1f p50_us=%d p99_us=%d idle_kib=%.1f/%.1f\n",
		o.rate, o.serverProcs, (serverAfter.CPUMicroseconds-serverBefore.CPUMicroseconds)/count,
		(serverAfter.ContextSwitchCount-serverBefore.ContextSwitchCount)/count, (serverAfter.AllocationCount-serverBefore.AllocationCount)/count,
		(clientAfter.CPUMicroseconds-clientBefore.CPUMicroseconds)/count,
		latencies[len(latencies)/2].Microseconds(), latencies[len(latencies)*99/100].Microseconds(), serverKiB, clientKiB)
	return errors.Join(input.Close(), server.Wait())
}

// generateLoad sends Poisson arrivals, and returns the latencies from their scheduled times.
func generateLoad(clients []*rpc.Client, rate int, duration time.Duration) []time.Duration {
	latencies := make([]time.Duration, int(float64(rate)*duration.Seconds()))
	pacerCount := (rate + maxPacerRate - 1) / maxPacerRate
	var replies sync.WaitGroup
	replies.Add(len(latencies))
	for pacer := range pacerCount {
		go func() {
			runtime.LockOSThread()
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
			request, next := make([]byte, requestBytes), time.Now()
			for index := pacer; index < len(latencies); index += pacerCount {
				next = next.Add(time.Duration(rand.ExpFloat64() * float64(pacerCount) / float64(rate) * float64(time.Second)))
				// time.Sleep rounds up to a millisecond, which would send in bursts.
				for delay := time.Until(next); delay > 0; delay = time.Until(next) {
					_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delay))), nil)
				}
				scheduled := next
				clients[rand.IntN(len(clients))].Send(methodEcho, request, func(_ []byte, err error) {
					if err != nil {
						log.Fatal(err)
					}
					latencies[index] = time.Since(scheduled)
					replies.Done()
				})
			}
		}()
	}
	replies.Wait()
	return latencies
}
