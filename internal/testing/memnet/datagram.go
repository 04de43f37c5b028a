package memnet

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"time"
)

// DatagramSocket implements transport.DatagramListener. Unequal delays reorder its
// datagrams, and a blocked link drops them.
type DatagramSocket struct {
	host          *Host
	local, remote address
	queue         []datagram // sorted by arrival
	isClosed      bool
	changed       signal
}

type datagram struct {
	segment
	source address
}

// SetDatagramLoss drops that fraction of the datagrams that a host sends.
func (f *Fabric) SetDatagramLoss(name string, fraction float64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.datagramLoss[name] = fraction
}

// ListenDatagrams opens a socket, which replaces any other at listenAddress.
func (h *Host) ListenDatagrams(listenAddress string) *DatagramSocket {
	h.fabric.mutex.Lock()
	defer h.fabric.mutex.Unlock()
	return h.openSocket(address(listenAddress), "")
}

// DialDatagrams implements transport.DatagramDialer.
func (h *Host) DialDatagrams(_ context.Context, remoteAddress string) (io.ReadWriteCloser, error) {
	h.fabric.mutex.Lock()
	defer h.fabric.mutex.Unlock()
	return h.openSocket(address(net.JoinHostPort(h.name, h.allocatePort())), address(remoteAddress)), nil
}

func (h *Host) openSocket(local, remote address) *DatagramSocket {
	h.sockets[local] = &DatagramSocket{host: h, local: local, remote: remote}
	return h.sockets[local]
}

// WriteTo sends one datagram.
func (s *DatagramSocket) WriteTo(data []byte, destination net.Addr) (int, error) {
	name, _, err := net.SplitHostPort(destination.String())
	if err != nil {
		return 0, err
	}
	f, outbound := s.host.fabric, direction{s.host.name, name}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if s.host.crashed || f.hosts[name] == nil || f.isBlocked(outbound) || f.getLink(outbound).random.Float64() < f.datagramLoss[s.host.name] {
		return len(data), nil
	}
	if receiver := f.hosts[name].sockets[address(destination.String())]; receiver != nil {
		receiver.queue = append(receiver.queue, datagram{segment{bytes.Clone(data), time.Now().Add(f.drawDelay(outbound))}, s.local})
		slices.SortStableFunc(receiver.queue, func(a, b datagram) int { return a.arrival.Compare(b.arrival) })
		receiver.changed.notifyAll()
	}
	return len(data), nil
}

// ReadFrom waits for one datagram. After a crash of the host, it waits for Close.
func (s *DatagramSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	s.host.fabric.mutex.Lock()
	defer s.host.fabric.mutex.Unlock()
	for !s.isClosed {
		var wakeTime time.Time
		if len(s.queue) > 0 && !s.host.crashed {
			first := s.queue[0]
			if !first.arrival.After(time.Now()) {
				s.queue = s.queue[1:]
				return copy(buffer, first.data), first.source, nil
			}
			wakeTime = first.arrival
		}
		s.host.fabric.waitForSignal(&s.changed, nil, wakeTime)
	}
	return 0, nil, net.ErrClosed
}

func (s *DatagramSocket) Write(data []byte) (int, error) { return s.WriteTo(data, s.remote) }

func (s *DatagramSocket) Read(buffer []byte) (int, error) {
	byteCount, _, err := s.ReadFrom(buffer)
	return byteCount, err
}

// Close ends all reads.
func (s *DatagramSocket) Close() error {
	s.host.fabric.mutex.Lock()
	defer s.host.fabric.mutex.Unlock()
	s.isClosed = true
	delete(s.host.sockets, s.local)
	s.changed.notifyAll()
	return nil
}
