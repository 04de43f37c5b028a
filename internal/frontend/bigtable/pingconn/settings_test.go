package pingconn

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestCapturedSettingsDistinguishClientsFromProxies(t *testing.T) {
	for name, captured := range map[string][]http2.Setting{
		"Java":    {{ID: 2}, {ID: 3}, {ID: 4, Val: 1 << 20}, {ID: 6, Val: 8192}},
		"Node":    {{ID: 4, Val: 65535}},
		"nginx":   {{ID: 1}, {ID: 2}, {ID: 4, Val: 1<<31 - 1}},
		"HAProxy": {{ID: 2}, {ID: 8, Val: 1}, {ID: 3, Val: 100}},
	} {
		preface := bytes.NewBufferString(http2.ClientPreface)
		require.NoError(t, http2.NewFramer(preface, nil).WriteSettings(captured...))
		var settings peerSettings
		settings.scanPreface(preface.Bytes())
		require.Equal(t, name == "Java", settings.IsJavaLibraryPeer(), name)
		require.Equal(t, name == "Node", settings.IsGoOrCLibraryPeer(), name)
	}
}
