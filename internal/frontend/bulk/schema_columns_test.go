package bulk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

func TestDirectoryOfArgumentSetsColumnOfSchema(t *testing.T) {
	parsed, err := schema.Parse(schema.Definition{Key: "{id}", Columns: "id bigint, site text, x bigint", Family: "m"})
	require.NoError(t, err)
	info := client.TableInfo{Families: []client.Family{{Name: "m"}}, Attributes: map[string][]byte{schema.Attribute: []byte(parsed.GetEncoding())}}
	const file = "site=outer/year=2026/site=north/a.csv"
	for content, expected := range map[string]string{
		"id,x\n1,2":            "1 m:site=north m:x=2",
		`{"id":1,"x":2}`:       "1 m:site=north m:x=2",
		"id,Site,x\n1,own,2":   "1 m:site=own m:x=2",
		"id,m:site,x\n1,own,2": "1 m:site=own m:x=2",
		"key,m:x\n1,2":         "1 m:x=2",
	} {
		name := file
		if content[0] == '{' {
			name = strings.Replace(file, ".csv", ".jsonl", 1)
		}
		directory := writeDataSet(t, map[string]string{name: content})
		require.NoError(t, os.Mkdir(filepath.Join(directory, filepath.Dir(name), "site=inner"), 0o700))
		for _, path := range []string{name, filepath.Dir(name), filepath.Dir(name) + "/site=inner/.."} {
			sources, _, err := ListSources(directory+"/"+path, &ImportOptions{})
			require.NoError(t, err)
			rows, _, err := parseSourcesFor(info, ImportOptions{}, sources...)
			require.NoError(t, err, "path=%s content=%q", path, content)
			require.Equal(t, []string{expected}, rows, "path=%s content=%q", path, content)
		}
	}
}

func TestKeyWithSwappedPartsIsRefused(t *testing.T) {
	const (
		readingKey, readings = "{meter:10}#{time:unix}", "meter bigint, time timestamptz, x bigint"
		texts, input         = "a text, b text, x bigint", "a,b,x\np,q,1"
		reading, refusal     = "meter,time,x\n42,1710513000,1", "error: has another position in --key"
	)
	for _, skipsOtherKeys := range []bool{false, true} {
		checkTypedCases(t, skipsOtherKeys, []typedCase{
			{"{a}#{b}", texts, input, ImportOptions{KeyTemplate: "{b}#{a}"}, refusal},
			{"{a}#{b}", texts, input, ImportOptions{KeyTemplate: "{b}#{a}", ShouldSkipBadLines: true}, refusal},
			{"{a}#{b}", texts, input, ImportOptions{KeyTemplate: "{b}#{a}-{x}"}, refusal},
			{"{a}#{b}", texts, input, ImportOptions{KeyTemplate: "{b}#{a}", AllowsOtherColumns: true}, "q#p m:x=1"},
			{"{a}#{b}", texts, input, ImportOptions{KeyTemplate: "{a}#{b}"}, "p#q m:x=1"},
			{"{a}#{b}", texts, "c,d,b,x\no,p,q,1", ImportOptions{KeyTemplate: "{c}-{d}#{b}"}, "o-p#q m:x=1"},
			{"{a}#{b}", texts, "b,c,x\nq,r,1", ImportOptions{KeyTemplate: "p#{b}-{c}"}, "p#q-r m:x=1"},
			{"{a}#{b}", texts, "b,x\nq,1", ImportOptions{KeyTemplate: "p#{b}"}, "p#q m:x=1"},
			{readingKey, readings, reading, ImportOptions{KeyTemplate: "{time:unix}#{meter:10}"}, refusal},
			{"{a}#{b}", texts, "b,x\nq,1", ImportOptions{KeyTemplate: "{b}#p"}, refusal},
			{"{a_1}#{b_1}", "a_1 text, b_1 text, x bigint", "A 1,B 1,x\np,q,1", ImportOptions{KeyTemplate: "{b_1}#{a_1}"}, refusal},
			{"{a_1}#{b_1}", "a_1 text, b_1 text, x bigint", "A 1,B 1,x\np,q,1", ImportOptions{KeyTemplate: "{a_1}#{b_1}"}, "p#q m:x=1"},
			{readingKey, readings, "no,time,x\n42,1710513000,1", ImportOptions{KeyTemplate: "{time:unix}#{no:10}"}, refusal},
		})
	}
	checkTypedCases(t, true, []typedCase{
		{readingKey, readings, reading, ImportOptions{KeyTemplate: "index#{time:unix}#{meter:10}"}, "index#1710513000#0000000042 m:x=1"},
	})
}
