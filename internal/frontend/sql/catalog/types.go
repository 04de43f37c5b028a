package catalog

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

var (
	oidType  = value.DefineType(1028, value.Type{Name: "oid", SQLName: "oid", OID: 26, Size: 4, Category: value.NumericCategory, IsPreferred: true, Parse: parseOID, Append: value.Int8.Append})
	charType = value.DefineType(1002, value.Type{Name: "char", SQLName: `"char"`, OID: 18, Size: 1, Category: value.StringCategory, Parse: parseChar, Append: value.Text.Append})
	// jsonType has no values: tools compute it only for sequences and collations.
	jsonType = value.DefineType(199, value.Type{Name: "json", SQLName: "json", OID: 114, Size: -1, Category: value.UserCategory, Parse: refuseInput("json"), Append: value.Text.Append})
	voidType = &value.Type{Name: "void", SQLName: "void", OID: 2278, Size: 4, Category: value.UserCategory, Parse: refuseInput("void"), Append: value.Text.Append}
	// vectorType is an array whose first subscript is 0.
	vectorType = value.DefineType(1006, value.Type{
		Name: "int2vector", SQLName: "int2vector", OID: 22, Size: -1, Category: value.ArrayCategory, Element: value.Int2, Parse: refuseInput("int2vector"),
		Append: func(c *value.Context, buffer []byte, v value.Value) []byte {
			return append(buffer, strings.ReplaceAll(strings.Trim(value.Int2.Array.Format(c, v), "{}"), ",", " ")...)
		},
	})
	// recordType is the result of _pg_expandarray: an element x and its position n.
	recordType = &value.Type{
		Name: "record", SQLName: "record", OID: 2249, Size: -1, Category: value.UserCategory, Parse: refuseInput("record"),
		Append: func(c *value.Context, buffer []byte, v value.Value) []byte {
			return append(buffer, "("+strings.Trim(value.Int4.Array.Format(c, v), "{}")+")"...)
		},
	}

	classType = defineAlias("regclass", 2205, 2210, value.UndefinedTable, listRelationNames)
	_         = defineAlias("regtype", 2206, 2211, value.UndefinedObject, listTypeNames)
	_         = defineAlias("regnamespace", 4089, 4090, "3F000", func(_ *value.Context, emit func(int64, ...string)) {
		for _, namespace := range namespaces {
			emit(namespace.oid, namespace.name)
		}
	})
	_ = defineAlias("regproc", 24, 1008, "42883", func(_ *value.Context, emit func(int64, ...string)) {
		emit(arrayInputOID, "array_in", "pg_catalog.array_in")
	})
)

const arrayInputOID = 750

type namespace struct {
	name string
	oid  int64
}

var namespaces = []namespace{{"pg_catalog", systemSchemaOID}, {"public", publicOID}, {"information_schema", informationOID}}

func refuseInput(typeName string) func(*value.Context, string) value.Value {
	return func(*value.Context, string) value.Value { panic(value.Unsupportedf("a value of type %s", typeName)) }
}

func parseChar(c *value.Context, text string) value.Value {
	value.RefuseIf(len(text) > 1, `a "char" of more than one byte`)
	return value.Text.Parse(c, text)
}

func parseOID(c *value.Context, text string) value.Value {
	return convertToOID(c, []value.Value{value.Int8.Parse(c, text)})
}

func convertToOID(_ *value.Context, a []value.Value) value.Value {
	if a[0].GetInteger() < 0 || a[0].GetInteger() > math.MaxInt32 {
		panic(value.Unsupportedf("an OID outside 0 to %d", math.MaxInt32))
	}
	return a[0]
}

// A nameLister emits each object's OID, the name that is printed, and its other names.
type nameLister func(c *value.Context, emit func(oid int64, names ...string))

func listRelationNames(c *value.Context, emit func(int64, ...string)) {
	for name, oid := range map[string]int64{"pg_type": 1247, "pg_attribute": 1249, "pg_proc": 1255, "pg_class": 1259, "pg_constraint": 2606, "pg_namespace": 2615, "pg_extension": 3079} {
		emit(oid, name, "pg_catalog."+name)
	}
	for _, t := range loadTables(c) {
		for offset, name := range []string{t.name, t.getKeyName()} {
			emit(t.oid+int64(offset), sql.QuoteName(name), "public."+sql.QuoteName(name))
		}
	}
}

func listTypeNames(_ *value.Context, emit func(int64, ...string)) {
	for _, t := range value.Types {
		emit(int64(t.OID), t.SQLName, t.Name, "pg_catalog."+t.Name, cmp.Or(map[string]string{"int4": "int", "numeric": "decimal", "float8": "float"}[t.Name], t.Name))
	}
}

// findOID returns NULL for an unknown name.
func (list nameLister) findOID(c *value.Context, text string) (found value.Value) {
	parts := sql.SplitName(text)
	list(c, func(oid int64, names ...string) {
		if names[0] == text || parts != nil && slices.ContainsFunc(names, func(name string) bool { return slices.Equal(sql.SplitName(name), parts) }) {
			found = value.NewInteger(oid)
		}
	})
	return found
}

// defineAlias defines a type that holds an OID and prints a name.
func defineAlias(name string, oid, arrayOID uint32, undefinedCode string, list nameLister) *value.Type {
	alias := value.DefineType(arrayOID, value.Type{
		Name: name, SQLName: name, OID: oid, Size: 4, Category: value.NumericCategory,
		Parse: func(c *value.Context, text string) value.Value {
			if text != "" && strings.Trim(text, "0123456789") == "" {
				return parseOID(c, text)
			}
			found := list.findOID(c, text)
			if found.IsNull() {
				panic(value.Errorf(undefinedCode, "the %s %.100q does not exist", name, text))
			}
			return found
		},
		Append: func(c *value.Context, buffer []byte, v value.Value) []byte {
			text := cmp.Or(strings.TrimPrefix(strconv.FormatInt(v.GetInteger(), 10), "0"), "-")
			list(c, func(oid int64, names ...string) {
				if oid == v.GetInteger() {
					text = names[0]
				}
			})
			return append(buffer, text...)
		},
	})
	function.DefineCast(alias, oidType, true, function.ReturnArgument)
	function.DefineCast(oidType, alias, true, function.ReturnArgument)
	defineIntegerCasts(alias)
	function.Define("to_"+name, alias, func(c *value.Context, a []value.Value) value.Value {
		found := list.findOID(c, a[0].GetText())
		value.RefuseIf(found.IsNull() && (name == "regproc" || name == "regclass" && FindRelation("", a[0].GetText()) != nil), "to_"+name+" of this system object")
		return found
	}, value.Text)
	return alias
}

func defineIntegerCasts(t *value.Type) {
	for _, integer := range []*value.Type{value.Int2, value.Int4, value.Int8} {
		function.DefineCast(integer, t, true, convertToOID)
	}
	function.DefineCast(t, value.Int4, false, function.ReturnArgument)
	function.DefineCast(t, value.Int8, false, function.ReturnArgument)
}

func init() {
	defineIntegerCasts(oidType)
	function.DefineCast(charType, value.Text, true, function.ReturnArgument)
	function.DefineComparisons(oidType)
	function.DefineExtremes(oidType)
	function.DefineComparisons(oidType.Array)
}
