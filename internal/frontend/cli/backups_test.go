package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// versionedBucket is a mock that knows only the versions of one object in files/.
type versionedBucket struct {
	mutex         sync.Mutex
	isLatest      map[string]bool
	listingStatus int
}

func (b *versionedBucket) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch query := request.URL.Query(); {
	case request.Method == http.MethodDelete && query.Has("versionId"):
		delete(b.isLatest, query.Get("versionId"))
	case request.Method == http.MethodDelete:
		response.Header().Set("X-Amz-Delete-Marker", "true")
	case b.listingStatus != http.StatusOK:
		response.WriteHeader(b.listingStatus)
	default:
		fmt.Fprint(response, "<ListVersionsResult><IsTruncated>false</IsTruncated>")
		for id, isLatest := range b.isLatest {
			if strings.HasPrefix("daily/files/1-2-3-4-5.sst", query.Get("prefix")) {
				fmt.Fprintf(response, "<Version><Key>daily/files/1-2-3-4-5.sst</Key><VersionId>%s</VersionId><IsLatest>%t</IsLatest></Version>", id, isLatest)
			}
		}
		fmt.Fprint(response, "</ListVersionsResult>")
	}
}

func openVersionedBucket(t *testing.T, listingStatus int) (*versionedBucket, objectstore.Store) {
	mock := &versionedBucket{isLatest: map[string]bool{"erased": false, "current": true}, listingStatus: listingStatus}
	server := httptest.NewServer(mock)
	t.Cleanup(server.Close)
	store, err := objectstore.OpenBucket(&pb.Bucket{EndpointUrl: server.URL, Region: "us-east-1", Name: "grid", Prefix: "daily/", AccessKeyId: "id", SecretAccessKey: "secret"})
	require.NoError(t, err)
	return mock, store
}

func TestPruneFailsUntilNoncurrentVersionsAreDeleted(t *testing.T) {
	mock, store := openVersionedBucket(t, http.StatusOK)
	require.ErrorContains(t, pruneVersions(t.Context(), store, false), "keeps 1 noncurrent version of")
	require.Len(t, listVersionHolders(t.Context(), store), 1)
	require.NoError(t, pruneVersions(t.Context(), store, true))
	require.NoError(t, pruneVersions(t.Context(), store, false))
	require.Empty(t, listVersionHolders(t.Context(), store))
	mock.mutex.Lock()
	defer mock.mutex.Unlock()
	require.Equal(t, map[string]bool{"current": true}, mock.isLatest)
}

func TestPruneNeedsTheListingOfVersionsOnlyWithVersioning(t *testing.T) {
	_, store := openVersionedBucket(t, http.StatusNotImplemented)
	require.NoError(t, pruneVersions(t.Context(), store, false))
	require.Empty(t, listVersionHolders(t.Context(), store))

	_, store = openVersionedBucket(t, http.StatusForbidden)
	require.NoError(t, pruneVersions(t.Context(), store, false))
	require.Len(t, listVersionHolders(t.Context(), store), 1)
	require.NoError(t, store.DeleteObject(t.Context(), "files/a.sst"))
	require.ErrorContains(t, pruneVersions(t.Context(), store, false), "s3:ListBucketVersions")
}
