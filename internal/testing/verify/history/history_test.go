package history

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadReturnsWrittenHistory(t *testing.T) {
	expected := &History{
		StartTime: time.Unix(1, 0).UTC(), Keys: []string{"a"}, Events: []Event{{Time: 1, Kind: "kill", Detail: "server-1"}},
		Operations: []Operation{
			{Kind: KindMutate, Call: 1, Return: 2, Key: "a", Mutation: Mutation{Action: ActionIncrement, Delta: 2}, Result: Result{Counter: 2}},
			{Kind: KindScan, Range: Range{Reverse: true}, Rows: []ScannedRow{{Key: "a", Row: Row{Counter: 2}, Time: 3}}},
		},
	}
	var encoded bytes.Buffer
	require.NoError(t, expected.Write(&encoded))
	actual, err := Read(&encoded)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestReadRefusesOtherVersion(t *testing.T) {
	_, err := Read(strings.NewReader(`{"version": 1}`))
	require.ErrorContains(t, err, "version=1")
}
