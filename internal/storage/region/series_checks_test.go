package region_test

import (
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
)

// exactNumber is a value, and the fraction digits of its text.
type exactNumber struct {
	value *big.Rat
	scale int
}

func (n exactNumber) String() string { return n.value.FloatString(n.scale) }

func parseExactNumber(encoding aggregate.Encoding, text []byte) (number exactNumber, isValid bool) {
	switch encoding {
	case aggregate.EncodingNone:
		return exactNumber{value: new(big.Rat)}, true
	case aggregate.EncodingInt64:
		return exactNumber{value: big.NewRat(int64(new(big.Int).SetBytes(text).Uint64()), 1)}, len(text) == 8
	}
	mantissa, exponentText, _ := strings.Cut(strings.ToLower(string(text)), "e")
	_, fraction, _ := strings.Cut(mantissa, ".")
	exponent, _ := strconv.Atoi(exponentText)
	number.scale = max(len(fraction)-exponent, 0)
	number.value, isValid = new(big.Rat).SetString(string(text))
	return number, isValid
}

type exactGroup struct {
	name                 string
	count                int
	sum, lowest, highest exactNumber
}

var keyTimePattern = regexp.MustCompile(`^([^0-9]*)([0-9]{10})((?:[0-9]{3}){0,3})(?:[^0-9]|$)`)

// nameGroup supports zones whose days begin at midnight, and whose hours at those of UTC.
func nameGroup(query aggregate.Query, location *time.Location, key string) (name string, isValid bool) {
	prefix := key[:min(len(key), query.PrefixLength)]
	if query.Period == "" {
		return prefix, true
	}
	match := keyTimePattern.FindStringSubmatch(key[len(prefix):])
	if match == nil {
		return "", false
	}
	seconds, _ := strconv.ParseInt(match[2], 10, 64)
	if query.IsIntervalEnd && strings.Trim(match[3], "0") == "" {
		seconds--
	}
	local := time.Unix(seconds, 0).In(location)
	year, month, day := local.Date()
	start := map[aggregate.Period]time.Time{
		aggregate.PeriodHour: local.Truncate(time.Hour), aggregate.PeriodDay: time.Date(year, month, day, 0, 0, 0, 0, location), aggregate.PeriodMonth: time.Date(year, month, 1, 0, 0, 0, 0, location),
	}[query.Period]
	return fmt.Sprint(prefix, match[1], " ", start.Unix()), true
}

// computeGroups reduces the model's rows up to the first invalid one.
func (c *seriesComparison) computeGroups(query aggregate.Query, keys row.Range, selection *row.Selection) (lines []string, invalidKey string) {
	location, err := time.LoadLocation(query.TimeZone)
	require.NoError(c.t, err)
	var groups []*exactGroup
	for _, reduced := range c.model.Scan(keys, selection) {
		var value []byte
		if !selection.KeysOnly {
			value = reduced.Cells[0].Value
		}
		name, hasName := nameGroup(query, location, reduced.Key)
		number, isNumber := parseExactNumber(query.Encoding, value)
		if !hasName || !isNumber {
			invalidKey = reduced.Key
			break
		}
		if len(groups) == 0 || groups[len(groups)-1].name != name {
			groups = append(groups, &exactGroup{name: name, sum: exactNumber{value: new(big.Rat)}, lowest: number, highest: number})
		}
		group := groups[len(groups)-1]
		group.count, group.sum = group.count+1, exactNumber{group.sum.value.Add(group.sum.value, number.value), max(group.sum.scale, number.scale)}
		if number.value.Cmp(group.lowest.value) < 0 {
			group.lowest = number
		}
		if number.value.Cmp(group.highest.value) > 0 {
			group.highest = number
		}
	}
	for _, group := range groups {
		lines = append(lines, fmt.Sprintf("%q %d %s %s %s", group.name, group.count, group.sum, group.lowest, group.highest))
	}
	return lines, invalidKey
}

func (c *seriesComparison) compareAggregate(keys row.Range) {
	selection, column := c.drawSeriesSelection(), drawElement(c.Rand, c.columns...)
	query := aggregate.Query{PrefixLength: drawElement(c.Rand, 0, 4, c.IntN(26))}
	if column.valueStyle < decimalStyleCount+integerStyleCount && !selection.KeysOnly {
		selection.Families, selection.Columns = nil, []row.Column{column.Column}
		query.Encoding = aggregate.EncodingDecimal + aggregate.Encoding(column.valueStyle/decimalStyleCount)
	}
	if hasKeyTime := c.series.keyStyle <= 3 || c.series.keyStyle == keyStyleCount-1; hasKeyTime && c.drawChance(60) {
		query.PrefixLength, query.IsIntervalEnd = 4, c.drawChance(30)
		query.Period, query.TimeZone = drawElement(c.Rand, aggregate.PeriodHour, aggregate.PeriodDay, aggregate.PeriodMonth), drawElement(c.Rand, "UTC", "Europe/London")
	}
	var reducer *aggregate.Reducer
	var groups []aggregate.Group
	var invalidKey []byte
	c.scanPages(keys, false, selection, func(page *row.PageBuilder) {
		reducer = aggregate.NewReducer(&aggregate.Plan{Query: &query})
		page.ResetWithReducer(nil, reducer)
	}, func(page *row.PageBuilder) {
		encoded, _ := reducer.FinishPage(page.GetBuffer())
		for len(encoded) > 0 && invalidKey == nil {
			var group aggregate.Group
			var err error
			encoded, err = group.Decode(encoded)
			require.NoError(c.t, err)
			if len(groups) > 0 && slices.Equal(groups[len(groups)-1].Prefix, group.Prefix) {
				groups[len(groups)-1].AddGroup(&group)
			} else {
				groups = append(groups, group)
			}
		}
		if invalidKey == nil {
			invalidKey = reducer.InvalidKey
		}
	})
	var lines []string
	for _, group := range groups {
		name := string(group.Prefix)
		if prefix, start, _ := aggregate.CutStartTime(group.Prefix); query.Period != "" {
			name = fmt.Sprint(string(prefix), " ", start.Unix())
		}
		lines = append(lines, fmt.Sprintf("%q %d %s %s %s", name, group.Count, group.Sum, group.Min, group.Max))
	}
	expectedLines, expectedKey := c.computeGroups(query, keys, selection)
	require.Equal(c.t, expectedKey, string(invalidKey), "aggregate %q, query %+v, selection %+v", keys, query, selection)
	require.Equal(c.t, expectedLines, lines, "aggregate %q, query %+v, selection %+v", keys, query, selection)
}

// requireErasure lets the erasure deadline pass, runs the compactions until none is due, and decodes every file.
func (c *seriesComparison) requireErasure() {
	const maxStepCount = 300
	c.flushSeries()
	deadline := c.now
	c.advanceClock(compaction.MaxObsoleteAge.Microseconds() + second)
	c.synchronizeClocks()
	isLive := c.indexModelCells()
	for _, purged := range c.regions {
		var previous *pb.Manifest
		for stepCount := 0; previous != purged.GetManifest(); stepCount++ {
			require.Less(c.t, stepCount, maxStepCount, "the compactions do not end: %v", previous)
			previous = purged.GetManifest()
			require.NoError(c.t, purged.RunDuePlan())
		}
		for _, reference := range previous.Files {
			c.visitStoredCells(reference.File, func(key string, cell row.Cell) {
				family := c.schema.FindFamily(cell.Family)
				isOverdue := family.TtlMicroseconds > 0 && cell.Timestamp+family.TtlMicroseconds < deadline
				if isOverdue && family.MinVersions > 0 {
					isOverdue = !isLive[identifyCell(key, cell)]
				}
				if isOverdue || c.deletedCells[identifyCell(key, cell)] {
					require.Failf(c.t, "obsolete cell on disk", "%#v, expired=%t, in %v of %v", identifyCell(key, cell), isOverdue, reference, previous)
				}
			})
		}
	}
}

func (c *seriesComparison) indexModelCells() map[cellIdentity]bool {
	isLive := map[cellIdentity]bool{}
	for _, stored := range c.model.Scan(row.Range{}, &row.Selection{}) {
		for _, cell := range stored.Cells {
			isLive[identifyCell(stored.Key, cell)] = true
		}
	}
	return isLive
}

// visitStoredCells ignores the bounds of the file's references.
func (c *seriesComparison) visitStoredCells(stored *pb.StoredFile, visit func(key string, cell row.Cell)) {
	reader := sstable.Open(c.fixture.Files.OpenFile(stored), &pb.FileReference{File: stored}, blockcache.New(0))
	defer reader.Close()
	reader.MarkForeign()
	iterator := reader.NewIterator(&merge.Request{Selection: &row.Selection{}, MayBlock: true})
	defer iterator.Close()
	delta, err := iterator.Seek(nil)
	for ; delta != nil; delta, err = iterator.Next() {
		deltas := []row.Delta{*delta}
		if delta.Flags&row.Indirect != 0 {
			deltas, err = iterator.Expand(nil)
			require.NoError(c.t, err)
		}
		for _, part := range deltas {
			for fragment := &part.Row; fragment != nil; {
				var cells row.CellReader
				for cells.Reset(fragment); cells.Next(); {
					visit(string(delta.Key), cells.Cell)
				}
				if fragment = nil; part.Fragments != nil {
					fragment, err = part.Fragments.ReadFragment()
					require.NoError(c.t, err)
				}
			}
		}
	}
	require.NoError(c.t, err)
}
