package bigtable

import (
	"testing"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/fieldmaskpb"

	"github.com/kobalt-grid/regiondb/client"
)

// addEncodedField sets a field by its number, whether or not message has it in this version of the API.
func addEncodedField(t *testing.T, message proto.Message, number protowire.Number, value proto.Message) {
	encoded, err := proto.Marshal(value)
	require.NoError(t, err)
	require.NoError(t, proto.UnmarshalOptions{Merge: true}.Unmarshal(protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), encoded), message))
}

func TestAdministrativeCallsRefuseUnknownFields(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const tableFieldNumber, updateMaskFieldNumber = 5, 6
		require.NoError(t, f.native.CreateSnapshot(t.Context(), "monday"))
		restore := parseMessage[adminpb.RestoreTableRequest](`parent: %q table_id: "copy" backup: %q`, instanceName, backupName)
		addEncodedField(t, restore, tableFieldNumber, &adminpb.Table{DeletionProtection: true})
		addEncodedField(t, restore, updateMaskFieldNumber, &fieldmaskpb.FieldMask{Paths: []string{"deletion_protection"}})
		requireStatus(t, codes.Unimplemented, "RestoreTableRequest", getError(f.admin.RestoreTable(t.Context(), restore)))

		create := parseMessage[adminpb.CreateTableRequest](`parent: %q table_id: "copy" table { column_families { key: "a" value { gc_rule {} } } }`, instanceName)
		addEncodedField(t, create.Table.ColumnFamilies["a"].GcRule, 1000, &adminpb.Table{})
		requireStatus(t, codes.Unimplemented, "field 1000 of google.bigtable.admin.v2.GcRule", getError(f.admin.CreateTable(t.Context(), create)))
		require.ErrorIs(t, getError(f.OpenClient().Table("copy").Describe(t.Context())), client.ErrTableNotFound)
	})
}
