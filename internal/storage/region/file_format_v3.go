package region

import "github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"

// isBelowVersion4 reports whether release 0.5.0 may have to read the files of this cluster.
func (e *Engine) isBelowVersion4() bool {
	return e.config.GetClusterVersion != nil && e.config.GetClusterVersion() < clusterversion.V4
}
