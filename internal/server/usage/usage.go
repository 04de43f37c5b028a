// Package usage counts each client's operations on a server, and limits their rate.
//
// An operation is a row that is read or written. Other work counts as the number of
// operations that take about as long.
package usage

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// OperationDuration is the work of a scan that counts as one operation.
	OperationDuration = 50 * time.Microsecond
	// OperationBytes is the part of a bulk load that counts as one operation.
	OperationBytes = 1 << 10
	// minWindow is the least time over which rates are measured.
	minWindow = 2 * time.Second
)

// Account is one client's usage. It is safe for concurrent use.
type Account struct {
	Name           string
	limiter        atomic.Pointer[rate.Limiter]
	isClosed       atomic.Bool
	operationCount processors.StripedCounter
}

// Charge counts operations that have been done. They may exceed the limit, which then
// refuses later ones for longer.
func (a *Account) Charge(operationCount int) {
	a.operationCount.AddCount(uint64(operationCount))
	if limiter := a.limiter.Load(); limiter != nil {
		for now := time.Now(); operationCount > 0; operationCount -= limiter.Burst() {
			limiter.ReserveN(now, min(operationCount, limiter.Burst()))
		}
	}
}

// ChargeWork counts one operation, and one for each OperationDuration in duration.
func (a *Account) ChargeWork(duration time.Duration) { a.Charge(1 + int(duration/OperationDuration)) }

// GetExceededLimit returns the client's operations a second if it has used them up, and otherwise 0.
func (a *Account) GetExceededLimit() int {
	if limiter := a.limiter.Load(); limiter != nil && limiter.Tokens() < 1 {
		return limiter.Burst()
	}
	return 0
}

// IsClosed reports that the account was idle, and that Ledger.OpenAccount has its replacement.
func (a *Account) IsClosed() bool { return a.isClosed.Load() }

func (a *Account) setLimit(operationsPerSecond uint32) {
	if current := a.limiter.Load(); operationsPerSecond == 0 {
		a.limiter.Store(nil)
	} else if current == nil || current.Burst() != int(operationsPerSecond) {
		a.limiter.Store(rate.NewLimiter(rate.Limit(operationsPerSecond), int(operationsPerSecond)))
	}
}

// Ledger holds the accounts of a server's active clients. The zero value is ready for use.
type Ledger struct {
	mutex       sync.Mutex
	accounts    map[string]*Account
	limits      map[string]uint32
	windowStart time.Time
	busiest     []*pb.ClientUsage
}

// OpenAccount returns the account of the client with name.
func (l *Ledger) OpenAccount(name string) *Account {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.accounts == nil {
		l.accounts, l.windowStart = map[string]*Account{}, time.Now()
	}
	if l.accounts[name] == nil {
		l.accounts[name] = &Account{Name: name}
		l.accounts[name].setLimit(l.limits[name])
	}
	return l.accounts[name]
}

// SetLimits takes the operations a second by client name, and does not change that map.
func (l *Ledger) SetLimits(limits map[string]uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !maps.Equal(limits, l.limits) {
		l.limits = limits
		for name, account := range l.accounts {
			account.setLimit(limits[name])
		}
	}
}

// ListBusiest returns the highest rates of the last window, and closes the accounts that were idle in it.
func (l *Ledger) ListBusiest() []*pb.ClientUsage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	window := time.Since(l.windowStart)
	if window < minWindow {
		return l.busiest
	}
	rates := map[string]float64{}
	for name, account := range l.accounts {
		if operationCount := account.operationCount.TakeCount(); operationCount > 0 {
			rates[name] = float64(operationCount) / window.Seconds()
		} else if account.limiter.Load() == nil {
			account.isClosed.Store(true)
			delete(l.accounts, name)
		}
	}
	l.windowStart, l.busiest = time.Now(), pb.SelectBusiestClients(rates)
	return l.busiest
}
