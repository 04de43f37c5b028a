package region

import "github.com/kobalt-grid/regiondb/internal/storage/merge"

// UseStoredOrder makes reads use a merge.StoredOrder until the files change. No other
// call of the region may be in progress.
func (r *Region) UseStoredOrder() (*merge.StoredOrder, error) {
	set := r.sources.Load()
	order, err := merge.BuildStoredOrder(set.fileSources, merge.Retention{Schema: set.schema})
	if err == nil {
		set.fileSources, set.tailCount = []merge.Source{order}, 0
	}
	return order, err
}
