package workload

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const validWorkload = `{
  "name": "test", "seed": 1,
  "cluster": {"servers": 3, "regions": 4},
  "data": {"meters": 100, "readings_per_meter": 5, "interval_seconds": 900, "columns": 8, "value_bytes": 8},
  "clients": 2, "warmup_seconds": 1, "duration_seconds": 10,
  "operations": [{"type": "get", "rate": 100}],
  "faults": [{"at_seconds": 5, "action": "kill"}]
}`

func TestShippedWorkloadsLoad(t *testing.T) {
	paths, err := filepath.Glob("../../../../workloads/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Load(path)
		require.NoError(t, err)
	}
}

func TestParseAppliesDefaults(t *testing.T) {
	w, err := Parse([]byte(validWorkload))
	require.NoError(t, err)
	require.Equal(t, Operation{
		Name: "get", Type: Get, Rate: 100, Columns: 8, Rows: &Rows{1, 1}, MeterCount: 1,
		Meters: Meters{Distribution: Uniform}, Age: Age{Distribution: Uniform},
	}, w.Operations[0])
	require.Equal(t, Fault{AtSeconds: 5, Action: Kill, Target: Random, Count: 1}, w.Faults[0])
}

func TestParseErrorNamesField(t *testing.T) {
	testCases := []struct{ old, replacement, expectedText string }{
		{`"seed"`, `"sead"`, `unknown field "sead"`},
		{`"rate": 100`, `"rate": 100, "meters": {"skew": 1}`, `unknown field "skew"`},
		{`"rate": 100`, `"rate": "fast"`, "operations.rate"},
		{`"rate": 100`, `"rate": -1`, "operations[0].rate=-1"},
		{`"get"`, `"fetch"`, `operations[0].type="fetch"`},
		{`"rate": 100`, `"rate": 1, "columns": 9`, "operations[0].columns=9"},
		{`"rate": 100`, `"rate": 1, "reverse": true`, "operations[0].reverse=true"},
		{`"rate": 100`, `"rate": 1, "rows": {"min": 5, "max": 2}`, "operations[0].rows.max=2"},
		{`"rate": 100`, `"rate": 1, "meters": {"distribution": "zipf"}`, "operations[0].meters.exponent=0"},
		{`"rate": 100`, `"rate": 1, "meters": {"distribution": "range"}`, "operations[0].meters.key_fraction=0"},
		{`"rate": 100`, `"rate": 1, "age": {"distribution": "server"}`, "operations[0].age.distribution"},
		{`"rate": 100`, `"rate": 1, "burst": {"period_seconds": 1, "duration_seconds": 2, "factor": 3}`, "operations[0].burst.duration_seconds=2"},
		{`"rate": 100}`, `"rate": 1}, {"type": "get", "rate": 1}`, "operations[1].name=get"},
		{`"rate": 100`, `"rate": 1, "meter_count": 2`, "operations[0].meter_count=2, expected only with type"},
		{`"get"`, `"append", "meter_count": 101`, "operations[0].meter_count=101"},
		{`"value_bytes": 8`, `"value_bytes": 8, "value_format": "text"`, `data.value_format="text"`},
		{`"value_bytes": 8`, `"value_bytes": 8, "value_format": "decimal"`, "data.value_bytes=8"},
		{`"value_bytes": 8`, `"value_bytes": 8, "ttl_seconds": 3600`, "data.ttl_seconds=3600"},
		{`"regions": 4`, `"regions": 101`, "cluster.regions=101"},
		{`"clients": 2,`, ``, "clients=0"},
		{`"at_seconds": 5`, `"at_seconds": 10`, "faults[0].at_seconds=10"},
		{`"kill"`, `"kill", "target": "scanned"`, `faults[0].target="scanned"`},
		{`"kill"`, `"move_regions", "target": "scanned"`, "only with a scan operation"},
		{`"kill"`, `"kill", "count": 4`, "faults[0].count=4"},
		{`"kill"`, `"kill", "target": "coordinator_leader", "count": 4`, "faults[0].count=4"},
		{`"kill"`, `"kill", "target": "rack"`, "only with cluster.racks"},
		{`"kill"`, `"drain", "target": "leader_rack"`, `faults[0].target="leader_rack"`},
		{`"regions": 4`, `"regions": 4, "racks": 4`, "cluster.racks=4"},
		{`"regions": 4`, `"regions": 4, "coordinators": 2`, "cluster.coordinators=2"},
		{"]\n}", "]\n} {}", "unexpected content"},
	}
	for _, testCase := range testCases {
		_, err := Parse([]byte(strings.Replace(validWorkload, testCase.old, testCase.replacement, 1)))
		require.ErrorContains(t, err, testCase.expectedText)
	}
}

func TestMeanRateIncludesBursts(t *testing.T) {
	operation := Operation{Rate: 100, Burst: &Burst{PeriodSeconds: 4, DurationSeconds: 1, Factor: 5}}
	require.InDelta(t, (7*100+3*500)/10.0, operation.GetMeanRate(10), 1e-9)
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(validWorkload))
	f.Fuzz(func(t *testing.T, content []byte) {
		if w, err := Parse(content); err == nil {
			require.GreaterOrEqual(t, w.GetTotalRate(), 0.0)
		}
	})
}
