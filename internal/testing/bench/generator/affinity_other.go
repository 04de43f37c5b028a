//go:build !linux

package generator

import "errors"

// ReserveCPUs reserves none, because only Linux has CPU affinity.
func ReserveCPUs(int) (reserved, all []int, release func(), err error) {
	return nil, nil, func() {}, nil
}

type processAffinity struct{}

func (*processAffinity) pinProcess(int) {}

func (*processAffinity) unpinProcess() {}

// PinGoroutine fails, because only Linux has CPU affinity.
func PinGoroutine(...int) (unpin func(), err error) { return nil, errors.ErrUnsupported }
