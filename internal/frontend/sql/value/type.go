package value

import (
	"encoding/hex"
	"errors"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Categories of types, as in pg_type.typcategory.
const (
	ArrayCategory    = 'A'
	BooleanCategory  = 'B'
	DatetimeCategory = 'D'
	NumericCategory  = 'N'
	PseudoCategory   = 'P'
	StringCategory   = 'S'
	TimespanCategory = 'T'
	UserCategory     = 'U'
	UnknownCategory  = 'X'
)

// Type is a SQL type. Types are compared by address.
type Type struct {
	// Name is as in pg_type, such as int8, and SQLName as in messages, such as bigint.
	Name, SQLName string
	OID           uint32
	// Size is pg_type.typlen: the bytes of the binary form, or -1.
	Size     int16
	Category byte
	// IsPreferred breaks ties between the overloads of a function.
	IsPreferred bool
	// Element is set in an array type, and Array in its element type.
	Element, Array *Type
	// Parse and Append convert from and to the text form of a value that is not NULL.
	Parse  func(c *Context, text string) Value
	Append func(c *Context, buffer []byte, v Value) []byte
}

// The built-in types.
var (
	// Unknown is the type of a quoted literal, a NULL or a parameter until its context decides.
	Unknown = &Type{Name: "unknown", SQLName: "unknown", OID: 705, Size: -2, Category: UnknownCategory, Parse: parseText, Append: appendText}

	Boolean = DefineType(1000, Type{Name: "bool", SQLName: "boolean", OID: 16, Size: 1, Category: BooleanCategory, IsPreferred: true, Parse: parseBoolean, Append: appendBoolean})
	Bytea   = DefineType(1001, Type{Name: "bytea", SQLName: "bytea", OID: 17, Size: -1, Category: UserCategory, Parse: parseBytea, Append: appendBytea})
	Name    = DefineType(1003, Type{Name: "name", SQLName: "name", OID: 19, Size: 64, Category: StringCategory, Parse: parseName, Append: appendText})
	Text    = DefineType(1009, Type{Name: "text", SQLName: "text", OID: 25, Size: -1, Category: StringCategory, IsPreferred: true, Parse: parseText, Append: appendText})
	Varchar = DefineType(1015, Type{Name: "varchar", SQLName: "character varying", OID: 1043, Size: -1, Category: StringCategory, Parse: parseText, Append: appendText})

	Int2    = defineIntegerType("int2", "smallint", 21, 1005, 2)
	Int4    = defineIntegerType("int4", "integer", 23, 1007, 4)
	Int8    = defineIntegerType("int8", "bigint", 20, 1016, 8)
	Numeric = DefineType(1231, Type{Name: "numeric", SQLName: "numeric", OID: 1700, Size: -1, Category: NumericCategory, Parse: parseNumeric, Append: appendNumber})
	Float8  = DefineType(1022, Type{Name: "float8", SQLName: "double precision", OID: 701, Size: 8, Category: NumericCategory, IsPreferred: true, Parse: floatBits(64).parseFloat, Append: floatBits(64).appendFloat})
	// Float4 is for parameters and casts. It has no arithmetic of its own, and is held as a double precision.
	Float4 = DefineType(1021, Type{Name: "float4", SQLName: "real", OID: 700, Size: 4, Category: NumericCategory, Parse: floatBits(32).parseFloat, Append: floatBits(32).appendFloat})

	Date         = DefineType(1182, Type{Name: "date", SQLName: "date", OID: 1082, Size: 4, Category: DatetimeCategory, Parse: parseDate, Append: appendDate})
	Time         = DefineType(1183, Type{Name: "time", SQLName: "time without time zone", OID: 1083, Size: 8, Category: DatetimeCategory, Parse: parseTime, Append: appendTime})
	Timestamp    = DefineType(1115, Type{Name: "timestamp", SQLName: "timestamp without time zone", OID: 1114, Size: 8, Category: DatetimeCategory, Parse: parseTimestamp, Append: appendTimestamp})
	Timestamptz  = DefineType(1185, Type{Name: "timestamptz", SQLName: "timestamp with time zone", OID: 1184, Size: 8, Category: DatetimeCategory, IsPreferred: true, Parse: parseTimestamptz, Append: appendTimestamptz})
	IntervalType = DefineType(1187, Type{Name: "interval", SQLName: "interval", OID: 1186, Size: 16, Category: TimespanCategory, IsPreferred: true, Parse: parseInterval, Append: appendInterval})
)

// Types holds every defined type, array types included, by Name. Only DefineType changes it.
var Types = map[string]*Type{}

// DefineType adds a type and its array type. Call it while packages are initialized.
func DefineType(arrayOID uint32, element Type) *Type {
	element.Array = &Type{
		Name: "_" + element.Name, SQLName: element.SQLName + "[]", OID: arrayOID, Size: -1, Category: ArrayCategory,
		Element: &element, Parse: element.parseArray, Append: element.appendArray,
	}
	Types[element.Name], Types[element.Array.Name] = &element, element.Array
	return &element
}

// FindType returns the defined type with that OID, or nil.
func FindType(oid uint32) *Type {
	for _, t := range Types {
		if t.OID == oid {
			return t
		}
	}
	return nil
}

func (t *Type) String() string { return t.SQLName }

// Format returns the text form of v, which is not NULL.
func (t *Type) Format(c *Context, v Value) string { return string(t.Append(c, nil, v)) }

// CheckInteger returns integer if it is in the range of the integer type t.
func (t *Type) CheckInteger(integer int64) Value {
	if shift := 64 - 8*t.Size; integer<<shift>>shift != integer {
		panic(t.NewRangeError())
	}
	return NewInteger(integer)
}

// NewRangeError returns the error for an overflow of t.
func (t *Type) NewRangeError() *Error { return Errorf(NumericValueOutOfRange, "%s out of range", t) }

func newSyntaxError(typeName, text string) *Error {
	return Errorf(InvalidTextRepresentation, "invalid input syntax for type %s: %.100q", typeName, text)
}

const asciiSpaces = " \t\n\r\v\f"

func trimSpace(text string) string { return strings.Trim(text, asciiSpaces) }

func defineIntegerType(name, sqlName string, oid, arrayOID uint32, size int16) *Type {
	return DefineType(arrayOID, Type{
		Name: name, SQLName: sqlName, OID: oid, Size: size, Category: NumericCategory,
		Append: func(_ *Context, buffer []byte, v Value) []byte { return strconv.AppendInt(buffer, v.GetInteger(), 10) },
		Parse: func(_ *Context, text string) Value {
			integer, err := strconv.ParseInt(trimSpace(text), 10, 8*int(size))
			if errors.Is(err, strconv.ErrRange) {
				panic(Errorf(NumericValueOutOfRange, "value %.100q is out of range for type %s", text, sqlName))
			} else if err != nil {
				panic(newSyntaxError(sqlName, text))
			}
			return NewInteger(integer)
		},
	})
}

func parseText(_ *Context, text string) Value {
	if !utf8.ValidString(text) || strings.IndexByte(text, 0) >= 0 {
		panic(Errorf(CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8" in %.100q`, text))
	}
	return NewText(text)
}

func parseName(c *Context, text string) Value {
	text = parseText(c, text).GetText()
	return NewSubstring(strings.ToValidUTF8(text[:min(len(text), 63)], ""), text)
}

func appendText(_ *Context, buffer []byte, v Value) []byte { return append(buffer, v.GetText()...) }

func parseBoolean(_ *Context, text string) Value {
	switch strings.ToLower(trimSpace(text)) {
	case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1":
		return NewBoolean(true)
	case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0":
		return NewBoolean(false)
	}
	panic(newSyntaxError("boolean", text))
}

func appendBoolean(_ *Context, buffer []byte, v Value) []byte {
	return append(buffer, "ft"[v.GetInteger()])
}

func parseBytea(_ *Context, text string) Value {
	if !strings.Contains(text, `\`) {
		return NewText(text)
	}
	digits, isHex := strings.CutPrefix(text, `\x`)
	decoded, err := hex.DecodeString(digits)
	if !isHex || err != nil {
		panic(Unsupportedf(`the bytea %.100q, which is not \x and pairs of hexadecimal digits,`, text))
	}
	return NewText(string(decoded))
}

func appendBytea(_ *Context, buffer []byte, v Value) []byte {
	return hex.AppendEncode(append(buffer, `\x`...), []byte(v.GetText()))
}

// floatBits is the size of a floating-point type.
type floatBits int

func (bits floatBits) parseFloat(_ *Context, text string) Value {
	float, err := strconv.ParseFloat(trimSpace(text), int(bits))
	mantissa, _, _ := strings.Cut(strings.ToLower(text), "e")
	if errors.Is(err, strconv.ErrRange) || err == nil && float == 0 && strings.ContainsAny(mantissa, "123456789") {
		panic(Errorf(NumericValueOutOfRange, "%.100q is out of range for type float%d", text, bits/8))
	} else if err != nil || strings.Contains(text, "_") {
		panic(newSyntaxError("float"+strconv.Itoa(int(bits/8)), text))
	}
	return NewFloat(float)
}

func appendNumber(_ *Context, buffer []byte, v Value) []byte {
	return v.getScalar().AppendDecimal(buffer)
}

// appendFloat differs from strconv where the shortest text lies exactly halfway between two
// floats, as 1e+23 does: PostgreSQL then prints more digits.
func (bits floatBits) appendFloat(_ *Context, buffer []byte, v Value) []byte {
	float := v.GetFloat()
	if bits == 32 && math.Abs(float) == 0x1p-12 { // It is the one tie that strconv rounds to an odd digit.
		return strconv.AppendFloat(buffer, float, 'g', 8, 32)
	} else if bits == 32 && math.Abs(float) < 1<<24 {
		return strconv.AppendFloat(buffer, float, 'g', -1, 32)
	} else if !(math.Abs(float) < 1e40) || bits == 64 && math.Abs(float) < 1<<53 {
		return append(buffer, v.getScalar().String()...)
	}
	for digitCount := 0; ; digitCount++ { // 0 selects the shortest text, which for a power of two need not be the nearest of its length.
		text := strconv.FormatFloat(float, 'e', digitCount-1, int(bits))
		exact, _ := new(big.Rat).SetString(text)
		above, _ := strconv.ParseFloat(new(big.Rat).Add(exact, big.NewRat(1, 100)).FloatString(2), int(bits))
		below, _ := strconv.ParseFloat(exact.Sub(exact, big.NewRat(1, 100)).FloatString(2), int(bits))
		if above == float && below == float {
			return append(buffer, text...)
		}
	}
}

var (
	// arrayElementPattern matches a quoted or a plain element, and the delimiter after it.
	arrayElementPattern = regexp.MustCompile(`(?s)^\s*(?:"((?:[^"\\]|\\.)*)"|([^\s"\\{},](?:[^"\\{},]*[^\s"\\{},])?))\s*([,}])`)
	escapePattern       = regexp.MustCompile(`(?s)\\(.)`)
	arrayEscaper        = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
)

func (t *Type) parseArray(c *Context, text string) Value {
	rest, isOpen := strings.CutPrefix(trimSpace(text), "{")
	if isOpen && trimSpace(rest) == "}" {
		return NewArray(nil)
	}
	var elements []Value
	for byteCount := 0; isOpen; {
		c.CheckCanceled()
		match := arrayElementPattern.FindStringSubmatch(rest)
		if match == nil {
			break
		}
		if strings.EqualFold(match[2], "null") {
			elements = append(elements, Null)
		} else {
			elements = append(elements, t.Parse(c, escapePattern.ReplaceAllString(match[1], "$1")+strings.Clone(match[2])))
		}
		byteCount += CountBytes(elements[len(elements)-1])
		c.RequireMemory(2 * byteCount) // The slice is copied when it grows.
		if rest, isOpen = rest[len(match[0]):], match[3] == ","; !isOpen && rest == "" {
			return NewArray(elements)
		}
	}
	panic(Errorf(InvalidTextRepresentation, "malformed array literal %.100q, expected one dimension such as {1,2}", text))
}

const (
	// maxArrayTextBytes limits the text form of an array.
	maxArrayTextBytes = 64 << 20
	// minChargedTextBytes exceeds the earlier rows of a result that the buffer may hold.
	minChargedTextBytes = 64 << 10
)

func (t *Type) appendArray(c *Context, buffer []byte, v Value) []byte {
	start := len(buffer)
	buffer = append(buffer, '{')
	for index, element := range v.GetElements() {
		if c.CheckCanceled(); index > 0 {
			buffer = append(buffer, ',')
		}
		text := "NULL"
		if !element.IsNull() {
			if text = t.Format(c, element); text == "" || strings.EqualFold(text, "null") || strings.ContainsAny(text, asciiSpaces+`{},"\`) {
				text = `"` + arrayEscaper.Replace(text) + `"`
			}
		}
		if len(buffer)-start+len(text) > maxArrayTextBytes {
			panic(Errorf(ProgramLimitExceeded, "the text of an array exceeds the limit of %d bytes", maxArrayTextBytes))
		}
		if len(buffer)+len(text) > max(cap(buffer), minChargedTextBytes) {
			c.RequireMemory(2 * (len(buffer) + len(text))) // The buffer is copied when it grows.
		}
		buffer = append(buffer, text...)
	}
	return append(buffer, '}')
}
