package catalog

import (
	"fmt"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// defineFunction takes an implementation that returns what a row may hold.
func defineFunction(names string, result *value.Type, call func(c *value.Context, a []value.Value) any, parameters ...*value.Type) {
	function.Define(names, result, func(c *value.Context, a []value.Value) value.Value { return convertField(call(c, a)) }, parameters...)
}

func defineConstant(names string, result *value.Type, constant any, parameters ...*value.Type) {
	defineFunction(names, result, func(*value.Context, []value.Value) any { return constant }, parameters...)
}

func newTextArray(texts ...string) value.Value {
	elements := make([]value.Value, len(texts))
	for index, text := range texts {
		elements[index] = value.NewText(text)
	}
	return value.NewArray(elements)
}

func init() {
	defineSessionFunctions()
	defineObjectFunctions()
	defineNameFunctions()
	defineArrayFunctions()
}

func defineSessionFunctions() {
	defineConstant("version", value.Text, "PostgreSQL 15.0 (regiondb)")
	defineConstant("current_schema", value.Name, "public")
	defineConstant("pg_advisory_unlock_all", voidType, "")
	defineConstant("pg_is_in_recovery", value.Boolean, false)
	defineFunction("current_user current_role session_user user", value.Name, func(c *value.Context, _ []value.Value) any { return getCatalog(c).UserName })
	defineFunction("current_database current_catalog", value.Name, func(c *value.Context, _ []value.Value) any { return getCatalog(c).DatabaseName })
	defineFunction("current_schemas", value.Name.Array, func(_ *value.Context, a []value.Value) any {
		return newTextArray([]string{"pg_catalog", "public"}[1-a[0].GetInteger():]...)
	}, value.Boolean)
	defineFunction("pg_encoding_to_char", value.Name, func(_ *value.Context, a []value.Value) any { return map[int64]string{6: "UTF8"}[a[0].GetInteger()] }, value.Int4)
}

func defineObjectFunctions() {
	defineConstant("pg_get_userbyid", value.Name, ownerName, oidType)
	defineConstant("pg_table_is_visible pg_type_is_visible pg_collation_is_visible pg_function_is_visible", value.Boolean, true, oidType)
	defineConstant("pg_is_other_temp_schema", value.Boolean, false, oidType)
	defineConstant("pg_relation_is_publishable", value.Boolean, false, classType)
	// There are no defaults, sequences, statistics or comments, and the catalog knows no sizes.
	defineConstant("pg_get_expr", value.Text, nil, value.Text, oidType)
	defineConstant("pg_get_expr", value.Text, nil, value.Text, oidType, value.Boolean)
	defineConstant("pg_get_serial_sequence", value.Text, nil, value.Text, value.Text)
	defineConstant("pg_get_statisticsobjdef_columns pg_get_viewdef obj_description", value.Text, nil, oidType)
	defineConstant("obj_description shobj_description", value.Text, nil, oidType, value.Name)
	defineConstant("col_description", value.Text, nil, oidType, value.Int4)
	defineConstant("pg_table_size", value.Int8, nil, classType)
	refuseCall := func(*value.Context, []value.Value) value.Value {
		panic(value.Unsupportedf("json_build_object or pg_size_pretty"))
	}
	function.Define("pg_size_pretty", value.Text, refuseCall, value.Int8)
	function.Register(function.Function{Name: "json_build_object", Parameters: []*value.Type{function.AnyFormatted}, IsVariadic: true, AcceptsNulls: true, Result: jsonType, Call: refuseCall})

	function.Register(function.Function{Name: "format_type", Parameters: []*value.Type{oidType, value.Int4}, AcceptsNulls: true, Result: value.Text,
		Call: func(_ *value.Context, a []value.Value) value.Value {
			t := value.FindType(uint32(a[0].GetInteger()))
			if a[0].IsNull() {
				return value.Null
			} else if t == nil || a[1].GetInteger() > 0 {
				panic(value.Unsupportedf("format_type of the OID %d with the modifier %d", a[0].GetInteger(), a[1].GetInteger()))
			}
			return value.NewText(t.SQLName)
		}})
	describeConstraint := func(c *value.Context, a []value.Value) any {
		if t := findTable(c, a[0].GetInteger()-constraintOffset); t != nil {
			return "PRIMARY KEY (" + strings.Join(t.listKeyNames(), ", ") + ")"
		}
		return nil
	}
	defineFunction("pg_get_constraintdef", value.Text, describeConstraint, oidType)
	defineFunction("pg_get_constraintdef", value.Text, describeConstraint, oidType, value.Boolean)
	defineFunction("pg_get_indexdef", value.Text, describeIndex, oidType)
	defineFunction("pg_get_indexdef", value.Text, describeIndex, oidType, value.Int4, value.Boolean)
}

// describeIndex takes an OID, and optionally the position of one column or 0, and whether to omit the schema.
func describeIndex(c *value.Context, a []value.Value) any {
	t, prefix := findTable(c, a[0].GetInteger()-indexOffset), "public."
	switch {
	case t == nil:
		return nil
	case len(a) > 1 && a[1].GetInteger() > 0 && a[1].GetInteger() <= int64(len(t.KeyParts)):
		return t.listKeyNames()[a[1].GetInteger()-1]
	case len(a) > 1 && a[1].GetInteger() != 0:
		return ""
	case len(a) > 1 && a[2].IsTrue():
		prefix = ""
	}
	return fmt.Sprintf("CREATE UNIQUE INDEX %s ON %s USING btree (%s)", sql.QuoteName(t.getKeyName()), prefix+sql.QuoteName(t.name), strings.Join(t.listKeyNames(), ", "))
}

func defineNameFunctions() {
	defineFunction("quote_ident", value.Text, func(_ *value.Context, a []value.Value) any { return sql.QuoteName(a[0].GetText()) }, value.Text)
	defineFunction("parse_ident", value.Text.Array, func(_ *value.Context, a []value.Value) any {
		parts := sql.SplitName(a[0].GetText())
		if parts == nil {
			panic(value.Errorf(value.InvalidParameterValue, "string is not a valid identifier: %.100q", a[0].GetText()))
		}
		return newTextArray(parts...)
	}, value.Text)
	function.Register(function.Function{Name: "pg_get_keywords", OutputName: "word", Result: value.Text, Generate: func(_ *value.Context, _ []value.Value, emit func(value.Value) bool) {
		for _, word := range sql.ListKeywords() {
			if !emit(value.NewText(word)) {
				return
			}
		}
	}})
}

// defineArrayFunctions defines what applies an int2vector's first subscript, and the records of an array.
func defineArrayFunctions() {
	function.DefineBounds(vectorType, value.Int2, 0)
	function.Register(function.Function{Name: "_pg_expandarray", Parameters: []*value.Type{value.Int2.Array}, Result: recordType,
		Generate: func(_ *value.Context, a []value.Value, emit func(value.Value) bool) {
			for index, element := range a[0].GetElements() {
				if !emit(value.NewArray([]value.Value{element, value.NewInteger(int64(index + 1))})) {
					return
				}
			}
		}})
	defineFunction(function.FieldPrefix+"x", value.Int2, func(_ *value.Context, a []value.Value) any { return a[0].GetElements()[0] }, recordType)
	defineFunction(function.FieldPrefix+"n", value.Int4, func(_ *value.Context, a []value.Value) any { return a[0].GetElements()[1] }, recordType)
}
