package wal

import "context"

// ListHolders returns, for each part of a log that may hold acknowledged records,
// the servers that should have a copy of it.
func ListHolders(ctx context.Context, environment Environment, incarnation uint64) (holders [][]uint64, err error) {
	state, err := environment.getState(ctx, incarnation)
	if err != nil {
		return nil, err
	}
	for _, segment := range state.ClosedSegments {
		holders = append(holders, segment.ServerIds)
	}
	if tail := state.UndecidedTail; tail != nil {
		return append(holders, tail.ServerIds), nil
	}
	for _, segment := range state.OpenSegments {
		holders = append(holders, listReplicaIDs(segment.Replicas))
	}
	return holders, nil
}
