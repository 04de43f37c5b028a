package server

import (
	"sync"

	"github.com/kobalt-grid/regiondb/internal/base/metrics"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// tableSampler derives metrics by table from the regions' own counters at each
// scrape, so that a request pays nothing for them. It adds increases, so a total
// does not fall when a region leaves. That region's requests since the previous
// scrape are not counted.
type tableSampler struct {
	server *Server

	mutex   sync.Mutex
	regions map[regionEpoch]*pb.RegionReport
	tables  map[uint64]tableCounts
}

type regionEpoch struct{ regionID, epoch uint64 }

type tableCounts struct{ readCount, writeCount, scannedRowCount uint64 }

func (t *tableSampler) sampleTables(emit metrics.Emit) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reportsByTable := map[uint64][]*pb.RegionReport{}
	for _, owned := range t.server.current.Load().index.Load().sorted {
		reportsByTable[owned.route.TableId] = append(reportsByTable[owned.route.TableId], owned.GetReport())
	}
	regions, tables := map[regionEpoch]*pb.RegionReport{}, map[uint64]tableCounts{}
	for _, table := range t.server.GetCatalog().ListTables() {
		counts := t.tables[table.Id]
		var fileCount, fileBytes, memtableBytes uint64
		for _, report := range reportsByTable[table.Id] {
			key := regionEpoch{report.RegionId, report.Epoch}
			counts.readCount += getIncrease(t.regions[key].GetReadCount(), report.ReadCount)
			counts.writeCount += getIncrease(t.regions[key].GetWriteCount(), report.WriteCount)
			counts.scannedRowCount += getIncrease(t.regions[key].GetScannedRowCount(), report.ScannedRowCount)
			fileCount, fileBytes, memtableBytes = fileCount+report.FileCount, fileBytes+report.FileBytes, memtableBytes+report.MemtableBytes
			regions[key] = report
		}
		tables[table.Id] = counts
		label := metrics.Label{Name: metrics.TableLabel, Value: table.Name}
		emit("table_reads_total", counts.readCount, "Gets and scan pages.", label)
		emit("table_writes_total", counts.writeCount, "Row mutations and range deletes.", label)
		emit("table_scanned_rows_total", counts.scannedRowCount, "Rows that scans returned.", label)
		emit("table_regions", uint64(len(reportsByTable[table.Id])), "Open regions.", label)
		emit("table_files", fileCount, "Files of the open regions.", label)
		emit("table_file_bytes", fileBytes, "Size of one copy of the open regions' files.", label)
		emit("table_memtable_bytes", memtableBytes, "Memory held by memtables.", label)
	}
	t.regions, t.tables = regions, tables
}

// getIncrease treats a decrease as a reset of the counter.
func getIncrease(previous, current uint64) uint64 {
	if current < previous {
		return current
	}
	return current - previous
}
