package bulk

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/kobalt-grid/regiondb/client"
)

// totalsLabelPattern matches only texts that begin with G, S or T, which isTotalsLabel tests first.
var totalsLabelPattern = regexp.MustCompile(`^(?i:(grand |sub-?)?totals?|sum|(gesamt)?summe|gesamt|totaal|totale|total général) ?:?$`)

// errSkippedTotals ends the reading of a line that PolicySkip omits.
var errSkippedTotals = errors.New("the line holds totals")

func isTotalsLabel(text string) bool {
	return text != "" && strings.Contains("TtSsGg", text[:1]) && totalsLabelPattern.MatchString(text)
}

// checkTotalsLabel applies ImportOptions.OnTotals to the line that has label, unless that is empty.
func (m *recordMapper) checkTotalsLabel(label string, line int) error {
	switch {
	case label == "" || m.options.OnTotals == PolicyImport:
		return nil
	case m.options.OnTotals == PolicySkip:
		m.reportWarning(fmt.Sprintf("line %d begins with %q, and is not imported", line, label))
		return errSkippedTotals
	default:
		return fmt.Errorf("begins with %q, so it may hold totals; pass --on-totals %s, or --on-totals %s if it is a row", label, PolicySkip, PolicyImport)
	}
}

// buildUnorderedRow is buildRow for JSON and Parquet, whose fields have no fixed order. Any field of the key can label totals.
func (m *recordMapper) buildUnorderedRow(fields []field, line int) (client.Row, error) {
	for _, index := range m.keyIndexes {
		if index >= len(fields) { // It is a partition column.
			continue
		}
		if label := strings.TrimSpace(fields[index].text); isTotalsLabel(label) {
			if err := m.checkTotalsLabel(label, line); err != nil {
				return client.Row{}, err
			}
		}
	}
	return m.buildRow(fields, line)
}
