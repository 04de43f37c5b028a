package backup

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
)

var (
	locationDirectories = []string{completeDirectory, runningDirectory, segmentDirectory, backupfile.Directory}
	deletionListPattern = regexp.MustCompile(`^` + deletionListPrefix + `[0-9a-f]{16}$`)
)

// isOwnName reports whether a backup, a follower or a prune can have written an object with name.
func isOwnName(name string) bool {
	finalName := getFinalName(name)
	// The temporary object of a write ends with further digits.
	for finalName != name && !isFinalOwnName(finalName) && strings.TrimRight(finalName, "0123456789") != finalName {
		finalName = finalName[:len(finalName)-1]
	}
	return isFinalOwnName(finalName)
}

func isFinalOwnName(name string) bool {
	hasID := func(prefix string) bool {
		id, isFound := strings.CutPrefix(name, prefix)
		return isFound && idPattern.MatchString(id) && !strings.Contains(id, "/")
	}
	_, _, isCopy := backupfile.ParseCopyName(name)
	parsed, isSegment := parseSegment(objectstore.Object{Name: name})
	return isCopy || isSegment && parsed.formatName() == name || deletionListPattern.MatchString(name) ||
		slices.ContainsFunc([]string{completeDirectory, runningDirectory, stopMarkerPrefix}, hasID)
}

// checkDestination accepts a store that is empty, or has had a backup of the current format.
func checkDestination(ctx context.Context, store objectstore.Store) error {
	entries, err := listObjects(ctx, store, "")
	if err != nil || len(entries) == 0 {
		return err
	}
	var foreign []objectstore.Object
	hasDirectory := false
	for _, directory := range locationDirectories {
		if !slices.ContainsFunc(entries, func(entry objectstore.Object) bool { return entry.Name+"/" == directory }) {
			continue
		}
		objects, err := listObjects(ctx, store, directory)
		if err != nil || slices.ContainsFunc(objects, func(object objectstore.Object) bool { return isOwnName(object.Name) }) {
			return err
		}
		foreign, hasDirectory = append(foreign, objects...), true
	}
	if hasDirectory && len(foreign) == 0 {
		return nil
	}
	return fmt.Errorf("%v contains %q; a backup needs a new or empty directory, or one with backups of release 0.3.0 or later", store, append(foreign, entries...)[0].Name)
}
