package region

import (
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
)

// isBelowVersion4 reports whether release 0.5.0 may have to read the files of this cluster.
func (e *Engine) isBelowVersion4() bool {
	return e.config.GetClusterVersion != nil && e.config.GetClusterVersion() < clusterversion.V4
}

// checkFileFormat refuses a file of another cluster that a rollback of this one could not read.
func (e *Engine) checkFileFormat(checked *file) error {
	if !e.isBelowVersion4() {
		return nil
	}
	version, err := checked.reader.GetFormatVersion()
	if version > 3 {
		return fmt.Errorf("the backup has a file of format version %d, but this cluster is at version 3; run `regiondb upgrade finalize`, and repeat the restore: %w", version, ErrInvalid)
	}
	return err
}
