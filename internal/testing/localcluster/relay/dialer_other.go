//go:build !linux

package relay

import "net"

const canIdentifyDialers = false

type dialerIndex struct{}

func (*dialerIndex) identifyDialer(net.Addr, net.Addr, func() ([]Node, error)) string { return "" }
