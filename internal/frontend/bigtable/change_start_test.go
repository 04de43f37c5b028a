package bigtable

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kobalt-grid/regiondb/client"
)

func TestDelayedChangeStreamStartsAtItsCall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.enableChangeStream()
		f.putValue("k8", "earlier")
		time.Sleep(5 * time.Second)
		f.Fabric.Block(adapterHost, f.findOwner("k1"))
		time.AfterFunc(100*time.Millisecond, func() {
			defer f.Fabric.Heal()
			assert.NoError(t, f.setNatively("k7", "later"))
			assert.NoError(t, f.native.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "c"}}}))
			assert.NoError(t, getError(f.native.Mutate(t.Context(), client.NewMutation([]byte("k7")).DeleteRow())))
		})
		changes := f.readChanges(&changeRequest{TableName: tableName, EndTime: timestamppb.New(time.Now().Add(5 * time.Second))})
		require.Equal(t, []string{"k7 a:q=later", "k7 -a -b -c"}, listTexts(changes))
	})
}

func TestDelayedChangeStreamStartsAtANewRetention(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.native.Alter(t.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		f.Fabric.SetDelay(30*time.Millisecond, 30*time.Millisecond)
		require.Empty(t, f.readChanges(&changeRequest{TableName: tableName}))
	})
}

func (f *fixture) killCoordinators() {
	for name := range f.Coordinators {
		f.KillCoordinator(name)
	}
	time.Sleep(5 * time.Second)
}

// readUntilNow returns the error of a stream that has 20 s to reach the current time.
func (f *fixture) readUntilNow(request *changeRequest) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), 20*time.Second)
	defer cancel()
	request.EndTime = timestamppb.Now()
	return getError(receiveAll(f.data.ReadChangeStream(ctx, request)))
}

func TestChangeStreamAndDropRowRangeNeedNoCoordinator(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := f.enableChangeStream()
		f.putValue("k1", "1")
		f.killCoordinators()
		require.NoError(t, f.readUntilNow(request))
		require.NoError(t, getError(f.admin.DropRowRange(t.Context(), parseMessage[adminpb.DropRowRangeRequest](`name: %q row_key_prefix: "k"`, tableName))))
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestInitialPartitionsNeedNoCoordinator(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.enableChangeStream()
		expected, err := f.listPartitions(t.Context())
		require.NoError(t, err)
		require.Greater(t, len(expected), 1)
		f.killCoordinators()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		actual, err := f.listPartitions(ctx)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(expected), fmt.Sprint(actual))
	})
}

func TestChangeStreamPassesARowDeletionWithoutCoordinators(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := f.enableChangeStream()
		require.NoError(t, f.mutateRow(t.Context(), "k1", deleteText))
		f.killCoordinators()
		require.NoError(t, f.readUntilNow(request))
		require.Equal(t, []string{"k1 -a -b"}, listTexts(f.readChanges(request)))
	})
}

func TestRangeDeletionWithLongKeysHasAShortStatus(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		prefix := strings.Repeat("x", 4000)
		for index := range 3 {
			require.NoError(t, f.native.SplitRegion(t.Context(), fmt.Append(nil, prefix, index)))
		}
		requests := []*changeRequest{f.enableChangeStream()}
		expected := []string{f.putValue("k1", "1"), f.putValue(prefix+"15", "before")}
		require.NoError(t, f.native.DeleteRange(t.Context(), client.NewPrefixRange([]byte(prefix+"15"))))
		expected = append(expected, f.putValue(prefix+"15", "after"))
		var texts []string
		errorCount := 0
		for ; len(requests) > 0; requests = requests[1:] {
			responses, err := f.readResponses(requests[0])
			texts = append(texts, listTexts(mergeChanges(t, responses))...)
			if err != nil {
				requireStatus(t, codes.FailedPrecondition, "cannot express", err)
				require.Less(t, len(err.Error()), 8<<10)
				_, token, _ := strings.Cut(status.Convert(err).Message(), "with the token ")
				requests, errorCount = append(requests, newResumeRequest(requests[0].Partition, token)), errorCount+1
				continue
			}
			for _, token := range responses[len(responses)-1].GetCloseStream().ContinuationTokens {
				requests = append(requests, newResumeRequest(token.Partition, token.Token))
			}
		}
		require.Equal(t, 1, errorCount)
		require.Equal(t, expected, sortByRow(texts))
	})
}

func TestDelayedChangeStreamAtANewRetentionHasEachLaterChange(t *testing.T) {
	for _, retentionAge := range []time.Duration{0, 100 * time.Millisecond, time.Second} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			require.NoError(t, f.native.Alter(t.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
			time.Sleep(retentionAge)
			f.Fabric.SetLinkDelay(adapterHost, f.findOwner("k1"), 100*time.Millisecond, 100*time.Millisecond)
			time.AfterFunc(10*time.Millisecond, func() { assert.NoError(t, f.setNatively("k1", "later")) })
			changes := f.readChanges(&changeRequest{TableName: tableName, EndTime: timestamppb.New(time.Now().Add(5 * time.Second))})
			require.Equal(t, []string{"k1 a:q=later"}, listTexts(changes), "retentionAge=%v", retentionAge)
		})
	}
}

func TestChangeStreamThatIsDelayedBeyondItsRetentionFails(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const retention = 2 * time.Second
		require.NoError(t, f.native.Alter(t.Context(), client.TableChange{ChangeRetention: new(retention)}))
		time.Sleep(2 * retention)
		f.Fabric.Block(adapterHost, f.findOwner("k1"))
		time.AfterFunc(100*time.Millisecond, func() { assert.NoError(t, f.setNatively("k1", "later")) })
		time.AfterFunc(3*retention, f.Fabric.Heal)
		_, err := receiveAll(f.data.ReadChangeStream(t.Context(), &changeRequest{TableName: tableName, EndTime: timestamppb.New(time.Now().Add(5 * retention))}))
		requireStatus(t, codes.FailedPrecondition, "not retained", err)
	})
}

func TestUpdateWithoutARetentionPeriodKeepsTheChanges(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := f.enableChangeStream()
		expected := []string{f.putValue("k1", "1")}
		for _, path := range []string{"change_stream_config", "change_stream_config.retention_period"} {
			requireStatus(t, codes.InvalidArgument, "retention_period", f.updateTable(t.Context(), "change_stream_config {}", path))
		}
		require.Equal(t, expected, listTexts(f.readChanges(request)))
	})
}

func TestLaterMessagesOfAChangeAreContinuations(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := f.enableChangeStream()
		require.NoError(t, f.setNatively("k1", strings.Repeat("x", 3*changeMessageBytes)))
		responses, err := f.readResponses(request)
		require.NoError(t, err)
		var typeNames []string
		for _, response := range responses {
			if message := response.GetDataChange(); message != nil {
				typeNames = append(typeNames, message.Type.String())
			}
		}
		require.Equal(t, []string{"USER", "CONTINUATION", "CONTINUATION"}, typeNames)
	})
}

func TestTokenOfAnImmediateSplitBelongsToItsTable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index := range maxPositionCount {
			require.NoError(t, f.native.SplitRegion(t.Context(), fmt.Append(nil, "k1-", index)))
		}
		f.enableChangeStream()
		responses, err := receiveAll(f.data.ReadChangeStream(t.Context(), &changeRequest{TableName: tableName}))
		require.NoError(t, err)
		token := responses[0].GetCloseStream().ContinuationTokens[0]
		require.NoError(t, f.native.Drop(t.Context()))
		f.createTable(t)
		f.enableChangeStream()
		requireStatus(t, codes.DataLoss, "tableID", getError(f.readResponses(newResumeRequest(token.Partition, token.Token))))
	})
}

func TestRowDeletionNamesAFamilyThatPrecedesAFutureStart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := f.enableChangeStream()
		request.StartFrom = &bigtablepb.ReadChangeStreamRequest_StartTime{StartTime: timestamppb.New(time.Now().Add(3 * time.Second))}
		request.EndTime = timestamppb.New(time.Now().Add(10 * time.Second))
		time.AfterFunc(time.Second, func() {
			assert.NoError(t, f.native.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "c"}}}))
			time.Sleep(3 * time.Second)
			assert.NoError(t, f.mutateRow(t.Context(), "k1", deleteText))
		})
		responses, err := receiveAll(f.data.ReadChangeStream(t.Context(), request))
		require.NoError(t, err)
		require.Equal(t, []string{"k1 -a -b -c"}, listTexts(mergeChanges(t, responses)))
	})
}

func TestChangeStreamHasAWriteThatBeginsJustAfterItsCall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.enableChangeStream()
		time.Sleep(5 * time.Second)
		f.putValue("k1", "earlier")
		time.Sleep(30 * time.Millisecond)
		f.Fabric.SetLinkDelay(adapterHost, f.findOwner("k1"), 5*time.Millisecond, 5*time.Millisecond)
		time.AfterFunc(2*time.Millisecond, func() { assert.NoError(t, f.setNatively("k1", "later")) })
		changes := f.readChanges(&changeRequest{TableName: tableName, EndTime: timestamppb.New(time.Now().Add(time.Second))})
		require.Equal(t, []string{"k1 a:q=later"}, listTexts(changes))
	})
}

func TestChangeStreamHasNoEarlierWriteAfterABackwardStep(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.enableChangeStream()
		f.setClusterTimeOffset(30 * time.Second)
		f.putValue("k1", "ahead")
		f.setClusterTimeOffset(0)
		f.putValue("k1", "earlier")
		time.Sleep(time.Second)
		time.AfterFunc(time.Second, func() { assert.NoError(t, f.setNatively("k1", "later")) })
		changes := f.readChanges(&changeRequest{TableName: tableName, EndTime: timestamppb.New(time.Now().Add(time.Minute))})
		require.Equal(t, []string{"k1 a:q=later"}, listTexts(changes))
	})
}

func TestSlowRegionStartsNoOtherRegionBeforeAnEarlierRangeDeletion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NotEqual(t, f.findOwner("k1"), f.findOwner("k8"))
		f.enableChangeStream()
		time.Sleep(5 * time.Second)
		f.Fabric.SetLinkDelay(f.findOwner("k8"), adapterHost, 20*time.Millisecond, 20*time.Millisecond)
		require.NoError(t, f.native.DeleteRange(t.Context(), client.NewPrefixRange([]byte("k1"))))
		time.Sleep(2 * time.Millisecond)
		changes := f.readChanges(&changeRequest{TableName: tableName, EndTime: timestamppb.New(time.Now().Add(time.Second))})
		require.Empty(t, changes)
	})
}

func TestChangeStreamStartsAtTheHeadersOfItsCall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.enableChangeStream()
		f.putValue("k1", "earlier")
		time.Sleep(time.Second)
		var expected []string
		writeBeforeRequest := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, description, connection, method, options...)
			time.Sleep(time.Millisecond)
			expected = append(expected, f.putValue("k1", "later"))
			time.Sleep(time.Millisecond)
			return stream, err
		}
		delayed := f.dialAdapter(adapterHost+":3", grpc.WithStreamInterceptor(writeBeforeRequest))
		responses, err := receiveAll(delayed.data.ReadChangeStream(t.Context(), &changeRequest{TableName: tableName, EndTime: timestamppb.New(time.Now().Add(time.Second))}))
		require.NoError(t, err)
		require.Equal(t, expected, listTexts(mergeChanges(t, responses)))
	})
}

func TestChangeStreamHasAWriteOfAFormerOwnerWithASmallerClockError(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.enableChangeStream()
		owner, target := f.findOwner("k1"), f.findOwner("k8")
		require.NotEqual(t, owner, target)
		for name := range f.Coordinators {
			f.Fabric.SetLinkDelay(target, name, 8*time.Millisecond, 8*time.Millisecond) // A longer one would evict it.
		}
		time.Sleep(time.Minute)
		f.Fabric.Block(adapterHost, owner)
		time.AfterFunc(2*time.Millisecond, func() {
			assert.NoError(t, f.setNatively("k1", "later"))
			assert.NoError(t, f.native.MoveRegion(t.Context(), []byte("k1"), target))
			f.Fabric.Heal()
		})
		partition := encodePartition(client.Range{End: []byte("k3")})
		changes := f.readChanges(&changeRequest{TableName: tableName, Partition: partition, EndTime: timestamppb.New(time.Now().Add(10 * time.Second))})
		require.Equal(t, []string{"k1 a:q=later"}, listTexts(changes))
	})
}
