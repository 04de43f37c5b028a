package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestRegistrationIsProvisionalOnlyOnOtherDisks(t *testing.T) {
	const previousIncarnation, nextIncarnation = 100, 200
	original := &pb.DiskSet{JournalDiskId: 1, DataDiskId: 2, Incarnation: 50}
	for name, test := range map[string]struct {
		previous, registered       *pb.Server
		isProvisional, isUnchanged bool
	}{
		"same disks":                {&pb.Server{DiskId: 1, DataDiskId: 2}, &pb.Server{DiskId: 1, DataDiskId: 2}, false, true},
		"other journal":             {&pb.Server{DiskId: 1, DataDiskId: 2}, &pb.Server{DiskId: 3, DataDiskId: 2}, true, false},
		"other data disk":           {&pb.Server{DiskId: 1, DataDiskId: 2}, &pb.Server{DiskId: 1, DataDiskId: 4}, true, false},
		"declared gone":             {&pb.Server{DiskId: 1, DataDiskId: 2, IsDeclaredGone: true}, &pb.Server{DiskId: 3, DataDiskId: 4}, true, false},
		"accepted loss":             {&pb.Server{DiskId: 1, DataDiskId: 2, DataLossAccepted: true}, &pb.Server{DiskId: 3, DataDiskId: 4}, false, false},
		"second provisional start":  {&pb.Server{DiskId: 3, DataDiskId: 4, FormerDisks: original}, &pb.Server{DiskId: 3, DataDiskId: 4}, true, true},
		"return of one former disk": {&pb.Server{DiskId: 3, DataDiskId: 4, FormerDisks: original}, &pb.Server{DiskId: 1, DataDiskId: 4}, true, false},
		"return of both":            {&pb.Server{DiskId: 3, DataDiskId: 4, FormerDisks: original}, &pb.Server{DiskId: 1, DataDiskId: 2}, false, false},
		"0.6.0, same disks":         {&pb.Server{DiskId: 1}, &pb.Server{DiskId: 1, DataDiskId: 2, DiskCreationRevision: 99}, false, true},
		"0.6.0, new data disk":      {&pb.Server{DiskId: 1}, &pb.Server{DiskId: 1, DataDiskId: 2, DiskCreationRevision: 100}, true, false},
		"0.4.0, same disk":          {&pb.Server{}, &pb.Server{DiskId: 1, DataDiskId: 2}, false, false},
		"0.4.0, new disk":           {&pb.Server{}, &pb.Server{DiskId: 1, DataDiskId: 2, DiskCreationRevision: 100}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			test.previous.Incarnation, test.previous.DiskIncarnation = previousIncarnation, previousIncarnation
			test.registered.DiskIncarnation = nextIncarnation
			compareDisks(test.registered, test.previous)
			require.Equal(t, test.isProvisional, test.registered.IsProvisional())
			require.Equal(t, test.isUnchanged, test.registered.DiskIncarnation == previousIncarnation)
		})
	}
}
