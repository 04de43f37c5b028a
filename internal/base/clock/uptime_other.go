//go:build !linux

package clock

import "time"

// measureSuspendedTime is implemented only for Linux, the production platform.
func measureSuspendedTime() time.Duration { return 0 }
