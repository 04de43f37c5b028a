package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/testing/planningtest"
)

func TestRackOfALostCopyDoesNotCount(t *testing.T) {
	// Servers 1 and 2 are in rack a, and server 3 is in rack b.
	testCases := []struct {
		name                                     string
		holderID                                 uint64
		defect                                   copyDefect
		isSilent                                 bool
		underReplicatedCount, rackViolationCount uint64
	}{
		{name: "all copies are intact", holderID: 3},
		{name: "the only copy in a rack is absent", holderID: 3, defect: copyAbsent, underReplicatedCount: 1, rackViolationCount: 1},
		{name: "the only copy in a rack is damaged", holderID: 3, defect: copyDamaged, underReplicatedCount: 1, rackViolationCount: 1},
		{name: "one of two copies in a rack is absent", holderID: 2, defect: copyAbsent, underReplicatedCount: 1},
		{name: "the only holder in a rack is silent", holderID: 3, isSilent: true, underReplicatedCount: 2},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			servers, survey := planningtest.MakeServers(3), copySurvey{map[uint64]*pb.Server{}, map[uint64]map[fileID]copyDefect{}}
			for index, server := range servers {
				server.Rack = "aab"[index : index+1]
				survey.servers[server.Id], survey.defects[server.Id] = server, map[fileID]copyDefect{}
			}
			// The intact file comes first, and has the same replica set.
			files := []*pb.StoredFile{{Number: 1, ReplicaServerIds: []uint64{1, 2, 3}}, {Number: 2, ReplicaServerIds: []uint64{1, 2, 3}}}
			survey.defects[testCase.holderID][getFileID(files[1])] = testCase.defect
			if testCase.isSilent {
				delete(survey.defects, testCase.holderID)
			}
			assessment := assessFiles(files, placement.NewRing(servers), survey)
			require.Equal(t, testCase.underReplicatedCount, assessment.underReplicatedCount)
			require.Equal(t, testCase.rackViolationCount, assessment.rackViolationCount)
		})
	}
}

// BenchmarkAssessFiles uses 100,000 files on 1,000 servers.
func BenchmarkAssessFiles(b *testing.B) {
	servers, survey := planningtest.MakeServers(1000), copySurvey{map[uint64]*pb.Server{}, map[uint64]map[fileID]copyDefect{}}
	for _, server := range servers {
		survey.servers[server.Id], survey.defects[server.Id] = server, map[fileID]copyDefect{}
	}
	var files []*pb.StoredFile
	for _, region := range planningtest.MakeRegions(servers, 100_000) {
		files = append(files, listStoredFiles(region.Manifest)...)
	}
	for b.Loop() {
		assessFiles(files, placement.NewRing(servers), survey)
	}
}
