package sql

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/testing/postgrestest"
)

var (
	firstSeed = flag.Uint64("sql.first-seed", 1, "the first seed of the data and the random queries")
	seedCount = flag.Uint64("sql.seed-count", 1, "the number of seeds")
)

// A testCase is a query with PostgreSQL's outcome.
type testCase struct {
	zone, text string
	parameters []string
	isRandom   bool
	expected   outcome
}

var testZones = []string{"UTC", "Europe/Berlin", "America/Sao_Paulo", "Asia/Kathmandu", "Australia/Lord_Howe", "America/Havana"}

// readQueries returns the lines of a file in testdata, without comments.
func readQueries(t testing.TB, name string) []string {
	content, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return slices.DeleteFunc(strings.Split(string(content), "\n"), func(line string) bool { return line == "" || strings.HasPrefix(line, "--") })
}

func queryPostgres(t *testing.T, connection *pgconn.PgConn, text string, parameters ...string) (result outcome) {
	reader := connection.ExecParams(t.Context(), text, mapSlice(parameters, func(parameter string) []byte { return []byte(parameter) }), nil, nil, nil)
	result.columns = mapSlice(reader.FieldDescriptions(), func(field pgconn.FieldDescription) string { return fmt.Sprint(field.Name, ":", field.DataTypeOID) })
	for reader.NextRow() {
		result.rows = append(result.rows, strings.Join(mapSlice(reader.Values(), func(field []byte) string {
			if field == nil {
				return "NULL"
			}
			return string(field)
		}), "|"))
	}
	if _, err := reader.Close(); err != nil {
		failure, isFailure := errors.AsType[*pgconn.PgError](err)
		require.True(t, isFailure, "%v", err)
		return outcome{errorCode: failure.Code, errorMessage: failure.Message}
	}
	return result
}

func loadPostgres(t *testing.T, connection *pgconn.PgConn, tables map[string]*testTable) {
	for name, table := range tables {
		rows := mapSlice(table.listRows(), func(row []schema.Value) string {
			return strings.Join(mapSlice(row, func(field schema.Value) string {
				if field.IsNull() {
					return "NULL"
				}
				return "'" + field.String() + "'"
			}), ",")
		})
		keyNames := mapSlice(table.schema.KeyParts, func(part schema.KeyPart) string { return table.schema.Columns[part.Column].Name })
		_, err := connection.Exec(t.Context(), fmt.Sprintf("DROP TABLE IF EXISTS %[1]s; CREATE TABLE %[1]s (%s, PRIMARY KEY (%s)); INSERT INTO %[1]s VALUES (%[4]s); ANALYZE %[1]s",
			name, strings.ReplaceAll(table.schema.Definition.Columns, " binary", ""), strings.Join(keyNames, ","), strings.Join(rows, "),("))).ReadAll()
		require.NoError(t, err)
	}
}

// collectCases runs the fixed queries, and randomCount random ones, on PostgreSQL.
func collectCases(t *testing.T, connection *pgconn.PgConn, seed uint64, randomCount int) (cases []testCase) {
	for _, line := range readQueries(t, "queries.sql") {
		text, parameters, _ := strings.Cut(line, " -- parameters: ")
		for _, zone := range testZones[:2] {
			cases = append(cases, testCase{zone: zone, text: text, parameters: strings.FieldsFunc(parameters, func(character rune) bool { return character == '|' })})
		}
	}
	generator := newQueryGenerator(seed)
	for range randomCount {
		cases = append(cases, testCase{zone: pickItem(generator.random, testZones...), text: generator.generateQuery(), isRandom: true})
	}
	for index := range cases {
		require.Empty(t, queryPostgres(t, connection, "SET TIME ZONE '"+cases[index].zone+"'").errorCode)
		cases[index].expected = queryPostgres(t, connection, cases[index].text, cases[index].parameters...)
	}
	return cases
}

var parenthesesPattern = regexp.MustCompile(`\([^()]*\)`)

func hasOuterOrder(text string) bool {
	for parenthesesPattern.MatchString(text) {
		text = parenthesesPattern.ReplaceAllString(text, "")
	}
	return strings.Contains(text, "ORDER BY")
}

func checkCases(t *testing.T, session *Session, cases []testCase) {
	checkOutcomes(t, fmt.Sprint("disablesPushdown=", session.disablesPushdown), cases, func(text string, parameters ...string) outcome {
		return runQuery(t.Context(), session, text, parameters...)
	})
}

// checkOutcomes requires PostgreSQL's outcome. A random query may instead be refused, or fail in
// another way where PostgreSQL fails, but most must have rows.
func checkOutcomes(t *testing.T, pathName string, cases []testCase, run func(text string, parameters ...string) outcome) {
	randomCount, nonemptyCount, failureCount := 0, 0, 0
	for _, c := range cases {
		require.Empty(t, run("SET TIME ZONE '"+c.zone+"'").errorCode)
		actual, expected := run(c.text, c.parameters...), c.expected
		if c.isRandom {
			randomCount, nonemptyCount = randomCount+1, nonemptyCount+min(len(actual.rows), 1)
		}
		if !hasOuterOrder(c.text) {
			actual.rows, expected.rows = slices.Sorted(slices.Values(actual.rows)), slices.Sorted(slices.Values(expected.rows))
		}
		isRefused := actual.errorCode == value.FeatureNotSupported
		isOutOfRange := strings.Contains(actual.errorMessage, "expected a year from 1 to 9999")
		if actual.errorCode == expected.errorCode && slices.Equal(actual.columns, expected.columns) && slices.Equal(actual.rows, expected.rows) ||
			isRefused && expected.errorCode != "" ||
			c.isRandom && (isRefused || isOutOfRange || actual.errorCode != "" && actual.errorCode != value.InternalError && expected.errorCode != "") {
			continue
		}
		index := 0
		for index < min(len(actual.rows), len(expected.rows)) && actual.rows[index] == expected.rows[index] {
			index++
		}
		describe := func(o outcome) string {
			return fmt.Sprintf("%s %s %v, %d rows, from row %d: %q", o.errorCode, o.errorMessage, o.columns, len(o.rows), index, o.rows[index:min(index+2, len(o.rows))])
		}
		t.Errorf("zone %s, %s: %s\nexpected: %s\nactual:   %s", c.zone, pathName, c.text, describe(expected), describe(actual))
		failureCount++
		require.Less(t, failureCount, 40)
	}
	require.GreaterOrEqual(t, nonemptyCount, randomCount*2/3)
}

// runSeeds calls run with each seed's tables, which PostgreSQL holds too.
func runSeeds(t *testing.T, randomCount int, run func(t *testing.T, seed uint64, tables map[string]*testTable, cases []testCase)) {
	connection := postgrestest.Start(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			tables := generateTables(seed)
			loadPostgres(t, connection, tables)
			run(t, seed, tables, collectCases(t, connection, seed, randomCount))
		})
	}
}

func TestEvaluatorEqualsPostgres(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2000, func(t *testing.T, _ uint64, tables map[string]*testTable, cases []testCase) {
		checkCases(t, newMemorySession(SessionOptions{}, tables), cases)
	})
}

func TestRegularExpressionsEqualPostgres(t *testing.T) {
	t.Parallel()
	connection, session, random := postgrestest.Start(t), newMemorySession(SessionOptions{}, nil), rand.New(rand.NewPCG(*firstSeed, 5))
	tokens := strings.Fields(`a a b c K k ä 1 0 , - - . ^ $ | ( ) ( ) (?: [ ] [ ] [^ [a-c] [[:alpha:]] [:upper:] [:x:] : = * + ? { } {2} {1,} {0,2} {2,1} {01} \ \d \W \s \S \b \. \\ \- _`)
	matchCount := 0
	for range 3000 * *seedCount {
		pattern := ""
		for range 1 + random.IntN(6) {
			pattern += pickItem(random, tokens...)
		}
		text := "SELECT t " + pickItem(random, "~", "~*") + " $1 FROM unnest(ARRAY['', 'a', 'aab', 'A-c', 'K', '\u212a', 'ä1', 'Ä', '{]}', 'a\nb', '\v', '\\.^', ':,_']) t"
		if actual := runQuery(t.Context(), session, text, pattern); actual.errorCode == "" {
			require.Equal(t, queryPostgres(t, connection, text, pattern), actual, "%s with %s", text, pattern)
			matchCount++
		}
	}
	require.Greater(t, matchCount, 500)
}
