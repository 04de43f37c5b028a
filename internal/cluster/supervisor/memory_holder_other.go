//go:build linux && !amd64

package supervisor

import (
	"fmt"
	"runtime"
)

func maintainMemoryHolder() error {
	return fmt.Errorf("the memory holder needs amd64, but GOARCH=%s", runtime.GOARCH)
}
