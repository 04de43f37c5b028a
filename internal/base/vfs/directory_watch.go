package vfs

import "os"

// WatchDirectory returns a function that reports whether path leads to another directory than now,
// as after a mount. A path that cannot be examined has not changed.
func WatchDirectory(path string) (hasChanged func() bool) {
	first, firstErr := os.Stat(path)
	return func() bool {
		current, err := os.Stat(path)
		return firstErr == nil && err == nil && !os.SameFile(first, current)
	}
}
