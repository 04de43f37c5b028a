package clientrpc

import (
	"context"
	"slices"
	"strings"
	"time"

	"al.essio.dev/pkg/shellescape"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// outageCheckInterval is longer than an election, which is no outage.
const outageCheckInterval = time.Second

// GetStatusOrOutage returns the leader's status. If the coordinators cannot elect
// a leader, it returns a status without one, which says what they await.
func GetStatusOrOutage(ctx context.Context, callAdmin func(context.Context, *pb.AdminRequest) (*pb.AdminResponse, error)) (*pb.ClusterStatus, error) {
	ctx, cancel := context.WithCancel(ctx)
	outages := make(chan *pb.ClusterStatus, 1)
	go func() {
		defer close(outages)
		for clock.Sleep(ctx, outageCheckInterval) {
			response, err := callAdmin(ctx, &pb.AdminRequest{Operation: &pb.AdminRequest_GetQuorumStatus{GetQuorumStatus: &pb.Empty{}}})
			if err == nil && len(response.Status.GetAwaited()) > 0 {
				outages <- response.Status
				cancel()
				return
			}
		}
	}()
	response, err := callAdmin(ctx, &pb.AdminRequest{Operation: &pb.AdminRequest_GetStatus{GetStatus: &pb.Empty{}}})
	cancel()
	if outage := <-outages; err != nil && outage != nil {
		return outage, nil
	}
	return response.GetStatus(), err
}

// FormatDeclareGoneCommand returns the shell command that makes declaration.
func FormatDeclareGoneCommand(declaration *pb.DeclareGone) string {
	words := []string{"regiondb", "node", "declare-gone"}
	if declaration.AcceptDataLoss {
		words = append(words, "--accept-data-loss")
	}
	if slices.ContainsFunc(declaration.Names, func(name string) bool { return strings.HasPrefix(name, "-") }) {
		words = append(words, "--")
	}
	return shellescape.QuoteCommand(append(words, declaration.Names...))
}
