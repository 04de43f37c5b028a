package bigtable

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// generator writes random requests in text format over a small data domain.
type generator struct {
	*rand.Rand
	// isForEmulator leaves out what bttest lacks or gets wrong. It has no sink and
	// no bitmask, counts a row's cells in random family order and in no defined
	// order after an interleave, and drops labels when it strips values.
	isForEmulator bool
}

func (g generator) chooseOption(options ...string) string { return options[g.IntN(len(options))] }

func (g generator) repeatText(minCount, maxCount int, generate func() string) string {
	var text strings.Builder
	for range minCount + g.IntN(maxCount-minCount+1) {
		text.WriteString(generate() + " ")
	}
	return text.String()
}

func (g generator) generateKey() string {
	return fmt.Sprintf("k%d%s", g.IntN(9), g.chooseOption("", "", `\000`, `\377`))
}
func (g generator) generateFamily() string { return g.chooseOption("a", "b") }
func (g generator) generateQualifier() string {
	return g.chooseOption("", "p", "q", `q\000`, "qr", `\377`)
}
func (g generator) generateValue() string  { return g.chooseOption("", "1", "2", "12", `\n`, `\377`) }
func (g generator) generateTimestamp() int { return 1000 * g.IntN(5) }

func (g generator) generateColumn() string {
	return fmt.Sprintf(`family_name: "%s" column_qualifier: "%s"`, g.generateFamily(), g.generateQualifier())
}

// generateBounds returns the optional bounds of a range of keys, qualifiers or values.
func (g generator) generateBounds(subject string, start, end string) string {
	return g.repeatText(0, 1, func() string {
		return fmt.Sprintf(`start_%s_%s: "%s"`, subject, g.chooseOption("open", "closed"), start)
	}) +
		g.repeatText(0, 1, func() string { return fmt.Sprintf(`end_%s_%s: "%s"`, subject, g.chooseOption("open", "closed"), end) })
}

func (g generator) generateMutations(fieldName string, minCount int) string {
	return g.repeatText(minCount, 6, func() string { return fieldName + " { " + g.generateOperation() + " }" })
}

func (g generator) generateOperation() string {
	switch start := g.generateTimestamp(); g.IntN(40) {
	case 0:
		return "delete_from_row {}"
	case 1:
		return fmt.Sprintf(`delete_from_family { family_name: "%s" }`, g.generateFamily())
	case 2, 3:
		return fmt.Sprintf("delete_from_column { %s }", g.generateColumn())
	case 4, 5, 6:
		return fmt.Sprintf("delete_from_column { %s time_range { start_timestamp_micros: %d end_timestamp_micros: %d } }",
			g.generateColumn(), start, start+1000+g.generateTimestamp())
	default:
		return fmt.Sprintf(`set_cell { %s timestamp_micros: %d value: "%s" }`, g.generateColumn(), start, g.generateValue())
	}
}

func (g generator) generateRead() string {
	keys := g.repeatText(0, 3, func() string { return fmt.Sprintf(`row_keys: "%s"`, g.generateKey()) })
	ranges := g.repeatText(0, 2, func() string {
		start := g.IntN(9)
		return "row_ranges { " + g.generateBounds("key", fmt.Sprint("k", start), fmt.Sprint("k", start+1+g.IntN(9-start))) + " }"
	})
	return fmt.Sprintf("rows { %s %s } rows_limit: %d reversed: %t filter { %s }", keys, ranges, g.IntN(2)*g.IntN(6), g.IntN(2) == 0, g.generateRootFilter())
}

func (g generator) generateRootFilter() string {
	if !g.isForEmulator {
		return g.generateFilter(3, false)
	}
	switch g.IntN(8) {
	case 0:
		return fmt.Sprintf(`chain { filters { family_name_regex_filter: "a" } filters { %s } filters { %s } }`, g.generateCellCount(), g.generateFilter(1, false))
	case 1:
		return fmt.Sprintf(`chain { filters { %s } filters { apply_label_transformer: "x" } }`, g.generateFilter(2, false))
	case 2:
		return g.generateColumnPredicate()
	default:
		return g.generateFilter(3, false)
	}
}

// generateColumnPredicate returns a filter that may have a native condition.
func (g generator) generateColumnPredicate() string {
	return fmt.Sprintf(`chain { filters { family_name_regex_filter: "%s" } filters { column_qualifier_regex_filter: "q" } %s %s }`, g.chooseOption("a", "b", "a|missing"),
		g.chooseOption("", "filters { cells_per_column_limit_filter: 1 }"), g.chooseOption("", `filters { value_regex_filter: "1" }`))
}

func (g generator) generateCellCount() string {
	return fmt.Sprintf("cells_per_row_%s_filter: %d", g.chooseOption("limit", "offset"), 1+g.IntN(4))
}

func (g generator) generateFilter(depth int, isInCondition bool) string {
	generatePart := func(fieldName string, isInCondition bool) func() string {
		return func() string { return fieldName + " { " + g.generateFilter(depth-1, isInCondition) + " }" }
	}
	switch choice := g.IntN(10); {
	case depth == 0 || choice < 4:
		return g.generateLeaf(isInCondition)
	case choice < 7:
		return "chain { " + g.repeatText(2, 4, generatePart("filters", isInCondition)) + " }"
	case choice < 9:
		return "interleave { " + g.repeatText(2, 3, generatePart("filters", isInCondition)) + " }"
	default:
		return "condition { " + generatePart("predicate_filter", true)() +
			g.repeatText(0, 1, generatePart("true_filter", true)) + g.repeatText(0, 1, generatePart("false_filter", true)) + " }"
	}
}

func (g generator) generateLeaf(isInCondition bool) string {
	switch choice := g.IntN(24); {
	case choice < 2:
		return fmt.Sprintf(`row_key_regex_filter: "%s"`, g.chooseOption("k1", "k[2-7].*", `k.\377`, "(k1|k8).?", ".*[0-4]", `k3\\x00`))
	case choice < 5:
		return fmt.Sprintf(`family_name_regex_filter: "%s"`, g.chooseOption("a", "b", "^a$", "a|b", "a|missing", ".", "(?i)B"))
	case choice < 8:
		return fmt.Sprintf(`column_qualifier_regex_filter: "%s"`, g.chooseOption("q", "p|qr", "q.*", "", "q?", `\377`, "[^q]", "p|q.+", "p^q|q"))
	case choice < 11:
		return fmt.Sprintf(`column_range_filter { family_name: "%s" %s }`, g.generateFamily(), g.generateBounds("qualifier", g.generateQualifier(), g.generateQualifier()))
	case choice < 14:
		return fmt.Sprintf("timestamp_range_filter { start_timestamp_micros: %d end_timestamp_micros: %d }", g.generateTimestamp()/2000*1000, g.generateTimestamp())
	case choice < 16:
		return fmt.Sprintf(`value_regex_filter: "%s"`, g.chooseOption("1", "1.*", ".", "(?s).+", "1|2|"))
	case choice < 17:
		return fmt.Sprintf("value_range_filter { %s }", g.generateBounds("value", g.generateValue(), g.generateValue()))
	case choice < 20:
		return fmt.Sprint("cells_per_column_limit_filter: ", 1+g.IntN(2))
	case g.isForEmulator:
		// Copies of a cell have no defined order, so no copy may lose its value.
		return g.chooseOption("pass_all_filter: true", "pass_all_filter: true", "block_all_filter: true")
	case choice < 21 && !isInCondition:
		return "sink: true"
	default:
		return g.chooseOption(g.generateCellCount(), g.generateCellCount(), "strip_value_transformer: true", "pass_all_filter: true",
			"block_all_filter: true", `apply_label_transformer: "x"`, `value_bitmask_filter { mask: "0" }`)
	}
}
