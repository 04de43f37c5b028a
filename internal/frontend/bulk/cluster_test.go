package bulk

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

type fixture struct {
	*testing.T
	cluster *localcluster.Cluster
	client  *client.Client
}

func TestOnLocalCluster(t *testing.T) {
	cluster := localclustertest.StartCluster(t, localcluster.Options{ServerCount: 4, CoordinatorCount: 1})
	connection, err := cluster.OpenClient()
	require.NoError(t, err)
	defer connection.Close()
	runCheck := func(name string, check func(fixture)) {
		t.Run(name, func(t *testing.T) { check(fixture{t, cluster, connection}) })
	}
	runCheck("round trips", checkRoundTrips)
	runCheck("wide rows", checkWideRows)
	runCheck("wide row under writes", checkWideRowIsAtomic)
	runCheck("bad line", checkBadLine)
	runCheck("duplicates during a failover", checkLastLineWins)
}

// createTable returns a table with the families m (one version) and v (all).
func (f fixture) createTable(name string, splitKeys ...string) *client.Table {
	spec := client.TableSpec{Name: name, Families: []client.Family{{Name: "m", MaxVersions: 1}, {Name: "v"}}}
	for _, key := range splitKeys {
		spec.SplitKeys = append(spec.SplitKeys, []byte(key))
	}
	require.NoError(f, f.client.CreateTable(f.Context(), spec))
	return f.client.Table(name)
}

func (f fixture) setCell(table *client.Table, key, family, qualifier string, timestamp int64, value string) {
	_, err := table.Mutate(f.Context(), client.NewMutation([]byte(key)).SetAt(family, qualifier, timestamp, []byte(value)))
	require.NoError(f, err)
}

func (f fixture) listRows(table *client.Table, selection *client.Selection) (rows []client.Row) {
	for next, err := range table.Scan(f.Context(), client.Range{}, client.ScanOptions{Selection: selection}) {
		require.NoError(f, err)
		rows = append(rows, next.Clone())
	}
	return rows
}

func (f fixture) importRows(table *client.Table, source io.Reader) (ImportResult, error) {
	return Import(f.Context(), table, []Source{newSource("input", source)}, ImportOptions{ReportWarning: func(message string) { f.Log(message) }})
}

func (f fixture) copyThroughExport(source *client.Table, name string, options ExportOptions) *client.Table {
	var output bytes.Buffer
	options.Progress = &Progress{}
	require.NoError(f, Export(f.Context(), source, &output, options))
	target := f.createTable(name)
	_, err := f.importRows(target, &output)
	require.NoError(f, err)
	return target
}

func checkRoundTrips(f fixture) {
	source := f.createTable("source", "=", "k")
	require.Empty(f, f.listRows(f.copyThroughExport(source, "empty", ExportOptions{Format: FormatCSV}), nil))
	texts := []string{"=1+1", "-5", "'=x", `'"a"`, " padded ", "\x00\xff", "a\r\nb", "a\nb", "a;b;c;=d", `"`, "key", "\uFEFF", "x,y", "|"}
	for _, key := range texts {
		for index, text := range append(texts, "") {
			f.setCell(source, key, "m", text, int64(index), text)
		}
	}
	f.setCell(source, "versions", "v", "q", 0, "old")
	f.setCell(source, "versions", "v", "q", 150*row.YearMicroseconds, "new")
	expectedRows := f.listRows(source, nil)
	require.Equal(f, expectedRows, f.listRows(f.copyThroughExport(source, "json", ExportOptions{Compression: CompressionGzip}), nil))
	newestRows := f.listRows(source, &client.Selection{MaxVersions: 1})
	for _, format := range []Format{FormatCSV, FormatTSV} {
		actualRows := f.listRows(f.copyThroughExport(source, string(format), ExportOptions{Format: format}), nil)
		require.Len(f, actualRows, len(newestRows))
		for index := range newestRows {
			require.Equal(f, formatRow(newestRows[index]), formatRow(actualRows[index]))
		}
	}
}

// checkWideRows has a column that exceeds one reply, and a row that exceeds the
// operation count of one mutation.
func checkWideRows(f fixture) {
	source, expectedDigest := f.createTable("wide"), sha256.New()
	const cellFormat = "%s %s %s %d %s\n"
	setCell := func(key, family, qualifier string, timestamp int64, value string) {
		f.setCell(source, key, family, qualifier, timestamp, value)
		fmt.Fprintf(expectedDigest, cellFormat, key, family, qualifier, timestamp, value)
	}
	setCell("a", "m", "q", 1, "before")
	setCell("b", "m", "q", 1, "small")
	for timestamp := int64(3); timestamp >= 0; timestamp-- {
		setCell("b", "v", "history", timestamp, strings.Repeat(fmt.Sprint(timestamp), 15<<20))
	}
	setCell("b", "v", "last", 1, "small")
	for start := 0; start < 120_000; start += 60_000 {
		mutation := client.NewMutation([]byte("c"))
		for index := start; index < start+60_000; index++ {
			qualifier := fmt.Sprintf("%06d", index)
			mutation.SetAt("m", qualifier, 1, nil)
			fmt.Fprintf(expectedDigest, cellFormat, "c", "m", qualifier, 1, "")
		}
		_, err := source.Mutate(f.Context(), mutation)
		require.NoError(f, err)
	}
	for _, qualifier := range []string{"a", "b", "c", "d"} {
		setCell("d", "m", qualifier, 1, strings.Repeat(qualifier, 15<<20))
	}
	setCell("e", "m", "q", 1, "after")

	digest := sha256.New()
	scanner := tableScanner{table: source}
	scanner.visitRow = func(next client.Row) error {
		for _, cell := range next.Cells {
			fmt.Fprintf(digest, cellFormat, next.Key, cell.Family, cell.Qualifier, cell.Timestamp, cell.Value)
		}
		return nil
	}
	require.NoError(f, scanner.scanRange(f.Context(), client.Range{}))
	require.Equal(f, expectedDigest.Sum(nil), digest.Sum(nil))
}

func checkBadLine(f fixture) {
	table := f.createTable("bad-line")
	_, err := f.importRows(table, strings.NewReader("key,m:x\na,1\nb\n"))
	require.ErrorContains(f, err, "nothing was imported")
	require.Empty(f, f.listRows(table, nil))
	_, err = f.importRows(table, strings.NewReader("key,m:x\na,1\nb,"+strings.Repeat("x", spool.RunBytes)+"\nc,1\nd\n"))
	require.Regexp(f, "^input: line 5: .*nothing was imported", err)
	require.Empty(f, f.listRows(table, nil))
}

// cancelOnProgress returns a context that ends once progress counts a row.
func (f fixture) cancelOnProgress(progress *Progress) context.Context {
	ctx, cancel := context.WithCancel(f.Context())
	go func() {
		defer cancel()
		for progress.RowCount.Load() == 0 && ctx.Err() == nil {
			time.Sleep(100 * time.Microsecond)
		}
	}()
	return ctx
}

// checkLastLineWins repeats every key within and across runs, and kills a
// region's server while runs are in flight.
func checkLastLineWins(f fixture) {
	const keyCount, repeatCount = 20_000, 20
	table := f.createTable("duplicates", "3", "6")
	regions, err := table.ListRegions(f.Context())
	require.NoError(f, err)
	input, output := io.Pipe()
	defer input.Close()
	go func() {
		_, err := io.WriteString(output, "key,m:x\n")
		for repeat := 1; repeat <= repeatCount && err == nil; repeat++ {
			var lines []byte
			for index := range keyCount {
				lines = fmt.Appendf(lines, "%d,%0100d\n", index, repeat)
			}
			_, err = output.Write(lines)
		}
		output.CloseWithError(err)
	}()
	var killer errgroup.Group
	options := ImportOptions{OnDuplicate: OnDuplicateLast, ReportWriteStart: func(progress *Progress) {
		killer.Go(func() error {
			for progress.RowCount.Load() < keyCount*repeatCount/2 && f.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			return f.cluster.KillNode(regions[0].Server)
		})
	}}
	result, err := Import(f.Context(), table, []Source{newSource("input", input)}, options)
	require.NoError(f, err)
	err = killer.Wait()
	require.NoError(f, err)
	require.EqualValues(f, keyCount*repeatCount, result.LineCount)
	require.EqualValues(f, keyCount, result.RowCount)
	rows := f.listRows(table, nil)
	require.Len(f, rows, keyCount)
	for _, next := range rows {
		require.Equal(f, fmt.Sprintf("%0100d", repeatCount), string(next.GetValue("m", "x")), "key %s", next.Key)
	}
}
