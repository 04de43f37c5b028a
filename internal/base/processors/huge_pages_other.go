//go:build !linux

package processors

import "context"

// UseHugePages does nothing: only Linux has transparent huge pages.
func UseHugePages(context.Context, int, int) {}

// UseHugeCodePages does nothing either.
func UseHugeCodePages(context.Context) {}
