package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/kobalt-grid/regiondb/client"
)

func ExampleTable_Scan() {
	cluster, err := client.Open(client.Config{Seeds: []string{"127.0.0.1:7101"}})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()

	// The newest ten readings of one meter.
	meter := client.Range{Start: []byte("0000000042#"), End: []byte("0000000042#status")}
	for row, err := range cluster.Table("readings").Scan(context.Background(), meter, client.ScanOptions{Reverse: true, Limit: 10}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s %s\n", row.Key, row.GetValue("m", "kwh"))
	}
}

func ExampleTable_Mutate() {
	cluster, err := client.Open(client.Config{Seeds: []string{"127.0.0.1:7101"}})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	result, err := cluster.Table("readings").Mutate(ctx, client.NewMutation([]byte("0000000042#status")).
		If(client.ColumnEquals("m", "state", []byte("online"))).
		Set("m", "state", []byte("disconnected")))
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		fmt.Println("the write may have applied")
	case err != nil:
		fmt.Println("the write did not apply:", err)
	default:
		fmt.Println("the meter was online:", result.Matched)
	}
}
