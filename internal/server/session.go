package server

import (
	"sync"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// session is an upload or a transfer: one goroutine to which a client sends a sequence of
// calls, its steps. That goroutine answers each step before it takes the next, so the
// payloads stay in the request budget.
type session[Request any] struct {
	steps chan *step[Request]
	ended chan struct{}
	// current is nil, or the unanswered step.
	current *step[Request]
}

// step is one call of a session. Its request aliases buffer, unless that is nil.
type step[Request any] struct {
	request   Request
	buffer    *stepBuffer
	responder rpc.Responder
}

// stepBuffer holds the payload of a step of the usual size. Reuse saves garbage
// collections, which reads would wait for.
type stepBuffer [admission.MaxSmallBytes]byte

var stepBufferPool = sync.Pool{New: func() any { return new(stepBuffer) }}

// enqueueStep is enqueueCall for a step, whose request handler must set.
func enqueueStep[Request any](s *Server, call *rpc.Call, handler func(from caller, payload []byte, next *step[Request])) {
	next := &step[Request]{}
	var buffer []byte
	// A small payload is not charged for a large buffer.
	if len(call.Payload) > len(stepBuffer{})*3/4 && len(call.Payload) <= len(stepBuffer{}) {
		next.buffer = stepBufferPool.Get().(*stepBuffer)
		buffer = next.buffer[:]
	}
	s.enqueueCallInto(buffer, call, func(from caller, payload []byte, responder rpc.Responder) {
		next.responder = responder
		handler(from, payload, next)
	})
}

// sendReply answers the current step.
func (s *session[Request]) sendReply(payload []byte) {
	s.current.responder.Reply(payload)
	if s.current.buffer != nil {
		stepBufferPool.Put(s.current.buffer)
	}
	s.current = nil
}

// sessionKey has the id of a session, and what that id is confined to.
type sessionKey struct {
	scope any
	id    uint64
}

// sessionTable holds the open sessions of one protocol.
type sessionTable[Request any] struct{ sessions sync.Map }

// openSession lets opened receive the steps for key until closeSession is called.
func (t *sessionTable[Request]) openSession(key sessionKey, opened *session[Request]) (closeSession func()) {
	opened.steps, opened.ended = make(chan *step[Request]), make(chan struct{})
	t.sessions.Store(key, opened)
	return func() {
		t.sessions.Delete(key)
		close(opened.ended)
	}
}

// deliverStep reports false if the session of key has ended without taking next.
func (t *sessionTable[Request]) deliverStep(key sessionKey, next *step[Request]) bool {
	found, exists := t.sessions.Load(key)
	if !exists {
		return false
	}
	select {
	case found.(*session[Request]).steps <- next:
		return true
	case <-found.(*session[Request]).ended:
		return false
	}
}
