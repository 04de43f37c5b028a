//go:build !linux

package transport

import (
	"errors"
	"net"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
)

// Poller exists only on Linux.
type Poller struct{ processors.LoopGroup }

// StartPoller fails with errors.ErrUnsupported.
func StartPoller() (*Poller, error) { return nil, errors.ErrUnsupported }

func (*Poller) adoptConnection(*tcpConn) (net.Conn, error) { return nil, errors.ErrUnsupported }
