package workload

import (
	"errors"
	"fmt"
	"slices"
)

// Limits of the format.
const (
	maxMeterCount      = 2_000_000_000
	maxHistorySeconds  = 4_000_000_000 // keeps reading times within ten digits
	maxRowBytes        = 16 << 20
	maxRowCount        = 100_000_000
	maxSeconds         = 24 * 60 * 60
	minTTLSeconds      = 7 * maxSeconds // keeps the writes of a benchmark from expiring in it
	maxTTLSeconds      = 1_000_000_000  // keeps live timestamps after 1970
	minIntervalsPerTTL = 8              // keeps the preloaded status rows from expiring
	maxRate            = 1e9
	maxExponent        = 10
	minPeriodSeconds   = 0.001
)

// validator collects one error per invalid field.
type validator struct {
	prefix string
	errs   []error
}

func (v *validator) requireValid(isValid bool, field string, value any, expected string) {
	if !isValid {
		v.errs = append(v.errs, fmt.Errorf("%s%s=%v, expected %s", v.prefix, field, value, expected))
	}
}

func requireBetween[T int | float64 | Seconds](v *validator, field string, value, low, high T) {
	v.requireValid(low <= value && value <= high, field, value, fmt.Sprintf("%v to %v", low, high))
}

func requireOneOf[T ~string](v *validator, field string, value T, allowed ...T) {
	v.requireValid(slices.Contains(allowed, value), field, fmt.Sprintf("%q", value), fmt.Sprintf("one of %q", allowed))
}

func (w *Workload) validateFields() error {
	var v validator
	v.requireValid(w.Name != "", "name", `""`, "a name")
	requireBetween(&v, "cluster.servers", w.Cluster.Servers, 1, 100_000)
	v.requireValid(slices.Contains([]int{1, 3, 5}, w.Cluster.Coordinators), "cluster.coordinators", w.Cluster.Coordinators, "1, 3 or 5")
	requireBetween(&v, "cluster.racks", w.Cluster.Racks, 0, w.Cluster.Servers)
	v.requireValid(w.Cluster.Regions >= 1 && w.Cluster.Regions <= w.Data.Meters, "cluster.regions", w.Cluster.Regions, "1 to data.meters")
	requireBetween(&v, "cluster.memory_mib_per_server", w.Cluster.MemoryMiBPerServer, 0, 1<<24)
	requireBetween(&v, "data.meters", w.Data.Meters, 1, maxMeterCount)
	requireBetween(&v, "data.interval_seconds", w.Data.IntervalSeconds, 1, maxSeconds*31)
	requireBetween(&v, "data.readings_per_meter", w.Data.ReadingsPerMeter, 0, min(maxRowCount, maxHistorySeconds/max(1, w.Data.IntervalSeconds)))
	requireBetween(&v, "data.columns", w.Data.Columns, 1, 1_000_000)
	requireOneOf(&v, "data.value_format", w.Data.ValueFormat, Binary, Decimal)
	if w.Data.ValueFormat == Decimal {
		v.requireValid(w.Data.ValueBytes == 0, "data.value_bytes", w.Data.ValueBytes, "only with value_format binary")
	} else {
		requireBetween(&v, "data.value_bytes", w.Data.ValueBytes, 1, maxRowBytes/max(1, w.Data.Columns))
	}
	if w.Data.TTLSeconds != 0 {
		requireBetween(&v, "data.ttl_seconds", w.Data.TTLSeconds, max(minTTLSeconds, minIntervalsPerTTL*w.Data.IntervalSeconds), maxTTLSeconds)
	}
	requireBetween(&v, "clients", w.Clients, 1, 1_000_000)
	requireBetween(&v, "warmup_seconds", w.WarmupSeconds, 0, maxSeconds)
	requireBetween(&v, "duration_seconds", w.DurationSeconds, minPeriodSeconds, maxSeconds)
	if backlog := w.Backlog; backlog != nil {
		requireBetween(&v, "backlog.region_fraction", backlog.RegionFraction, 0, 1)
		requireBetween(&v, "backlog.files", backlog.Files, 1, 10_000)
		requireBetween(&v, "backlog.overwrite_fraction", backlog.OverwriteFraction, 0, 1)
		requireBetween(&v, "backlog.delete_fraction", backlog.DeleteFraction, 0, 1)
	}
	if w.Aging != nil {
		requireBetween(&v, "aging.writes_per_server", w.Aging.WritesPerServer, 0, 1_000_000_000)
	}
	v.requireValid(len(w.Operations) > 0, "operations", "[]", "at least one operation")
	for index := range w.Operations {
		v.prefix = fmt.Sprintf("operations[%d].", index)
		w.validateOperation(&v, index)
	}
	for index := range w.Faults {
		v.prefix = fmt.Sprintf("faults[%d].", index)
		w.validateFault(&v, &w.Faults[index])
	}
	return errors.Join(v.errs...)
}

func (w *Workload) validateOperation(v *validator, index int) {
	o := &w.Operations[index]
	requireOneOf(v, "type", o.Type, Get, GetStatus, GetLatest, MultiGet, Scan, ScanMeters, SQLCurve, SQLTotals, Append, PutStatus, Overwrite, DeleteRow, DeleteRange)
	isDuplicate := slices.ContainsFunc(w.Operations[:index], func(other Operation) bool { return other.Name == o.Name })
	v.requireValid(!isDuplicate, "name", o.Name, "a name that no other operation has")
	requireBetween(v, "rate", o.Rate, 0, maxRate)
	requireBetween(v, "absent_fraction", o.AbsentFraction, 0, 1)
	requireBetween(v, "columns", o.Columns, 1, w.Data.Columns)
	requireBetween(v, "rows.min", o.Rows.Min, 1, maxRowCount)
	requireBetween(v, "rows.max", o.Rows.Max, o.Rows.Min, maxRowCount)
	requireBetween(v, "meter_count", o.MeterCount, 1, min(w.Data.Meters, maxRowCount/max(1, o.Rows.Max)))
	requireBetween(v, "row_delay_microseconds", o.RowDelayMicroseconds, 0, 10e6)
	v.requireValid(!o.Type.IsQuery() || w.Data.ValueFormat == Decimal || w.Data.ValueBytes == 8, "type", o.Type, "only with decimal values or data.value_bytes=8")
	if burst := o.Burst; burst != nil {
		requireBetween(v, "burst.period_seconds", burst.PeriodSeconds, minPeriodSeconds, maxSeconds)
		requireBetween(v, "burst.duration_seconds", burst.DurationSeconds, minPeriodSeconds, burst.PeriodSeconds)
		requireBetween(v, "burst.factor", burst.Factor, 0, 1e6)
	}

	// A field that the type ignores would misstate the traffic.
	requireType := func(isSet bool, field string, value any, types ...OperationType) {
		v.requireValid(!isSet || slices.Contains(types, o.Type), field, value, fmt.Sprintf("only with type %q", types))
	}
	requireType(o.Rows.Max > 1, "rows.max", o.Rows.Max, Scan, ScanMeters, SQLCurve, SQLTotals, MultiGet, DeleteRange, Append)
	requireType(o.MeterCount > 1, "meter_count", o.MeterCount, ScanMeters, SQLCurve, SQLTotals, Append)
	requireType(o.AbsentFraction > 0, "absent_fraction", o.AbsentFraction, Get, GetStatus, GetLatest, MultiGet)
	requireType(o.Reverse, "reverse", o.Reverse, Scan)
	requireType(o.RowDelayMicroseconds > 0, "row_delay_microseconds", o.RowDelayMicroseconds, Scan)

	requireOneOf(v, "age.distribution", o.Age.Distribution, Uniform, Zipf)
	validateExponent(v, "age.exponent", o.Age.Distribution, o.Age.Exponent)
	validateMeters(v, &o.Meters)
}

func validateExponent(v *validator, field string, distribution Distribution, exponent float64) {
	if distribution == Zipf {
		v.requireValid(exponent > 0 && exponent <= maxExponent, field, exponent, fmt.Sprintf("above 0 and at most %d", maxExponent))
	} else {
		v.requireValid(exponent == 0, field, exponent, "only with distribution zipf")
	}
}

func validateMeters(v *validator, meters *Meters) {
	requireOneOf(v, "meters.distribution", meters.Distribution, Uniform, Zipf, Range, Server)
	validateExponent(v, "meters.exponent", meters.Distribution, meters.Exponent)
	if meters.ShiftSeconds != 0 {
		requireBetween(v, "meters.shift_seconds", meters.ShiftSeconds, minPeriodSeconds, maxSeconds)
	}
	if meters.Distribution == Range {
		v.requireValid(meters.KeyFraction > 0 && meters.KeyFraction <= 1, "meters.key_fraction", meters.KeyFraction, "above 0 and at most 1")
		requireBetween(v, "meters.traffic_fraction", meters.TrafficFraction, 0, 1)
	} else {
		v.requireValid(meters.KeyFraction == 0, "meters.key_fraction", meters.KeyFraction, "only with distribution range")
		v.requireValid(meters.TrafficFraction == 0, "meters.traffic_fraction", meters.TrafficFraction, "only with distribution range")
	}
}

func (w *Workload) validateFault(v *validator, f *Fault) {
	requireOneOf(v, "action", f.Action, Kill, Restart, Wipe, Pause, Throttle, Isolate,
		RollingRestart, Drain, AddServer, ResetClients, MoveRegions, SplitRegions, MergeRegions)
	v.requireValid(f.AtSeconds >= 0 && f.AtSeconds < w.DurationSeconds, "at_seconds", f.AtSeconds, "at least 0 and below duration_seconds")
	requireBetween(v, "duration_seconds", f.DurationSeconds, 0, maxSeconds)
	switch {
	case f.Action.IsRegionAction():
		requireOneOf(v, "target", f.Target, Random, Busiest, Scanned)
		requireBetween(v, "count", f.Count, 1, 1_000_000)
		hasScans := slices.ContainsFunc(w.Operations, func(o Operation) bool { return o.Type == Scan && o.Rate > 0 })
		v.requireValid(f.Target != Scanned || hasScans, "target", f.Target, "only with a scan operation")
	case f.Action.IsNodeFailure() && f.Target.IsRack():
		v.requireValid(w.Cluster.Racks >= 2, "target", f.Target, "only with cluster.racks of at least 2")
		requireBetween(v, "count", f.Count, 1, max(1, w.Cluster.Racks-1))
	case f.Action.IsNodeFailure() && f.Target == CoordinatorLeader:
		requireBetween(v, "count", f.Count, 1, w.Cluster.Coordinators)
	case f.Action.IsNodeFailure():
		requireOneOf(v, "target", f.Target, Random, Busiest, CoordinatorLeader, Rack, LeaderRack)
		requireBetween(v, "count", f.Count, 1, w.Cluster.Servers)
	case f.Action == RollingRestart:
		v.requireValid(f.DurationSeconds > 0, "duration_seconds", f.DurationSeconds, "above 0")
		v.requireValid(w.Cluster.Servers > 3 && w.Cluster.Coordinators > 1, "action", f.Action, "only with at least 4 servers and 3 coordinators")
		requireOneOf(v, "target", f.Target, Random)
		requireBetween(v, "count", f.Count, 1, 1)
	case f.Action == Drain:
		requireOneOf(v, "target", f.Target, Random, Busiest)
		requireBetween(v, "count", f.Count, 1, w.Cluster.Servers-1)
	default:
		requireOneOf(v, "target", f.Target, Random, Busiest)
		requireBetween(v, "count", f.Count, 1, 1_000_000)
	}
}
