//go:build !linux

package wakeup

import "errors"

func openSignal() (Signal, error) { return nil, errors.ErrUnsupported }
func openTimer() (Timer, error)   { return nil, errors.ErrUnsupported }
