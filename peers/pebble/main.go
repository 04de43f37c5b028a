// Command pebble compares the read path of a region with Pebble, on one thread,
// with the same rows in the same files and every block cached.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"runtime"
	"runtime/pprof"
	"slices"
	"time"
)

// store is an engine under test. A read returns the number of rows and leaves
// them, encoded for a reply, in a buffer that listValues decodes.
type store interface {
	// putRow writes columns of the reading values, which has columnCount of them.
	putRow(key, values []byte, firstColumn, columnCount int)
	putCell(key, qualifier []byte, timestamp int64, value []byte)
	deleteRow(key []byte)
	flushMemtable()

	// getRow and scanRows read the first columnCount columns of readings.
	getRow(key []byte, columnCount int) int
	scanRows(start, end []byte, reverse bool, rowCount, columnCount int) int
	// getCells reads the newest version of the qualifiers [start, end) of putCell.
	getCells(key, start, end []byte) int
	// listValues returns each row of the last read as its key and its values.
	listValues() []string

	getStoredBytes() int64
	close()
}

type options struct {
	operations *regexp.Regexp
	duration   time.Duration
	roundCount int
	hasPebble  bool
	cacheMiB   float64
	profile    string
}

func main() {
	var settings options
	datasetPattern := flag.String("datasets", "", "regular expression that selects datasets")
	operationPattern := flag.String("operations", "", "regular expression that selects operations")
	flag.DurationVar(&settings.duration, "duration", 200*time.Millisecond, "length of one timed round")
	flag.IntVar(&settings.roundCount, "rounds", 5, "timed rounds per engine, alternating")
	flag.BoolVar(&settings.hasPebble, "pebble", true, "also run Pebble, and compare every kind of answer with it")
	flag.Float64Var(&settings.cacheMiB, "cache-mib", 0, "if not zero, flush the region and reopen it in an engine with this much memory")
	flag.StringVar(&settings.profile, "cpuprofile", "", "profile of the last selected operation")
	flag.Parse()
	selectedDatasets, datasetErr := regexp.Compile(*datasetPattern)
	selectedOperations, operationErr := regexp.Compile(*operationPattern)
	checkError(errors.Join(datasetErr, operationErr))
	settings.operations = selectedOperations

	fmt.Println("| dataset | operation | regiondb, ns | Pebble, ns | ratio |\n| --- | --- | --- | --- | --- |")
	for _, candidate := range listDatasets() {
		if selectedDatasets.MatchString(candidate.name) {
			runDataset(candidate, settings)
		}
	}
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func runDataset(data dataset, settings options) {
	ownStore := newRegionStore()
	stores := []store{ownStore}
	if settings.hasPebble {
		stores = append(stores, newPebbleStore())
	}
	storedBytes := make([][]float64, len(stores))
	for index, target := range stores {
		defer target.close()
		data.load(target)
		storedBytes[index] = []float64{float64(target.getStoredBytes()) / 1024}
	}
	if settings.cacheMiB > 0 {
		ownStore.reopenRegion(int64(settings.cacheMiB * (1 << 20)))
	}
	printResult(data.name, "stored KiB", storedBytes)
	for _, timed := range data.operations {
		if settings.operations.MatchString(timed.name) {
			printResult(data.name, timed.name, timeOperation(timed, stores, settings))
		}
	}
}

// timeOperation returns the nanoseconds per unit of each store in each round.
func timeOperation(timed operation, stores []store, settings options) [][]float64 {
	const comparisonCount = 50
	for _, target := range stores {
		target.scanRows(nil, nil, false, 0, 0)
	}
	for seed := range uint64(comparisonCount) {
		var answers [][]string
		for _, target := range stores {
			timed.run(target, newKeyGenerator(seed))
			answers = append(answers, target.listValues())
		}
		if !slices.Equal(answers[0], answers[len(answers)-1]) {
			log.Fatalf("operation %q, seed %d: the engines' answers differ", timed.name, seed)
		}
	}
	runtime.GC()
	if settings.profile != "" {
		output, err := os.Create(settings.profile)
		checkError(err)
		defer output.Close()
		checkError(pprof.StartCPUProfile(output))
		defer pprof.StopCPUProfile()
	}
	results := make([][]float64, len(stores))
	// Round 0 warms the caches.
	for round := range settings.roundCount + 1 {
		for index, target := range stores {
			keys, unitCount, start := newKeyGenerator(uint64(round)), 0, time.Now()
			for time.Since(start) < settings.duration {
				for endCount := unitCount + 32; unitCount < endCount; {
					unitCount += timed.run(target, keys)
				}
			}
			if round > 0 {
				results[index] = append(results[index], float64(time.Since(start))/float64(unitCount))
			}
		}
	}
	return results
}

// printResult prints the median and the range of each store's results.
func printResult(datasetName, operationName string, results [][]float64) {
	fmt.Printf("| %s | %s |", datasetName, operationName)
	var medians []float64
	for _, values := range results {
		slices.Sort(values)
		medians = append(medians, values[len(values)/2])
		fmt.Printf(" %.1f", values[len(values)/2])
		if len(values) > 1 {
			fmt.Printf(" (%.0f-%.0f)", values[0], values[len(values)-1])
		}
		fmt.Print(" |")
	}
	if len(medians) > 1 {
		fmt.Printf(" %.2f |", medians[1]/medians[0])
	}
	fmt.Println()
}
