package grpcserver

import (
	"golang.org/x/net/http2"
)

// cLibrarySetting is an extension that gRPC's C library always sends.
const cLibrarySetting http2.SettingID = 0xfe03

// peerSettings identifies the HTTP/2 implementation of the peer by its first SETTINGS frame, which precedes all calls.
type peerSettings struct {
	hasSettings, isGoOrCLibraryPeer, isJavaLibraryPeer bool
}

func (s *peerSettings) identifyPeer(settings *http2.SettingsFrame) {
	if s.hasSettings {
		return
	}
	_, hasPushSetting := settings.Value(http2.SettingEnablePush)
	_, isCLibrary := settings.Value(cLibrarySetting)
	maxStreamCount, hasStreamLimit := settings.Value(http2.SettingMaxConcurrentStreams)
	*s = peerSettings{true, isCLibrary || !hasPushSetting, hasStreamLimit && maxStreamCount == 0}
}

// IsGoOrCLibraryPeer reports whether the peer is gRPC's Go, C or Node library. A proxy forwards their user
// agent, but sends its own settings. Those disable server push, which the Go and Node libraries leave at its default.
func (s *peerSettings) IsGoOrCLibraryPeer() bool { return s.isGoOrCLibraryPeer }

// IsJavaLibraryPeer reports whether the peer is gRPC's Netty transport, whose settings let the server open no stream.
func (s *peerSettings) IsJavaLibraryPeer() bool { return s.isJavaLibraryPeer }
