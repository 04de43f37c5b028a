package server_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// fillDisk leaves less than the reserve of a server's disk free.
func (f *fixture) fillDisk(name string) {
	f.Disks[name].SetCapacity(smallDiskBytes)
	filler, err := f.Disks[name].CreateFile("/filler")
	require.NoError(f.t, err)
	_, err = filler.Write(make([]byte, smallDiskBytes*13/16))
	require.NoError(f.t, errors.Join(err, filler.Close()))
	time.Sleep(5 * time.Second)
}

func TestWritesAreRefusedWhileOnlyOneOfTwoRacksHasSpace(t *testing.T) {
	runCluster(t, memcluster.Options{Racks: []string{"a", "a", "a", "b"}}, func(t *testing.T, f *fixture) {
		f.putRows(2, "value")
		f.fillDisk("server-4")
		_, err := f.table.Mutate(t.Context(), newPut("refused", "value"))
		require.ErrorIs(t, err, client.ErrNoSpace)
		require.ErrorContains(t, err, "only one rack has space")

		f.mutateRow(client.NewMutation([]byte("row000")).DeleteRow())
		require.NoError(t, f.table.Flush(t.Context()))
		require.Zero(t, f.getStatus().RackViolationCount)
		require.NoError(t, f.Disks["server-4"].RemoveFile("/filler"))
		time.Sleep(5 * time.Second)
		f.mutateRow(newPut("accepted", "value"))
	})
}

// exhaustDisks leaves no byte free on the named servers, and returns the function that undoes that.
func (f *fixture) exhaustDisks(names ...string) (restoreSpace func()) {
	setCapacity := func(capacityBytes int64) {
		for _, name := range names {
			f.Disks[name].SetCapacity(capacityBytes)
		}
	}
	setCapacity(0)
	return func() {
		setCapacity(1 << 40)
		time.Sleep(5 * time.Second)
	}
}

// newLargePut exceeds the preallocated bytes of a journal file.
func newLargePut(key string) *client.Mutation { return newPut(key, strings.Repeat("v", 1<<20)) }

func (f *fixture) requireNoSpace(isOutcomeUnknown bool, write func(context.Context) error) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), 3*time.Second)
	defer cancel()
	err := write(ctx)
	require.ErrorIs(f.t, err, client.ErrNoSpace)
	require.Equal(f.t, isOutcomeUnknown, errors.Is(err, client.ErrOutcomeUnknown), err)
}

func TestWritesFailWhileTheLogHasNoSpace(t *testing.T) {
	for name, testCase := range map[string]struct{ racks, fullNames []string }{
		"second rack":  {[]string{"a", "a", "a", "b"}, []string{"server-4"}},
		"two machines": {nil, []string{"server-3", "server-4"}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{Racks: testCase.racks}, func(t *testing.T, f *fixture) {
				newWrite := func(mutation *client.Mutation) func(context.Context) error {
					return func(ctx context.Context) error {
						_, err := f.table.Mutate(ctx, mutation)
						return err
					}
				}
				f.putRows(2, "value")
				logged := newLargePut("logged").Append(family, "suffix", []byte("x")).WithRequestID(client.NewRequestID(time.Now(), []byte("token")))
				restoreSpace := f.exhaustDisks(testCase.fullNames...)
				for range 8 {
					f.requireNoSpace(true, newWrite(logged))
					f.requireNoSpace(true, func(ctx context.Context) error {
						_, err := f.table.MutateBatch(ctx, []*client.Mutation{logged})
						return err
					})
					f.requireNoSpace(false, newWrite(newPut("row000", "refused")))
					f.requireNoSpace(false, newWrite(client.NewMutation([]byte("row000")).DeleteRow()))
					f.requireNoSpace(false, func(ctx context.Context) error { return f.table.DeleteRange(ctx, client.Range{Start: []byte("row")}) })
					require.Equal(t, []string{"row000=value", "row001=value"}, f.scanTable())
					time.Sleep(5 * time.Second)
				}

				restoreSpace()
				result, err := f.table.Mutate(t.Context(), logged)
				require.NoError(t, err)
				require.Equal(t, "x", string(result.Cells[0].Value))
				require.Equal(t, "value", f.getValue("row000"))
				f.requireWriteAndFlush()
			})
		})
	}
}

func TestDeletionProtectionCountsADeletionThatWaitsForLogSpace(t *testing.T) {
	runCluster(t, memcluster.Options{Racks: []string{"a", "a", "a", "b"}}, func(t *testing.T, f *fixture) {
		f.putRows(2, "value")
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{SetAttributes: map[string][]byte{row.ProtectionAttribute: []byte("true")}}))
		restoreSpace := f.exhaustDisks("server-4")
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := f.table.Mutate(ctx, newLargePut("logged"))
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		f.requireNoSpace(true, func(ctx context.Context) error { return f.table.DeleteRange(ctx, client.Range{End: []byte("row001")}) })

		deleteLastRow := func() error {
			return f.callMethod(f.connectToServer(f.findOwner("row001")), rpc.MethodDeleteRange,
				encodeDeleteRange(f.newTarget("row001"), row.Range{Start: []byte("row001")}))
		}
		require.ErrorContains(t, deleteLastRow(), "deletion_protection waits")
		restoreSpace()
		require.Equal(t, rpc.CodeInvalid, rpc.GetCode(deleteLastRow()))
		require.Equal(t, []string{"row001=value"}, f.scanTable())
	})
}
