package console

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	plotWidth, plotHeight = 240, 96
	plotSampleWidth       = 4
	// A plot's vertical axis is logarithmic, from 1 µs to 1 s.
	plotDecadeCount = 6
)

// plot is one operation's history as SVG paths, with its latest values.
type plot struct {
	Operation           string
	MedianPath, P99Path string
	Rate                float64
	Median, P99         time.Duration
}

func buildPlots(traffic []*pb.TrafficSample) (plots []plot) {
	series := map[string][]*pb.OperationTraffic{}
	for index, sample := range traffic {
		for _, point := range sample.Operations {
			if series[point.Operation] == nil {
				series[point.Operation] = make([]*pb.OperationTraffic, len(traffic))
			}
			series[point.Operation][index] = point
		}
	}
	for _, operation := range slices.Sorted(maps.Keys(series)) {
		points := series[operation]
		latest := points[len(points)-1]
		plots = append(plots, plot{
			Operation:  strings.ReplaceAll(operation, "_", " "),
			MedianPath: buildPath(points, (*pb.OperationTraffic).GetMedianSeconds),
			P99Path:    buildPath(points, (*pb.OperationTraffic).GetP99Seconds),
			Rate:       latest.GetRate(), Median: roundLatency(latest.GetMedianSeconds()), P99: roundLatency(latest.GetP99Seconds()),
		})
	}
	return plots
}

// buildPath ends at the right edge, and leaves a gap where there was no request.
func buildPath(points []*pb.OperationTraffic, getSeconds func(*pb.OperationTraffic) float64) string {
	var path strings.Builder
	command := "M"
	for index, point := range points {
		if point.GetRate() == 0 {
			command = "M"
			continue
		}
		x := plotWidth - (len(points)-1-index)*plotSampleWidth
		y := min(plotHeight, max(0, -math.Log10(getSeconds(point))*plotHeight/plotDecadeCount))
		fmt.Fprintf(&path, "%s%d %.1fh0", command, x, y)
		command = "L"
	}
	return path.String()
}

func roundLatency(seconds float64) time.Duration {
	latency := time.Duration(seconds * float64(time.Second))
	if latency >= time.Millisecond {
		return latency.Round(100 * time.Microsecond)
	}
	return latency.Round(time.Microsecond)
}
