// Command regiondb runs the nodes of a regiondb cluster and operates on it.
package main

import (
	"os"

	"github.com/kobalt-grid/regiondb/internal/frontend/cli"
)

func main() {
	os.Exit(cli.Run())
}
