package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Family is a column family and its retention limits.
type Family struct {
	Name string
	// MaxVersions is the number of versions kept per column. Zero keeps all.
	MaxVersions int
	// TTL is the age, by its timestamp, at which a version expires. Zero keeps it.
	TTL time.Duration
	// MinVersions is the number of newest versions per column that do not expire.
	MinVersions int
	// Aggregator is fixed when the family is created, so [Table.Alter] may omit it.
	Aggregator Aggregator
}

// Aggregator is the function that [Mutation.AddToCell] applies. The cells of a family
// that has one are 64-bit big-endian integers.
type Aggregator string

// The aggregators. A sum wraps around.
const (
	AggregatorNone Aggregator = ""
	AggregatorSum  Aggregator = "sum"
	AggregatorMin  Aggregator = "min"
	AggregatorMax  Aggregator = "max"
)

// listAggregators returns the aggregators, indexed by pb.Aggregator.
func listAggregators() []Aggregator {
	return []Aggregator{AggregatorNone, AggregatorSum, AggregatorMin, AggregatorMax}
}

// Right is a level of access to a table. Each level includes the lower ones.
type Right string

// The rights.
const (
	RightNone  Right = "none"
	RightRead  Right = "read"
	RightWrite Right = "write"
	RightAdmin Right = "admin"
)

// listRights returns the rights, indexed by pb.Right.
func listRights() []Right { return []Right{RightNone, RightRead, RightWrite, RightAdmin} }

// TableSpec defines a new table.
type TableSpec struct {
	Name     string
	Families []Family
	// SplitKeys are the start keys of the regions after the first.
	SplitKeys [][]byte
	// Attributes are stored with the table and not interpreted.
	Attributes map[string][]byte
	// ChangeRetention is how long [Table.ReadChanges] can read a change. Zero keeps none.
	ChangeRetention time.Duration
	// ErasureDeadline is how long deleted and expired data may stay on the disks. Zero selects the
	// shortest, a week. A longer one saves rewrites of a table that keeps years of data.
	ErasureDeadline time.Duration
}

// TableChange is the argument of [Table.Alter].
type TableChange struct {
	// SetFamilies adds families, or replaces their limits.
	SetFamilies []Family
	// DropFamilies deletes families with their cells.
	DropFamilies []string
	// SetAttributes replaces attributes. An empty value deletes one.
	SetAttributes map[string][]byte
	// ExpectedFamilies is a precondition. The change fails with ErrNotFound if a
	// family that maps to true is missing, and with ErrAlreadyExists if one that
	// maps to false exists.
	ExpectedFamilies map[string]bool
	// ChangeRetention, unless nil, replaces that of the table. Zero discards its changes.
	ChangeRetention *time.Duration
	// ErasureDeadline, unless nil, replaces that of the table; see [TableSpec].
	ErasureDeadline *time.Duration
}

// TableInfo describes a table.
type TableInfo struct {
	ID       uint64
	Name     string
	Families []Family
	// Grants holds the rights by client name.
	Grants          map[string]Right
	Attributes      map[string][]byte
	ChangeRetention time.Duration
	// ErasureDeadline is zero for the default; see [TableSpec].
	ErasureDeadline time.Duration
	// IsFollower marks a copy that `regiondb replicate` writes. It refuses other writers
	// with [ErrInvalid] until it is promoted.
	IsFollower bool

	schemaVersion uint64
	stored        *pb.Table
	follower      struct {
		id, writerToken uint64
		mayHaveLostData bool
		sourceClock     int64
	}
}

// CreateTable creates a table and returns when it serves requests.
func (c *Client) CreateTable(ctx context.Context, spec TableSpec) error {
	families, err := encodeFamilies(spec.Families)
	if err := cmp.Or(err, validateChangeRetention(&spec.ChangeRetention)); err != nil {
		return fmt.Errorf("create table %q: %w", spec.Name, err)
	}
	create := &pb.CreateTable{Families: families, SplitKeys: spec.SplitKeys, Attributes: spec.Attributes, ChangeRetentionMicroseconds: spec.ChangeRetention.Microseconds()}
	create.ErasureDeadlineMicroseconds = spec.ErasureDeadline.Microseconds()
	return c.Table(spec.Name).applyChange(ctx, "create", &pb.AdminRequest{Operation: &pb.AdminRequest_CreateTable{CreateTable: create}})
}

// Alter changes the table's families and attributes. For a change that is derived from the
// table's definition, use [Table.AlterAtomically].
func (t *Table) Alter(ctx context.Context, change TableChange) error {
	return t.alterExpected(ctx, change, nil)
}

// AlterAtomically applies the change that buildChange derives from the table's definition. If
// another request changes the families or attributes first, it calls buildChange again. It
// fails with ErrTableNotFound if another table has taken the name by then.
func (t *Table) AlterAtomically(ctx context.Context, buildChange func(TableInfo) (TableChange, error)) error {
	for tableID := uint64(0); ; {
		info, err := t.Describe(ctx)
		if err != nil {
			return err
		}
		if tableID = cmp.Or(tableID, info.ID); tableID != info.ID {
			return fmt.Errorf("alter table %q: it was dropped and created again: %w", t.name, ErrTableNotFound)
		}
		expected := &pb.TableDefinition{TableId: info.ID, SchemaVersion: info.schemaVersion, Attributes: maps.Clone(info.Attributes)}
		change, err := buildChange(info)
		if err != nil {
			return err
		}
		if err := t.alterExpected(ctx, change, expected); !errors.Is(err, ErrConflict) || errors.Is(err, ErrOutcomeUnknown) {
			return err
		}
	}
}

func (t *Table) alterExpected(ctx context.Context, change TableChange, expected *pb.TableDefinition) error {
	families, err := encodeFamilies(change.SetFamilies)
	if err := cmp.Or(err, validateChangeRetention(change.ChangeRetention)); err != nil {
		return fmt.Errorf("alter table %q: %w", t.name, err)
	}
	alter := &pb.AlterTable{
		SetFamilies: families, ReplacesMinVersions: true, DropFamilies: change.DropFamilies,
		SetAttributes: change.SetAttributes, ExpectedFamilies: change.ExpectedFamilies, WriterToken: t.writerToken, ExpectedDefinition: expected,
	}
	if change.ChangeRetention != nil {
		alter.ChangeRetentionMicroseconds = new(change.ChangeRetention.Microseconds())
	}
	if change.ErasureDeadline != nil {
		alter.ErasureDeadlineMicroseconds = new(change.ErasureDeadline.Microseconds())
	}
	return t.applyChange(ctx, "alter", &pb.AdminRequest{Operation: &pb.AdminRequest_AlterTable{AlterTable: alter}})
}

// Drop deletes the table and frees its name. Its files stay for a day, in which
// [Table.Undrop] restores it. [Table.Purge] frees them at once.
func (t *Table) Drop(ctx context.Context) error {
	return t.applyDrop(ctx, &pb.AdminRequest{Operation: &pb.AdminRequest_DropTable{DropTable: &pb.Empty{}}})
}

func (t *Table) applyDrop(ctx context.Context, request *pb.AdminRequest) error {
	err := t.applyChange(ctx, "drop", request)
	return cmp.Or(err, t.client.router.updateCache(func(next *locationCache) error {
		next.evictTable(t.name)
		return nil
	}))
}

// Grant sets the right of the client whose certificate has clientName.
func (t *Table) Grant(ctx context.Context, clientName string, right Right) error {
	level := slices.Index(listRights(), right)
	if level < 0 {
		return fmt.Errorf("grant on table %q: right is %q, expected one of %v: %w", t.name, right, listRights(), ErrInvalid)
	}
	grant := &pb.SetGrant{Client: clientName, Right: pb.Right(level)}
	return t.applyChange(ctx, "grant on", &pb.AdminRequest{Operation: &pb.AdminRequest_SetGrant{SetGrant: grant}})
}

// ListTables returns the tables that the client may read, sorted by name.
func (c *Client) ListTables(ctx context.Context) ([]TableInfo, error) {
	return c.listTables(ctx, &pb.ListTablesRequest{})
}

func (extensions) ListLastKnownTables(c *Client, ctx context.Context) ([]TableInfo, error) { //nolint:revive // The first parameter is the receiver.
	return c.listTables(ctx, &pb.ListTablesRequest{AcceptsLastKnown: true, KnowsServers: true})
}

func (c *Client) listTables(ctx context.Context, request *pb.ListTablesRequest) ([]TableInfo, error) {
	if request.KnowsServers && len(c.router.cache.Load().servers) == 0 { // Only a server with a region can answer alone, and no seed may have one.
		if _, err := c.Table(clientrpc.SystemTableName).findRoute(ctx, nil); err != nil {
			return nil, fmt.Errorf("list tables: %w", err)
		}
	}
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	var response *pb.ListTablesResponse
	lateServers := map[*rpc.Client]bool{}
	err := c.router.callAnyServer(ctx, 2*lookupAttemptTimeout, func(ctx context.Context, connection *rpc.Client) (err error) {
		if lateServers[connection] { // Each pass over the servers waits once for the coordinators.
			clear(lateServers)
		}
		request.HasWaited = len(lateServers) > 0
		if response, err = clientrpc.ListTables.Call(ctx, connection, request); clientrpc.IsLateCoordinatorsError(err) {
			lateServers[connection] = true
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list tables: %w", err)
	}
	tables := make([]TableInfo, len(response.Tables))
	for index, table := range response.Tables {
		tables[index] = decodeTable(table)
	}
	return tables, nil
}

// Describe returns the table's definition.
func (t *Table) Describe(ctx context.Context) (TableInfo, error) {
	return t.describeTable(ctx, &pb.ListTablesRequest{})
}

// DescribeLastKnown is [Table.Describe] that, like reads and writes, also works while the
// coordinators are late or have no majority. It may then miss the latest changes.
func (t *Table) DescribeLastKnown(ctx context.Context) (TableInfo, error) {
	return t.describeTable(ctx, &pb.ListTablesRequest{LastKnownTable: t.name, KnowsServers: true})
}

func (t *Table) describeTable(ctx context.Context, request *pb.ListTablesRequest) (TableInfo, error) {
	tables, err := t.client.listTables(ctx, request)
	if err != nil {
		return TableInfo{}, err
	}
	index := slices.IndexFunc(tables, func(table TableInfo) bool { return table.Name == t.name })
	if index < 0 {
		return TableInfo{}, fmt.Errorf("describe table %q: %w", t.name, ErrTableNotFound)
	}
	return tables[index], nil
}

// applyChange runs request on the table. action precedes the table in an error.
func (t *Table) applyChange(ctx context.Context, action string, request *pb.AdminRequest) error {
	request.Table = t.name
	return t.client.applyChange(ctx, fmt.Sprintf("%s table %q", action, t.name), request)
}

func encodeFamilies(families []Family) ([]*pb.Family, error) {
	encoded := make([]*pb.Family, len(families))
	for index, family := range families {
		if family.MaxVersions < 0 || family.MaxVersions > math.MaxInt32 || (family.TTL != 0 && family.TTL < time.Microsecond) {
			return nil, fmt.Errorf("family %q has maxVersions=%d and ttl=%v, expected 0 to %d, and 0 or at least 1µs: %w",
				family.Name, family.MaxVersions, family.TTL, math.MaxInt32, ErrInvalid)
		}
		if family.MinVersions < 0 || family.MinVersions > math.MaxInt32 {
			return nil, fmt.Errorf("family %q has minVersions=%d, expected 0 to %d: %w", family.Name, family.MinVersions, math.MaxInt32, ErrInvalid)
		}
		aggregator := slices.Index(listAggregators(), family.Aggregator)
		if aggregator < 0 {
			return nil, fmt.Errorf("family %q has aggregator=%.64q, expected one of %q: %w", family.Name, family.Aggregator, listAggregators(), ErrInvalid)
		}
		encoded[index] = &pb.Family{
			Name: family.Name, MaxVersions: uint32(family.MaxVersions), TtlMicroseconds: family.TTL.Microseconds(), MinVersions: uint32(family.MinVersions),
			Aggregator: pb.Aggregator(aggregator),
		}
	}
	return encoded, nil
}

func decodeTable(table *pb.Table) TableInfo {
	info := TableInfo{
		ID: table.Id, Name: table.Name, Families: decodeFamilies(table.Schema), Grants: map[string]Right{}, Attributes: table.Attributes,
		ChangeRetention: table.Schema.GetChangeRetention(), IsFollower: table.Follower != nil, schemaVersion: table.Schema.GetVersion(), stored: table,
	}
	info.ErasureDeadline = time.Duration(table.Schema.GetErasureDeadlineMicroseconds()) * time.Microsecond
	info.follower.sourceClock = table.Follower.GetSourceClock()
	info.follower.id, info.follower.writerToken = table.Follower.GetId(), table.Follower.GetWriterToken()
	info.follower.mayHaveLostData = table.Follower.GetMayHaveLostData()
	for clientName, level := range table.Grants {
		info.Grants[clientName] = Right(formatEnum(level, "RIGHT_"))
	}
	return info
}

func decodeFamilies(schema *pb.Schema) (families []Family) {
	for _, family := range schema.GetFamilies() {
		ttl := time.Duration(family.TtlMicroseconds) * time.Microsecond
		decoded := Family{Name: family.Name, MaxVersions: int(family.MaxVersions), TTL: ttl, MinVersions: int(family.MinVersions)}
		if family.Aggregator != pb.Aggregator_AGGREGATOR_NONE {
			decoded.Aggregator = Aggregator(formatEnum(family.Aggregator, "AGGREGATOR_"))
		}
		families = append(families, decoded)
	}
	return families
}

// formatEnum returns the name of a protobuf enum value in lower case, without prefix.
func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}
