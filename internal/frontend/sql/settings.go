package sql

import (
	"fmt"
	"maps"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// A setting is a configuration parameter.
type setting struct {
	name, initial string
	// accepted matches the values of SET that leave it at initial, or, if isVariable, replace it.
	accepted   string
	isVariable bool
}

var knownSettings = func() map[string]setting {
	known := map[string]setting{}
	for _, s := range []setting{
		{"TimeZone", "UTC", ".*", true},
		{"statement_timeout", "0", `(?-i:0|[1-9]\d{0,8}(ms)?|[1-9]\d{0,5}s|[1-9]\d{0,3}min|[1-9]\d?h)`, true},
		{"application_name", "", "(?s:.*)", true},
		{"extra_float_digits", "1", "[123]", true},
		{"client_min_messages", "notice", "debug[1-5]|log|notice|warning|error", true},
		{"search_path", `"$user", public`, `(?-i:("?\$user"?, ?)?"?public"?)`, true},
		{"jit", "off", "off|false", false},
		{"lock_timeout", "0", "0", false},
		{"idle_in_transaction_session_timeout", "0", "0", false},
		{"DateStyle", "ISO, MDY", "iso(, ?mdy)?", false},
		{"IntervalStyle", "postgres", "postgres", false},
		{"bytea_output", "hex", "hex", false},
		{"client_encoding", "UTF8", ".*", true},
		{"standard_conforming_strings", "on", "on|true", false},
		{"transaction_isolation", "read committed", "read (un)?committed", false},
		{"default_transaction_isolation", "read committed", "read (un)?committed", false},
		{"transaction_read_only", "on", "on|off|true|false", false},
		{"default_transaction_read_only", "on", "on|off|true|false", false},
		{"transaction_deferrable", "off", "on|off|true|false", false},
		{name: "default_table_access_method", initial: "heap"},
		{name: "max_index_keys", initial: "32"},
		{name: "server_encoding", initial: "UTF8"},
		{name: "server_version", initial: "15.0"},
		{name: "server_version_num", initial: "150000"},
		{name: "integer_datetimes", initial: "on"},
		{name: "is_superuser", initial: "off"},
		{name: "max_identifier_length", initial: "63"},
	} {
		known[strings.ToLower(s.name)] = s
	}
	return known
}()

// settings is immutable, so that a transaction can keep earlier versions.
type settings struct {
	// values has what SET assigned, by lower-case name.
	values   map[string]string
	location *time.Location
	encoding *value.Encoding
	timeout  time.Duration
}

func (s settings) getValue(name string) (_ string, exists bool) {
	if assigned, isAssigned := s.values[strings.ToLower(name)]; isAssigned {
		return assigned, true
	}
	known, exists := knownSettings[strings.ToLower(name)]
	return known.initial, exists
}

func findSetting(name string) setting {
	known, exists := knownSettings[strings.ToLower(name)]
	refuseIf(!exists, fmt.Sprintf("configuration parameter %.64q", name))
	return known
}

// assignValue returns a copy of s in which name has the value text.
func (s settings) assignValue(name, text string) settings {
	known := findSetting(name)
	if text != known.initial && (known.accepted == "" || !regexp.MustCompile("^(?i:"+known.accepted+")$").MatchString(text)) {
		panic(value.Unsupportedf("setting %s to %.100q", known.name, text))
	}
	switch known.name {
	case "TimeZone":
		s.location, text = parseSessionZone(text)
	case "client_encoding":
		s.encoding, text = parseEncoding(text)
	case "application_name":
		text = cleanApplicationName(text)
	case "statement_timeout":
		if text[len(text)-1] <= '9' {
			text += "ms"
		}
		s.timeout, _ = time.ParseDuration(strings.TrimSuffix(text, "in"))
		text = formatTimeout(s.timeout)
	case "search_path":
		text = strings.NewReplacer(`"$user"`, `"$user"`, `$user`, `"$user"`).Replace(text)
	}
	if known.isVariable {
		assigned := map[string]string{}
		maps.Copy(assigned, s.values)
		assigned[strings.ToLower(name)], s.values = text, assigned
	}
	return s
}

// parseEncoding also returns the name for SHOW. asyncpg quotes the name.
func parseEncoding(text string) (*value.Encoding, string) {
	name := strings.ToUpper(strings.NewReplacer("'", "", "-", "", "_", "").Replace(text))
	if name == "UTF8" || name == "UNICODE" {
		return nil, "UTF8"
	}
	refuseIf(value.Encodings[name] == nil, fmt.Sprintf("client_encoding %.100q, instead of UTF8,", text))
	return value.Encodings[name], name
}

// cleanApplicationName truncates text like a name, and replaces each byte outside printable ASCII, as PostgreSQL 15 does.
func cleanApplicationName(text string) string {
	length := min(len(text), maxNameBytes)
	for length > 0 && length < len(text) && !utf8.RuneStart(text[length]) {
		length--
	}
	name := []byte(text[:length])
	for index, code := range name {
		if code < ' ' || code > '~' {
			name[index] = '?'
		}
	}
	return string(name)
}

func formatTimeout(timeout time.Duration) string {
	for index, unit := range []time.Duration{24 * time.Hour, time.Hour, time.Minute, time.Second, time.Millisecond} {
		if timeout > 0 && timeout%unit == 0 {
			return fmt.Sprint(int64(timeout/unit), []string{"d", "h", "min", "s", "ms"}[index])
		}
	}
	return "0"
}

// parseSessionZone also accepts a number of hours east of Greenwich, and returns the zone's name for SHOW.
func parseSessionZone(text string) (*time.Location, string) {
	if hours, err := strconv.Atoi(text); err == nil {
		text = strings.Replace(fmt.Sprintf("<%+03d>%+03d", hours, -hours), ">+00", ">-00", 1)
	}
	refuseIf(text == "Z" || text == "z", `time zone "Z"`)
	location := value.FindSessionLocation(text)
	if location.String() != text {
		text = strings.ToUpper(text)
	}
	return location, text
}

// getSettingText returns the text of the values of SET or of a transaction mode.
func getSettingText(arguments ...ast.Node) string {
	return strings.Join(mapSlice(arguments, func(argument ast.Node) string {
		switch argument := argument.(type) {
		case *ast.String:
			return argument.SVal
		case *ast.A_Const:
			return getSettingText(argument.Val)
		case *ast.Boolean:
			return strconv.FormatBool(argument.BoolVal)
		}
		refuseIf(getNumberText(argument) == "", "this value of SET")
		return getNumberText(argument)
	}), ", ")
}

// checkTransactionModes refuses an isolation level above READ COMMITTED, because a query reads no snapshot.
func checkTransactionModes(modes *ast.NodeList) {
	for _, mode := range getItems(modes) {
		settings{}.assignValue(mode.(*ast.DefElem).Defname, getSettingText(mode.(*ast.DefElem).Arg))
	}
}

func (s *Session) executeSet(tree *ast.VariableSetStmt) {
	assign := func(current settings) settings {
		switch tree.Kind {
		case ast.VAR_SET_MULTI:
			refuseIf(strings.Contains(tree.Name, "SNAPSHOT"), "SET TRANSACTION SNAPSHOT")
			checkTransactionModes(tree.Args)
			return current
		case ast.VAR_RESET_ALL:
			return s.defaults
		case ast.VAR_SET_VALUE:
			return current.assignValue(tree.Name, getSettingText(getItems(tree.Args)...))
		}
		refuseIf(tree.Kind == ast.VAR_SET_CURRENT, "SET FROM CURRENT")
		initial, _ := s.defaults.getValue(tree.Name)
		return current.assignValue(tree.Name, initial)
	}
	if assigned := assign(s.current); !tree.IsLocal {
		s.current, s.afterCommit = assigned, assign(s.afterCommit)
	} else {
		s.current = assigned
	}
}
