package bulk

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestByteOrderMarkOfConcatenatedFileIsNoData(t *testing.T) {
	headerless := ImportOptions{ColumnNames: []string{"id", "x"}}
	requireOutcome(t, "\uFEFFa,1\r\n\uFEFFb,2\r\n\r\n\uFEFF\uFEFF c,3\n\uFEFF\n", headerless, "a m:x=1|b m:x=2|c m:x=3")
	requireOutcome(t, "id,x\na,1\n\uFEFFb,2", ImportOptions{}, "error: line 3: begins with a byte-order mark")
	requireOutcome(t, "\uFEFFsep=;\nid;x\na;1\n\uFEFFsep=;\nid;x\nb;2", ImportOptions{}, "a m:x=1|b m:x=2")
	requireOutcome(t, "key,m:x\n\uFEFFb,2", ImportOptions{}, "\uFEFFb m:x=2")
	for _, options := range []ImportOptions{{}, headerless} {
		requireOutcome(t, "id,x\n\"\uFEFFa\",\uFEFF1", options, "\uFEFFa m:x=\uFEFF1")
		requireOutcome(t, "id,x\n\""+strings.ReplaceAll(EscapeField("\uFEFFa"), `"`, `""`)+"\",1", options, "\uFEFFa m:x=1")
	}
	require.Equal(t, `'"\ufeffa"`, EscapeField("\uFEFFa"))

	line := "\uFEFFa," + strings.Repeat("1", 1000)
	rows, _, err := parseInput(strings.Repeat(line+"\n", 3*chunkBytes/len(line)), headerless)
	require.NoError(t, err)
	require.NotContains(t, strings.Join(rows, ""), byteOrderMark, "the input has several chunks")
}
