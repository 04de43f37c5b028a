package region

import "container/heap"

// jobQueue is a priority queue of the regions that wait for one kind of job. It belongs to the scheduler.
type jobQueue struct {
	kind    jobKind
	regions []*Region
	// pushCount orders equal priorities by arrival.
	pushCount uint64
}

// queueEntry is a region's state in one jobQueue.
type queueEntry struct {
	// priority is zero unless the region is queued.
	priority   float64
	index      int
	pushNumber uint64
}

func (q *jobQueue) getEntry(r *Region) *queueEntry { return &r.schedule.entries[q.kind] }

// setPriority adds or moves r, or removes it if priority is zero.
func (q *jobQueue) setPriority(r *Region, priority float64) {
	switch entry := q.getEntry(r); {
	case priority == entry.priority:
	case priority == 0:
		heap.Remove(q, entry.index)
	case entry.priority == 0:
		q.pushCount++
		*entry = queueEntry{priority: priority, pushNumber: q.pushCount}
		heap.Push(q, r)
	default:
		entry.priority = priority
		heap.Fix(q, entry.index)
	}
}

// popRegion removes the region with the highest priority. The queue must not be empty.
func (q *jobQueue) popRegion() *Region { return heap.Pop(q).(*Region) }

func (q *jobQueue) Len() int { return len(q.regions) }

func (q *jobQueue) Less(leftIndex, rightIndex int) bool {
	left, right := q.getEntry(q.regions[leftIndex]), q.getEntry(q.regions[rightIndex])
	return left.priority > right.priority || left.priority == right.priority && left.pushNumber < right.pushNumber
}

func (q *jobQueue) Swap(left, right int) {
	q.regions[left], q.regions[right] = q.regions[right], q.regions[left]
	q.getEntry(q.regions[left]).index, q.getEntry(q.regions[right]).index = left, right
}

func (q *jobQueue) Push(element any) {
	r := element.(*Region)
	q.getEntry(r).index, q.regions = len(q.regions), append(q.regions, r)
}

func (q *jobQueue) Pop() any {
	lastIndex := len(q.regions) - 1
	r := q.regions[lastIndex]
	q.regions[lastIndex], q.regions, *q.getEntry(r) = nil, q.regions[:lastIndex], queueEntry{}
	return r
}
