package etcd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// checkpointNames are two copies in a member directory. They are written in this order, so a crash tears at most one.
var checkpointNames = []string{"v1-checkpoint-a", "v1-checkpoint-b"}

const checkpointHashBytes = 8

func (d disk) writeCheckpoint(directory string, checkpoint *pb.MetastoreCheckpoint) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return d.writeCheckpointInto(root, checkpoint)
}

func (d disk) writeCheckpointInto(root *os.Root, checkpoint *pb.MetastoreCheckpoint) error {
	checkpoint.CoordinatorName = d.coordinatorName
	content, err := proto.Marshal(checkpoint)
	if err != nil {
		return err
	}
	content = binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content))
	for _, name := range checkpointNames {
		if err := overwriteFile(root, name, content); err != nil {
			return err
		}
	}
	return nil
}

// overwriteFile reuses the blocks of an existing file, so that it succeeds on a full disk.
func overwriteFile(root *os.Root, name string, content []byte) error {
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE, fileutil.PrivateFileMode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Truncate(int64(len(content))), file.Sync(), file.Close())
}

// readCheckpoint returns nil for a directory that has none, as those of releases before 0.5.0.
func readCheckpoint(directory string) (_ *pb.MetastoreCheckpoint, failure error) {
	for _, name := range checkpointNames {
		path := filepath.Join(directory, name)
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		checkpoint, length := &pb.MetastoreCheckpoint{}, len(content)-checkpointHashBytes
		if length >= 0 && binary.LittleEndian.Uint64(content[length:]) == xxhash.Sum64(content[:length]) && proto.Unmarshal(content[:length], checkpoint) == nil {
			return checkpoint, nil
		}
		failure = errors.Join(fmt.Errorf("%w: %s is unreadable or has a wrong checksum", errDamagedDatabase, path), err)
	}
	return nil, failure
}

// isUnverified reports whether directory holds a received database that no checksum has confirmed.
func isUnverified(directory string) bool {
	checkpoint, _ := readCheckpoint(directory)
	return checkpoint != nil && checkpoint.Revision == 0
}
