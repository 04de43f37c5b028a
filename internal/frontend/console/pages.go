package console

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	maxEventCount = 15
	// maxCellCount bounds the region map; beyond it a cell covers several regions.
	maxCellCount = 1000
	// maxListedRegionCount bounds each list of regions.
	maxListedRegionCount = 50
	maxHeatLevel         = 5
)

type overviewPage struct {
	*pb.ClusterStatus
	LiveServerCount int
	RequestRate     float64
	RecentEvents    []*pb.Event
	Plots           []plot
}

func (c *Console) buildOverview(request *http.Request) (any, error) {
	status, err := clientrpc.GetStatusOrOutage(request.Context(), func(ctx context.Context, query *pb.AdminRequest) (*pb.AdminResponse, error) {
		return c.callAdmin(request.WithContext(ctx), query)
	})
	if err != nil {
		return nil, err
	}
	content := overviewPage{ClusterStatus: status, Plots: c.history.buildPlots()}
	for _, server := range status.Servers {
		content.RequestRate += server.RequestRate
		if server.Server.Live {
			content.LiveServerCount++
		}
	}
	slices.SortFunc(status.Servers, func(a, b *pb.ServerStatus) int {
		return cmp.Or(cmp.Compare(len(a.Server.Name), len(b.Server.Name)), cmp.Compare(a.Server.Name, b.Server.Name))
	})
	content.RecentEvents = slices.Clone(status.Events[max(0, len(status.Events)-maxEventCount):])
	slices.Reverse(content.RecentEvents)
	return content, nil
}

type tablePage struct {
	Name         string
	RegionCount  uint64
	Cells        []regionCell
	InTransition []*pb.RegionStatus
	Busiest      []*pb.RegionStatus
}

// regionCell is one square of the region map: the busiest of adjacent regions.
type regionCell struct {
	StartKey     []byte
	Description  string
	HeatLevel    int
	FileCount    uint64
	InTransition bool
}

func (c *Console) listRegions(request *http.Request) ([]*pb.RegionStatus, error) {
	response, err := c.callAdmin(request,
		&pb.AdminRequest{Table: request.FormValue("table"), Operation: &pb.AdminRequest_ListRegions{}})
	return response.GetRegions(), err
}

func (c *Console) buildTablePage(request *http.Request) (any, error) {
	regions, err := c.listRegions(request)
	if err != nil || len(regions) == 0 {
		return nil, err
	}
	content := tablePage{Name: request.FormValue("table"), RegionCount: uint64(len(regions))}
	byRate := slices.SortedStableFunc(slices.Values(regions), func(a, b *pb.RegionStatus) int { return compareRates(b, a) })
	content.Busiest = byRate[:min(len(byRate), maxListedRegionCount)]
	for group := range slices.Chunk(regions, (len(regions)+maxCellCount-1)/maxCellCount) {
		content.Cells = append(content.Cells, buildCell(group, byRate[0].RequestRate))
	}
	for _, region := range regions {
		if region.Transition != "" && len(content.InTransition) < maxListedRegionCount {
			content.InTransition = append(content.InTransition, region)
		}
	}
	return content, nil
}

func compareRates(a, b *pb.RegionStatus) int { return cmp.Compare(a.RequestRate, b.RequestRate) }

func buildCell(group []*pb.RegionStatus, highestRate float64) regionCell {
	busiest := slices.MaxFunc(group, compareRates)
	cell := regionCell{
		StartKey: busiest.Route.StartKey,
		Description: fmt.Sprintf("[%s, %s) on %s, %s requests/s", formatKey(busiest.Route.StartKey),
			formatKey(busiest.Route.EndKey), busiest.Server, formatRate(busiest.RequestRate)),
	}
	if busiest.RequestRate >= 1 { // Each level stands for a doubling.
		cell.HeatLevel = max(1, maxHeatLevel-int(math.Log2(highestRate/busiest.RequestRate)))
	}
	for _, region := range group {
		cell.FileCount = max(cell.FileCount, region.Report.GetFileCount())
		cell.InTransition = cell.InTransition || region.Transition != ""
	}
	return cell
}

type locatePage struct {
	Table, Key string
	Owners     []*pb.RegionStatus
}

func (c *Console) buildLocatePage(request *http.Request) (any, error) {
	content := locatePage{Table: request.FormValue("table"), Key: request.FormValue("key")}
	if content.Table == "" {
		return content, nil
	}
	key, err := parseKey(content.Key)
	if err != nil {
		return content, err
	}
	regions, err := c.listRegions(request)
	content.Owners = slices.DeleteFunc(regions, func(region *pb.RegionStatus) bool {
		return !row.Range{Start: region.Route.StartKey, End: region.Route.EndKey}.Contains(key)
	})
	return content, err
}
