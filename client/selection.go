package client

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

// Selection chooses the cells that a read returns. A row without a selected cell
// is absent. A nil or zero Selection chooses every cell.
type Selection struct {
	// Families and Columns are united. If both are empty, they match any column.
	Families [][]byte
	Columns  []Column
	// Qualifiers further restricts the columns of every family.
	Qualifiers Range
	TimeRange  TimeRange
	// MaxVersions keeps the newest cells in TimeRange of each column; 0 keeps all.
	MaxVersions uint32
	// KeysOnly returns rows without their cells.
	KeysOnly bool
	// MaxCells keeps the first of a row's remaining cells; 0 keeps all.
	MaxCells uint32
	// OmitValues returns cells with empty values.
	OmitValues bool
}

// HasAllColumns reports whether every column is selected.
func (s *Selection) HasAllColumns() bool {
	converted := convertSelection(s)
	return converted.HasAllColumns()
}

// HasColumn reports whether column is selected.
func (s *Selection) HasColumn(column Column) bool {
	converted := convertSelection(s)
	return converted.HasColumn(row.Column(column))
}

// Validate returns an [ErrInvalid] if a read would refuse the selection for a limit or a rule.
func (s *Selection) Validate() error {
	converted := convertSelection(s)
	return converted.Validate()
}

// convertSelection converts s, which may be nil. The result shares its slices.
func convertSelection(s *Selection) row.Selection {
	if s == nil {
		return row.Selection{}
	}
	return row.Selection{
		Families: s.Families, Columns: castSlice[row.Column](s.Columns), Qualifiers: row.Range(s.Qualifiers), TimeRange: row.TimeRange(s.TimeRange),
		MaxVersions: s.MaxVersions, KeysOnly: s.KeysOnly, MaxCells: s.MaxCells, OmitValues: s.OmitValues,
	}
}
