package coordinator

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/protection"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	typedschema "github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// This file validates and edits table definitions. It performs no I/O.

const (
	maxInitialRegionCount = 200_000
	maxFamilyCount        = 256
	// maxTableBytes bounds a table's record, which every server holds.
	maxTableBytes     = 256 << 10
	systemTablePrefix = "system."
)

var tableNamePattern = regexp.MustCompile(`^[_a-zA-Z0-9][-_.a-zA-Z0-9]{0,127}$`)

// defineTable validates create, and returns the table at schema version 1 and
// the sorted start keys of its regions.
func defineTable(name string, requestID uint64, create *pb.CreateTable) (table *pb.Table, startKeys [][]byte, err error) {
	switch {
	case !tableNamePattern.MatchString(name):
		return nil, nil, rpc.Errorf(rpc.CodeInvalid,
			"table name %.200q must have 1 to 128 letters, digits, '_', '-' or '.', and not start with '-' or '.'", name)
	case strings.HasPrefix(name, systemTablePrefix):
		return nil, nil, rpc.Errorf(rpc.CodeInvalid, "table name %q has the reserved prefix %q", name, systemTablePrefix)
	case len(create.GetSplitKeys()) >= maxInitialRegionCount:
		return nil, nil, rpc.Errorf(rpc.CodeInvalid, "%d split keys exceed the limit of %d", len(create.SplitKeys), maxInitialRegionCount-1)
	}
	for index, key := range create.GetSplitKeys() {
		if err := row.ValidateKey(key); err != nil {
			return nil, nil, rpc.Errorf(rpc.CodeInvalid, "split key %d: %w", index+1, err)
		}
	}
	startKeys = append([][]byte{nil}, create.GetSplitKeys()...)
	slices.SortFunc(startKeys, bytes.Compare)
	startKeys = slices.CompactFunc(startKeys, bytes.Equal)

	table = &pb.Table{Name: name, Schema: &pb.Schema{}, State: pb.Table_STATE_CREATING, CreationRequestId: requestID}
	err = applyAlteration(table, &pb.AlterTable{SetFamilies: create.GetFamilies(), SetAttributes: create.GetAttributes()})
	table.Schema.Version, table.Schema.ChangeRetentionMicroseconds = 1, create.GetChangeRetentionMicroseconds()
	setErasureDeadline(table.Schema, create.GetErasureDeadlineMicroseconds())
	return table, startKeys, err
}

// applyAlteration edits table. The schema version increases only when the
// families, the change retention or the erasure deadline change.
func applyAlteration(table *pb.Table, alter *pb.AlterTable) error {
	if expected := alter.GetExpectedDefinition(); expected != nil &&
		!proto.Equal(expected, &pb.TableDefinition{TableId: table.Id, SchemaVersion: table.Schema.Version, Attributes: table.Attributes}) {
		return refusalError{rpc.Errorf(rpc.CodeConflict, "another request has changed table %q since the caller read its schema version %d", table.Name, expected.SchemaVersion)}
	}
	if err := alterFollower(table, alter); err != nil {
		return err
	}
	schema := proto.CloneOf(table.Schema)
	findFamily := func(name string) int {
		return slices.IndexFunc(schema.Families, func(family *pb.Family) bool { return family.Name == name })
	}
	for name, isExpected := range alter.GetExpectedFamilies() {
		switch exists := findFamily(name) >= 0; {
		case exists && !isExpected:
			return rpc.Errorf(rpc.CodeAlreadyExists, "table %q already has the family %q", table.Name, name)
		case !exists && isExpected:
			return rpc.Errorf(rpc.CodeNotFound, "table %q has no family %.200q", table.Name, name)
		}
	}
	isNamed := map[string]bool{}
	for _, name := range alter.GetDropFamilies() {
		index := findFamily(name)
		if index < 0 {
			return rpc.Errorf(rpc.CodeNotFound, "table %q has no family %.200q", table.Name, name)
		}
		if err := checkUnprotected(table); err != nil {
			return err
		}
		isNamed[name] = true
		schema.Families = slices.Delete(schema.Families, index, index+1)
	}
	for _, family := range alter.GetSetFamilies() {
		index := findFamily(family.GetName())
		if index >= 0 {
			stored := schema.Families[index]
			if family.Aggregator != pb.Aggregator_AGGREGATOR_NONE && family.Aggregator != stored.Aggregator {
				return rpc.Errorf(rpc.CodeInvalid, "the aggregator of family %q cannot change from %v to %v", family.Name, stored.Aggregator, family.Aggregator)
			}
			family = proto.CloneOf(family)
			family.Aggregator = stored.Aggregator
			if !alter.ReplacesMinVersions {
				family.MinVersions = stored.MinVersions
			}
			if err := protection.CheckOperation(table, "a shorter TTL or fewer versions"); err != nil && family.RetainsLessThan(stored) {
				return err
			}
		}
		if err := validateFamily(family); err != nil {
			return err
		}
		if isNamed[family.Name] {
			return rpc.Errorf(rpc.CodeInvalid, "family %q is named more than once", family.Name)
		}
		isNamed[family.Name] = true
		if index >= 0 {
			schema.Families[index] = family
			continue
		}
		schema.Families = append(schema.Families, family)
		if len(schema.Families) > maxFamilyCount {
			return rpc.Errorf(rpc.CodeInvalid, "table %q would exceed the limit of %d families", table.Name, maxFamilyCount)
		}
	}
	slices.SortFunc(schema.Families, func(a, b *pb.Family) int { return strings.Compare(a.Name, b.Name) })
	if alter.ChangeRetentionMicroseconds != nil {
		schema.ChangeRetentionMicroseconds = *alter.ChangeRetentionMicroseconds
		if err := protection.CheckOperation(table, "a shorter change retention"); err != nil && schema.GetChangeRetention() < table.Schema.GetChangeRetention() {
			return err
		}
	}
	if alter.ErasureDeadlineMicroseconds != nil {
		setErasureDeadline(schema, *alter.ErasureDeadlineMicroseconds)
	}
	if !proto.Equal(schema, table.Schema) {
		schema.Version++
	}
	table.Schema = schema

	for name, value := range alter.GetSetAttributes() {
		table.Attributes = setEntry(table.Attributes, name, value, len(value) > 0)
	}
	return checkTableSize(table)
}

// alterFollower runs inside the update, so an earlier holder of the token changes nothing.
func alterFollower(table *pb.Table, alter *pb.AlterTable) error {
	newToken := alter.GetNewWriterToken()
	_, setsTypedSchema := alter.SetAttributes[typedschema.Attribute]
	changesDefinition := len(alter.SetFamilies)+len(alter.DropFamilies) > 0 || setsTypedSchema || alter.ErasureDeadlineMicroseconds != nil
	if changesDefinition || alter.WriterToken != 0 || newToken != 0 || alter.MinSourceClock != 0 {
		if err := protection.CheckWriter(table, alter.WriterToken); err != nil {
			return err
		}
	}
	if table.Follower != nil {
		table.Follower.SourceClock = max(table.Follower.SourceClock, alter.MinSourceClock)
	}
	switch {
	case alter.NewWriterToken == nil:
	case newToken == 0:
		table.Follower = nil
	case table.Follower == nil:
		return rpc.Errorf(rpc.CodeInvalid, "table %q is no copy of another cluster's table", table.Name)
	default:
		table.Follower.WriterToken = newToken
	}
	return nil
}

// checkUnprotected runs inside the update that drops table or one of its
// families, so it binds every API and every concurrent request.
func checkUnprotected(table *pb.Table) error { return protection.CheckOperation(table, "a drop") }

func validateFamily(family *pb.Family) error {
	if err := row.ValidateFamily([]byte(family.GetName())); err != nil {
		return rpc.Errorf(rpc.CodeInvalid, "%w", err)
	}
	if pb.Aggregator_name[int32(family.Aggregator)] == "" {
		return rpc.Errorf(rpc.CodeInvalid, "family %q has the unknown aggregator %d", family.Name, family.Aggregator)
	}
	if family.TtlMicroseconds < 0 {
		return rpc.Errorf(rpc.CodeInvalid, "family %q has a negative TTL of %d microseconds", family.Name, family.TtlMicroseconds)
	}
	if family.MaxVersions > 0 && family.MinVersions > family.MaxVersions {
		return rpc.Errorf(rpc.CodeInvalid, "family %q has min_versions=%d, expected at most max_versions=%d", family.Name, family.MinVersions, family.MaxVersions)
	}
	return nil
}

// checkTableSize first shortens the history of attributes, which yields to the definition.
func checkTableSize(table *pb.Table) error {
	trimAttributeChanges(table)
	if size := proto.Size(table); size > maxTableBytes {
		return rpc.Errorf(rpc.CodeInvalid, "the definition of table %q would have %d bytes, the limit is %d", table.Name, size, maxTableBytes)
	}
	return nil
}

// setEntry stores or deletes a key in entries, which may be nil.
func setEntry[Value any](entries map[string]Value, key string, value Value, isPresent bool) map[string]Value {
	if !isPresent {
		delete(entries, key)
		return entries
	}
	if entries == nil {
		entries = map[string]Value{}
	}
	entries[key] = value
	return entries
}
