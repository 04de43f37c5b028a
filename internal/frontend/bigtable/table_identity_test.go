package bigtable

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/client"
)

// replaceTable gives the table's name to a new one, without the gateway.
func (f *fixture) replaceTable() {
	require.NoError(f.t, f.native.Drop(f.t.Context()))
	require.NoError(f.t, f.OpenClient().CreateTable(f.t.Context(), client.TableSpec{Name: tableID, Families: []client.Family{{Name: "a"}}}))
}

func TestRecordAppliesToNoLaterTableWithTheSameName(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		restarted := f.crashBeforeReply(func(ctx context.Context, crashed stubs) { _ = crashed.mutateRow(ctx, "k1", putText) })
		require.Equal(t, []string{"1"}, f.readValues(t, ""))
		f.replaceTable()
		requireStatus(t, codes.Unknown, "equal write", restarted.mutateRow(t.Context(), "k1", putText))
		require.Empty(t, f.readValues(t, ""))
		time.Sleep(time.Second)
		require.NoError(t, restarted.mutateRow(t.Context(), "k1", putText))
		require.Equal(t, []string{"1"}, f.readValues(t, ""))
	})
}

func TestTokenAppliesToNoLaterTableWithTheSameName(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		write, other := putText+formatToken(), f.dialBalancedGateway("other")
		for _, gateway := range []stubs{f.stubs, other} { // Both then cache the table.
			require.NoError(t, gateway.mutateRow(t.Context(), "k1", write))
		}
		f.replaceTable()
		requireStatus(t, codes.Unknown, "created again", f.mutateRow(t.Context(), "k1", write))
		entryCodes, err := other.mutateRows(t.Context(), formatEntry("k1", write)+formatEntry("k2", putText+formatToken()))
		require.NoError(t, err)
		require.Equal(t, []int32{int32(codes.Unknown), int32(codes.OK)}, entryCodes)
		entryCodes, err = other.mutateRows(other.fetchCookie(t, formatEntry("k1", write)), formatEntry("k1", write))
		require.NoError(t, err)
		require.Equal(t, []int32{int32(codes.Unknown)}, entryCodes)
		require.Empty(t, f.readValues(t, `rows { row_keys: "k1" }`))
	})
}

func TestTokenAppliesToATableThatWasCreatedWhileClusterTimeWasAhead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setClusterTimeOffset(5 * time.Minute)
		f.replaceTable()
		f.setClusterTimeOffset(0)
		require.NoError(t, f.mutateRow(t.Context(), "k1", putText+formatToken()))
	})
}

func TestRefusedResendOfATokenGetsUnknown(t *testing.T) {
	for name, refuseWrites := range map[string]func(f *fixture){
		"dropped table": func(f *fixture) { require.NoError(f.t, f.native.Drop(f.t.Context())) },
		"outage": func(f *fixture) {
			for name := range f.Servers {
				f.Fabric.Block(adapterHost, name)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				write := putText + formatToken()
				require.NoError(t, f.mutateRow(t.Context(), "k1", write))
				requireStatus(t, codes.NotFound, "missing", f.mutateRow(t.Context(), "k2", write+`mutations { delete_from_family { family_name: "missing" } }`))
				refuseWrites(f)
				requireStatus(t, codes.Unknown, "unknown", f.mutateRow(t.Context(), "k1", write))
				entryCodes, err := f.mutateRows(t.Context(), formatEntry("k1", write))
				require.NoError(t, err)
				require.Equal(t, []int32{int32(codes.Unknown)}, entryCodes)
			})
		})
	}
}

func TestResendOfATokenAfterARevokedRightGetsUnknown(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		meter, write := f.startSecureGateway().dialAs("clients/meter"), putText+formatToken()
		require.NoError(t, f.native.Grant(t.Context(), "meter", client.RightWrite))
		require.NoError(t, meter.mutateRow(t.Context(), "k1", write))
		require.NoError(t, f.native.Grant(t.Context(), "meter", client.RightRead))
		requireStatus(t, codes.Unknown, "lacks the write right", meter.mutateRow(t.Context(), "k1", write))
	})
}

func TestPausedReadContinuesInNoLaterTableWithTheSameName(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		writeRows := func(value string) {
			for index := range 100 {
				require.NoError(t, f.setNatively(fmt.Sprintf("k1-%03d", index), strings.Repeat(value, 64<<10)))
			}
		}
		writeRows("1")
		stream, err := f.dialAdapter(adapterHost+":3", grpc.WithStaticStreamWindowSize(64<<10)).data.ReadRows(t.Context(), &bigtablepb.ReadRowsRequest{TableName: tableName})
		time.Sleep(5 * time.Second)
		f.replaceTable()
		writeRows("2")
		responses, err := receiveAll(stream, err)
		requireStatus(t, codes.NotFound, "created again", err)
		for _, cell := range decodeCells(responses) {
			require.Equal(t, "1", cell.value[:1], cell.key)
		}
	})
}
