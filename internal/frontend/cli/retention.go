package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kobalt-grid/regiondb/client"
)

const (
	day = 24 * time.Hour
	// retentionCheckTimeout bounds the search for a cell that new limits remove.
	retentionCheckTimeout = 10 * time.Second
	// expiryLookahead makes a cell that expires this soon count as removed, so that minutes
	// mistaken for months need confirmation also on a table that was just loaded.
	expiryLookahead = 3 * time.Hour
)

var longUnitPattern = regexp.MustCompile(`\d*\.?\d+[dwy]`)

// longDuration is a flag value that adds the units d, w and y (365 days) to
// those of time.ParseDuration.
type longDuration time.Duration

func (d *longDuration) Set(text string) error {
	parsed, err := time.ParseDuration(longUnitPattern.ReplaceAllStringFunc(text, func(term string) string {
		count, _ := strconv.ParseFloat(term[:len(term)-1], 64)
		unit := map[byte]time.Duration{'d': day, 'w': 7 * day, 'y': 365 * day}[term[len(term)-1]]
		return strconv.FormatFloat(count*unit.Hours(), 'f', -1, 64) + "h"
	}))
	if err != nil || parsed < 0 {
		return errors.New("expected 0 to 292y, in s, m (minutes), h, d, w or y (365 days), such as 90d")
	}
	*d = longDuration(parsed)
	return nil
}

// String spells the unit out, because 13m can be misread as months.
func (d *longDuration) String() string {
	switch duration := time.Duration(*d); {
	case duration == 0:
		return "0"
	case duration%day == 0:
		return english.Plural(int(duration/day), "day", "")
	case duration%time.Hour == 0:
		return english.Plural(int(duration/time.Hour), "hour", "")
	case duration%time.Minute == 0:
		return english.Plural(int(duration/time.Minute), "minute", "")
	default:
		return duration.String()
	}
}

// formatLongDuration returns text that longDuration.Set reads, in years or days if they are whole.
func formatLongDuration(duration time.Duration) string {
	switch {
	case duration%(365*day) == 0:
		return fmt.Sprintf("%dy", duration/(365*day))
	case duration%day == 0:
		return fmt.Sprintf("%dd", duration/day)
	default:
		return duration.String()
	}
}

func (d *longDuration) Type() string { return "duration" }

// describeDroppedCells returns "" only if it found that family has no cell.
func describeDroppedCells(ctx context.Context, table *client.Table, family string) string {
	ctx, cancel := context.WithTimeout(ctx, retentionCheckTimeout)
	defer cancel()
	selection := &client.Selection{Families: [][]byte{[]byte(family)}, KeysOnly: true}
	for row, err := range table.Scan(ctx, client.Range{}, client.ScanOptions{Selection: selection, Limit: 1}) {
		if err != nil {
			return fmt.Sprintf("--drop-family may permanently remove cells of family %q; the search for one did not finish (%v)", family, err)
		}
		return fmt.Sprintf("--drop-family permanently removes the stored cells of family %q, first in row %.64q", family, row.Key)
	}
	return ""
}

// describeRemovedCells says how replacing the limits of current with those of
// next removes stored cells. It returns "" only if it found that none is removed.
func describeRemovedCells(ctx context.Context, cluster *client.Client, table *client.Table, current, next client.Family) string {
	keepsFewer := next.MaxVersions > 0 && (current.MaxVersions == 0 || next.MaxVersions < current.MaxVersions)
	expiresMore := next.TTL > 0 && (current.TTL == 0 || next.TTL < current.TTL || next.MinVersions < current.MinVersions)
	if !keepsFewer && !expiresMore {
		return ""
	}
	// Cells expire by cluster time, which only an admin certificate can read.
	status, _ := cluster.GetStatus(ctx)
	cutoff := cmp.Or(status.Time, time.Now()).Add(expiryLookahead - next.TTL)
	selection := &client.Selection{Families: [][]byte{[]byte(next.Name)}}
	if !keepsFewer && next.MinVersions == 0 { // Version indexes do not matter, so the servers can filter.
		selection.TimeRange.End = max(cutoff.UnixMicro(), 1)
	}
	ctx, cancel := context.WithTimeout(ctx, retentionCheckTimeout)
	defer cancel()
	for row, err := range table.Scan(ctx, client.Range{}, client.ScanOptions{Selection: selection}) {
		if err != nil {
			return fmt.Sprintf("the new limits may permanently remove cells of family %q; the search for one did not finish (%v)", next.Name, err)
		}
		versionIndex := 0
		for index, cell := range row.Cells {
			versionIndex++
			if index == 0 || !bytes.Equal(cell.Qualifier, row.Cells[index-1].Qualifier) {
				versionIndex = 0
			}
			switch {
			case expiresMore && versionIndex >= next.MinVersions && cell.Timestamp < cutoff.UnixMicro():
				return fmt.Sprintf("a TTL of %s permanently expires the stored cells of family %q from before %s, first in row %.64q",
					(*longDuration)(&next.TTL), next.Name, cutoff.UTC().Format(time.RFC3339), row.Key)
			case keepsFewer && versionIndex >= next.MaxVersions:
				return fmt.Sprintf("--max-versions %d permanently removes stored versions of family %q, first in row %.64q", next.MaxVersions, next.Name, row.Key)
			}
		}
	}
	return ""
}
