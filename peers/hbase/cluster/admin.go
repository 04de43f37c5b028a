package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

// adminRequest mirrors AdminServer.Request.
type adminRequest struct {
	Table              string   `json:"table"`
	Key                []byte   `json:"key,omitempty"`
	SplitKeys          [][]byte `json:"splitKeys,omitempty"`
	Port               int      `json:"port"`
	IsCompactionPaused bool     `json:"isCompactionPaused"`
	IsBalancerPaused   bool     `json:"isBalancerPaused"`
}

// callAdmin runs a method of AdminServer. A nil result discards the response.
func (c *Cluster) callAdmin(ctx context.Context, method string, arguments adminRequest, result any) error {
	arguments.Table = c.table
	body, err := json.Marshal(arguments)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("http://127.0.0.1:%d/%s", c.adminPort, method), bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", method, body)
	}
	return json.Unmarshal(body, &result)
}

// callAndCount increments counter if the method succeeds on the region of key.
func (c *Cluster) callAndCount(ctx context.Context, method string, key []byte, counter driver.Counter) error {
	if err := c.callAdmin(ctx, method, adminRequest{Key: key}, nil); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestCounts[counter]++
	return nil
}

// CreateTable implements driver.Cluster.
func (c *Cluster) CreateTable(ctx context.Context, table string, splitKeys [][]byte) error {
	c.table = table
	return c.callAdmin(ctx, "createTable", adminRequest{SplitKeys: splitKeys}, nil)
}

// ListRegions implements driver.Cluster.
func (c *Cluster) ListRegions(ctx context.Context) ([]driver.Region, error) {
	var listed []struct {
		driver.Region
		Port int
	}
	err := c.callAdmin(ctx, "listRegions", adminRequest{}, &listed)
	nameByPort := map[int]string{}
	for _, s := range c.listServers() {
		nameByPort[s.port] = s.name
	}
	var regions []driver.Region
	for _, region := range listed {
		region.Server = nameByPort[region.Port]
		regions = append(regions, region.Region)
	}
	return regions, err
}

// FlushTable implements driver.Cluster.
func (c *Cluster) FlushTable(ctx context.Context) error {
	return c.callAdmin(ctx, "flushTable", adminRequest{}, nil)
}

// FlushRegion implements driver.Cluster.
func (c *Cluster) FlushRegion(ctx context.Context, key []byte) error {
	return c.callAndCount(ctx, "flushRegion", key, driver.FlushCount)
}

// CompactRegion implements driver.Cluster.
func (c *Cluster) CompactRegion(ctx context.Context, key []byte) error {
	return c.callAndCount(ctx, "compactRegion", key, driver.CompactionCount)
}

// MoveRegion implements driver.Cluster.
func (c *Cluster) MoveRegion(ctx context.Context, key []byte) error {
	return c.callAdmin(ctx, "moveRegion", adminRequest{Key: key}, nil)
}

// SplitRegion implements driver.Cluster.
func (c *Cluster) SplitRegion(ctx context.Context, key []byte) error {
	return c.callAdmin(ctx, "splitRegion", adminRequest{Key: key}, nil)
}

// MergeRegion implements driver.Cluster.
func (c *Cluster) MergeRegion(ctx context.Context, key []byte) error {
	return c.callAdmin(ctx, "mergeRegion", adminRequest{Key: key}, nil)
}

// SetPaused implements driver.Cluster.
func (c *Cluster) SetPaused(ctx context.Context, isCompactionPaused, isBalancerPaused bool) error {
	return c.callAdmin(ctx, "setPaused", adminRequest{IsCompactionPaused: isCompactionPaused, IsBalancerPaused: isBalancerPaused}, nil)
}

// DrainServer implements driver.Cluster.
func (c *Cluster) DrainServer(ctx context.Context, name string) error {
	return c.applyToServer(name, func(s *server) error { return c.callAdmin(ctx, "drainServer", adminRequest{Port: s.port}, nil) })
}

// GetStatus implements driver.Cluster. It lists no coordinator, because the
// single Master is no target for a fault.
func (c *Cluster) GetStatus(ctx context.Context) (status driver.Status, err error) {
	var startTimeByPort map[int]uint64
	if err := c.callAdmin(ctx, "listLiveServers", adminRequest{}, &startTimeByPort); err != nil {
		return status, err
	}
	for _, s := range c.listServers() {
		startTime, isLive := startTimeByPort[s.port]
		status.Servers = append(status.Servers, driver.Server{Name: s.name, Incarnation: startTime, IsLive: isLive})
	}
	return status, nil
}

// GetCounters implements driver.Cluster. It also reports the CPU time of each
// kind of process under its own counter.
func (c *Cluster) GetCounters(ctx context.Context) map[string]driver.Counters {
	result := map[string]driver.Counters{}
	addNode := func(name string, processes ...*process) {
		counters := driver.Counters{}
		for _, p := range processes {
			cpuSeconds, rssBytes, err := p.getUsage()
			if err != nil {
				return // it is exiting, and the next sample has its total
			}
			counters[driver.CPUSeconds] += cpuSeconds
			counters[driver.RSSBytes] += rssBytes
			counters[driver.Counter(path.Base(p.name)+"_cpu_seconds")] = cpuSeconds
		}
		result[name] = counters
	}
	for _, p := range c.coordinators {
		addNode(p.name, p)
	}
	for _, s := range c.listServers() {
		addNode(s.name, s.listProcesses()...)
	}
	c.mutex.Lock()
	result["table"] = maps.Clone(c.requestCounts)
	c.mutex.Unlock()
	var storedBytes float64
	if err := c.callAdmin(ctx, "getStoredBytes", adminRequest{}, &storedBytes); err == nil {
		result["table"][driver.StoredBytes] = storedBytes
	}
	var logBytesByPort map[int]float64
	if err := c.callAdmin(ctx, "getLogBytes", adminRequest{}, &logBytesByPort); err == nil {
		for _, s := range c.listServers() {
			if counters := result[s.name]; counters != nil {
				counters[driver.UnflushedLogBytes] = logBytesByPort[s.port]
			}
		}
	}
	return result
}
