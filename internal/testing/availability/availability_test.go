package availability

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMustServe(t *testing.T) {
	testCases := []struct {
		name, downNodes, cuts string
		copyHolders           [][]string
		expected              bool
	}{
		{name: "no fault", expected: true},
		{name: "one coordinator and two servers are down", downNodes: "a 1 2", expected: true},
		{name: "two coordinators are down", downNodes: "a b"},
		{name: "three servers are down", downNodes: "1 2 3"},
		{name: "a one-way cut divides the majority", downNodes: "a", cuts: "b>c"},
		{name: "three servers reach the majority", downNodes: "a 1 2", cuts: "3>b", expected: true},
		{name: "two servers reach the majority", downNodes: "a 1 2", cuts: "3>b c>4"},
		{name: "no three servers reach each other", downNodes: "1 2", cuts: "3>4 5>6"},
		{name: "a copy remains", downNodes: "1 2 3", copyHolders: [][]string{{"1", "2", "4"}}, expected: true},
		{name: "no copy remains", downNodes: "1 2 3", copyHolders: [][]string{{"1", "2", "4"}, {"1", "2", "3"}}},
		{name: "only servers reach the last copy", downNodes: "1 2", cuts: "3>a 3>b 3>c", expected: true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			topology := Topology{
				Coordinators: strings.Fields("a b c"), Servers: strings.Fields("1 2 3 4 5 6"),
				IsUp:     func(name string) bool { return !slices.Contains(strings.Fields(testCase.downNodes), name) },
				IsLinked: func(from, to string) bool { return !slices.Contains(strings.Fields(testCase.cuts), from+">"+to) },
			}
			require.Equal(t, testCase.expected, topology.MustServe(testCase.copyHolders))
		})
	}
}
