// Package console serves a node's HTTP port: the health check, metrics,
// profiles and a read-only web console.
//
// Pages are rendered on the node and contain no script, and html/template
// escapes every key and name. Each page needs the right that the command with
// the same information needs.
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
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	adminTimeout   = 5 * time.Second
	refreshSeconds = "3"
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
	Metrics     prometheus.Gatherer
	// Latencies has the histograms to plot; nil on a coordinator.
	Latencies prometheus.Gatherer
}

// Console is the handler of the HTTP port.
type Console struct {
	http.Handler
	config    Config
	templates *template.Template
	history   *latencyHistory
}

// New returns a handler that samples latencies until Close.
func New(config Config) *Console {
	routes := http.NewServeMux()
	c := &Console{
		Handler:   routes,
		config:    config,
		templates: template.Must(template.New("").Funcs(templateFunctions).ParseFS(assets, "assets/*.html")),
		history:   startLatencyHistory(config.Latencies),
	}
	routes.HandleFunc("GET /healthz", c.serveHealth)
	routes.Handle("GET /metrics", requireRight(pb.Right_RIGHT_NONE, promhttp.HandlerFor(config.Metrics, promhttp.HandlerOpts{})))
	routes.Handle("GET /debug/pprof/", requireRight(pb.Right_RIGHT_ADMIN, http.HandlerFunc(pprof.Index)))
	routes.Handle("GET /debug/pprof/profile", requireRight(pb.Right_RIGHT_ADMIN, http.HandlerFunc(pprof.Profile)))
	routes.Handle("GET /debug/pprof/trace", requireRight(pb.Right_RIGHT_ADMIN, http.HandlerFunc(pprof.Trace)))
	if config.Cluster == nil {
		return c
	}
	routes.Handle("GET /assets/console.css", http.FileServerFS(assets))
	routes.Handle("GET /{$}", c.newPageHandler("overview.html", true, c.buildOverview))
	routes.Handle("GET /table", c.newPageHandler("table.html", true, c.buildTablePage))
	routes.Handle("GET /locate", c.newPageHandler("locate.html", false, c.buildLocatePage))
	return c
}

// Close stops the sampling.
func (c *Console) Close() {
	c.history.stop()
}

func (c *Console) serveHealth(response http.ResponseWriter, _ *http.Request) {
	if err := c.config.CheckHealth(); err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(response, "ok")
}

func requireRight(right pb.Right, next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if err := security.Authorize(transport.GetTLSIdentity(request.TLS), right, nil); err != nil {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(response, request)
	})
}

// page is the input of a template.
type page struct {
	NodeName string
	// Tables are those that the viewer may read.
	Tables  []*pb.Table
	Err     error
	Content any
}

func (c *Console) newPageHandler(templateName string, isLive bool, build func(*http.Request) (any, error)) http.Handler {
	return requireRight(pb.Right_RIGHT_NONE, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		input := page{NodeName: c.config.NodeName}
		for _, table := range c.config.Cluster.GetCatalog().ListTables() {
			if security.Authorize(transport.GetTLSIdentity(request.TLS), pb.Right_RIGHT_READ, table) == nil {
				input.Tables = append(input.Tables, table)
			}
		}
		input.Content, input.Err = build(request)
		var body bytes.Buffer
		if err := c.templates.ExecuteTemplate(&body, templateName, input); err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
			return
		}
		header := response.Header()
		header.Set("Content-Type", "text/html; charset=utf-8")
		header.Set("Content-Security-Policy", "default-src 'none'; style-src 'self'; form-action 'self'; frame-ancestors 'none'")
		if isLive {
			header.Set("Refresh", refreshSeconds)
		}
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
	if err := security.AuthorizeAdmin(transport.GetTLSIdentity(request.TLS), query, table); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), adminTimeout)
	defer cancel()
	return c.config.Cluster.CallAdmin(ctx, query)
}
