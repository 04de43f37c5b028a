package bigtable

import (
	"testing"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func FuzzSetCellsDecodeAsWithUnmarshal(f *testing.F) {
	const cell = `set_cell { family_name: "a" column_qualifier: "q" timestamp_micros: -1 value: "v" }`
	for fields, isDecoded := range map[string]bool{
		`mutations { ` + cell + ` } mutations { ` + cell + ` } mutations { set_cell {} } app_profile_id: "p"`: true,
		`mutations { ` + cell + ` } mutations { delete_from_row {} }`:                                         false,
		`mutations { ` + cell + ` } idempotency { token: "12345678" }`:                                        false,
		`mutations { ` + cell + ` timestamp_origin: CLIENT_AUTO_GENERATED }`:                                  true,
	} {
		encoded, err := proto.Marshal(parseMessage[bigtablepb.MutateRowRequest](`table_name: "t" row_key: "k" %s`, fields))
		require.NoError(f, err)
		require.Equal(f, isDecoded, decodeSetCells(encoded) != nil, fields)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded := decodeSetCells(encoded); decoded != nil {
			var expected bigtablepb.MutateRowRequest
			require.NoError(t, proto.Unmarshal(encoded, &expected))
			require.True(t, proto.Equal(&expected, decoded), "decoded %v, expected %v", decoded, &expected)
		}
	})
}
