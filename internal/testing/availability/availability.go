// Package availability states when a cluster with lasting faults must serve. It
// knows nothing of how the cluster achieves that.
package availability

import (
	"slices"
	"time"
)

// Deadline is the time after the last fault within which every region must
// serve reads and writes, if MustServe holds.
const Deadline = 30 * time.Second

// copyCount is the number of machines that a write needs.
const copyCount = 3

// Topology describes the nodes and the links between them. Each server is on a
// machine of its own.
type Topology struct {
	// Coordinators and Servers include the nodes that are down.
	Coordinators, Servers []string
	IsUp                  func(name string) bool
	// IsLinked reports whether packets pass in one direction.
	IsLinked func(from, to string) bool
}

// MustServe reports whether a majority of the coordinators reach each other, and
// three servers reach those coordinators, each other and a copy of all data.
// copyHolders lists the servers of each file and log segment; nil means that any
// three servers may have the only copies of one.
func (t Topology) MustServe(copyHolders [][]string) bool {
	return t.findClique(nil, t.Coordinators, len(t.Coordinators)/2+1, func(majority []string) bool {
		return t.findClique(majority, t.Servers, copyCount, func(clique []string) bool {
			return t.canReachData(clique[len(majority):], copyHolders)
		})
	})
}

// canReach reports whether a and b can hold a connection, which needs both directions.
func (t Topology) canReach(a, b string) bool {
	return t.IsUp(a) && t.IsUp(b) && (a == b || (t.IsLinked(a, b) && t.IsLinked(b, a)))
}

// findClique reports whether adding missingCount candidates to clique can give a
// set of nodes that all reach each other and for which isAccepted holds.
func (t Topology) findClique(clique, candidates []string, missingCount int, isAccepted func(clique []string) bool) bool {
	if missingCount == 0 {
		return isAccepted(clique)
	}
	for index, candidate := range candidates {
		extended := append(slices.Clone(clique), candidate)
		isCut := slices.ContainsFunc(extended, func(member string) bool { return !t.canReach(member, candidate) })
		if !isCut && t.findClique(extended, candidates[index+1:], missingCount-1, isAccepted) {
			return true
		}
	}
	return false
}

func (t Topology) canReachData(readers []string, copyHolders [][]string) bool {
	isReachable := func(holder string) bool {
		return slices.ContainsFunc(readers, func(reader string) bool { return t.canReach(reader, holder) })
	}
	if copyHolders == nil {
		return len(slices.DeleteFunc(slices.Clone(t.Servers), isReachable)) < copyCount
	}
	return !slices.ContainsFunc(copyHolders, func(holders []string) bool { return !slices.ContainsFunc(holders, isReachable) })
}
