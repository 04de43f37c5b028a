package region

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestServerTimestampBoundCoversTheFilesOfBothMergedRegions(t *testing.T) {
	const leftMark, leftBound, rightBound = 3000, 1000, 2000
	leftFile := &pb.FileReference{File: &pb.StoredFile{Incarnation: 1, Number: 1}, EndKey: []byte("m")}
	for _, leftFiles := range [][]*pb.FileReference{nil, {leftFile}} {
		for _, rightFile := range []*pb.StoredFile{{Incarnation: 1, Number: 2}, {Incarnation: 2, Number: 1}} {
			left := &pb.Manifest{Schema: &pb.Schema{}, TimestampMark: leftMark, Files: leftFiles}
			right := &pb.Manifest{Schema: &pb.Schema{}, TimestampMark: rightBound, Files: []*pb.FileReference{{File: rightFile, StartKey: []byte("m")}}}
			storeServerTimestampBound(left, leftBound)
			storeServerTimestampBound(right, rightBound)

			mergedByEarlierRelease := proto.CloneOf(left) // Release 0.6.0 keeps the unknown fields of the left manifest.
			mergedByEarlierRelease.Files = append(mergedByEarlierRelease.Files, right.Files...)
			require.EqualValues(t, leftMark, getServerTimestampBound(mergedByEarlierRelease))

			merged, err := CoalesceManifests(left, right)
			require.NoError(t, err)
			leftHalf, rightHalf := SplitManifest(merged, []byte("m"))
			for _, manifest := range []*pb.Manifest{merged, leftHalf, rightHalf} {
				require.EqualValues(t, rightBound, getServerTimestampBound(manifest))
			}
		}
	}
}
