package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/kobalt-grid/regiondb/client"
)

func openSystem(name string) system {
	switch name {
	case "daily":
		return openPort("", "readings")
	case "compacted", "hourly", "live":
		return openPort("", "readings_"+name)
	case "postgres":
		directory, err := os.Getwd()
		exitOnError(err)
		return openPort("host="+directory+"/postgres port=5432 user=postgres dbname=postgres", "readings")
	case "duckdb":
		return openDuckDB()
	case "native":
		return openNative()
	}
	log.Fatalf("system is %q, expected daily, compacted, hourly, live, native, postgres or duckdb", name)
	return nil
}

// openPort connects by PostgreSQL's protocol, and prepares each query once.
func openPort(settings, table string) system {
	ctx := context.Background()
	connection, err := pgconn.Connect(ctx, settings)
	exitOnError(err)
	statementNames := map[string]string{}
	return func(query string, meter int) (rows []string, _ time.Duration) {
		if statementNames[query] == "" {
			statementNames[query] = strconv.Itoa(len(statementNames))
			_, err := connection.Prepare(ctx, statementNames[query], strings.ReplaceAll(query, " readings ", " "+table+" "), nil)
			exitOnError(err)
		}
		parameters := [][]byte{[]byte(strconv.Itoa(meter))}[:strings.Count(query, "$1")]
		start := time.Now()
		result := connection.ExecPrepared(ctx, statementNames[query], parameters, nil, nil)
		for result.NextRow() {
			rows = append(rows, string(bytes.Join(result.Values(), []byte(","))))
		}
		_, err := result.Close()
		exitOnError(err)
		return rows, time.Since(start)
	}
}

// openDuckDB starts DuckDB's shell. The timed run discards the rows, because the shell prints them slowly.
func openDuckDB() system {
	command := exec.Command("duckdb", "-bail", "-readonly", "-noheader", "-cmd", "SET autoinstall_known_extensions = false", "duckdb.db")
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	exitOnError(err)
	output, err := command.StdoutPipe()
	exitOnError(err)
	exitOnError(command.Start())
	lines := bufio.NewScanner(output)
	run := func(mode, query string) (rows []string) {
		fmt.Fprintf(input, ".mode %s\n.separator ,\n%s;\n.print end\n", mode, query)
		for lines.Scan() && lines.Text() != "end" {
			rows = append(rows, lines.Text())
		}
		return rows
	}
	results := map[string][]string{}
	return func(query string, meter int) ([]string, time.Duration) {
		query = strings.ReplaceAll(query, "$1", strconv.Itoa(meter))
		if _, isKnown := results[query]; !isKnown {
			results[query] = run("list", query)
		}
		start := time.Now()
		run("trash", query)
		return results[query], time.Since(start)
	}
}

// openNative answers the queries of one meter with the Go client. For the others it returns no duration.
func openNative() system {
	const lastDay, firstDay = 1799366400, 1798243200
	cluster, err := client.Open(client.Config{Seeds: strings.Split(os.Getenv("REGIONDB_CLUSTER"), ",")})
	exitOnError(err)
	ctx, table := context.Background(), cluster.Table("readings")
	formatTime := func(seconds int64) string { return time.Unix(seconds, 0).UTC().Format("2006-01-02 15:04:05+00") }
	return func(query string, meter int) (rows []string, duration time.Duration) {
		getKey := func(seconds int) []byte { return fmt.Appendf(nil, "%010d#%010d", meter, seconds) }
		keys, options, start := client.Range{Start: getKey(lastDay), End: getKey(lastDay + 86400)}, client.ScanOptions{}, time.Now()
		var found []client.Row
		switch {
		case !strings.Contains(query, "$1"):
			return nil, 0
		case strings.Contains(query, "sum(kwh)"):
			keys.Start = getKey(firstDay)
			for group, err := range table.Aggregate(ctx, keys, client.AggregateOptions{Family: "m", Qualifier: "kwh", GroupPrefixLength: 11, GroupPeriod: "day"}) {
				exitOnError(err)
				rows = append(rows, formatTime(group.StartTime.Unix())+","+group.Sum)
			}
		case strings.Contains(query, "time = "):
			row, err := table.Get(ctx, getKey(lastDay+43200), nil)
			if exitOnError(err); row.Exists() {
				found = append(found, row)
			}
		case strings.Contains(query, "DESC"):
			keys.Start, options = getKey(0), client.ScanOptions{Reverse: true, Limit: 1}
			fallthrough
		default:
			for row, err := range table.Scan(ctx, keys, options) {
				exitOnError(err)
				found = append(found, row)
			}
		}
		duration = time.Since(start)
		for _, row := range found {
			seconds, err := strconv.ParseInt(string(row.Key[11:]), 10, 64)
			exitOnError(err)
			rows = append(rows, fmt.Sprintf("%d,%s,%s,%s,%s", meter, formatTime(seconds), row.Cells[0].Value, row.Cells[2].Value, row.Cells[1].Value))
		}
		return rows, duration
	}
}
