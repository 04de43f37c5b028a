package client

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/peers/hbase/client/pb"
)

// action is a get, or a mutation with its cells.
type action struct {
	key      []byte
	get      *pb.Get
	mutation *pb.Mutation
	cells    []byte

	isDone bool
	result row
}

// executeBatch sends one request per server, and retries the failed actions.
func (c *client) executeBatch(ctx context.Context, actions []*action) error {
	remaining := slices.Clone(actions)
	return retryWithBackoff(ctx, func() error {
		remaining = slices.DeleteFunc(remaining, func(a *action) bool { return a.isDone })
		actionsByServer := map[string]map[*region][]*action{}
		for _, a := range remaining {
			target, err := c.locateRegion(ctx, position{key: a.key})
			if err != nil {
				return err
			}
			if actionsByServer[target.address] == nil {
				actionsByServer[target.address] = map[*region][]*action{}
			}
			actionsByServer[target.address][target] = append(actionsByServer[target.address][target], a)
		}
		var group errgroup.Group
		for address, actionsByRegion := range actionsByServer {
			group.Go(func() error { return c.sendBatch(ctx, address, actionsByRegion) })
		}
		return group.Wait()
	})
}

// sendBatch marks the actions that succeeded, and returns an error if any failed.
func (c *client) sendBatch(ctx context.Context, address string, actionsByRegion map[*region][]*action) error {
	request, response := &pb.MultiRequest{}, &pb.MultiResponse{}
	multi := call{method: "Multi", request: request, response: response}
	var targets []*region
	for target, actions := range actionsByRegion {
		regionAction := &pb.RegionAction{Region: target.specifier}
		for index, a := range actions {
			regionAction.Actions = append(regionAction.Actions, &pb.Action{Index: new(uint32(index)), Get: a.get, Mutation: a.mutation})
			multi.requestCells = append(multi.requestCells, a.cells...)
		}
		targets, request.RegionActions = append(targets, target), append(request.RegionActions, regionAction)
	}
	err := c.invokeCall(ctx, address, &multi)
	for regionIndex, target := range targets {
		regionErr := err
		if regionIndex < len(response.RegionResults) {
			regionErr = storeResults(response.RegionResults[regionIndex], &multi.responseCells, actionsByRegion[target])
		}
		if regionErr != nil {
			c.invalidateLocation(target, regionErr)
			err = regionErr
		}
	}
	return err
}

func storeResults(results *pb.RegionActionResult, cells *cellBlock, actions []*action) (err error) {
	if results.Exception != nil {
		return remoteError{results.Exception}
	}
	for _, result := range results.Results {
		if result.Exception != nil {
			err = remoteError{result.Exception}
			continue
		}
		a := actions[result.GetIndex()]
		cells.takeRow(int(result.GetResult().GetCellCount()), &a.result)
		a.isDone = true
	}
	return err
}
