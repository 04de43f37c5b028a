//go:build !linux

package generator

import "errors"

// ReserveCPUs reserves none, because only Linux has CPU affinity.
func ReserveCPUs(int) (reserved []int, release func(), err error) { return nil, func() {}, nil }

// PinGoroutine fails, because only Linux has CPU affinity.
func PinGoroutine(...int) (unpin func(), err error) { return nil, errors.ErrUnsupported }
