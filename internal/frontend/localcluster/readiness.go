package localcluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	probeTimeout = 2 * time.Second
	logTailBytes = 1 << 10
)

// OpenClient returns a client of the cluster with the administrator's rights.
func (c *Cluster) OpenClient() (*client.Client, error) {
	credentials, err := security.Load(c.GetCertificateDirectory())
	if err != nil {
		return nil, err
	}
	return client.Open(client.Config{Seeds: c.GetSeeds(), TLS: credentials.NewDialConfig()})
}

// WaitUntilHealthy polls the /healthz of each node. It fails at once when one
// of their processes exits.
func (c *Cluster) WaitUntilHealthy(ctx context.Context, names ...string) error {
	return c.waitForHealthCheck(ctx, "/healthz", names)
}

func (c *Cluster) waitForHealthCheck(ctx context.Context, path string, names []string) error {
	credentials, err := security.Load(c.GetCertificateDirectory())
	if err != nil {
		return err
	}
	scheme := "http"
	if credentials != nil {
		scheme = "https"
	}
	prober := &http.Client{
		Timeout:   probeTimeout,
		Transport: &http.Transport{TLSClientConfig: credentials.NewDialConfig(), DisableKeepAlives: true},
	}
	return waitUntil(ctx, func() error {
		for _, name := range names {
			if started := c.getLastChild(name); started != nil && started.hasExited() {
				return permanentError{fmt.Errorf("%s exited; the end of %s:\n%s", name, c.GetLogPath(name), c.readLogTail(name))}
			}
		}
		for ; len(names) > 0; names = names[1:] {
			node, err := c.GetNode(names[0])
			if node.Role == RoleGateway {
				err = probeListener(node.Address)
			} else if err == nil {
				err = probeHealth(prober, scheme+"://"+node.HTTPAddress+path)
			}
			if err != nil {
				return fmt.Errorf("%s is not healthy (see %s): %w", names[0], c.GetLogPath(names[0]), err)
			}
		}
		return nil
	})
}

func probeHealth(prober *http.Client, url string) error {
	response, err := prober.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s", bytes.TrimSpace(message))
	}
	return nil
}

func (c *Cluster) readLogTail(name string) []byte {
	content, err := os.ReadFile(c.GetLogPath(name))
	if err != nil {
		return []byte(err.Error())
	}
	return content[max(0, len(content)-logTailBytes):]
}

// waitUntilAvailable waits until every server is live and every region is open, and until the nodes with
// names pass /healthz. On a full disk reads suffice, because the remedy is a deletion.
func (c *Cluster) waitUntilAvailable(ctx context.Context, names []string) error {
	administrator, err := c.OpenClient()
	if err != nil {
		return err
	}
	defer administrator.Close()
	return waitUntil(ctx, func() error {
		status, err := extension.FetchStatus(administrator, ctx)
		if err != nil {
			return err
		}
		if err := checkAvailability(status, len(c.GetSeeds())); err != nil || hasFullDisk(status) {
			return err
		}
		probeCtx, cancel := context.WithTimeout(ctx, probeTimeout) // The next status may show a full disk.
		defer cancel()
		return c.WaitUntilHealthy(probeCtx, names...)
	})
}

func hasFullDisk(status *pb.ClusterStatus) bool {
	return slices.ContainsFunc(status.Servers, func(server *pb.ServerStatus) bool { return server.Server.DiskState == pb.DiskState_DISK_STATE_FULL })
}

func checkAvailability(status *pb.ClusterStatus, serverCount int) error {
	liveCount, unavailableCount := 0, status.UnavailableRegionCount
	for _, server := range status.Servers {
		if server.Server.Live {
			liveCount++
		}
	}
	if hasFullDisk(status) {
		unavailableCount -= status.ReadOnlyRegionCount
	}
	if liveCount < serverCount || unavailableCount > 0 {
		return fmt.Errorf("%d of %d servers are live and %d regions are unavailable; awaited: %q", liveCount, serverCount, unavailableCount, status.Blockers)
	}
	return nil
}
