package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable"
)

func TestStateDirectoryIsInFirstUsableRoot(t *testing.T) {
	directory := t.TempDir()
	file, usable := filepath.Join(directory, "file"), filepath.Join(directory, "new", "root")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	chosen, err := chooseStateDirectory([]string{file, usable, directory}, 7200)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(usable, "gateway-7200"), chosen)

	_, err = chooseStateDirectory([]string{file}, 7200)
	require.ErrorContains(t, err, "--state-dir")
	require.ErrorContains(t, err, file)
}

func TestDefaultStateDirectoryOutlivesOnlySomeCallers(t *testing.T) {
	const inHome, inMemory = "/root/.local/state/regiondb/gateway-7200", "/dev/shm/regiondb-0/gateway-7200"
	for _, testCase := range []struct {
		host      hostEnvironment
		directory string
		expected  bigtable.StateLifetime
	}{
		{hostEnvironment{}, inHome, bigtable.StateOutlivesAllCallers},
		{hostEnvironment{}, inMemory, bigtable.StateOutlivesLoopbackCallers},
		{hostEnvironment{isContainer: true}, inHome, bigtable.StateOutlivesLoopbackCallers},
		{hostEnvironment{isKubernetes: true, isMainProcess: true}, inMemory, bigtable.StateOutlivesLoopbackCallers},
		{hostEnvironment{isContainer: true, isMainProcess: true}, inHome, bigtable.StateOutlivesNoCaller},
		{hostEnvironment{isContainer: true, isMainProcess: true, configuredRoot: "/state/"}, "/state/gateway-7200", bigtable.StateOutlivesAllCallers},
		{hostEnvironment{isContainer: true, isMainProcess: true, configuredRoot: "/read-only"}, inHome, bigtable.StateOutlivesNoCaller},
	} {
		require.Equal(t, testCase.expected, testCase.host.getStateLifetime(testCase.directory), "%+v", testCase)
	}
}
