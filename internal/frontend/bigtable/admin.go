package bigtable

import (
	"context"
	"errors"
	"slices"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/longrunning/autogen/longrunningpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/access"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// consistencyToken is the only token: a write is visible to every reader once
// it is acknowledged.
const consistencyToken = "acknowledged-writes"

// CreateTable creates a table with one region more than it has initial splits.
func (s *adminService) CreateTable(ctx context.Context, request *adminpb.CreateTableRequest) (*adminpb.Table, error) {
	cluster, err := s.openAsAdmin(ctx)
	if err != nil {
		return nil, err
	}
	switch definition := request.Table; {
	case definition.GetAutomatedBackupPolicy().GetRetentionPeriod() != nil:
		return nil, newUnimplementedError("Table.automated_backup_policy")
	case definition.GetTieredStorageConfig() != nil:
		return nil, newUnimplementedError("Table.tiered_storage_config")
	case definition.GetRowKeySchema() != nil:
		return nil, newUnimplementedError("Table.row_key_schema")
	}
	families, attributes, err := encodeFamilies(request.Table.GetColumnFamilies())
	if err != nil {
		return nil, err
	}
	retention, err := decodeChangeRetention(request.Table)
	if err != nil {
		return nil, err
	}
	attributes[row.MillisecondsAttribute] = encodeFlag(request.Table.GetGranularity() != adminpb.Table_MICROS)
	attributes[row.ProtectionAttribute] = encodeFlag(request.Table.GetDeletionProtection())
	spec := client.TableSpec{Name: request.TableId, Families: families, Attributes: attributes, ChangeRetention: retention}
	for _, split := range request.InitialSplits {
		if len(split.Key) > 0 { // The first region starts at the empty key anyway.
			spec.SplitKeys = append(spec.SplitKeys, split.Key)
		}
	}
	defer s.granularities.evictTable(request.TableId)
	resourceName := request.Parent + tableNameSeparator + request.TableId
	return convertTable(resourceName, client.TableInfo{Families: families, Attributes: attributes, ChangeRetention: retention}), cluster.CreateTable(ctx, spec)
}

// ListTables returns the tables that the caller may read. A page token is the
// name of the page's first table.
func (s *adminService) ListTables(ctx context.Context, request *adminpb.ListTablesRequest) (*adminpb.ListTablesResponse, error) {
	if err := authorizeCluster(ctx, pb.Right_RIGHT_NONE); err != nil {
		return nil, err
	}
	tables, err := s.getOwnClient().ListTables(ctx)
	response := &adminpb.ListTablesResponse{}
	for _, info := range tables {
		if info.Name < request.PageToken || access.Authorize(getIdentity(ctx), pb.Right_RIGHT_READ, encodeRecord(info)) != nil {
			continue
		}
		if request.PageSize > 0 && len(response.Tables) == int(request.PageSize) {
			response.NextPageToken = info.Name
			break
		}
		table := convertTable(request.Parent+tableNameSeparator+info.Name, info)
		if request.View <= adminpb.Table_NAME_ONLY {
			table = &adminpb.Table{Name: table.Name}
		}
		response.Tables = append(response.Tables, table)
	}
	return response, err
}

// GetTable returns a table's definition.
func (s *adminService) GetTable(ctx context.Context, request *adminpb.GetTableRequest) (*adminpb.Table, error) {
	_, definition, err := s.describeTable(ctx, request.Name, pb.Right_RIGHT_READ)
	if request.View == adminpb.Table_NAME_ONLY {
		definition = &adminpb.Table{Name: request.Name}
	}
	return definition, err
}

// UpdateTable sets deletion protection or the change retention, and returns a finished operation.
func (s *adminService) UpdateTable(ctx context.Context, request *adminpb.UpdateTableRequest) (*longrunningpb.Operation, error) {
	table, definition, err := s.describeTable(ctx, request.Table.GetName(), pb.Right_RIGHT_ADMIN)
	if err != nil {
		return nil, err
	}
	paths := request.UpdateMask.GetPaths()
	if err := checkUpdateMask(paths, "deletion_protection", "change_stream_config", "change_stream_config.retention_period"); err != nil {
		return nil, err
	}
	var change client.TableChange
	for _, path := range paths {
		if path == "deletion_protection" {
			definition.DeletionProtection = request.Table.DeletionProtection
			change.SetAttributes = map[string][]byte{row.ProtectionAttribute: encodeFlag(definition.DeletionProtection)}
			continue
		}
		if config := request.Table.ChangeStreamConfig; config != nil && config.RetentionPeriod == nil {
			return nil, newInvalidError("change_stream_config has no retention_period; to disable the change stream and discard its changes, omit change_stream_config from the table")
		}
		retention, err := decodeChangeRetention(request.Table)
		if err != nil {
			return nil, err
		}
		definition.ChangeStreamConfig, change.ChangeRetention = encodeChangeRetention(retention), &retention
	}
	operation, err := newFinishedOperation(definition, &adminpb.UpdateTableMetadata{Name: definition.Name})
	if err != nil {
		return nil, err
	}
	return operation, table.Alter(ctx, change)
}

// decodeChangeRetention returns zero for a table without a change stream.
func decodeChangeRetention(definition *adminpb.Table) (time.Duration, error) {
	retention := definition.GetChangeStreamConfig().GetRetentionPeriod().AsDuration()
	if retention != 0 && retention < time.Microsecond {
		return 0, newInvalidError("change_stream_config.retention_period is %v, expected at least a microsecond", retention)
	}
	return retention, nil
}

func encodeChangeRetention(retention time.Duration) *adminpb.ChangeStreamConfig {
	if retention == 0 {
		return nil
	}
	return &adminpb.ChangeStreamConfig{RetentionPeriod: durationpb.New(retention)}
}

// namedResource is a table or a backup.
type namedResource interface {
	proto.Message
	GetName() string
}

// newFinishedOperation returns an operation that its caller need not poll.
func newFinishedOperation(result namedResource, metadata proto.Message) (*longrunningpb.Operation, error) {
	response := new(anypb.Any)
	operation := &longrunningpb.Operation{
		Name: result.GetName() + "/operations/finished", Done: true, Metadata: new(anypb.Any), Result: &longrunningpb.Operation_Response{Response: response},
	}
	return operation, errors.Join(response.MarshalFrom(result), operation.Metadata.MarshalFrom(metadata))
}

// DeleteTable drops a table.
func (s *adminService) DeleteTable(ctx context.Context, request *adminpb.DeleteTableRequest) (*emptypb.Empty, error) {
	table, definition, err := s.describeTable(ctx, request.Name, pb.Right_RIGHT_ADMIN)
	if err != nil {
		return nil, err
	}
	if err := checkUnprotected(definition); err != nil {
		return nil, err
	}
	defer s.writeTimes.Clear() // The next cookie must not get this table's id from a cached route.
	return &emptypb.Empty{}, table.Drop(ctx)
}

// DropRowRange deletes the rows with a prefix, or all rows.
func (s *adminService) DropRowRange(ctx context.Context, request *adminpb.DropRowRangeRequest) (*emptypb.Empty, error) {
	table, definition, err := s.describeTable(ctx, request.Name, pb.Right_RIGHT_WRITE)
	if err == nil && request.GetDeleteAllDataFromTable() {
		err = checkUnprotected(definition)
	}
	if err != nil {
		return nil, err
	}
	if len(request.GetRowKeyPrefix()) > 0 || request.GetDeleteAllDataFromTable() {
		return &emptypb.Empty{}, table.DeleteRange(ctx, client.NewPrefixRange(request.GetRowKeyPrefix()))
	}
	if _, isFlag := request.Target.(*adminpb.DropRowRangeRequest_DeleteAllDataFromTable); isFlag {
		return &emptypb.Empty{}, nil // Bigtable defines false as no operation.
	}
	return nil, newInvalidError("row_key_prefix is empty and delete_all_data_from_table is not set")
}

// GenerateConsistencyToken returns a token that is consistent at once.
func (s *adminService) GenerateConsistencyToken(ctx context.Context, request *adminpb.GenerateConsistencyTokenRequest) (*adminpb.GenerateConsistencyTokenResponse, error) {
	_, _, err := s.describeTable(ctx, request.Name, pb.Right_RIGHT_READ)
	return &adminpb.GenerateConsistencyTokenResponse{ConsistencyToken: consistencyToken}, err
}

// CheckConsistency accepts the token of GenerateConsistencyToken.
func (s *adminService) CheckConsistency(ctx context.Context, request *adminpb.CheckConsistencyRequest) (*adminpb.CheckConsistencyResponse, error) {
	_, _, err := s.describeTable(ctx, request.Name, pb.Right_RIGHT_READ)
	if err == nil && request.ConsistencyToken != consistencyToken {
		err = newInvalidError("consistency_token %.64q is not from GenerateConsistencyToken", request.ConsistencyToken)
	}
	return &adminpb.CheckConsistencyResponse{Consistent: true}, err
}

// describeTable checks the caller's right, and returns the current definition. For a right
// above RIGHT_READ it also returns a handle, on which the cluster checks that right again.
func (s *adminService) describeTable(ctx context.Context, resourceName string, right pb.Right) (*client.Table, *adminpb.Table, error) {
	name, err := parseTableName(resourceName)
	if err != nil {
		return nil, nil, err
	}
	describe := s.getOwnClient().Table(name).Describe
	if right == pb.Right_RIGHT_WRITE { // A write needs no coordinator leader, and the servers enforce deletion protection too.
		describe = s.getOwnClient().Table(name).DescribeLastKnown
	}
	info, err := authorizeTable(ctx, describe, right)
	if err != nil || right <= pb.Right_RIGHT_READ {
		return nil, convertTable(resourceName, info), err
	}
	cluster, err := s.delegates.getAuditedClient(ctx)
	if err != nil {
		return nil, nil, err
	}
	return cluster.Table(name), convertTable(resourceName, info), nil
}

func convertTable(resourceName string, info client.TableInfo) *adminpb.Table {
	table := &adminpb.Table{
		Name: resourceName, ColumnFamilies: map[string]*adminpb.ColumnFamily{},
		Granularity: adminpb.Table_MICROS, DeletionProtection: len(info.Attributes[row.ProtectionAttribute]) > 0,
		ChangeStreamConfig: encodeChangeRetention(info.ChangeRetention),
		ClusterStates:      map[string]*adminpb.Table_ClusterState{clusterID: {ReplicationState: adminpb.Table_ClusterState_READY}},
	}
	if len(info.Attributes[row.MillisecondsAttribute]) > 0 {
		table.Granularity = adminpb.Table_MILLIS
	}
	for _, family := range info.Families {
		table.ColumnFamilies[family.Name] = &adminpb.ColumnFamily{GcRule: decodeGCRule(family, info.Attributes), ValueType: decodeValueType(family, info.Attributes)}
	}
	return table
}

// encodeFlag returns the attribute value of a flag. An empty one deletes it.
func encodeFlag(isSet bool) []byte {
	if isSet {
		return []byte("true")
	}
	return nil
}

func checkUnprotected(definition *adminpb.Table) error {
	if definition.DeletionProtection {
		return status.Errorf(codes.FailedPrecondition, "table %q has deletion_protection", definition.Name)
	}
	return nil
}

func checkUpdateMask(paths []string, supportedPaths ...string) error {
	if len(paths) == 0 {
		return newInvalidError("update_mask is empty")
	}
	for _, path := range paths {
		if !slices.Contains(supportedPaths, path) {
			return newUnimplementedError("updating " + path)
		}
	}
	return nil
}
