package coordinator

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// These bound the settings, which every server receives.
const maxClientLimitCount, maxClientNameBytes = 1000, 256

func (a *admin) setClientLimit(ctx context.Context, request *pb.AdminRequest, limit *pb.ClientLimit) error {
	limits := a.tracker.getCatalog().GetSettings().GetClientLimits()
	switch name := limit.GetName(); {
	case name == "" || len(name) > maxClientNameBytes:
		return rpc.Errorf(rpc.CodeInvalid, "the client's name has %d bytes, expected 1 to %d", len(name), maxClientNameBytes)
	case len(limits) >= maxClientLimitCount && limits[name] == 0:
		return rpc.Errorf(rpc.CodeInvalid, "%d clients have a limit, which is the most", len(limits))
	}
	return a.getRequestStore(request).UpdateSettings(ctx, func(settings *pb.Settings) {
		settings.ClientLimits = setEntry(settings.ClientLimits, limit.Name, limit.OperationsPerSecond, limit.OperationsPerSecond != 0)
	})
}

// listBusiestClients adds up the busiest clients of each server, so a rate is a lower bound.
func listBusiestClients(samples map[uint64]*serverSample) []*pb.ClientUsage {
	rates := map[string]float64{}
	for _, sample := range samples {
		for _, client := range sample.report.BusiestClients {
			rates[client.Name] += client.OperationRate
		}
	}
	return pb.SelectBusiestClients(rates)
}
