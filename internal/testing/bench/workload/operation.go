package workload

import (
	"math"
	"time"
)

// OperationType names what an operation does.
type OperationType string

// The operation types.
const (
	Get         OperationType = "get"
	GetStatus   OperationType = "get_status"
	GetLatest   OperationType = "get_latest"
	MultiGet    OperationType = "multi_get"
	Scan        OperationType = "scan"
	ScanMeters  OperationType = "scan_meters"
	SQLCurve    OperationType = "sql_curve"
	SQLTotals   OperationType = "sql_totals"
	Append      OperationType = "append"
	PutStatus   OperationType = "put_status"
	Overwrite   OperationType = "overwrite"
	DeleteRow   OperationType = "delete_row"
	DeleteRange OperationType = "delete_range"
)

// IsSingleRowRead reports whether the type returns at most one row.
func (t OperationType) IsSingleRowRead() bool {
	return t == Get || t == GetStatus || t == GetLatest
}

// IsQuery reports whether the type is a statement in SQL.
func (t OperationType) IsQuery() bool { return t == SQLCurve || t == SQLTotals }

// IsWrite reports whether the type changes the table.
func (t OperationType) IsWrite() bool {
	return !t.IsSingleRowRead() && !t.IsQuery() && t != MultiGet && t != Scan && t != ScanMeters
}

// Distribution names a probability distribution over meters or readings.
type Distribution string

// The distributions. Range and Server apply to meters only.
const (
	Uniform Distribution = "uniform"
	Zipf    Distribution = "zipf"
	Range   Distribution = "range"
	Server  Distribution = "server"
)

// Operation is one stream of traffic. After Parse, Name, Rows, MeterCount and
// Columns are always set.
type Operation struct {
	Name                 string        `json:"name"`
	Type                 OperationType `json:"type"`
	Rate                 float64       `json:"rate"`
	Burst                *Burst        `json:"burst"`
	Meters               Meters        `json:"meters"`
	Age                  Age           `json:"age"`
	AbsentFraction       float64       `json:"absent_fraction"`
	Columns              int           `json:"columns"`
	Rows                 *Rows         `json:"rows"`
	MeterCount           int           `json:"meter_count"`
	Reverse              bool          `json:"reverse"`
	RowDelayMicroseconds float64       `json:"row_delay_microseconds"`
	// IsEcho replaces each request by an echo of its size; see Workload.AddEchoes.
	IsEcho bool `json:"-"`
}

// IsSingleRowRead reports whether the operation counts toward read_count.
func (o *Operation) IsSingleRowRead() bool { return o.Type.IsSingleRowRead() && !o.IsEcho }

// IsSingleRowWrite reports whether each request of the operation changes one row.
func (o *Operation) IsSingleRowWrite() bool {
	return o.Type.IsWrite() && o.Type != DeleteRange && o.Rows.Max == 1 && o.MeterCount == 1
}

// GetMeanRowCount returns the mean number of rows that a request addresses.
func (o *Operation) GetMeanRowCount() float64 { return o.Rows.GetMean() * float64(o.MeterCount) }

// Burst multiplies the rate at the start of each period.
type Burst struct {
	PeriodSeconds   Seconds `json:"period_seconds"`
	DurationSeconds Seconds `json:"duration_seconds"`
	Factor          float64 `json:"factor"`
}

// Meters selects the meter of a request.
type Meters struct {
	Distribution    Distribution `json:"distribution"`
	Exponent        float64      `json:"exponent"`
	KeyFraction     float64      `json:"key_fraction"`
	TrafficFraction float64      `json:"traffic_fraction"`
	ShiftSeconds    Seconds      `json:"shift_seconds"`
}

// Age selects the reading of a request.
type Age struct {
	Distribution Distribution `json:"distribution"`
	Exponent     float64      `json:"exponent"`
}

// Rows bounds the log-uniform row count of a request or of each of its meters, inclusively.
type Rows struct {
	Min int `json:"min"`
	Max int `json:"max"`
}

// GetMean returns the mean of the log-uniform distribution.
func (r Rows) GetMean() float64 {
	if r.Min == r.Max {
		return float64(r.Min)
	}
	return float64(r.Max-r.Min) / math.Log(float64(r.Max)/float64(r.Min))
}

// GetMeanRate returns the mean rate over the first duration seconds, bursts
// included.
func (o *Operation) GetMeanRate(duration Seconds) float64 {
	if o.Burst == nil {
		return o.Rate
	}
	periodCount := Seconds(math.Floor(float64(duration / o.Burst.PeriodSeconds)))
	remainder := duration - periodCount*o.Burst.PeriodSeconds
	burstTime := periodCount*o.Burst.DurationSeconds + min(remainder, o.Burst.DurationSeconds)
	return o.Rate * (1 + (o.Burst.Factor-1)*float64(burstTime/duration))
}

// GetRowDelay returns the pause after each scanned row.
func (o *Operation) GetRowDelay() Seconds {
	return Seconds(o.RowDelayMicroseconds / 1e6)
}

// GetTimeout returns the timeout of a request for rowCount rows.
func (o *Operation) GetTimeout(rowCount int) time.Duration {
	return OperationTimeout + (Seconds(rowCount) * o.GetRowDelay()).ToDuration()
}
