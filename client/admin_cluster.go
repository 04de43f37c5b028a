package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/health"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Status is the coordinator leader's view of the cluster.
type Status struct {
	// Health is "healthy", "overloaded", "degraded", "unavailable", or "unknown" if no coordinator answers.
	Health string `json:"health"`
	// Summary is Health followed by the worst problem and the response to it.
	Summary string `json:"summary"`
	// Details has a paragraph for each problem and risk that Summary leaves out.
	Details         []string `json:"details"`
	Leader          string   `json:"leader"`
	LiveServerCount int      `json:"live_server_count"`
	RegionCount     uint64   `json:"region_count"`
	// UnavailableRegionCount counts the regions that cannot be read or cannot be
	// written, and ReadOnlyRegionCount those of them that can be read.
	UnavailableRegionCount uint64 `json:"unavailable_region_count"`
	ReadOnlyRegionCount    uint64 `json:"read_only_region_count"`
	// UnderReplicatedCount counts files and log segments with under three copies.
	UnderReplicatedCount uint64 `json:"under_replicated_count"`
	// RackViolationCount counts files and log segments in fewer racks than possible.
	RackViolationCount uint64 `json:"rack_violation_count"`
	// RackWarnings names a rack that has a majority of the coordinators.
	RackWarnings   []string `json:"rack_warnings"`
	MetastoreBytes uint64   `json:"metastore_bytes"`
	// ClusterVersion selects the formats and protocols in use; FinalizeUpgrade raises it.
	// It is zero without a leader.
	ClusterVersion uint32 `json:"cluster_version"`
	// Time is cluster time, which supplies timestamps and decides expiry.
	Time time.Time `json:"time"`
	// ExpiryHeld is set while no cell expires until ConfirmTime.
	ExpiryHeld bool `json:"expiry_held"`
	// ClockWarnings names each node and table whose clock is off.
	ClockWarnings []string `json:"clock_warnings"`
	// Cuts names the failed links between nodes.
	Cuts []string `json:"cuts"`
	// Remedy is nil unless declaring nodes gone would end a wait.
	Remedy *Remedy `json:"remedy"`
	// Awaited says what recovery waits for.
	Awaited      []string            `json:"awaited"`
	Settings     Settings            `json:"settings"`
	Retention    Retention           `json:"retention"`
	Coordinators []CoordinatorStatus `json:"coordinators"`
	Servers      []ServerStatus      `json:"servers"`
	Events       []Event             `json:"events"`
	// BusiestClients has up to five clients, the busiest first.
	BusiestClients []Usage `json:"busiest_clients"`
	// HotKeys has up to five rows, the busiest first.
	HotKeys []HotKey `json:"hot_keys"`
	// ClientLimits holds what SetClientLimit has set, by client name.
	ClientLimits map[string]uint32  `json:"client_limits"`
	Repair       RepairProgress     `json:"repair"`
	Compaction   CompactionProgress `json:"compaction"`
	// Consumers are the feeds with a ChangeOptions.Consumer, ordered by table and name.
	Consumers []ConsumerStatus `json:"consumers"`
}

// HotKey is the busiest row of a region, if that has over about 100 requests a second.
type HotKey struct {
	Table  string `json:"table"`
	Key    []byte `json:"key"`
	Server string `json:"server"`
	// RequestRate is in requests per second, estimated from a sample.
	RequestRate float64 `json:"request_rate"`
}

// RepairProgress describes the repair of files. That of log segments takes seconds.
type RepairProgress struct {
	// RemainingBytes is the size of the files with under three copies.
	RemainingBytes uint64  `json:"remaining_bytes"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	// DelayReason names an awaited server or a failed copy, or is empty.
	DelayReason string `json:"delay_reason"`
}

// CompactionProgress sums the compactions of all servers.
type CompactionProgress struct {
	RunningCount uint64 `json:"running_count"`
	// RemainingBytes is the input of those that are due or running, and BytesPerSecond the output of the latter.
	RemainingBytes uint64  `json:"remaining_bytes"`
	BytesPerSecond float64 `json:"bytes_per_second"`
}

// ConsumerStatus describes a consumer of a table's changes.
type ConsumerStatus struct {
	Table string `json:"table"`
	Name  string `json:"name"`
	// LagMilliseconds is the age of the oldest change that it may lack, and IdleMilliseconds that of its last request.
	LagMilliseconds  int64 `json:"lag_milliseconds"`
	IdleMilliseconds int64 `json:"idle_milliseconds"`
}

// Usage is the load of one client on all servers.
type Usage struct {
	// Name is that of its certificate, or without TLS its IP address.
	Name string `json:"name"`
	// OperationRate counts, per second, the rows that it reads or writes singly, each 50 µs
	// of its scans, and each KiB of its bulk loads.
	OperationRate float64 `json:"operation_rate"`
}

// Retention sums the snapshots and the dropped tables.
type Retention struct {
	SnapshotCount     uint64 `json:"snapshot_count"`
	DroppedTableCount uint64 `json:"dropped_table_count"`
	RestoreBaseCount  uint64 `json:"restore_base_count"`
	// PinnedBytes counts the copies of their files that no table needs.
	PinnedBytes uint64 `json:"pinned_bytes"`
	// Warnings names each disk on which they pin more than is free, and each of them
	// that is incomplete or damaged.
	Warnings []string `json:"warnings"`
}

// Settings are the cluster-wide operator switches.
type Settings struct {
	// CompactionPaused stops automatic compactions.
	CompactionPaused bool `json:"compaction_paused"`
	// BalancerPaused stops automatic moves and splits.
	BalancerPaused bool `json:"balancer_paused"`
}

// CoordinatorStatus describes a coordinator.
type CoordinatorStatus struct {
	Name      string `json:"name"`
	Address   string `json:"address"`
	Rack      string `json:"rack"`
	Reachable bool   `json:"reachable"`
	// Joining is set while it runs and has no vote in the metastore.
	Joining bool `json:"joining"`
	// Version is the release, such as "0.6.0", or empty if it is unknown.
	Version string `json:"version"`
}

// ServerStatus describes a region server.
type ServerStatus struct {
	Name        string `json:"name"`
	MachineID   string `json:"machine_id"`
	Rack        string `json:"rack"`
	Address     string `json:"address"`
	HTTPAddress string `json:"http_address"`
	// Version is the release with which the server last registered.
	Version string `json:"version"`
	// State is "active", "draining" or "removing".
	State string `json:"state"`
	Live  bool   `json:"live"`
	// Incarnation changes whenever the server restarts or is fenced and rejoins.
	Incarnation uint64 `json:"incarnation"`
	RegionCount uint64 `json:"region_count"`
	// Impairment says why a live server cannot make progress.
	Impairment    string `json:"impairment"`
	DiskFreeBytes uint64 `json:"disk_free_bytes"`
	// DiskCapacityBytes is zero if it is unknown.
	DiskCapacityBytes uint64 `json:"disk_capacity_bytes"`
	// RequestRate is in requests per second.
	RequestRate float64 `json:"request_rate"`
	// Overloaded is set while requests wait for the server, in its queues or in those of clients.
	Overloaded bool `json:"overloaded"`
}

// Event is a recent decision of the coordinator leader.
type Event struct {
	Time time.Time `json:"time"`
	// Kind is for example "fence", "assign", "move", "split" or "merge".
	Kind    string `json:"kind"`
	Server  string `json:"server"`
	Message string `json:"message"`
}

// GetStatus returns the state of the nodes, regions and replication.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	status, err := c.fetchStatus(ctx)
	if err != nil {
		return Status{}, err
	}
	return decodeStatus(status), nil
}

func (c *Client) fetchStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	response, err := callLookup(ctx, c, clientrpc.Admin, &pb.AdminRequest{Operation: &pb.AdminRequest_GetStatus{GetStatus: &pb.Empty{}}})
	if err != nil {
		return nil, fmt.Errorf("get status: %w", err)
	}
	return response.Status, nil
}

func decodeStatus(source *pb.ClusterStatus) Status {
	assessment := health.AssessStatus(source)
	status := Status{
		Health: string(assessment.State), Summary: assessment.FormatSummary(), Details: assessment.ListDetails(),
		Leader: source.GetLeader(), RegionCount: source.GetRegionCount(), MetastoreBytes: source.GetMetastoreBytes(),
		UnavailableRegionCount: source.GetUnavailableRegionCount(), UnderReplicatedCount: source.GetUnderReplicatedCount(),
		Settings: Settings{source.GetSettings().GetCompactionPaused(), source.GetSettings().GetBalancerPaused()},
		Awaited:  append([]string{}, source.GetBlockers()...), Events: []Event{}, Remedy: decodeRemedy(source.GetProposal()),
		Time: time.UnixMicro(source.GetClusterMicroseconds()), ExpiryHeld: source.GetIsExpiryFrozen(),
		Cuts: append([]string{}, source.GetCuts()...), ReadOnlyRegionCount: source.GetReadOnlyRegionCount(),
		RackViolationCount: source.GetRackViolationCount(), RackWarnings: append([]string{}, source.GetRackWarnings()...),
		ClockWarnings: append([]string{}, source.GetClockWarnings()...),
	}
	if status.Leader != "" {
		status.ClusterVersion = uint32(clusterversion.Get(source.Settings))
	}
	status.BusiestClients, status.ClientLimits = []Usage{}, map[string]uint32{}
	maps.Copy(status.ClientLimits, source.GetSettings().GetClientLimits())
	for _, usage := range source.GetBusiestClients() {
		status.BusiestClients = append(status.BusiestClients, Usage{usage.Name, usage.OperationRate})
	}
	status.HotKeys = []HotKey{}
	for _, hotKey := range source.GetHotKeys() {
		status.HotKeys = append(status.HotKeys, HotKey{hotKey.Table, hotKey.Key, hotKey.Server, hotKey.RequestRate})
	}
	repair, compaction := source.GetRepair(), source.GetCompaction()
	status.Repair = RepairProgress{repair.GetRemainingBytes(), repair.GetBytesPerSecond(), repair.GetDelayReason()}
	status.Compaction = CompactionProgress{compaction.GetRunningCount(), compaction.GetRemainingBytes(), compaction.GetBytesPerSecond()}
	status.Consumers = []ConsumerStatus{}
	for _, consumer := range source.GetConsumers() {
		status.Consumers = append(status.Consumers, ConsumerStatus{consumer.Table, consumer.Name, consumer.LagMilliseconds, consumer.IdleMilliseconds})
	}
	retention := source.GetRetention()
	status.Retention = Retention{
		retention.GetSnapshotCount(), retention.GetDroppedTableCount(), retention.GetRestoreBaseCount(),
		retention.GetPinnedBytes(), append([]string{}, retention.GetWarnings()...),
	}
	for _, coordinator := range source.GetCoordinators() {
		status.Coordinators = append(status.Coordinators, CoordinatorStatus{
			Name: coordinator.Name, Address: coordinator.PeerAddress, Rack: coordinator.Rack,
			Reachable: coordinator.Reachable, Joining: coordinator.IsJoining, Version: coordinator.Version.GetRelease(),
		})
	}
	for _, server := range source.GetServers() {
		status.Servers = append(status.Servers, decodeServerStatus(server))
		if server.Server.GetLive() {
			status.LiveServerCount++
		}
	}
	// Comparing lengths first puts server-2 before server-10.
	slices.SortFunc(status.Servers, func(a, b ServerStatus) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	for _, event := range source.GetEvents() {
		status.Events = append(status.Events, Event{time.UnixMicro(event.UnixMicroseconds), event.Kind, event.Server, event.Message})
	}
	return status
}

func decodeServerStatus(status *pb.ServerStatus) ServerStatus {
	server := status.Server
	return ServerStatus{
		Version: clusterversion.GetServerVersion(server).Release,
		Name:    server.GetName(), MachineID: server.GetMachineId(), Rack: server.GetRack(),
		Address: server.GetClientAddress(), HTTPAddress: server.GetHttpAddress(),
		State: formatEnum(server.GetState(), "STATE_"), Live: server.GetLive(), Incarnation: server.GetIncarnation(),
		RegionCount: status.RegionCount, Impairment: status.Impairment, RequestRate: status.RequestRate,
		DiskFreeBytes: status.DiskFreeBytes, DiskCapacityBytes: status.DiskCapacityBytes, Overloaded: status.IsOverloaded,
	}
}

// SetSettings replaces all settings.
func (c *Client) SetSettings(ctx context.Context, settings Settings) error {
	return c.applyChange(ctx, "set settings", newSettingsRequest(settings))
}

// ChangeSettings stores the settings in which changed differs from original. The others keep
// their stored values, which a concurrent request may have changed.
func (c *Client) ChangeSettings(ctx context.Context, original, changed Settings) error {
	request := newSettingsRequest(changed)
	request.KeepsCompactionPaused = changed.CompactionPaused == original.CompactionPaused
	request.KeepsBalancerPaused = changed.BalancerPaused == original.BalancerPaused
	return c.applyChange(ctx, "change settings", request)
}

func newSettingsRequest(settings Settings) *pb.AdminRequest {
	encoded := &pb.Settings{CompactionPaused: settings.CompactionPaused, BalancerPaused: settings.BalancerPaused}
	return &pb.AdminRequest{Operation: &pb.AdminRequest_SetSettings{SetSettings: encoded}}
}

// SetClientLimit limits the Usage.OperationRate of the client with name on each server.
// Its calls then wait and retry. Zero removes the limit.
func (c *Client) SetClientLimit(ctx context.Context, name string, operationsPerSecond uint32) error {
	limit := &pb.ClientLimit{Name: name, OperationsPerSecond: operationsPerSecond}
	return c.applyChange(ctx, fmt.Sprintf("limit client %q", name), &pb.AdminRequest{Operation: &pb.AdminRequest_SetClientLimit{SetClientLimit: limit}})
}

// DrainServer moves every region off a server and assigns it no new ones. The
// server keeps its copies of files and logs.
func (c *Client) DrainServer(ctx context.Context, name string) error {
	return c.setServerState(ctx, "drain", name, pb.Server_STATE_DRAINING)
}

// UndrainServer lets a drained server own regions again.
func (c *Client) UndrainServer(ctx context.Context, name string) error {
	return c.setServerState(ctx, "undrain", name, pb.Server_STATE_ACTIVE)
}

// RemoveServer moves a server's regions and copies to other servers, and then
// removes it from the cluster. It fails with [ErrInvalid] if writes need that server.
func (c *Client) RemoveServer(ctx context.Context, name string) error {
	return c.setServerState(ctx, "remove", name, pb.Server_STATE_REMOVING)
}

func (c *Client) setServerState(ctx context.Context, action, name string, state pb.Server_State) error {
	operation := &pb.AdminRequest_SetServerState{SetServerState: &pb.SetServerState{Server: name, State: state}}
	return c.applyChange(ctx, fmt.Sprintf("%s server %q", action, name), &pb.AdminRequest{Operation: operation})
}

// AcceptDataLoss lets recovery proceed without the copies on a server that will
// not return. Acknowledged writes that only it holds are lost.
func (c *Client) AcceptDataLoss(ctx context.Context, name string) error {
	operation := &pb.AdminRequest_AcceptDataLoss{AcceptDataLoss: &pb.AcceptDataLoss{Server: name}}
	return c.applyChange(ctx, fmt.Sprintf("accept data loss of server %q", name), &pb.AdminRequest{Operation: operation})
}

// GetServerCounters returns the cumulative counters, by metric name, of the
// server at address. It makes one attempt.
func (c *Client) GetServerCounters(ctx context.Context, address string) (map[string]float64, error) {
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	response, err := clientrpc.GetCounters.Call(ctx, c.router.pool.GetClient(address), &pb.Empty{})
	if err != nil {
		return nil, fmt.Errorf("get counters of %s: %w", address, cmp.Or(c.router.checkRetryable(ctx, err), error(kindError{err, ErrUnavailable})))
	}
	return response.Values, nil
}
