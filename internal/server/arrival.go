package server

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
)

const (
	// Clients count as connected once their number grows by less than
	// minArrivingClientCount in arrivalSampleInterval, a tenth of the rate at which the polls end.
	arrivalSampleInterval  = 200 * time.Millisecond
	minArrivingClientCount = 20
	maxArrivalDuration     = catalog.MaxArrivalSpread + 5*time.Second
)

// waitForClientsToConnect follows the handshakes of the clients whose polls report this incarnation. Thousands
// of them take seconds, and would delay the requests of any region here. See journal/returning-servers.md.
func (n *incarnation) waitForClientsToConnect() {
	defer n.hasConnectedClients.Store(true)
	port := n.server.clientServer
	for startTime := time.Now(); time.Since(startTime) < maxArrivalDuration; {
		previousCount := port.GetConnectionCount()
		if !clock.Sleep(n.ctx, arrivalSampleInterval) || port.GetConnectionCount()-previousCount < minArrivingClientCount {
			return
		}
	}
}
