package native

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

const (
	// bulkTimeout bounds a call that acts on every region.
	bulkTimeout    = 10 * time.Minute
	cleanupTimeout = time.Minute
)

// Cluster implements driver.Cluster for a cluster that someone else runs.
type Cluster struct {
	// ChangeRetention is that of the table. Set it before CreateTable.
	ChangeRetention time.Duration

	ttl    time.Duration
	target Target
	admin  *client.Client
	// table is nil until CreateTable.
	table           *client.Table
	initialSettings client.Settings

	mutex sync.Mutex
	// addresses holds the client address of every server seen, by name.
	addresses map[string]string
}

// Attach connects to a running cluster.
func Attach(ctx context.Context, target Target) (*Cluster, error) {
	config, err := target.getClientConfig()
	if err != nil {
		return nil, err
	}
	admin, err := client.Open(config)
	if err != nil {
		return nil, err
	}
	status, err := getStatus(ctx, admin)
	if err != nil {
		admin.Close()
		return nil, fmt.Errorf("connect to %v: %w", target.Seeds, err)
	}
	c := &Cluster{target: target, admin: admin, initialSettings: status.Settings, addresses: map[string]string{}}
	c.cacheAddresses(status)
	return c, nil
}

// GetTarget returns how to reach the cluster.
func (c *Cluster) GetTarget() Target { return c.target }

func (c *Cluster) cacheAddresses(status client.Status) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, server := range status.Servers {
		c.addresses[server.Name] = server.Address
	}
}

// SetTTL implements driver.Expirer.
func (c *Cluster) SetTTL(ttl time.Duration) { c.ttl = ttl }

// CreateTable implements driver.Cluster.
func (c *Cluster) CreateTable(ctx context.Context, table string, splitKeys [][]byte) error {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	c.table = c.admin.Table(table)
	return c.admin.CreateTable(ctx, client.TableSpec{
		Name: table, Families: []client.Family{{Name: family, MaxVersions: 1, TTL: c.ttl}}, SplitKeys: splitKeys, ChangeRetention: c.ChangeRetention,
	})
}

// ListRegions implements driver.Cluster.
func (c *Cluster) ListRegions(ctx context.Context) ([]driver.Region, error) {
	listed, err := c.table.ListRegions(ctx)
	regions := make([]driver.Region, len(listed))
	for index, region := range listed {
		regions[index] = driver.Region{StartKey: region.StartKey, EndKey: region.EndKey, Server: region.Server, FileCount: int(region.FileCount)}
	}
	return regions, err
}

// FlushTable implements driver.Cluster.
func (c *Cluster) FlushTable(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	return c.table.Flush(ctx)
}

// FlushRegion implements driver.Cluster.
func (c *Cluster) FlushRegion(ctx context.Context, key []byte) error {
	return c.table.FlushRegion(ctx, key)
}

// CompactRegion implements driver.Cluster.
func (c *Cluster) CompactRegion(ctx context.Context, key []byte) error {
	return c.table.CompactRegion(ctx, key)
}

// MoveRegion implements driver.Cluster.
func (c *Cluster) MoveRegion(ctx context.Context, key []byte) error {
	return c.table.MoveRegion(ctx, key, "")
}

// SplitRegion implements driver.Cluster.
func (c *Cluster) SplitRegion(ctx context.Context, key []byte) error {
	return c.table.SplitRegion(ctx, key)
}

// MergeRegion implements driver.Cluster.
func (c *Cluster) MergeRegion(ctx context.Context, key []byte) error {
	return c.table.MergeRegion(ctx, key)
}

// SetPaused implements driver.Cluster.
func (c *Cluster) SetPaused(ctx context.Context, isCompactionPaused, isBalancerPaused bool) error {
	return c.admin.SetSettings(ctx, client.Settings{CompactionPaused: isCompactionPaused, BalancerPaused: isBalancerPaused})
}

// DrainServer implements driver.Cluster.
func (c *Cluster) DrainServer(ctx context.Context, name string) error {
	return c.admin.DrainServer(ctx, name)
}

// GetStatus implements driver.Cluster.
func (c *Cluster) GetStatus(ctx context.Context) (driver.Status, error) {
	status, err := c.admin.GetStatus(ctx)
	if err != nil {
		return driver.Status{}, err
	}
	c.cacheAddresses(status)
	result := driver.Status{Coordinators: []string{status.Leader}, IsUnderReplicated: status.UnderReplicatedCount > 0}
	for _, coordinator := range status.Coordinators {
		if coordinator.Name != status.Leader {
			result.Coordinators = append(result.Coordinators, coordinator.Name)
		}
	}
	fencedAt, previousKinds, isEvicted := map[string]time.Time{}, map[string]string{}, map[string]bool{}
	for _, event := range status.Events {
		if event.Kind == "fence" && event.Time.After(fencedAt[event.Server]) {
			fencedAt[event.Server], isEvicted[event.Server] = event.Time, previousKinds[event.Server] == "slow"
		}
		previousKinds[event.Server] = event.Kind
	}
	for _, server := range status.Servers {
		result.Servers = append(result.Servers, driver.Server{
			Name: server.Name, Incarnation: server.Incarnation, IsLive: server.Live, RegionCount: int(server.RegionCount),
			FencedAt: fencedAt[server.Name], IsEvicted: isEvicted[server.Name],
		})
	}
	return result, nil
}

// GetCounters implements driver.Cluster.
func (c *Cluster) GetCounters(ctx context.Context) map[string]driver.Counters {
	c.mutex.Lock()
	addresses := maps.Clone(c.addresses)
	c.mutex.Unlock()
	var (
		pending sync.WaitGroup
		mutex   sync.Mutex
	)
	result := map[string]driver.Counters{}
	for name, address := range addresses {
		pending.Go(func() {
			values, err := c.admin.GetServerCounters(ctx, address)
			if err != nil {
				return // the server is dead or paused
			}
			mutex.Lock()
			defer mutex.Unlock()
			result[name] = convertMetrics(values)
		})
	}
	pending.Wait()
	return result
}

// convertMetrics keeps the cumulative metrics, and adds the interpreted ones
// under the driver's names.
func convertMetrics(values map[string]float64) driver.Counters {
	counters := driver.Counters{
		driver.CPUSeconds:          values["process_cpu_seconds_total"],
		driver.RSSBytes:            values["process_resident_memory_bytes"],
		driver.StartTime:           values["process_start_time_seconds"],
		driver.FlushCount:          values["regiondb_flushes_total"],
		driver.CompactionCount:     values["regiondb_compactions_total"],
		driver.ReadCount:           values["regiondb_reads_total"],
		driver.SourcesMergedCount:  values["regiondb_merged_sources_total"],
		driver.CatalogRequestCount: values["regiondb_catalog_requests_total"],
		driver.DiskReadBytes:       values["regiondb_file_read_bytes_total"],
		driver.CopiedBytes:         values["regiondb_file_copied_bytes_total"],
		driver.CacheEvictedBytes:   values["regiondb_cache_evicted_bytes_total"],
		driver.UnflushedLogBytes:   values["regiondb_log_bytes"],
		driver.StoredBytes:         values["regiondb_file_bytes"],

		driver.CollectionCount:             values["regiondb_garbage_collections_total"],
		driver.PageFaultCount:              values["regiondb_page_faults_total"],
		driver.PauseMilliseconds:           values["regiondb_pause_microseconds_total"] / 1000,
		driver.SchedulingDelayMilliseconds: values["regiondb_scheduling_delay_microseconds_total"] / 1000,
		driver.RunDelayMilliseconds:        values["regiondb_run_delay_microseconds_total"] / 1000,
	}
	for metric, value := range values {
		name, _, _ := strings.Cut(metric, ":")
		if strings.HasSuffix(name, "_total") || strings.HasSuffix(name, "_sum") || strings.HasSuffix(name, "_count") {
			counters[driver.Counter(metric)] = value
		}
	}
	return counters
}

// IsPageCacheExcluded implements driver.Cluster. It is unknown, and so false,
// for servers that someone else started.
func (c *Cluster) IsPageCacheExcluded() bool { return false }

// GetNodes implements driver.Cluster.
func (c *Cluster) GetNodes() driver.Nodes { return nil }

// GetGeneratorArguments implements driver.Cluster.
func (c *Cluster) GetGeneratorArguments() []string {
	return []string{"--cluster", strings.Join(c.target.Seeds, ","), "--certs", c.target.CertificateDirectory}
}

// Close implements driver.Cluster.
func (c *Cluster) Close() error {
	defer c.admin.Close()
	if c.table == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
	defer cancel()
	return errors.Join(c.admin.SetSettings(ctx, c.initialSettings), c.table.Purge(ctx))
}
