// Command sql times queries on the systems that the script compare has started, and checks that their results are equal.
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A system runs a query for a meter. It returns the rows as CSV lines, and the time that a caller waits for them.
type system func(query string, meter int) (rows []string, duration time.Duration)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// areFieldsEqual allows for DuckDB, whose averages are floating-point numbers.
func areFieldsEqual(a, b string) bool {
	first, firstError := strconv.ParseFloat(a, 64)
	second, secondError := strconv.ParseFloat(b, 64)
	return a == b || firstError == nil && secondError == nil && math.Abs(first-second) <= 1e-13*math.Abs(first)
}

func checkRows(name, query string, rows, expectedRows []string) {
	if slices.Sort(rows); len(rows) != len(expectedRows) {
		log.Fatalf("%s returned %d rows, expected %d: %s", name, len(rows), len(expectedRows), query)
	}
	for index, row := range rows {
		if row != expectedRows[index] && (name != "duckdb" || !slices.EqualFunc(strings.Split(row, ","), strings.Split(expectedRows[index], ","), areFieldsEqual)) {
			log.Fatalf("%s returned %q, expected %q: %s", name, row, expectedRows[index], query)
		}
	}
}

func main() {
	systemNames := flag.String("systems", "", "comma-separated; the first supplies the expected results")
	meterCount := flag.Int("meters", 0, "the meters in the data")
	queryPath := flag.String("queries", "", "the file of queries")
	pattern := flag.String("run", "", "a regular expression for the names of the queries")
	roundCount := flag.Int("rounds", 5, "timed rounds, in each of which the systems take turns; a query of one meter has 40 times as many")
	flag.Parse()
	text, err := os.ReadFile(*queryPath)
	exitOnError(err)
	names := strings.Split(*systemNames, ",")
	var systems []system
	for _, name := range names {
		systems = append(systems, openSystem(name))
	}
	fmt.Printf("| Median (range), ms | %s |\n|%s\n", strings.Join(names, " | "), strings.Repeat(" --- |", len(names)+1))
	for line := range strings.Lines(string(text)) {
		query, title, isQuery := strings.Cut(strings.TrimSpace(line), "; -- ")
		if !isQuery || !regexp.MustCompile(*pattern).MatchString(title) {
			continue
		}
		timedCount := *roundCount
		if strings.Contains(query, "$1") {
			timedCount *= 40
		}
		durations := make([][]float64, len(systems))
		for round := -2; round < timedCount; round++ { // A block enters regiondb's cache at its second miss.
			var expectedRows []string
			meter := rand.IntN(*meterCount)
			for index, run := range systems {
				if round == -2 && (names[index] == "postgres" || names[index] == "duckdb") {
					continue
				}
				rows, duration := run(query, meter)
				if index == 0 {
					expectedRows = slices.Sorted(slices.Values(rows))
				}
				if duration == 0 {
					continue
				}
				if checkRows(names[index], query, rows, expectedRows); round >= 0 {
					durations[index] = append(durations[index], 1000*duration.Seconds())
				}
			}
		}
		fmt.Print("| ", title, " |")
		for _, times := range durations {
			if slices.Sort(times); len(times) > 0 {
				digitCount := min(max(1-int(math.Floor(math.Log10(times[0]))), 0), 2)
				fmt.Printf(" %.*f (%.*f–%.*f)", digitCount, times[len(times)/2], digitCount, times[0], digitCount, times[len(times)-1])
			}
			fmt.Print(" |")
		}
		fmt.Println()
	}
}
