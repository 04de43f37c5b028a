package serverhealth

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

var now = time.Unix(1_800_000_000, 0)

func newSymptom(duration time.Duration) Symptom { return Symptom{"cause", now.Add(-duration), now} }

// evidenceByLetter changes the evidence of a healthy server with regions.
var evidenceByLetter = map[rune]func(*Evidence){
	'.': func(*Evidence) {},
	'o': func(e *Evidence) { e.ReportTime = now.Add(-time.Hour) },
	'x': func(e *Evidence) { e.Silence, e.IsStopped = newSymptom(0), true },
	's': func(e *Evidence) { e.Silence = newSymptom(0) },
	'S': func(e *Evidence) { e.Silence = newSymptom(SilenceConfirmation) },
	'1': func(e *Evidence) { e.Impairment = newSymptom(0) },
	'i': func(e *Evidence) { e.Impairment = newSymptom(drainDelay) },
	'I': func(e *Evidence) { e.Impairment, e.DrainTime = newSymptom(time.Minute), now.Add(-drainTimeout) },
	'b': func(e *Evidence) {
		e.Impairment, e.DrainTime = newSymptom(impairmentConfirmation-time.Millisecond), now.Add(-drainTimeout)
	},
	'e': func(e *Evidence) { e.Impairment, e.RegionCount = newSymptom(time.Minute), 0 },
	'l': func(e *Evidence) { e.HighLatency = newSymptom(0) },
	'L': func(e *Evidence) { e.Server.DemotionCause = "cause" },
	'r': func(e *Evidence) { e.FenceTime = now.Add(-time.Second) },
	'a': func(e *Evidence) { e.Server.Live = false },
}

func TestDecisions(t *testing.T) {
	for _, testCase := range []struct {
		name string
		// servers has a letter of evidenceByLetter for each machine, and a space between racks.
		// expected has F, D or M for Fence, Drain or Evict.
		servers, expected string
	}{
		{"a calm cluster", "......", "......"},
		{"one silent server of three", "s..", "F.."},
		{"a silent minority", "sssss.......", "FFFFF......."},
		{"half is silent", "sss...", "......"},
		{"a lasting silence of any number", "SSSSS.", "FFFFF."},
		{"stopped processes of any number", "xxxxx.", "FFFFF."},
		{"one of two racks", "sss ...", "FFF ..."},
		{"one of two racks and another server", "sss s..", "... ..."},
		{"recent fences count against the limit", "rrs...", "......"},
		{"absent servers do not", "aaaI...", "...F..."},
		{"silence and impairment share the limit", "sbb...", "......"},
		{"an impairment is drained at its second report, and then fenced", "1iI....", ".DF...."},
		{"an impaired server without regions", "e....", "....."},
		{"too few machines for a replica set", "I..", "..."},
		{"just enough machines for a replica set", "I...", "F..."},
		{"an impaired minority", "II...", "FF..."},
		{"every server is impaired", strings.Repeat("I", 60), strings.Repeat(".", 60)},
		{"a brief shared impairment", "bbb...", "......"},
		{"a lasting one beside three healthy machines", "IIII...", "FFFF..."},
		{"a lasting one beside two", "IIII..", "......"},
		{"the others have not reported since the impairment began", "Iooo..", "......"},
		{"a slow server", "l.....", "M....."},
		{"a demoted server that has regions", "L.....", "M....."},
		{"the same without three replacements", "L..", "..."},
		{"a slow server just after a crash", "lr....", "M....."},
		{"at most two of few machines are slow", "llll......", "MM........"},
		{"other failures count against that", "rLl.......", ".M........"},
		{"a tenth of many machines", "llll" + strings.Repeat(".", 26), "MMM" + strings.Repeat(".", 27)},
	} {
		var servers []*Evidence
		racks := strings.Fields(testCase.servers)
		for rackIndex, letters := range racks {
			for _, letter := range letters {
				server := &pb.Server{Id: uint64(len(servers) + rackIndex), MachineId: fmt.Sprint(len(servers)), Live: true}
				if len(racks) > 1 {
					server.Rack = fmt.Sprint(rackIndex)
				}
				servers = append(servers, &Evidence{Server: server, RegionCount: 10, ReportTime: now})
				evidenceByLetter[letter](servers[len(servers)-1])
			}
		}
		actions := []byte(strings.Map(func(letter rune) rune { return min(letter, '.') }, testCase.servers))
		for _, decision := range Decide(servers, now) {
			actions[decision.Server.Id] = map[Action]byte{Fence: 'F', Drain: 'D', Evict: 'M'}[decision.Action]
			require.Contains(t, decision.Cause, "cause", testCase.name)
		}
		require.Equal(t, testCase.expected, string(actions), testCase.name)
	}
}
