//go:build !linux

package processors

import "context"

// UseHugePages does nothing: only Linux has transparent huge pages.
func UseHugePages(context.Context, int, int) {}
