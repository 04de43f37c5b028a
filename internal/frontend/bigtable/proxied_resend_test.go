package bigtable

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
)

// proxyModel stands for an HTTP/2 proxy of two gateways. It confirms each reply, even one that it then loses.
type proxyModel struct {
	*fixture
	userAgent string
	gateways  [2]atomic.Pointer[proxiedGateway]
	// attempts includes those that their caller has abandoned.
	attempts sync.WaitGroup
}

type proxiedGateway struct {
	stubs
	hostName, stateDirectory string
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// restartGateway replaces the gateway with index, if there is one, as a crash does.
func (p *proxyModel) restartGateway(index int, hostName string) {
	gateway := &proxiedGateway{hostName: hostName, stateDirectory: p.t.TempDir()}
	if crashed := p.gateways[index].Load(); crashed != nil {
		p.Fabric.CrashHost(crashed.hostName)
		require.NoError(p.t, os.CopyFS(gateway.stateDirectory, os.DirFS(crashed.stateDirectory)))
	}
	_, address := p.startAdapterWithState(hostName, gateway.stateDirectory, nil)
	gateway.stubs = p.dialAdapter(address, throughBalancer, grpc.WithUserAgent(p.userAgent))
	p.gateways[index].Store(gateway)
}

// sendAttempt returns the code of each of entries. The proxy may delay or cancel the attempt, or lose its reply.
func (p *proxyModel) sendAttempt(random *rand.Rand, attemptIndex int, entries []string) (entryCodes []int32, err error) {
	ctx := withProxyHeader(p.t.Context())
	if p.userAgent == javaUserAgent {
		ctx = withAttempt(ctx, attemptIndex)
	}
	isLost, isCanceled, gatewayIndex := random.IntN(2) == 0, random.IntN(3) == 0, random.IntN(len(p.gateways))
	timeout, forwardDelay := 100*time.Millisecond+drawDuration(random, 8*time.Second), time.Duration(0)
	if isLost && random.IntN(3) == 0 {
		forwardDelay = drawDuration(random, 8*time.Second)
	}
	ctx, cancel := context.WithTimeout(ctx, forwardDelay+timeout)
	done := make(chan struct{})
	var replyCodes []int32
	p.attempts.Go(func() {
		defer close(done)
		defer cancel()
		time.Sleep(forwardDelay)
		var replyErr error
		replyCodes, replyErr = p.gateways[gatewayIndex].Load().mutateRows(ctx, strings.Join(entries, ""))
		if replyErr != nil {
			replyCodes = nil
		}
	})
	if isLost {
		time.Sleep(drawDuration(random, 2*time.Second))
		if isCanceled {
			cancel()
		}
	} else if <-done; replyCodes != nil {
		return replyCodes, nil
	}
	return nil, status.Error(codes.Unavailable, "the attempt has no reply")
}

// writeBatch resends entries as Google's clients do, and returns the keys that were acknowledged.
func (p *proxyModel) writeBatch(random *rand.Rand, keys []string) (acknowledgedKeys []string) {
	const maxAttemptCount = 5 // They end within the retry window.
	write := formatSetNow("1")
	for attemptIndex := 0; attemptIndex < maxAttemptCount && len(keys) > 0; attemptIndex++ {
		var entries, remainingKeys []string
		for _, key := range keys {
			entries = append(entries, formatEntry(key, write))
		}
		entryCodes, err := p.sendAttempt(random, attemptIndex, entries)
		for index, key := range keys {
			switch {
			case err != nil || codes.Code(entryCodes[index]) == codes.Unavailable:
				remainingKeys = append(remainingKeys, key)
			case codes.Code(entryCodes[index]) == codes.OK:
				acknowledgedKeys = append(acknowledgedKeys, key)
			}
		}
		keys = remainingKeys
		if random.IntN(3) == 0 && len(keys) > 0 { // A later write, which a duplicate would undo.
			_, _ = p.native.Mutate(p.t.Context(), client.NewMutation([]byte(keys[random.IntN(len(keys))])).DeleteRow())
		}
	}
	return acknowledgedKeys
}

func (p *proxyModel) injectFault(random *rand.Rand, faultIndex int) {
	gatewayIndex, key := random.IntN(len(p.gateways)), fmt.Sprint("k", random.IntN(9))
	if random.IntN(2) == 0 {
		p.restartGateway(gatewayIndex, fmt.Sprint("restarted-", faultIndex))
	}
	switch hostName, owner := p.gateways[gatewayIndex].Load().hostName, p.findOwner(key); random.IntN(4) {
	case 0, 1:
		p.Fabric.Block(hostName, owner)
	case 2:
		p.Fabric.Block(owner, hostName)
	default:
		require.NoError(p.t, p.native.MoveRegion(p.t.Context(), []byte(key), ""))
	}
	time.Sleep(drawDuration(random, 4*time.Second))
	if random.IntN(2) == 0 {
		p.Fabric.Heal()
	}
}

// countSetOperations returns the number of changes with a cell for each row of the table.
func (f *fixture) countSetOperations() map[string]int {
	setCounts := map[string]int{}
	for batch, err := range f.native.ReadChanges(f.t.Context(), client.NewChangeCursor(client.Range{}, 0), client.ChangeOptions{}) {
		require.NoError(f.t, err)
		for _, change := range batch.Changes {
			setCounts[string(change.Key)] += len(change.Cells)
		}
	}
	return setCounts
}

func TestProxiedBatchWithCurrentTimestampsAppliesOnceInRandomOrderings(t *testing.T) {
	const seedCount, batchCount, faultCount = 1, 300, 8
	for _, userAgent := range []string{cUserAgent, goUserAgent, javaUserAgent} {
		for seed := range uint64(seedCount) {
			t.Run(fmt.Sprint(userAgent, seed), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					retention := time.Hour
					require.NoError(t, f.native.Alter(t.Context(), client.TableChange{ChangeRetention: &retention}))
					proxy, random := &proxyModel{fixture: f, userAgent: userAgent}, rand.New(rand.NewPCG(seed, 0))
					for index := range proxy.gateways {
						proxy.restartGateway(index, fmt.Sprint("gateway-", index))
					}
					var callers sync.WaitGroup
					acknowledgedKeys := make([][]string, batchCount)
					for index := range batchCount {
						callers.Go(func() {
							random := rand.New(rand.NewPCG(seed, uint64(1+index)))
							time.Sleep(drawDuration(random, 12*time.Second))
							var keys []string
							for _, prefix := range random.Perm(9)[:1+random.IntN(4)] {
								keys = append(keys, fmt.Sprintf("k%d-%d", prefix, index))
							}
							acknowledgedKeys[index] = proxy.writeBatch(random, keys)
						})
					}
					for faultIndex := range faultCount {
						proxy.injectFault(random, faultIndex)
					}
					f.Fabric.Heal()
					callers.Wait()
					proxy.attempts.Wait()
					setCounts, acknowledgedCount := f.countSetOperations(), 0
					for key, setCount := range setCounts {
						require.LessOrEqual(t, setCount, 1, "applications of row %q", key)
					}
					for _, keys := range acknowledgedKeys {
						for _, key := range keys {
							require.Equal(t, 1, setCounts[key], "applications of the acknowledged row %q", key)
							acknowledgedCount++
						}
					}
					require.Greater(t, acknowledgedCount, batchCount/4)
				})
			})
		}
	}
}
