package cli

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestNamesThatAClientChoosesAreEscaped(t *testing.T) {
	require.Equal(t, `"f\x1b[2J" (versions: all, ttl: none)`, describeFamily(client.Family{Name: "f\x1b[2J"}))
	require.Equal(t, `regiondb table grant -- copy 'user$(id)' read`, formatGrantCommand("copy", "user$(id)", client.RightRead))
	require.Equal(t, `regiondb table grant -- copy '"a\nb"' read`, formatGrantCommand("copy", "a\nb", client.RightRead))
}

func TestBytesAreQuotedUnlessTheyAreOnePrintableWord(t *testing.T) {
	for value, expected := range map[string]string{
		"": `""`, "a~1": "a~1", `a\b`: `a\b`, "\u00e4": "\u00e4", "a b": `"a b"`, `a \`: `"a \\"`, `"`: `"\""`, "\x7f": `"\x7f"`, "\x1f": `"\x1f"`, "\xff ": `"\xff "`,
	} {
		require.Equal(t, expected, (&byteNotation{}).formatBytes([]byte(value)))
	}
}

func TestTimesHaveSixDecimals(t *testing.T) {
	for _, microseconds := range []int64{0, 1, -1, 1_799_221_200_010_000, 1_799_221_200_999_999, math.MaxInt64, math.MinInt64} {
		expected := time.UnixMicro(microseconds).UTC().Format("@2006-01-02T15:04:05.000000Z")
		require.Equal(t, expected, string(appendMicroseconds([]byte("@"), microseconds)))
	}
}

func TestChangeIsPrintedWithEveryMember(t *testing.T) {
	const instant = "1970-01-01T00:00:00.000001Z"
	for _, testCase := range []struct {
		change                     client.Change
		expectedText, expectedJSON string
	}{{
		client.Change{
			Kind: client.ChangePut, Index: 2, Key: []byte("k"), DeletesRow: true, DeletedFamilies: [][]byte{[]byte("f")},
			DeletedColumns: []client.Column{{Family: []byte("g")}}, Cells: []client.Cell{{Family: []byte("m"), Qualifier: []byte("q"), Timestamp: 3}},
		},
		`put  k  -*  -f  -g:""  m:q=""`,
		`"kind":"put","index":2,"key":"aw==","deletes_row":true,"deleted_families":["f"],"deleted_columns":[{"family":"g","qualifier":""}],` +
			`"cells":[{"family":"m","qualifier":"cQ==","timestamp":3,"value":""}]`,
	}, {
		client.Change{Kind: client.ChangeFamilies, Keys: client.Range{End: []byte("k")}, Families: []client.Family{{Name: "m"}}},
		`families  ` + describeRange(&byteNotation{}, client.Range{End: []byte("k")}) + `  m (versions: all, ttl: none)`,
		`"kind":"families","key":"","end_key":"aw==","families":[{"name":"m","max_versions":0,"ttl_seconds":0}]`,
	}} {
		testCase.change.Time = 1
		require.Equal(t, instant+"  "+testCase.expectedText, string(rowFormat{byteNotation: &byteNotation{}}.appendChange(nil, &testCase.change)))
		line, err := appendJSONChange(nil, &testCase.change)
		require.NoError(t, err)
		require.JSONEq(t, `{"time":"`+instant+`",`+testCase.expectedJSON+"}", string(line))
	}
}
