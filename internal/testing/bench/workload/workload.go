// Package workload reads and validates workload files. workloads/README.md
// specifies the format.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"
)

// OperationTimeout bounds one operation, not counting its row delays.
const OperationTimeout = 30 * time.Second

// Workload is the content of a workload file.
type Workload struct {
	Name            string      `json:"name"`
	Description     string      `json:"description"`
	Seed            int64       `json:"seed"`
	Cluster         Cluster     `json:"cluster"`
	Data            Data        `json:"data"`
	Backlog         *Backlog    `json:"backlog"`
	Aging           *Aging      `json:"aging"`
	Clients         int         `json:"clients"`
	WarmupSeconds   Seconds     `json:"warmup_seconds"`
	DurationSeconds Seconds     `json:"duration_seconds"`
	Operations      []Operation `json:"operations"`
	Faults          []Fault     `json:"faults"`
}

// Seconds is a duration as a workload file states it.
type Seconds float64

// ToDuration converts the value to a time.Duration.
func (s Seconds) ToDuration() time.Duration {
	return time.Duration(float64(s) * float64(time.Second))
}

// Cluster is the topology under test.
type Cluster struct {
	Servers            int `json:"servers"`
	Coordinators       int `json:"coordinators"`
	Racks              int `json:"racks"`
	Regions            int `json:"regions"`
	MemoryMiBPerServer int `json:"memory_mib_per_server"`
}

// Data describes the preloaded history.
type Data struct {
	Meters           int         `json:"meters"`
	ReadingsPerMeter int         `json:"readings_per_meter"`
	IntervalSeconds  int         `json:"interval_seconds"`
	Columns          int         `json:"columns"`
	ValueBytes       int         `json:"value_bytes"`
	ValueFormat      ValueFormat `json:"value_format"`
	// TTLSeconds is zero if no cell expires.
	TTLSeconds int `json:"ttl_seconds"`
}

// ValueFormat names the encoding of cell values.
type ValueFormat string

// The value formats.
const (
	Binary  ValueFormat = "binary"
	Decimal ValueFormat = "decimal"
)

// Backlog describes the unmerged files of the most read regions.
type Backlog struct {
	RegionFraction    float64 `json:"region_fraction"`
	Files             int     `json:"files"`
	OverwriteFraction float64 `json:"overwrite_fraction"`
	DeleteFraction    float64 `json:"delete_fraction"`
	HoldCompaction    bool    `json:"hold_compaction"`
}

// Aging brings the servers into the state that they have after a long time.
type Aging struct {
	WritesPerServer int  `json:"writes_per_server"`
	FillCache       bool `json:"fill_cache"`
}

// Load reads the workload file at path.
func Load(path string) (*Workload, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	parsed, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return parsed, nil
}

// Parse decodes a workload, validates it and fills in the defaults.
func Parse(content []byte) (*Workload, error) {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	var parsed Workload
	if err := decoder.Decode(&parsed); err != nil {
		return nil, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("unexpected content after the workload object at byte %d", decoder.InputOffset())
	}
	parsed.applyDefaults()
	if err := parsed.validateFields(); err != nil {
		return nil, err
	}
	return &parsed, nil
}

func (w *Workload) applyDefaults() {
	if w.Cluster.Coordinators == 0 {
		w.Cluster.Coordinators = 3
	}
	if w.Data.ValueFormat == "" {
		w.Data.ValueFormat = Binary
	}
	for index := range w.Operations {
		operation := &w.Operations[index]
		if operation.Name == "" {
			operation.Name = string(operation.Type)
		}
		if operation.Rows == nil {
			operation.Rows = &Rows{Min: 1, Max: 1}
		}
		if operation.MeterCount == 0 {
			operation.MeterCount = 1
		}
		if operation.Columns == 0 {
			operation.Columns = w.Data.Columns
		}
		if operation.Meters.Distribution == "" {
			operation.Meters.Distribution = Uniform
		}
		if operation.Age.Distribution == "" {
			operation.Age.Distribution = Uniform
		}
	}
	for index := range w.Faults {
		fault := &w.Faults[index]
		if fault.Count == 0 {
			fault.Count = 1
		}
		if fault.Target == "" {
			fault.Target = Random
		}
	}
}

// ScaleRates returns a copy whose rates are multiplied by factor.
func (w *Workload) ScaleRates(factor float64) *Workload {
	scaled := *w
	scaled.Operations = slices.Clone(w.Operations)
	for index := range scaled.Operations {
		scaled.Operations[index].Rate *= factor
	}
	return &scaled
}

// AddEchoes adds, for each single-row read operation, echoes with its meters and
// sizes at fraction times its rate.
func (w *Workload) AddEchoes(fraction float64) {
	for _, operation := range w.Operations {
		if operation.IsSingleRowRead() && fraction > 0 {
			operation.Name, operation.Rate, operation.IsEcho = operation.Name+" (echo)", fraction*operation.Rate, true
			w.Operations = append(w.Operations, operation)
		}
	}
}

// GetTotalRate returns the mean number of operations per second.
func (w *Workload) GetTotalRate() float64 {
	var rate float64
	for _, operation := range w.Operations {
		rate += operation.GetMeanRate(w.DurationSeconds)
	}
	return rate
}

// IsCompactionHeld reports whether compaction and balancing stay off.
func (w *Workload) IsCompactionHeld() bool {
	return w.Backlog != nil && w.Backlog.HoldCompaction
}

// GetRegionStart returns the first meter of a region of the initial table.
func (w *Workload) GetRegionStart(regionIndex int) int {
	return regionIndex * w.Data.Meters / w.Cluster.Regions
}
