package processors

import "sync/atomic"

// SenderCount counts the goroutines that send a burst of replies. They never wait, so the runtime
// does not poll the network on their processors, and the event loop must leave it another.
var SenderCount atomic.Int32
