// Command go is a tour of the Go client. It creates a table in the cluster at
// $REGIONDB_CLUSTER, writes and reads meter data, and drops the table.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	"github.com/kobalt-grid/regiondb/client"
)

func main() {
	if err := runTour(context.Background(), strings.Split(os.Getenv("REGIONDB_CLUSTER"), ","), os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func runTour(ctx context.Context, seeds []string, output io.Writer) (err error) {
	cluster, err := client.Open(client.Config{Seeds: seeds})
	if err != nil {
		return err
	}
	defer cluster.Close()

	err = cluster.CreateTable(ctx, client.TableSpec{
		Name:      "go_example",
		Families:  []client.Family{{Name: "m", MaxVersions: 1}},
		SplitKeys: [][]byte{[]byte("meter2")},
	})
	if err != nil {
		return err
	}
	table := cluster.Table("go_example")
	defer func() { err = errors.Join(err, table.Drop(ctx)) }()

	// A batch makes one request per server.
	var mutations []*client.Mutation
	for meter := 1; meter <= 3; meter++ {
		for hour := range 24 {
			key := fmt.Appendf(nil, "meter%d#%02d", meter, hour)
			mutations = append(mutations, client.NewMutation(key).Set("m", "kwh", fmt.Append(nil, 100*meter+hour)))
		}
	}
	if _, err := table.MutateBatch(ctx, mutations); err != nil {
		return err
	}

	row, err := table.Get(ctx, []byte("meter1#08"), nil)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "get: %s = %s\n", row.Key, row.GetValue("m", "kwh"))

	// The two newest readings of a meter.
	for row, err := range table.Scan(ctx, client.NewPrefixRange([]byte("meter2#")), client.ScanOptions{Reverse: true, Limit: 2}) {
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "scan: %s = %s\n", row.Key, row.GetValue("m", "kwh"))
	}

	// The correction applies only if the row is unchanged since the get.
	result, err := table.Mutate(ctx, client.NewMutation(row.Key).If(client.RowEquals(row)).Set("m", "kwh", []byte("107")))
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "corrected:", result.Matched)

	// A retried increment applies once.
	correctionCount, err := table.Increment(ctx, []byte("meter1#status"), "m", "corrections", 1)
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "corrections:", correctionCount)
	return nil
}
