package console

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/metrics"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const markupKey = "<script>\xff"

type fakeCluster struct{ replica *catalog.Replica }

func (f fakeCluster) GetCatalog() *catalog.Snapshot { return f.replica.GetSnapshot() }

func (fakeCluster) CallAdmin(context.Context, *pb.AdminRequest) (*pb.AdminResponse, error) {
	return &pb.AdminResponse{
		Status: &pb.ClusterStatus{
			Leader: "coordinator",
			Servers: []*pb.ServerStatus{
				{Server: &pb.Server{Name: "left", Live: true}, IsOverloaded: true, DiskFreeBytes: 1 << 30, DiskCapacityBytes: 100 << 30},
				{Server: &pb.Server{Name: "right"}, DownMicroseconds: 1e6},
			},
			HotKeys:    []*pb.HotKey{{Table: "billing", Key: []byte("invoice-7" + markupKey), Server: "left", RequestRate: 900}},
			Events:     []*pb.Event{{Message: markupKey}},
			Consumers:  []*pb.ConsumerStatus{{Table: "meters", Name: markupKey, LagMilliseconds: 90_000, RetentionMilliseconds: 3_600_000}},
			Compaction: &pb.CompactionStatus{RunningCount: 1, LargestJobs: []*pb.CompactionStatus_Job{{Progress: &pb.CompactionReport{WrittenBytes: 5 << 20}}}},
		},
		Regions: []*pb.RegionStatus{
			{Route: &pb.Route{EndKey: []byte(markupKey)}, Server: "left", Report: &pb.RegionReport{FileCount: 31, Compaction: &pb.CompactionReport{},
				KeyDistribution: &pb.KeyDistribution{HottestKey: []byte("meter-7" + markupKey), HottestKeyShare: 0.5}}, RequestRate: 100},
			{Route: &pb.Route{StartKey: []byte(markupKey)}, Server: "right", Transition: "recovering"},
		},
	}, nil
}

func newTestConsole(t *testing.T) *Console {
	replica := catalog.NewReplica()
	require.NoError(t, replica.Apply(&pb.CatalogDelta{Version: 1, HasTables: true, Tables: []*pb.Table{
		{Id: 1, Name: "meters", State: pb.Table_STATE_READY, Grants: map[string]pb.Right{"dashboard": pb.Right_RIGHT_READ}},
		{Id: 2, Name: "billing", State: pb.Table_STATE_READY},
	}}))
	registry := metrics.NewPlainRegistry(func(emit metrics.Emit) {
		for _, name := range []string{"meters", "billing", "dropped"} {
			emit("table_regions", 1, "Open regions.", metrics.Label{Name: metrics.TableLabel, Value: name})
			for _, consumer := range []string{"backup of " + name, "copy of " + name} {
				emit("cluster_consumer_lag_seconds", 1, "Lag.", metrics.Label{Name: metrics.TableLabel, Value: name}, metrics.Label{Name: metrics.ConsumerLabel, Value: consumer})
			}
		}
	})
	return New(Config{Cluster: fakeCluster{replica}, CheckHealth: func() error { return nil }, Metrics: registry})
}

func requestPage(console *Console, path string, state *tls.ConnectionState) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	request.TLS = state
	console.ServeHTTP(response, request)
	return response
}

func TestPagesShowTheClusterAndEscapeKeys(t *testing.T) {
	console := newTestConsole(t)
	for path, expectedText := range map[string]string{
		"/":                                     "1 of 2",
		"/table?table=meters":                   "recovering",
		"/?":                                    "99% of 100 GiB",
		"/?=":                                   "down since 1970-01-01 00:00:01",
		"/locate?table=meters&start=61ff":       "has 2 bytes, in hexadecimal <samp>61ff",
		"/?consumer":                            `"bad">1m30s`,
		"/?hot":                                 "invoice-7",
		"/?compaction":                          "5.0 MiB",
		"/locate":                               "Which server",
		"/locate?table=meters&key=%3Cscript%3E": "<td>left",
		`/locate?table=meters&key=%3Cscript%3E\xff0`:                   "<td>left",
		`/locate?table=meters&notation=quoted&key="%3Cscript%3E\xff0"`: "<td>right",
		`/locate?table=meters&notation=hex&key=ff`:                     `colspan="6">unknown`,
	} {
		response := requestPage(console, path, nil)
		require.Equal(t, http.StatusOK, response.Code, "%s: %s", path, response.Body)
		require.Contains(t, response.Body.String(), expectedText, path)
		require.NotContains(t, response.Body.String(), "<script>", path)
	}
	require.Equal(t, http.StatusBadRequest, requestPage(console, `/locate?table=meters&notation=hex&key=q`, nil).Code)
}

func TestPagesRequireRights(t *testing.T) {
	console, directory := newTestConsole(t), t.TempDir()
	_, err := security.CreateCertificates(directory, nil, []string{"dashboard"})
	require.NoError(t, err)
	loadState := func(name string) *tls.ConnectionState {
		pair, err := tls.LoadX509KeyPair(filepath.Join(directory, name, "tls.crt"), filepath.Join(directory, name, "tls.key"))
		require.NoError(t, err)
		chain := []*x509.Certificate{pair.Leaf}
		return &tls.ConnectionState{PeerCertificates: chain, VerifiedChains: [][]*x509.Certificate{chain}}
	}
	viewers := []*tls.ConnectionState{{}, loadState("clients/dashboard"), loadState("admin")}
	for path, firstAllowedIndex := range map[string]int{
		"/healthz": 0, "/metrics": 1, "/table?table=meters": 1, "/table?table=billing": 2,
		"/locate?table=billing": 2, "/": 2, "/debug/pprof/": 2,
	} {
		for index, viewer := range viewers {
			expectedCode := http.StatusOK
			if index < firstAllowedIndex {
				expectedCode = http.StatusForbidden
			}
			require.Equal(t, expectedCode, requestPage(console, path, viewer).Code, "%s, viewer %d", path, index)
		}
	}
	require.NotContains(t, requestPage(console, "/locate", viewers[1]).Body.String(), "billing")
	readerPage := requestPage(console, "/table?table=meters", viewers[1]).Body.String()
	require.Contains(t, readerPage, "meter-7")
	require.NotContains(t, readerPage+requestPage(console, "/", viewers[1]).Body.String(), "invoice-7")
	exposition := requestPage(console, "/metrics", viewers[1]).Body.String()
	require.Regexp(t, `(?s)table="#2".*table="meters"`, exposition)
	require.NotRegexp(t, "billing|dropped", exposition)
	require.Regexp(t, `(?s)consumer="#1".*consumer="#2"`, exposition)
	require.Contains(t, exposition, "backup of meters")
	require.Contains(t, requestPage(console, "/metrics", viewers[2]).Body.String(), "billing")
	require.NotContains(t, requestPage(console, "/locate", viewers[1]).Body.String(), "is down")
	require.Contains(t, requestPage(console, "/locate", viewers[2]).Body.String(), "is down")
}

func TestMapCellDescribesOneRegion(t *testing.T) {
	cell := buildCell([]*pb.RegionStatus{
		{Route: &pb.Route{StartKey: []byte("a")}, Report: &pb.RegionReport{FileCount: 31}},
		{Route: &pb.Route{StartKey: []byte("b")}, Report: &pb.RegionReport{FileCount: 2}, RequestRate: 5},
	}, 5)
	require.Equal(t, "b", string(cell.StartKey))
	require.EqualValues(t, 2, cell.Report.FileCount)
}

func TestMissingStatusDistinguishesIsolationFromStoppedCoordinators(t *testing.T) {
	for reachableCount, expectedText := range map[int]string{0: "isolated", 4: "coordinators are probably down"} {
		console := New(Config{ProbePeers: func(context.Context) (int, int) { return reachableCount, 4 }})
		require.Contains(t, console.diagnoseMissingStatus(t.Context()).Detail, expectedText)
	}
}
