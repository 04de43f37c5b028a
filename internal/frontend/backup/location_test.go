package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

var foreignNames = []string{
	"backups/billing/dump.sql", "backups/backups/20270110T120000.000000Z-0000abcd-readings", "files/report.sst", "changes/notes.log", "running/prune-notes",
}

func TestLocationWithForeignObjectsInItsDirectoriesIsRefused(t *testing.T) {
	for _, name := range []string{"backups/dump.sql", "files/report.sst", "changes/notes.log", "running/notes"} {
		store := objectstore.Directory(t.TempDir())
		require.NoError(t, store.PutObject(t.Context(), name, strings.NewReader("x"), 1))
		require.ErrorContains(t, checkDestination(t.Context(), store), name)
		require.NoError(t, store.DeleteObject(t.Context(), name))
		require.NoError(t, checkDestination(t.Context(), store))
	}
}

func TestPruneListsOnlyTheVersionsOfItsOwnObjects(t *testing.T) {
	var ownNames []string
	runWithRetention(t, time.Hour, func(f fixture) {
		f.store = faultyStore{f.store, func(operation, name string) error {
			if operation == "put" {
				assert.True(f, isOwnName(name), name)
				assert.True(f, isOwnName(strings.Replace(name, "/", "/.", 1)+"2047"), "the temporary object of %s", name)
			}
			return nil
		}}
		f.coverPastInstants()
		f.createBackup()
		for _, directory := range []string{completeDirectory, segmentDirectory, backupfile.Directory} {
			ownNames = append(ownNames, f.listObjects(directory)[0].Name)
		}
		_, err := Prune(f.Context(), f.store, 1, false)
		require.NoError(f, err)
	})
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		fmt.Fprint(response, "<ListVersionsResult><IsTruncated>false</IsTruncated>")
		for _, name := range append(foreignNames[:len(foreignNames):len(foreignNames)], ownNames...) {
			if strings.HasPrefix(name, request.URL.Query().Get("prefix")) {
				fmt.Fprintf(response, "<Version><Key>%s</Key><VersionId>1</VersionId><IsLatest>false</IsLatest></Version>", name)
			}
		}
		fmt.Fprint(response, "</ListVersionsResult>")
	}))
	defer server.Close()
	bucket, err := objectstore.OpenBucket(&pb.Bucket{EndpointUrl: server.URL, Region: "us-east-1", Name: "grid", AccessKeyId: "operator", SecretAccessKey: "secret"})
	require.NoError(t, err)
	versions, err := ListNoncurrentVersions(t.Context(), bucket)
	require.NoError(t, err)
	var listedNames []string
	for _, version := range versions {
		listedNames = append(listedNames, version.Name)
	}
	require.ElementsMatch(t, ownNames, listedNames)
}

func TestBackupDeletesNoCopyThatItCannotRead(t *testing.T) {
	runWithTable(t, func(f fixture) {
		first, rows := f.createBackup(), f.scanRows(sourceName)
		files := f.listObjects(backupfile.Directory)
		for _, code := range []rpc.Code{rpc.CodeInvalid, rpc.CodeUnavailable, rpc.CodeNotFound, rpc.CodeCorrupt} {
			time.Sleep(time.Millisecond)
			_, err := Create(f.Context(), f.client, sourceName, faultyStore{f.store, func(operation, name string) error {
				isFile := strings.HasPrefix(name, backupfile.Directory)
				if assert.False(f, isFile && operation == "delete", name); isFile && operation == "open" {
					return rpc.Errorf(code, "injected")
				}
				return nil
			}}, Options{})
			require.Equal(f, code == rpc.CodeInvalid, err != nil, "code %v: %v", code, err)
			require.Subset(f, f.listObjects(backupfile.Directory), files)
			require.Equal(f, rows, f.restoreAndPurge(RestoreOptions{ID: first.ID}))
		}
		_, err := Prune(f.Context(), f.store, 1, false)
		require.NoError(f, err)
		require.Len(f, f.listObjects(backupfile.Directory), len(files))
		require.Equal(f, rows, f.restoreAndPurge(RestoreOptions{}))
	})
}

// discardingStore acknowledges the manifests of complete backups without storing them.
type discardingStore struct{ objectstore.Store }

func (s discardingStore) PutObject(ctx context.Context, name string, content io.Reader, sizeBytes int64) error {
	if strings.HasPrefix(name, completeDirectory) {
		return nil
	}
	return s.Store.PutObject(ctx, name, content, sizeBytes)
}

func TestBackupFailsIfItsManifestIsNotListed(t *testing.T) {
	runWithTable(t, func(f fixture) {
		_, err := Create(f.Context(), f.client, sourceName, discardingStore{f.store}, Options{})
		require.ErrorContains(f, err, "does not list it")
	})
}

func TestFailedPruneCallsNoIntactBackupDamaged(t *testing.T) {
	runWithTable(t, func(f fixture) {
		for range 2 {
			f.writeRows(0, 1, 10)
			require.NoError(f, f.table.Compact(f.Context()))
			f.createBackup()
		}
		pruneWithoutDeleting := func(prefix string) {
			_, err := Prune(f.Context(), faultyStore{f.store, func(operation, name string) error {
				if operation == "delete" && strings.HasPrefix(name, prefix) {
					return rpc.Errorf(rpc.CodeInvalid, "access denied")
				}
				return nil
			}}, 1, false)
			require.ErrorContains(f, err, "access denied")
		}
		pruneWithoutDeleting(completeDirectory)
		require.Equal(f, []string{"complete", "complete"}, f.listStates())
		_, err := Prune(f.Context(), f.store, 2, false)
		require.NoError(f, err)

		pruneWithoutDeleting("") // Its deletion list stays.
		require.Contains(f, f.listStates()[0], "condemned: ")
		_, err = Prune(f.Context(), f.store, 2, false)
		require.ErrorContains(f, err, "a prune that has not finished")
		_, err = Prune(f.Context(), f.store, 1, false)
		require.NoError(f, err)
		require.Equal(f, []string{"complete"}, f.listStates())
	})
}

func TestFollowerStartsBesideADamagedManifest(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.coverPastInstants()
		f.damageObject(f.listObjects(completeDirectory)[0])
		stopFollower := f.startFollower(f.store, 24*time.Hour)
		time.Sleep(coverageDelay)
		state := f.changeRows(1)
		time.Sleep(coverageDelay)
		require.ErrorIs(f, stopFollower(), context.Canceled)
		f.requireStates(state)
	})
}
