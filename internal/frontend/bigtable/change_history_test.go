package bigtable

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kobalt-grid/regiondb/client"
)

func TestCurrentCursorIgnoresTheGatewaysClock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.enableChangeStream()
		ctx := t.Context()
		require.NoError(t, f.mutateRow(ctx, "k0", putText))
		cursor, err := findCurrentCursor(ctx, f.native, client.Range{}, time.Now().Add(time.Hour).UnixMicro(), 0)
		require.NoError(t, err)
		expected := []string{"k1", "k4", "k7"}
		for _, key := range expected {
			require.NoError(t, f.mutateRow(ctx, key, putText))
		}
		var keys []string
		for batch, err := range f.native.ReadChanges(ctx, cursor, client.ChangeOptions{}) {
			require.NoError(t, err)
			for _, source := range batch.Changes {
				keys = append(keys, string(source.Key))
			}
		}
		require.ElementsMatch(t, expected, keys)
	})
}

func TestRowDeletionNamesAFamilyThatWasDroppedLater(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := f.enableChangeStream()
		require.NoError(t, f.mutateRow(t.Context(), "k4", deleteText))
		time.Sleep(time.Second)
		request.EndTime = timestamppb.Now()
		time.Sleep(time.Second)
		require.NoError(t, f.modifyFamilies(t.Context(), `modifications { id: "a" drop: true }`))
		for range 2 { // The second call finds the drop in familyHistories.
			require.Contains(t, f.readChanges(request)[0].text, " -a")
		}
	})
}

func TestChangeStreamNamesLongDeletedRangeInFull(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request, prefix := f.enableChangeStream(), strings.Repeat("x", 100)
		require.NoError(t, f.native.DeleteRange(t.Context(), client.NewPrefixRange([]byte(prefix+"1"))))
		_, err := f.readResponses(request)
		requireStatus(t, codes.FailedPrecondition, fmt.Sprintf("[%q, %q)", prefix+"1", prefix+"2"), err)
	})
}

func TestBackupsAndTablesHaveTheFieldsThatClientsRequire(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		require.NoError(t, f.native.CreateSnapshot(ctx, "monday"))
		backup, err := f.admin.GetBackup(ctx, &adminpb.GetBackupRequest{Name: backupName})
		require.NoError(t, err)
		require.NotNil(t, backup.EncryptionInfo)
		require.NoError(t, backup.ExpireTime.CheckValid())
		table, err := f.admin.GetTable(ctx, &adminpb.GetTableRequest{Name: tableName})
		require.NoError(t, err)
		require.Equal(t, adminpb.Table_ClusterState_READY, table.ClusterStates[clusterID].GetReplicationState())
	})
}

func TestExpiredTimestampInMillisecondsOrSecondsIsRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.modifyFamilies(t.Context(), `modifications { id: "a" update { gc_rule { max_age { seconds: 60 } } } }`))
		setCell := func(ctx context.Context, family string, timestamp int64) error {
			return f.mutateRow(ctx, "k1", fmt.Sprintf(`mutations { set_cell { family_name: %q timestamp_micros: %d } }`, family, timestamp))
		}
		for _, timestamp := range []int64{1_800_000_000, 1_800_000_000_000} {
			requireStatus(t, codes.InvalidArgument, "already expired", setCell(t.Context(), "a", timestamp))
			require.NoError(t, setCell(t.Context(), "b", timestamp))
		}
	})
}
