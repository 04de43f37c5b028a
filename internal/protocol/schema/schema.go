package schema

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/keytemplate"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// Attribute is the attribute of a table that holds the JSON of its Definition.
	Attribute = "regiondb.schema"
	// MaxColumnCount is the limit of PostgreSQL.
	MaxColumnCount = 1600
	// MaxDefinitionBytes bounds the value of Attribute.
	MaxDefinitionBytes = 32 << 10
	maxCachedCount     = 256
	// maxCachedBytes bounds the cached encodings. A parsed schema has about ten times as many bytes.
	maxCachedBytes = 16 * MaxDefinitionBytes
)

// ErrChanged refuses a query whose schema is not the table's current one. Clients get its text in a row.ErrInvalid.
var ErrChanged = errors.New("the table's schema has changed since the query was prepared")

// Definition is a schema as a user writes it.
type Definition struct {
	// Key is a template such as {meter_id:10}#{time:unix}.
	Key string `json:"key"`
	// Columns is a list of NAME TYPE [binary] [in FAMILY[:QUALIFIER]], separated by commas.
	Columns string `json:"columns"`
	// Family is that of the columns that name none.
	Family string `json:"family,omitempty"`
	// SkipsOtherKeys leaves out the rows whose keys do not fit. They are otherwise errors.
	SkipsOtherKeys bool `json:"skips_other_keys,omitempty"`
}

// Schema is a parsed Definition. It is immutable, and safe for concurrent use.
type Schema struct {
	Definition Definition
	// Columns are in the order of the definition.
	Columns []Column
	// KeyStart is the literal text before the first of KeyParts.
	KeyStart string
	KeyParts []KeyPart
	encoding string
}

// Column is a part of the key, which is never NULL, or the newest version of a cell, which is NULL if
// it is absent. A row exists if it has any cell, also one that the schema does not describe.
type Column struct {
	Name string
	Type Type
	// KeyIndex is an index in Schema.KeyParts, or -1 for a cell.
	KeyIndex int
	Cell     row.Column
	// IsBinary says that the cell has 8 big-endian bytes instead of text: an integer, an IEEE 754
	// double, or the Unix microseconds of a timestamp.
	IsBinary bool
}

// FindColumn returns the index of the column with exactly that name, or -1.
func (s *Schema) FindColumn(name string) int {
	return slices.IndexFunc(s.Columns, func(column Column) bool { return column.Name == name })
}

// FindKeyTime returns the index of the column of the key's first timestamp, or -1.
func (s *Schema) FindKeyTime() int {
	for _, part := range s.KeyParts {
		if s.Columns[part.Column].Type == TypeTimestamp {
			return part.Column
		}
	}
	return -1
}

// ListKeyColumns returns the columns of the first partCount key parts.
func (s *Schema) ListKeyColumns(partCount int) (columns []int) {
	for _, part := range s.KeyParts[:partCount] {
		columns = append(columns, part.Column)
	}
	return columns
}

// GetEncoding returns the value of Attribute.
func (s *Schema) GetEncoding() string { return s.encoding }

// decoded saves each request of a query from parsing its schema.
var decoded struct {
	sync.Mutex
	schemas      map[string]*Schema
	encodedBytes int
}

// Decode returns the schema of a value of Attribute, or nil if that is empty. A repeated call costs one map lookup.
func Decode(encoding []byte) (*Schema, error) {
	decoded.Lock()
	cached := decoded.schemas[string(encoding)]
	decoded.Unlock()
	if cached != nil || len(encoding) == 0 {
		return cached, nil
	}
	if len(encoding) > MaxDefinitionBytes {
		return nil, fmt.Errorf("schema has %d bytes, expected at most %d: %w", len(encoding), MaxDefinitionBytes, row.ErrInvalid)
	}
	var definition Definition
	if err := json.Unmarshal(encoding, &definition); err != nil {
		return nil, fmt.Errorf("schema %.64q: %w: %w", encoding, err, row.ErrInvalid)
	}
	parsed, err := Parse(definition)
	if err != nil {
		return nil, err
	}
	decoded.Lock()
	defer decoded.Unlock()
	if decoded.encodedBytes += len(encoding); len(decoded.schemas)%maxCachedCount == 0 || decoded.encodedBytes > maxCachedBytes {
		decoded.schemas, decoded.encodedBytes = map[string]*Schema{}, len(encoding)
	}
	decoded.schemas[string(encoding)] = parsed
	return parsed, nil
}

// Parse validates a definition. Its errors are row.ErrInvalid.
func Parse(definition Definition) (*Schema, error) {
	encoding, err := json.Marshal(definition)
	if len(encoding) > MaxDefinitionBytes {
		err = fmt.Errorf("it has %d bytes, expected at most %d", len(encoding), MaxDefinitionBytes)
	}
	s := &Schema{Definition: definition, encoding: string(encoding)}
	for _, step := range []func() error{s.parseColumns, s.parseKey, s.assignCells} {
		if err == nil {
			err = step()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("schema: %w: %w", err, row.ErrInvalid)
	}
	return s, nil
}

// columnPattern captures the name, the type, the encoding, the family, the qualifier and a comma.
var columnPattern = regexp.MustCompile(`(?i)^\s*("(?:[^"]|"")+"|[^\s",]+)\s+(double\s+precision|timestamp\s+with\s+time\s+zone|\w+)(\s+binary)?` +
	`(?:\s+in\s+([^\s",:]+)(?::("(?:[^"]|"")+"|[^\s",]+))?)?\s*(,|$)`)

var typeAliases = map[string]string{"int8": "bigint", "decimal": "numeric", "float8": "double precision", "bool": "boolean", "timestamp with time zone": "timestamptz"}

func unquoteName(name string) string {
	if strings.HasPrefix(name, `"`) {
		return strings.ReplaceAll(name[1:len(name)-1], `""`, `"`)
	}
	return name
}

func (s *Schema) parseColumns() error {
	for rest, hasMore := s.Definition.Columns, true; hasMore; {
		match := columnPattern.FindStringSubmatch(rest)
		if match == nil {
			return fmt.Errorf("the columns have %.64q, expected NAME TYPE [binary] [in FAMILY[:QUALIFIER]], with commas between columns", strings.TrimSpace(rest))
		}
		rest, hasMore = rest[len(match[0]):], match[6] != ""
		typeName := strings.ToLower(strings.Join(strings.Fields(match[2]), " "))
		column := Column{Name: unquoteName(match[1]), KeyIndex: -1, IsBinary: match[3] != "", Cell: row.Column{Family: []byte(match[4]), Qualifier: []byte(unquoteName(match[5]))}}
		column.Type = Type(max(slices.Index(typeNames[:], cmp.Or(typeAliases[typeName], typeName)), 0))
		switch {
		case column.Type == TypeNull:
			return fmt.Errorf("column %q has the type %.64q, expected one of %s", column.Name, typeName, strings.Join(typeNames[1:], ", "))
		case column.IsBinary && column.Type != TypeBigint && column.Type != TypeDouble && column.Type != TypeTimestamp:
			return fmt.Errorf("column %q is a binary %v, but only bigint, double precision and timestamptz can be binary", column.Name, column.Type)
		case s.FindColumn(column.Name) >= 0:
			return fmt.Errorf("column %q is listed twice", column.Name)
		case len(s.Columns) == MaxColumnCount:
			return fmt.Errorf("it has over %d columns", MaxColumnCount)
		}
		s.Columns = append(s.Columns, column)
	}
	return nil
}

func (s *Schema) parseKey() error {
	parts, err := keytemplate.Parse(s.Definition.Key)
	if err != nil {
		return fmt.Errorf("key %q %w", s.Definition.Key, err)
	}
	s.KeyStart = parts[0].Literal
	for index, placeholder := range parts[:len(parts)-1] {
		name, isLast := strings.Join(placeholder.Columns, "+"), index == len(parts)-2
		part := KeyPart{Column: s.FindColumn(name), Width: placeholder.Width, Multiplier: max(placeholder.TimeUnit.Microseconds(), 1), Separator: parts[index+1].Literal}
		if part.Column < 0 {
			return fmt.Errorf("the key has {%s}, which is not among the columns", name)
		}
		column := &s.Columns[part.Column]
		isText := column.Type == TypeText || column.Type == TypeBytea
		switch {
		case column.KeyIndex >= 0:
			return fmt.Errorf("the key has column %q twice", name)
		case column.IsBinary || len(column.Cell.Family) > 0:
			return fmt.Errorf("column %q is in the key, so it can have no encoding or family", name)
		case (column.Type == TypeTimestamp) != (placeholder.TimeUnit > 0):
			return fmt.Errorf("column %q is a %v in the key, expected timestamptz for :unix and :unixms, and only for those", name, column.Type)
		case !isText && column.Type != TypeBigint && column.Type != TypeTimestamp:
			return fmt.Errorf("column %q is a %v in the key, expected bigint, text, bytea or timestamptz", name, column.Type)
		case part.Width == 0 && part.Separator == "" && !isLast:
			return fmt.Errorf("the key has neither a width for {%s} nor a separator after it, so its end is unknown", name)
		}
		column.KeyIndex, part.IsOrdered = index, part.Width > 0 || isText && isLast && part.Separator == ""
		s.KeyParts = append(s.KeyParts, part)
	}
	return nil
}

func (s *Schema) assignCells() error {
	for index := range s.Columns {
		if column := &s.Columns[index]; column.KeyIndex < 0 {
			column.Cell = row.Column{Family: []byte(cmp.Or(string(column.Cell.Family), s.Definition.Family)), Qualifier: []byte(cmp.Or(string(column.Cell.Qualifier), column.Name))}
			if len(column.Cell.Family) == 0 {
				return errors.New("the table has not exactly one family, so name one, as in " + column.Name + " " + column.Type.String() + " in FAMILY")
			}
			if slices.ContainsFunc(s.Columns[:index], func(other Column) bool { return other.KeyIndex < 0 && other.Cell.Compare(column.Cell) == 0 }) {
				return fmt.Errorf("column %q has the cell %s:%s of an earlier column", column.Name, column.Cell.Family, column.Cell.Qualifier)
			}
		}
	}
	return nil
}
