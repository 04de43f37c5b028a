package bulk

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestHeaderMustNameKeyUnlessKeyIsGiven(t *testing.T) {
	for _, input := range []string{
		"name,kwh\nA,1", "Report,March\nname,kwh\nA,1", ",Report,March\nname,city,state\nA,Reno,NV", "Report,March,\nname,1,2\nA,5,6",
		"Report,March\nid,kwh\nA,1", "Report, March\nid;kwh\nA;1", "ID,4711\nname,kwh\nA,1", "1,2024-01-01,5",
		"city,state\nBoise,ID\nReno,NV", "n;x\nA;Boise, ID\nB;Reno, NV", ",state\nBoise,ID\nReno,NV", "n,size in \"\nkey,large\nB,small",
		"\"Report\nMarch\"\ncity,state\nBoise,ID\nReno,NV", `{"name":"a","x":1}`, buildParquet(t, struct{ Name, Value int64 }{1, 17}),
	} {
		requireOutcome(t, input, ImportOptions{}, "error: pass --key")
	}
	requireOutcome(t, "Report\nname,kwh\nA,1", ImportOptions{HeaderLine: 2}, "error: pass --key")
	for _, title := range []string{"Report", "Report,,", `Report "March"`, "\n,\nReport\n"} {
		requireOutcome(t, title+"\nid,x\nA,1", ImportOptions{}, "A m:x=1")
	}
}

func TestKeyIdentifiesHeaderBelowTitle(t *testing.T) {
	for _, title := range []string{"Report,March", ",Report,March", "Count,1", "Exported:,2024-03-01\nUnit:,kWh\n,", "size in \",n"} {
		requireOutcome(t, title+"\nname,x\nA,1", ImportOptions{KeyTemplate: "name"}, "A m:x=1")
	}
	requireOutcome(t, "Meter,4711\nmeter,t,x\nA,1710513000,1", ImportOptions{KeyTemplate: "meter", TimestampColumn: "t"}, "A m:x=1 @1710513000000000")
}

func TestRowAboveHeaderIsRefused(t *testing.T) {
	for template, input := range map[string]string{"{n:2}": "\n1,a\nn,x\n2,b", "n": "a,1\nb,2\nn,x\n02,b"} {
		requireOutcome(t, input, ImportOptions{KeyTemplate: template}, "error: --header-line 3 skips")
		requireOutcome(t, input, ImportOptions{KeyTemplate: template, HeaderLine: 3}, "02 m:x=b")
	}
	requireOutcome(t, "id,x\nA,1\nid,2023\nB,2", ImportOptions{}, "error: line 3: has the name of the key column")
}

func TestLineOfTotalsNeedsPolicy(t *testing.T) {
	for _, label := range []string{"Total", "total:", "Grand total", "SUMME", "Subtotal"} {
		input := "x,id,y\n1,A,2\n," + label + ",2"
		requireOutcome(t, input, ImportOptions{}, "error: --on-totals")
		requireOutcome(t, input, ImportOptions{OnTotals: PolicySkip}, "A m:x=1 m:y=2")
		requireOutcome(t, input, ImportOptions{OnTotals: PolicyImport}, "A m:x=1 m:y=2|"+label+" m:y=2")
	}
	requireOutcome(t, "key,x\nTotal,1", ImportOptions{}, "error: --on-totals")
	requireOutcome(t, "key,m:x\nTotal,1", ImportOptions{}, "Total m:x=1")
	requireOutcome(t, "register,id,x\nTotal,1,5\nTotal,,5", ImportOptions{OnTotals: PolicySkip}, "1 m:register=Total m:x=5")
}

func TestTotalsInJSONAndParquetNeedPolicy(t *testing.T) {
	type reading struct {
		ID string `parquet:"id"`
		X  int64  `parquet:"x"`
	}
	for _, input := range []string{
		`{"x":1,"id":"A"}` + "\n" + `{"x":1,"id":"Total"}`, `[{"id":"A","x":1},{"id":"Total","x":1}]`, buildParquet(t, reading{"A", 1}, reading{"Total", 1}),
	} {
		requireOutcome(t, input, ImportOptions{}, "error: --on-totals")
		requireOutcome(t, input, ImportOptions{OnTotals: PolicySkip}, "A m:x=1")
		requireOutcome(t, input, ImportOptions{OnTotals: PolicyImport}, "A m:x=1|Total m:x=1")
	}
}

func TestValueOfUnnamedColumnNeedsOption(t *testing.T) {
	for _, input := range []string{"id,x,\nA,17,5", "id,x,x\nA,1,2", ",id,x\n0,A,1"} {
		requireOutcome(t, input, ImportOptions{ShouldSkipBadLines: true}, "error: --generate-names")
	}
}

func TestZoneIsNeitherGuessedNorContradicted(t *testing.T) {
	const needsZone, contradicts = "error: pass --time-zone, such as", "error: the column's name says"
	for expected, namesByZone := range map[string]map[string][]string{
		needsZone: {"": {
			"time", "start_local", "Zeit (MEZ)", "arrival_est", "mgmt_time", "Time (UTC-5)", "time_utc8", "utc_to_est", "gmt2est", "UTC->NY",
			"time_utc_est", "utc_to_berlin", "local time (not in UTC)", "cet_to_utc",
		}},
		contradicts: {
			"America/New_York": {"received_utc", "utcTime", "EventUTCTime", "est_arrival_utc", "Time (GMT)", "Time (UTC-5)", "utc_plus_4", "utc_to_est", "Time (-0500)"},
			"Europe/Berlin":    {"cet_to_utc", "LocalToUtc", "CEST->UTC", "local time in UTC", "time_utc8", "time_gmt_0800", "TimeUtcPlus8", "t GMT−1", "t UTC0"},
			"Etc/GMT-5":        {"Time (UTC-5)", "time_utc_minus_5", "time_utc_5_30"},
			"UTC":              {"Time (UTC-5)", "time_utc8"},
		},
		"0": {"": {"HourUTC", "received_utc", "utc_timestamp", "Time (GMT)"}, "UTC": {"time", "cet_to_utc", "start_local"}},
		"8": {"Asia/Shanghai": {"time_utc8", "time_gmt_0800", "TimeUtcPlus8"}, "+08:00": {"time", "time_utc8"}, "utc+8": {"time"}},
		"-4": {
			"America/New_York": {"mgmt_time", "Time (UTC-4)", "utc_4", "valid_to_utc-04", "Time (-0400)", "meter -1 time"},
			"UTC-4":            {"Time (UTC-4)"},
		},
	} {
		var hours int
		if _, err := fmt.Sscan(expected, &hours); err == nil {
			expected = fmt.Sprintf("%d m:x=1", 1710513000-3600*hours)
		}
		for zone, names := range namesByZone {
			for _, name := range names {
				options := ImportOptions{KeyTemplate: "{" + name + ":unix}", TimeZone: zone, ShouldSkipBadLines: true}
				requireOutcome(t, name+",x\n2024-03-15 14:30,1", options, expected)
				requireOutcome(t, name+",x\n2024-03-15 14:30Z,1", options, "1710513000 m:x=1")
				if options.ShouldForceTimeZone = true; expected == contradicts {
					_, _, err := parseInput(name+",x\n2024-03-15 14:30,1", options)
					assert.NoError(t, err, name)
				}
			}
		}
	}
	options := ImportOptions{KeyTemplate: "{t (UTC-5):unix}", TimeZone: "America/New_York"}
	requireOutcome(t, "t (UTC-5),x\n2024-01-15 14:30,1\n2024-07-15 14:30,1", options, "error: line 3: ")
	requireOutcome(t, "id,x\nA,1", ImportOptions{Timestamp: "2024-03-15"}, needsZone)
}

func TestHiddenDataFileNeedsPolicy(t *testing.T) {
	for _, name := range []string{"_late.csv", ".late", "_late/b.csv"} {
		files := map[string]string{"a.asc": "id,x\n1,2", name: "id,x\n3,4", "_SUCCESS": "{}", "_temporary/0/c.csv": "id,x\n5,6", ".a.asc.crc": "\x00", "a.csv.asc": "-"}
		var members []string
		for path, content := range files {
			members = append(members, path, content)
		}
		for policy, expectedRows := range map[string][]string{"": nil, PolicySkip: {"1 m:x=2"}, PolicyImport: {"1 m:x=2", "3 m:x=4"}} {
			options := ImportOptions{OnHiddenFile: policy, ReportWarning: func(string) {}}
			archiveRows, _, archiveErr := parseInput(buildArchive(t, members...), options)
			sources, _, err := ListSources(writeDataSet(t, files), &options)
			if expectedRows == nil {
				require.ErrorContains(t, archiveErr, "--on-hidden-file")
				require.ErrorContains(t, err, "--on-hidden-file")
				continue
			}
			rows, _, err := parseSources(options, sources...)
			require.NoError(t, err)
			require.ElementsMatch(t, expectedRows, rows)
			require.ElementsMatch(t, expectedRows, archiveRows)
		}
	}
}

func TestCellsThatFamilyWouldHideNeedOption(t *testing.T) {
	const ttl, expired, dropped = 24 * time.Hour, "--accept-expired-cells", "--accept-dropped-versions"
	for _, testCase := range []struct {
		family       client.Family
		agesInHours  []int
		expectedFlag string
		expectedLost int64
	}{
		{client.Family{MaxVersions: 1}, []int{1, 1}, "", 0},
		{client.Family{MaxVersions: 3, TTL: ttl}, []int{1, 3, 2}, "", 0},
		{client.Family{MaxVersions: 1}, []int{1, 3, 2}, dropped, 2},
		{client.Family{TTL: ttl}, []int{25}, expired, 1},
		{client.Family{TTL: ttl}, []int{1, 25, 26}, expired, 2},
		{client.Family{TTL: ttl, MinVersions: 2}, []int{25, 1}, "", 0},
		{client.Family{TTL: ttl, MinVersions: 2}, []int{25, 26, 1}, expired, 1},
	} {
		var lines, cells []string
		now := time.Now()
		for _, age := range testCase.agesInHours {
			timestamp := now.Add(-time.Duration(age) * time.Hour).UnixMicro()
			lines = append(lines, fmt.Sprintf("a,%d,1\nb%[2]d,%d,1", timestamp, age, now.UnixMicro()))
			cells = append(cells, fmt.Sprintf(`{"family":"m","qualifier":"eA==","timestamp":%d,"value":"MQ=="}`, timestamp))
		}
		testCase.family.Name = "m"
		for timestampColumn, input := range map[string]string{
			"t": "id,t,x\n" + strings.Join(lines, "\n"), "": `{"key":"YQ==","cells":[` + strings.Join(cells, ",") + "]}",
		} {
			stageInput := func(options ImportOptions) (ImportResult, error) {
				options.TimestampColumn, options.OnDuplicate, options.ShouldSkipBadLines = timestampColumn, OnDuplicateLast, true
				staged := stager{options: options, info: client.TableInfo{Families: []client.Family{testCase.family}}}
				defer staged.rows.ReleaseFile()
				err := staged.stageSources(t.Context(), []Source{newSource("input", strings.NewReader(input))})
				return staged.result, err
			}
			if testCase.expectedFlag != "" {
				_, err := stageInput(ImportOptions{AcceptsExpiredCells: testCase.expectedFlag != expired, AcceptsDroppedVersions: testCase.expectedFlag != dropped})
				require.ErrorContains(t, err, testCase.expectedFlag, input)
			}
			result, err := stageInput(ImportOptions{AcceptsExpiredCells: testCase.expectedFlag == expired, AcceptsDroppedVersions: testCase.expectedFlag == dropped})
			require.NoError(t, err, input)
			require.Equal(t, testCase.expectedLost, result.ExpiredCellCount+result.DroppedVersionCount, input)
		}
	}
}
