package bulk

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// modelColumn is a column of a generated schema. A part of the key has no family.
type modelColumn struct{ name, family, qualifier string }

// mappingModel states the manual's rules for a table with the families m and f, and text columns.
type mappingModel struct {
	columns            []modelColumn
	family             string
	allowsOtherColumns bool
}

// listMatches returns the columns that name stands for under the first rule that has any.
func (m *mappingModel) listMatches(name string) []modelColumn {
	for ruleIndex, isMatch := range []func(modelColumn) bool{
		func(column modelColumn) bool { return column.name == name },
		func(column modelColumn) bool { return column.family+":"+column.qualifier == name },
		func(column modelColumn) bool { return column.qualifier == name },
		func(column modelColumn) bool {
			return strings.EqualFold(column.name, name) || strings.EqualFold(column.qualifier, name)
		},
	} {
		matches := slices.DeleteFunc(slices.Clone(m.columns), func(column modelColumn) bool {
			return !isMatch(column) || (ruleIndex != 1 && m.family != "" && column.family != "" && column.family != m.family)
		})
		if len(matches) > 0 {
			return matches
		}
	}
	return nil
}

// buildRow returns the row of a record whose value for header[N] is vN, or "" for a refusal.
func (m *mappingModel) buildRow(header []string) string {
	values, otherNames := map[modelColumn]string{}, []string(nil)
	var cells []string
	for index, name := range header {
		value := fmt.Sprint("v", index)
		switch matches := m.listMatches(name); {
		case len(matches) > 1 || (len(matches) == 1 && values[matches[0]] != ""):
			return ""
		case len(matches) == 1:
			if values[matches[0]] = value; matches[0].family != "" {
				cells = append(cells, matches[0].family+":"+matches[0].qualifier+"="+value)
			}
		case strings.Contains(name, ":"):
			cells = append(cells, name+"="+value)
		case m.family == "":
			return ""
		default:
			cells, otherNames = append(cells, m.family+":"+name+"="+value), append(otherNames, name)
		}
	}
	var keyParts []string
	for _, column := range m.columns {
		if column.family == "" {
			keyParts = append(keyParts, values[column])
		}
	}
	getCellName := func(cell string) string { return cell[:strings.Index(cell, "=")] }
	slices.SortFunc(cells, func(a, b string) int { return cmp.Compare(getCellName(a), getCellName(b)) })
	hasRepeatedCell := len(slices.CompactFunc(slices.Clone(cells), func(a, b string) bool { return getCellName(a) == getCellName(b) })) < len(cells)
	if slices.Contains(keyParts, "") || len(cells) == 0 || hasRepeatedCell || (len(otherNames) > 0 && len(values) < len(m.columns) && !m.allowsOtherColumns) {
		return ""
	}
	return strings.Join(keyParts, "#") + " " + strings.Join(cells, " ")
}

func TestColumnMappingMatchesModel(t *testing.T) {
	names := []string{"id", "meter", "Meter", "meter_", "kwh", "kWh", "kwh-", "kWh-", "k wh", "note"}
	acceptedCount, refusedCount := 0, 0
	checkMapping := func(t *rapid.T) {
		model := mappingModel{family: rapid.SampledFrom([]string{"", "m", "m", "f"}).Draw(t, "family"), allowsOtherColumns: rapid.Bool().Draw(t, "allowsOtherColumns")}
		var placeholders, definitions, header []string
		keyPartCount := rapid.IntRange(1, 2).Draw(t, "keyPartCount")
		for index, name := range rapid.SliceOfNDistinct(rapid.SampledFrom(names), 3, 5, rapid.ID).Draw(t, "columns") {
			column, definition := modelColumn{name: name}, fmt.Sprintf("%q text", name)
			if index < keyPartCount {
				placeholders = append(placeholders, "{"+name+"}")
			} else {
				column.family = rapid.SampledFrom([]string{"m", "m", "f"}).Draw(t, "columnFamily")
				column.qualifier = rapid.OneOf(rapid.Just(name), rapid.SampledFrom(names)).Draw(t, "qualifier")
				definition += fmt.Sprintf(" in %s:%q", column.family, column.qualifier)
			}
			model.columns, definitions = append(model.columns, column), append(definitions, definition)
			if spelling := rapid.SampledFrom([]string{name, name, name, strings.ToUpper(name), ""}).Draw(t, "spelling"); spelling != "" {
				header = append(header, spelling)
			}
		}
		header = append(header, rapid.SliceOfN(rapid.SampledFrom(append([]string{"m:kwh", "f:kwh"}, names...)), 0, 2).Draw(t, "furtherNames")...)
		header = rapid.Permutation(slices.Compact(slices.Sorted(slices.Values(header)))).Draw(t, "header")
		definition := schema.Definition{Key: strings.Join(placeholders, "#"), Columns: strings.Join(definitions, ", "), SkipsOtherKeys: rapid.Bool().Draw(t, "skipsOtherKeys")}
		if _, err := schema.Parse(definition); err != nil || len(header) < 2 {
			return
		}
		var values, members []string
		for index, name := range header {
			values, members = append(values, fmt.Sprint("v", index)), append(members, fmt.Sprintf(`%q:"v%d"`, name, index))
		}
		expected := model.buildRow(header)
		for _, input := range []string{strings.Join(header, ",") + "\n" + strings.Join(values, ","), "{" + strings.Join(members, ",") + "}"} {
			rows, err := parseTypedInput(definition, []string{"m", "f"}, input, ImportOptions{Family: model.family, AllowsOtherColumns: model.allowsOtherColumns})
			require.Equal(t, expected, strings.Join(rows, "|"), "input=%q error=%v", input, err)
			if hasOnlyKey := input[0] == '{' && len(header) == keyPartCount; !hasOnlyKey { // Such a line of JSON is skipped.
				require.Equal(t, expected == "", err != nil, "input=%q", input)
			}
		}
		if expected == "" {
			refusedCount++
		} else {
			acceptedCount++
		}
	}
	for range 10 {
		rapid.Check(t, checkMapping)
	}
	require.Positive(t, min(acceptedCount, refusedCount), "accepted=%d refused=%d", acceptedCount, refusedCount)
}
