// Package console serves a node's HTTP port: the health check, metrics,
// profiles and a read-only web console.
//
// Pages are rendered on the node and html/template escapes every key and name.
// The only script fetches the page again and applies the differences. Each page
// needs the right that the command with the same information needs.
package console

import (
	"bytes"
	"context"
	"embed"
	"fmt"
	"html/template"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/access"
	"github.com/kobalt-grid/regiondb/internal/protocol/health"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	adminTimeout   = 5 * time.Second
	securityPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; form-action 'self'; frame-ancestors 'none'"
)

//go:embed assets
var assets embed.FS

// Cluster is a node's access to the state of the cluster.
type Cluster interface {
	GetCatalog() *catalog.Snapshot
	CallAdmin(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error)
}

// Config describes the node.
type Config struct {
	NodeName string
	// Cluster is nil on a gateway, which serves no pages.
	Cluster     Cluster
	CheckHealth func() error
	// CheckReads, unless nil, replaces CheckHealth for /healthz?reads.
	CheckReads func() error
	Metrics    prometheus.Gatherer
	// ProbePeers is nil unless the node is a server that has joined the cluster.
	ProbePeers func(context.Context) (reachableCount, peerCount int)
}

// Console is the handler of the HTTP port.
type Console struct {
	http.Handler
	config    Config
	templates *template.Template
}

// New returns the handler of the node that config describes.
func New(config Config) *Console {
	routes := http.NewServeMux()
	c := &Console{
		Handler:   routes,
		config:    config,
		templates: template.Must(template.New("").Funcs(templateFunctions).ParseFS(assets, "assets/*.html")),
	}
	routes.HandleFunc("GET /healthz", c.serveHealth)
	routes.Handle("GET /metrics", requireRight(pb.Right_RIGHT_NONE, http.HandlerFunc(c.serveMetrics)))
	routes.Handle("GET /debug/pprof/", requireRight(pb.Right_RIGHT_ADMIN, http.HandlerFunc(pprof.Index)))
	routes.Handle("GET /debug/pprof/profile", requireRight(pb.Right_RIGHT_ADMIN, http.HandlerFunc(pprof.Profile)))
	routes.Handle("GET /debug/pprof/trace", requireRight(pb.Right_RIGHT_ADMIN, http.HandlerFunc(pprof.Trace)))
	if config.Cluster == nil {
		return c
	}
	routes.Handle("GET /assets/console.css", http.FileServerFS(assets))
	routes.Handle("GET /assets/refresh.js", http.FileServerFS(assets))
	routes.Handle("GET /{$}", c.newPageHandler("overview.html", buildOverview))
	routes.Handle("GET /table", c.newPageHandler("table.html", c.buildTablePage))
	routes.Handle("GET /locate", c.newPageHandler("locate.html", c.buildLocatePage))
	return c
}

func (c *Console) serveHealth(response http.ResponseWriter, request *http.Request) {
	checkHealth := c.config.CheckHealth
	if request.URL.Query().Has("reads") && c.config.CheckReads != nil {
		checkHealth = c.config.CheckReads
	}
	if err := checkHealth(); err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(response, "ok")
}

func requireRight(right pb.Right, next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if err := access.Authorize(transport.GetTLSIdentity(request.TLS), right, nil); err != nil {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(response, request)
	})
}

// page is the input of a template.
type page struct {
	NodeName string
	// UnixMicroseconds is the node's time when it rendered the page.
	UnixMicroseconds int64
	// Tables are those that the viewer may read.
	Tables []*pb.Table
	// Health is nil if the viewer may not see the status.
	Health  *health.Assessment
	Err     error
	Content any
}

// pageRequest is a request with the outcome of its query for the status.
type pageRequest struct {
	*http.Request
	status    *pb.ClusterStatus
	statusErr error
}

func mayReadTable(request *http.Request, table *pb.Table) bool {
	return access.Authorize(transport.GetTLSIdentity(request.TLS), pb.Right_RIGHT_READ, table) == nil
}

func (c *Console) newPageHandler(templateName string, build func(pageRequest) (any, error)) http.Handler {
	return requireRight(pb.Right_RIGHT_NONE, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		status, assessment, err := c.fetchStatus(request)
		input := page{NodeName: c.config.NodeName, Health: assessment}
		for _, table := range c.config.Cluster.GetCatalog().ListTables() {
			if table.State == pb.Table_STATE_READY && mayReadTable(request, table) {
				input.Tables = append(input.Tables, table)
			}
		}
		input.Content, input.Err = build(pageRequest{request, status, err})
		input.UnixMicroseconds = time.Now().UnixMicro()
		var body bytes.Buffer
		if err := c.templates.ExecuteTemplate(&body, templateName, input); err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
			return
		}
		header := response.Header()
		header.Set("Content-Type", "text/html; charset=utf-8")
		header.Set("Content-Security-Policy", securityPolicy)
		header.Set("Cache-Control", "no-store")
		response.WriteHeader(getHTTPStatus(input.Err))
		_, _ = body.WriteTo(response) // The browser has gone.
	}))
}

func getHTTPStatus(err error) int {
	switch rpc.GetCode(err) {
	case rpc.CodeOK:
		return http.StatusOK
	case rpc.CodePermissionDenied:
		return http.StatusForbidden
	case rpc.CodeNotFound:
		return http.StatusNotFound
	case rpc.CodeInvalid:
		return http.StatusBadRequest
	default:
		return http.StatusServiceUnavailable
	}
}

// callAdmin runs a query with the viewer's rights.
func (c *Console) callAdmin(request *http.Request, query *pb.AdminRequest) (*pb.AdminResponse, error) {
	table := c.config.Cluster.GetCatalog().GetTableByName(query.Table)
	if err := access.AuthorizeAdmin(transport.GetTLSIdentity(request.TLS), query, table); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), adminTimeout)
	defer cancel()
	return c.config.Cluster.CallAdmin(ctx, query)
}
