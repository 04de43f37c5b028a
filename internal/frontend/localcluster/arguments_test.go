package localcluster

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerFlagsReplaceTheDefaults(t *testing.T) {
	arguments := overrideFlags(strings.Fields("server --memory-mib 2048 --name debug --bypass-page-cache=false"),
		strings.Fields("--memory-mib=512 --bypass-page-cache --log-level debug"))
	require.Equal(t, "server --name debug --memory-mib=512 --bypass-page-cache --log-level debug", strings.Join(arguments, " "))
}
