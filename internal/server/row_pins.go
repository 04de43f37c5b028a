package server

import (
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// A pin keeps a region's memtables and files alive, so pins are few and short-lived.
const (
	maxPinCount    = 8
	pinIdleTimeout = 10 * time.Second
	maxPinLifetime = 10 * time.Minute
)

var errPinEnded error = rpc.Errorf(rpc.CodeConflict, "the row's pin has expired, or its region has moved")

// rowPins holds views from which clients read, in several replies, one state of a
// row that exceeds a reply. A pin never delays a move; it ends with it.
type rowPins struct {
	mutex sync.Mutex
	pins  map[clientrpc.PinID]*rowPin
}

type rowPin struct {
	route    *pb.Route
	deadline time.Time
	timer    *time.Timer
	// viewMutex is held for reading by each read, and for writing to release view.
	viewMutex sync.RWMutex
	view      region.View
}

// serveRowPins registers the methods of pins. Its cleanup must run after that of port.
func (s *Server) serveRowPins(port *rpc.Server) {
	pins := &rowPins{pins: map[clientrpc.PinID]*rowPin{}}
	port.Handle(rpc.MethodPinRow, func(call *rpc.Call) { s.serveRead(call, pins.appendNewPin) })
	port.Handle(rpc.MethodGetPinned, func(call *rpc.Call) { s.serveRead(call, pins.appendPinnedGet) })
	port.Handle(rpc.MethodUnpinRow, func(call *rpc.Call) {
		id, _, err := clientrpc.CutPinID(call.Payload)
		if err != nil {
			call.ReplyError(err)
			return
		}
		go pins.releasePins(func(other clientrpc.PinID) bool { return other == id }) // It waits for the pin's reads.
		call.Reply(call.GetReplyBuffer())
	})
	s.addCleanup(func() { pins.releasePins(func(clientrpc.PinID) bool { return true }) })
}

func (p *rowPins) appendNewPin(r *reader, reply, payload []byte) ([]byte, error) {
	if err := r.get.Decode(payload); err != nil {
		return reply, err
	}
	if r.get.Target.TableID == clientrpc.SystemTableID {
		return reply, rpc.Errorf(rpc.CodeInvalid, "a row of table %s cannot be pinned; read it with Get", clientrpc.SystemTableName)
	}
	if err := r.server.engine.CheckPinMemory(); err != nil {
		return reply, translateError(err)
	}
	view, route, err := r.pinView(&r.get.Target)
	if err != nil {
		return reply, err
	}
	// A view that could not answer a get of the row now must not answer one later.
	r.page.Reset(nil)
	r.get.Selection.KeysOnly = true
	if err := view.Get(r.get.Target.Key, &r.get.Selection, &r.page, r.from.mayBlock()); err != nil {
		view.Release()
		return reply, translateError(err)
	}
	schema, err := proto.Marshal(view.GetSchema())
	if err != nil {
		view.Release()
		return reply, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.pins) == maxPinCount {
		view.Release()
		return reply, rpc.Errorf(rpc.CodeOverloaded, "the server has reached its limit of %d pinned rows", maxPinCount)
	}
	var id clientrpc.PinID
	_, _ = rand.Read(id[:])
	p.pins[id] = &rowPin{route: route, deadline: time.Now().Add(maxPinLifetime), view: view, timer: time.AfterFunc(pinIdleTimeout, func() {
		p.releasePins(func(other clientrpc.PinID) bool { return other == id })
	})}
	r.from.account.Charge(1)
	return append(append(reply, id[:]...), schema...), nil
}

func (p *rowPins) appendPinnedGet(r *reader, reply, payload []byte) ([]byte, error) {
	id, payload, err := clientrpc.CutPinID(payload)
	if err == nil {
		err = r.get.Decode(payload)
	}
	if err != nil {
		return reply, err
	}
	// The caller needs the right, and the server the lease, as for any get.
	current, route, err := r.pinView(&r.get.Target)
	if err != nil {
		return reply, err
	}
	current.Release()
	p.mutex.Lock()
	pin := p.pins[id]
	p.mutex.Unlock()
	if pin == nil || pin.route.RegionId != route.RegionId || pin.route.Epoch != route.Epoch || !pin.viewMutex.TryRLock() {
		return reply, errPinEnded
	}
	defer pin.viewMutex.RUnlock()
	pin.timer.Reset(min(pinIdleTimeout, time.Until(pin.deadline)))
	view := pin.view
	view.Memory = &r.memory
	r.page.Reset(reply)
	switch err := view.Get(r.get.Target.Key, &r.get.Selection, &r.page, r.from.mayBlock()); {
	case errors.Is(err, region.ErrClosed):
		return reply, errPinEnded
	case errors.Is(err, region.ErrOverdueCell): // The view's TTL clock does not advance, so no retry can succeed.
		return reply, rpc.Errorf(rpc.CodeConflict, "a selected cell had passed its TTL when the row was pinned; pin it again")
	case err != nil:
		return reply, translateError(err)
	default:
		r.from.account.Charge(1)
		return r.page.GetBuffer(), nil
	}
}

func (p *rowPins) releasePins(shouldRelease func(clientrpc.PinID) bool) {
	var released []*rowPin
	p.mutex.Lock()
	for id, pin := range p.pins {
		if shouldRelease(id) {
			released = append(released, pin)
			delete(p.pins, id)
		}
	}
	p.mutex.Unlock()
	for _, pin := range released {
		pin.viewMutex.Lock()
		pin.timer.Stop()
		pin.view.Release()
		pin.viewMutex.Unlock()
	}
}
