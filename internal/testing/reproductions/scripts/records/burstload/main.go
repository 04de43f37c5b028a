// Command burstload opens 8,000 clients of the table "rows". Each gets the row "k" three times at once, at every
// multiple of 3 s on the wall clock, for 15 s. It prints the count of successful gets.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/client"
)

const (
	clientCount, callerCount    = 8000, 3
	interval, duration, timeout = 3 * time.Second, 15 * time.Second, 5 * time.Second
)

func main() {
	var callers sync.WaitGroup
	var successCount atomic.Int64
	endTime := time.Now().Add(duration)
	for range clientCount {
		connection, err := client.Open(client.Config{Seeds: strings.Split(os.Getenv("REGIONDB_CLUSTER"), ",")})
		if err != nil {
			log.Fatal(err)
		}
		table := connection.Table("rows")
		for range callerCount {
			callers.Go(func() {
				for ; time.Now().Before(endTime); time.Sleep(time.Until(time.Now().Truncate(interval).Add(interval))) {
					ctx, cancel := context.WithTimeout(context.Background(), timeout)
					if _, err := table.Get(ctx, []byte("k"), nil); err == nil {
						successCount.Add(1)
					}
					cancel()
				}
			})
		}
	}
	callers.Wait()
	fmt.Println(successCount.Load())
}
