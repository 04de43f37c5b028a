package processors

import "runtime"

// defaultCount is read before FollowLoad changes GOMAXPROCS.
var defaultCount = runtime.GOMAXPROCS(0)

// GetMaxCount returns the processors that the process may use: the runtime's default at its
// start, which reflects a container's quota, or fewer if its affinity has since been narrowed.
func GetMaxCount() int { return min(defaultCount, countAllowedProcessors()) }
