package admission

import (
	"cmp"
	"context"
	"errors"
	"time"
)

// freeBytes of charges need no reservation, so the smallest requests never compete
// for working memory. It is also the least step by which a reservation grows.
const freeBytes = 16 << 10

// Reservation is the memory that one request holds in a Pool. It is not safe
// for concurrent use. The zero Reservation has no pool and grants everything.
type Reservation struct {
	pool      *Pool
	class     *sizeClass // of heldBytes, or nil
	heldBytes int
	// chargedBytes is the sum of the current attempt's charges or, after a refusal,
	// the size for the next attempt.
	chargedBytes int
	isFixed      bool
	// extension is nil, or the class that permits an allowance to grow to MaxSmallBytes.
	extension *sizeClass
	// hasBegun is set once the reservation has held more than freeBytes.
	hasBegun          bool
	isPriorityLowered bool
	ctx               context.Context // set during Run
}

// NewReservation returns an empty reservation.
func (p *Pool) NewReservation() Reservation { return Reservation{pool: p} }

// NewAllowance returns a reservation without a pool, whose Charge fails above
// limitBytes. It is for work that neither blocks nor keeps its memory.
func NewAllowance(limitBytes int) Reservation {
	return Reservation{heldBytes: limitBytes, isFixed: true}
}

// NewInlineAllowance is NewAllowance(MaxSmallBytes) for work of which every connection may run one at once. A reserve
// limits how many exceed twice freeBytes. The caller must call ReleaseInlineAllowance.
func (p *Pool) NewInlineAllowance() Reservation {
	return Reservation{heldBytes: 2 * freeBytes, isFixed: true, extension: p.getReserve(inlineReserve)}
}

// ReleaseInlineAllowance ends a result of NewInlineAllowance.
func (r *Reservation) ReleaseInlineAllowance() {
	if r.heldBytes == MaxSmallBytes {
		r.extension.addBytes(-MaxSmallBytes)
	}
	*r = Reservation{}
}

// GetSize returns the bytes that the reservation holds.
func (r *Reservation) GetSize() int { return r.heldBytes }

// TryResize sets the size to byteCount if that needs no waiting.
func (r *Reservation) TryResize(byteCount int) bool {
	if r.pool == nil || byteCount <= r.heldBytes {
		r.Resize(byteCount)
		return true
	}
	return r.tryGrowInClass(r.pool.getClass(byteCount), byteCount)
}

// TryGrowInReserve raises the size to byteCount if the reservation is in reserve, and that has room.
func (r *Reservation) TryGrowInReserve(reserve Reserve, byteCount int) bool {
	return r.pool != nil && r.class == r.pool.getReserve(reserve) && byteCount > r.heldBytes && r.tryGrowInClass(r.class, byteCount)
}

func (r *Reservation) tryGrowInClass(class *sizeClass, byteCount int) bool {
	heldInClass := 0
	if class == r.class {
		heldInClass = r.heldBytes
	} else if r.hasLowPriority(byteCount) && class.hasWaiters() {
		return false
	}
	if !class.tryGrow(heldInClass, byteCount) {
		return false
	}
	if class != r.class {
		r.Resize(0)
	}
	r.class, r.heldBytes = class, byteCount
	return true
}

// TryMoveToReserve replaces the reservation by one of byteCount in reserve, if that has room.
func (r *Reservation) TryMoveToReserve(reserve Reserve, byteCount int) bool {
	if r.pool == nil {
		return false
	}
	class := r.pool.getReserve(reserve)
	if class == r.class && byteCount == r.heldBytes {
		return true
	}
	if !class.tryGrow(0, byteCount) {
		return false
	}
	r.Resize(0)
	r.class, r.heldBytes = class, byteCount
	return true
}

// Resize sets the size to byteCount even if that overdraws the pool. It is for
// shrinking, which keeps the size class, and for memory that is already allocated.
func (r *Reservation) Resize(byteCount int) {
	previous, previousBytes := r.class, r.heldBytes
	r.hasBegun = r.hasBegun || previousBytes > freeBytes
	r.heldBytes = byteCount
	if byteCount == 0 {
		r.class = nil
	}
	if r.pool != nil && byteCount > previousBytes {
		r.class = r.pool.getClass(byteCount)
		r.class.addBytes(byteCount)
	} else {
		previousBytes -= byteCount
	}
	if previous != nil {
		previous.addBytes(-previousBytes)
	}
}

// Release empties the reservation, which can then be used again.
func (r *Reservation) Release() {
	r.Resize(0)
	r.chargedBytes = 0
}

// Transfer moves the memory to the result, and leaves r empty.
func (r *Reservation) Transfer() Reservation {
	moved := Reservation{pool: r.pool, class: r.class, heldBytes: r.heldBytes}
	r.class, r.heldBytes, r.chargedBytes = nil, 0, 0
	return moved
}

// Acquire releases the reservation and waits for byteCount. It fails with the
// error of ctx, or with ErrExhausted after timeout or behind too many waiters.
func (r *Reservation) Acquire(ctx context.Context, byteCount int, timeout time.Duration) error {
	r.Release()
	if r.TryResize(byteCount) {
		return nil
	}
	return r.waitForClass(ctx, r.pool.getClass(byteCount), byteCount, timeout)
}

// AcquireWithoutShedding is Acquire that only timeout or ctx ends. The caller must bound the number of such waiters.
func (r *Reservation) AcquireWithoutShedding(ctx context.Context, byteCount int, timeout time.Duration) error {
	r.Release()
	if r.TryResize(byteCount) {
		return nil
	}
	return r.waitWithTerms(ctx, r.pool.getClass(byteCount), byteCount, timeout, Terms{HasBegun: true})
}

// AcquireWithReserve is Acquire, but waits for reserve if the size class has no room.
func (r *Reservation) AcquireWithReserve(ctx context.Context, reserve Reserve, byteCount int, timeout time.Duration) error {
	r.Release()
	if r.TryResize(byteCount) {
		return nil
	}
	return r.waitForClass(ctx, r.pool.getReserve(reserve), byteCount, timeout)
}

func (r *Reservation) waitForClass(ctx context.Context, class *sizeClass, byteCount int, timeout time.Duration) error {
	var terms Terms
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		terms = Terms{Timeout: max(time.Until(deadline), 1), HasBegun: r.hasBegun}
	}
	return r.waitWithTerms(ctx, class, byteCount, timeout, terms)
}

func (r *Reservation) waitWithTerms(ctx context.Context, class *sizeClass, byteCount int, timeout time.Duration, terms Terms) error {
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if !class.waitForBytes(waitContext, byteCount, terms, r.hasLowPriority(byteCount)) {
		return cmp.Or(ctx.Err(), r.pool.refuseBytes(byteCount))
	}
	r.class, r.heldBytes = class, byteCount
	return nil
}

// Run is for work whose size is unknown in advance. attempt calls Charge before
// it allocates, and must have no effect if that fails. Run then waits for the
// refused charge plus twice the earlier ones, and repeats it. The waits end timeout
// after the call. The caller releases the reservation.
func (r *Reservation) Run(ctx context.Context, timeout time.Duration, attempt func() error) error {
	r.ctx = ctx
	defer func() { r.ctx = nil }()
	for deadline := time.Now().Add(timeout); ; {
		r.chargedBytes = 0
		if err := attempt(); !errors.Is(err, ErrExhausted) || r.chargedBytes <= r.heldBytes {
			return err
		}
		if err := r.Acquire(ctx, r.chargedBytes, time.Until(deadline)); err != nil {
			return err
		}
	}
}

// Charge accounts for byteCount of working memory without waiting. It fails with
// ErrExhausted, or as CheckCanceled does. A nil reservation accepts every charge.
func (r *Reservation) Charge(byteCount int) error {
	if r == nil {
		return nil
	}
	r.chargedBytes += byteCount
	if r.chargedBytes <= max(r.heldBytes, freeBytes) {
		return nil
	}
	return r.growToCharged(byteCount)
}

func (r *Reservation) growToCharged(lastChargeBytes int) error {
	if r.extension != nil && r.chargedBytes <= MaxSmallBytes && r.extension.tryGrow(0, MaxSmallBytes) {
		r.heldBytes = MaxSmallBytes
		return nil
	}
	if r.isFixed || !r.TryResize(r.chargedBytes+max(r.chargedBytes/8, freeBytes)) {
		r.chargedBytes = 2*r.chargedBytes - lastChargeBytes + freeBytes
		return ErrExhausted
	}
	return r.CheckCanceled()
}

// TryReserveAhead reports whether further charges of byteCount will find memory in the pool, and
// reserves it without waiting. A reservation that is nil or has no pool returns true.
func (r *Reservation) TryReserveAhead(byteCount int) bool {
	return r == nil || r.pool == nil || r.chargedBytes+byteCount <= r.heldBytes ||
		r.TryResize(r.chargedBytes+byteCount+max(r.chargedBytes/8, freeBytes))
}

// CheckSize is Process.CheckSize. A reservation that is nil or has no pool accepts every size.
func (r *Reservation) CheckSize(subject string, byteCount int) error {
	if byteCount <= MaxSmallBytes || r == nil || r.pool == nil {
		return nil
	}
	return r.pool.getClass(byteCount).process.CheckSize(subject, byteCount)
}

// GetChargedBytes returns the sum of the current attempt's charges, which is zero for a nil reservation.
func (r *Reservation) GetChargedBytes() int {
	if r == nil {
		return 0
	}
	return r.chargedBytes
}

// Uncharge reverses a successful Charge, so that later charges reuse its memory.
func (r *Reservation) Uncharge(byteCount int) {
	if r != nil {
		r.chargedBytes -= byteCount
	}
}

// CheckCanceled returns the error of Run's context. Long work that charges nothing
// calls it, to stop when the caller has gone. A nil reservation returns nil.
func (r *Reservation) CheckCanceled() error {
	if r == nil || r.ctx == nil {
		return nil
	}
	return r.ctx.Err()
}
