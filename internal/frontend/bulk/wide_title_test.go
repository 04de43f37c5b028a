package bulk

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// undecidableTitles pairs each form of a titled file that is misread with a valid file of the same form.
var undecidableTitles = []struct{ titled, valid string }{
	{"Report,March\nname,kwh\nA,1", "setting,value\nunit,kwh\nlimit,1"},
	{",Report,March\nname,city,state\nA,Reno,NV", ",city,state\nA,Troy,NY\nB,Reno,NV"},
	{"Report,March,\nname,1,2\nA,5,6", "name,kwh,\nA,1,2\nB,5,6"},
}

func TestTitleAsWideAsHeaderIsNoHeader(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	var misreadInputs []string
	for _, pair := range undecidableTitles {
		if rows, _, err := parseInput(pair.titled, ImportOptions{}); err == nil && len(rows) != 1 {
			misreadInputs = append(misreadInputs, pair.titled)
		}
	}
	openbug.RequireCorrect(t, len(misreadInputs) == 0, "the header became a row in %q", misreadInputs)
}

func TestValidFileWithFormOfTitledFileNeedsNoFlag(t *testing.T) {
	for _, pair := range undecidableTitles {
		rows, _, err := parseInput(pair.valid, ImportOptions{})
		require.NoError(t, err, pair.valid)
		require.Len(t, rows, 2, pair.valid)
		rows, _, err = parseInput(pair.titled, ImportOptions{HeaderLine: 2})
		require.NoError(t, err, pair.titled)
		require.Len(t, rows, 1, pair.titled)
	}
}

func TestTitleAboveNamesOfNumericColumnsIsNoHeader(t *testing.T) {
	for _, testCase := range []struct {
		input      string
		headerLine int
		expected   string
	}{
		{"Report,March,\nname,2023,2024\nA,1,2", 2, "A m:2023=1 m:2024=2"},
		{"Report,,March\nname,site,2024\nA,b,2", 2, "A m:2024=2 m:site=b"},
		{"Report;March;\nCount;1;\n;;\nname;2020;2025\nA;1,5;n/a", 4, "A m:2020=1,5 m:2025=n/a"},
		{",Report,March\nname,x,y\nA,1,2", 2, "A m:x=1 m:y=2"},
		{",Report,March\nname,2024,2023\nA,1,2", 2, "A m:2023=2 m:2024=1"},
		{",Report,March\nname,2024-01,2024-02\nA,1,2", 2, "A m:2024-01=1 m:2024-02=2"},
		{",Report,March\n\nname,day,x\nA,2024-03-15,b", 3, "A m:day=2024-03-15 m:x=b"},
		{",Report,March\nmeter,x,y\n7,a,b", 2, "7 m:x=a m:y=b"},
		{"Report,March,\nCount,1,\nname,2024,note\nA,1,", 3, "A m:2024=1"},
		{"Report,March,\nCount,1,\nname,10%,20%\nA,1,2", 3, "A m:10%=1 m:20%=2"},
		{"Site,North\nCount,1\nid,2024-01\nA,1", 3, "A m:2024-01=1"},
		{",Report,March\n,10,20\nname,2023,2024\nA,1,2", 3, "A m:2023=1 m:2024=2"},
		{"Report,Report\nname,kwh\nA,1", 2, "A m:kwh=1"},
		{"Exported:,2024-03-01\nname,kwh\nA,1", 2, "A m:kwh=1"},
		{"Site:,North\nUnit:,kWh\nCount:,1\nname,kwh\nA,1", 4, "A m:kwh=1"},
	} {
		t.Run(testCase.input, func(t *testing.T) {
			requireOutcome(t, testCase.input, ImportOptions{}, "error: the header may be line 1 or line "+strconv.Itoa(testCase.headerLine))
			requireOutcome(t, testCase.input, ImportOptions{HeaderLine: testCase.headerLine}, testCase.expected)
		})
	}
}

func TestRowThatContinuesColumnNeedsNoFlag(t *testing.T) {
	inputs := []string{
		"name,state,zip\nAl,NY,10001\nBo,ID,83702-1234\nCy,NV,89501",
		"name,state,phone\nAl,NY,212-555-0100\nBo,ID,(208) 555-0100\nCy,NV,775-555-0100",
		"item,cost,\nrent,$900,\nfood,$200,estimate\ngas,$50,",
		"name,born,\nA,2001-02-03,\nB,2002-03-04,check\nC,2003-01-01,",
		",open,close\n2024-01-02,2063,2059\n2024-01-03,2041.5,2042.1\n2024-01-04,2043.5,2044.1",
	}
	for _, missingText := range []string{"inf", "-inf", "NaT", "<NA>", "#DIV/0!", "#NAME?", "–", ".", "..", ":", "n.a."} {
		inputs = append(inputs, ",site,change\nA,x,"+missingText+"\nB,y,2\nC,z,3")
	}
	for _, input := range inputs {
		t.Run(input, func(t *testing.T) {
			rows, _, err := parseInput(input, ImportOptions{})
			require.NoError(t, err)
			require.Len(t, rows, 3)
		})
	}
}

func TestRowThatResemblesHeaderNeedsNoFlag(t *testing.T) {
	for _, input := range []string{
		"city,state,population\nBoise,ID,\nReno,NV,5",
		"city,state,population\nBoise,ID,N/A\nReno,NV,5",
		"city,state,population\nBoise,ID,missing\nReno,NV,5",
		"city,state,\nBoise,ID,\nReno,NV,",
		",x,y\n0,a,b\n1,2,3",
		",x,y\nA,NA,b\nB,2,c",
		",x,y\nA,2000,1950\nB,1500,2300",
		",from,to\nA,2023,2024\nB,2019,2022",
		",x,y\n2024-03-15,a,b\n2024-03-16,c,d",
		"name,kwh,\nA,unread,\nB,2,",
		"name,kwh,kwh\nA,unread,unread\nB,2,3",
	} {
		t.Run(input, func(t *testing.T) {
			rows, _, err := parseInput(input, ImportOptions{NullTexts: []string{"missing"}})
			require.NoError(t, err)
			require.Len(t, rows, 2)
		})
	}
}
