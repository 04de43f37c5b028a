package schema

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestInvalidDefinitionNamesItsCause(t *testing.T) {
	for expectedMessage, definition := range map[string]Definition{
		"expected NAME TYPE":          {Key: "{a}", Columns: "a bigint,"},
		`has the type "integer"`:      {Key: "{a}", Columns: "a integer"},
		"listed twice":                {Key: "{a}", Columns: "a text, a text"},
		"not among the columns":       {Key: "{b}", Columns: "a text"},
		`has column "a" twice`:        {Key: "{a}#{a}", Columns: "a text"},
		"its end is unknown":          {Key: "{a}{b:3}", Columns: "a text, b bigint"},
		"expected timestamptz for":    {Key: "{a}", Columns: "a timestamptz"},
		"is a numeric in the key":     {Key: "{a}", Columns: "a numeric"},
		"is a binary text":            {Key: "{a}", Columns: "a text, b text binary"},
		"no encoding or family":       {Key: "{a}", Columns: "a bigint binary"},
		"not exactly one family":      {Key: "{a}", Columns: "a text, b text"},
		"m:b of an earlier column":    {Key: "{a}", Columns: "a text, b text, c text in m:b", Family: "m"},
		"expected at most 32768":      {Key: "{a}", Columns: "a text" + strings.Repeat(" ", MaxDefinitionBytes)},
		"has an unmatched brace":      {Key: "{a", Columns: "a text"},
		`the columns have "a text b"`: {Key: "{a}", Columns: "a text b"},
	} {
		_, err := Parse(definition)
		require.ErrorIs(t, err, row.ErrInvalid)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestKeyFitsOnlyAsItsTemplateWritesIt(t *testing.T) {
	parsed, err := Parse(Definition{Key: "r/{name}#{id}#{serial:20}#{time:unixms}{rest}", Columns: "name TEXT, id int8, serial bigint, time timestamp with time zone, rest bytea"})
	require.NoError(t, err)
	var isOrdered []bool
	for _, part := range parsed.KeyParts {
		isOrdered = append(isOrdered, part.IsOrdered)
	}
	require.Equal(t, []bool{false, false, true, true, true}, isOrdered)
	const key = "r/a b#-42#09223372036854775807#1700000000500#"
	values := make([]Value, len(parsed.Columns))
	require.True(t, parsed.DecodeKey([]byte(key), values))
	require.Equal(t, `[a b -42 9223372036854775807 2023-11-14T22:13:20.5Z \x23]`, fmt.Sprint(values))
	for _, edit := range [][2]string{{"r/", "s/"}, {"a b", ""}, {"a b", "a\xff"}, {"a b", "a#b"}, {"-42", "042"}, {"-42", "+42"}, {"-42", "-0"}, {"807", "808"}, {"#09", "#9"}, {"500#", "500"}, {"500", "5x0"}} {
		require.False(t, parsed.DecodeKey([]byte(strings.Replace(key, edit[0], edit[1], 1)), values), edit)
	}
}

func TestCellsThatPostgreSQLWouldReadOtherwiseDoNotFit(t *testing.T) {
	for columnType, texts := range map[Type][]string{
		TypeBigint: {"", "1.0", "9223372036854775808", "1_0"}, TypeDouble: {"", "0x1p2", "1e999", "1e-999", "1,5"}, TypeBoolean: {"", "2"}, TypeText: {"\xff", "a\x00"},
		TypeTimestamp: {"2027-01-09 12:00:00", "2027-01-09T12:00:00.0000001Z", "0000-01-01T00:00:00Z", "1700000000"},
	} {
		for _, text := range texts {
			_, fits := (&Column{Type: columnType}).DecodeCell([]byte(text))
			require.False(t, fits, "%v %q", columnType, text)
		}
	}
}

// FuzzSchema checks that a key which fits is the one that its values give, and that a cell survives each encoding.
func FuzzSchema(f *testing.F) {
	f.Add("{a}#{b:3}#{c:unix}", `a text, b bigint, c timestamptz, "d d" numeric in m:x, e float8, f bool, g timestamptz`, []byte("x#001#1700000000"))
	f.Add("{a}##{b}##", "a bytea, b bigint, c bigint binary, d numeric, e double precision", []byte("-1.50e30"))
	f.Fuzz(func(t *testing.T, template, columns string, stored []byte) {
		parsed, err := Parse(Definition{Key: template, Columns: columns, Family: "m"})
		if err != nil {
			return
		}
		if values := make([]Value, len(parsed.Columns)); parsed.DecodeKey(stored, values) {
			key := []byte(parsed.KeyStart)
			for index, part := range parsed.KeyParts {
				var fits bool
				key, fits = parsed.AppendPart(key, index, values[part.Column])
				require.True(t, fits)
			}
			require.Equal(t, stored, key)
		}
		for _, column := range parsed.Columns {
			if value, fits := column.DecodeCell(stored); fits {
				decoded, isValid := ReadValue(new(row.NewDecoder(value.AppendEncoding(nil))))
				require.True(t, isValid)
				require.Equal(t, value, decoded)
				if cell := column.AppendCell(nil, value); len(cell) <= maxDecimalBytes {
					decoded, _ = column.DecodeCell(cell)
					require.Equal(t, value, decoded)
				}
			}
		}
	})
}
