package pingconn

import (
	"bytes"
	"sync/atomic"

	"golang.org/x/net/http2"
)

const (
	// maxPrefaceBytes holds the client preface and a SETTINGS frame with over 30 entries.
	maxPrefaceBytes = 256
	// cLibrarySetting is an extension that gRPC's C library always sends.
	cLibrarySetting http2.SettingID = 0xfe03
)

// peerSettings identifies the HTTP/2 implementation of the peer by its first SETTINGS frame.
type peerSettings struct {
	preface            []byte
	isParsed           bool
	isGoOrCLibraryPeer atomic.Bool
	isJavaLibraryPeer  atomic.Bool
	// expectsSizeUpdate is set from a smaller HPACK table until gRPC's first header block, which confirms that size. A Refusal does not.
	expectsSizeUpdate atomic.Bool
}

// scanPreface consumes the next received bytes.
func (s *peerSettings) scanPreface(data []byte) {
	if s.isParsed || len(s.preface) == maxPrefaceBytes {
		return
	}
	s.preface = append(s.preface, data[:min(len(data), maxPrefaceBytes-len(s.preface))]...)
	framer := http2.NewFramer(nil, bytes.NewReader(s.preface[min(len(s.preface), len(http2.ClientPreface)):]))
	framer.SetMaxReadFrameSize(maxPrefaceBytes)
	frame, _ := framer.ReadFrame() // It fails until the frame is complete.
	if settings, isSettings := frame.(*http2.SettingsFrame); isSettings {
		_, hasPushSetting := settings.Value(http2.SettingEnablePush)
		_, isCLibrary := settings.Value(cLibrarySetting)
		s.isGoOrCLibraryPeer.Store(isCLibrary || !hasPushSetting)
		maxStreamCount, hasStreamLimit := settings.Value(http2.SettingMaxConcurrentStreams)
		s.isJavaLibraryPeer.Store(hasStreamLimit && maxStreamCount == 0)
		tableBytes, hasTableSize := settings.Value(http2.SettingHeaderTableSize)
		s.expectsSizeUpdate.Store(hasTableSize && tableBytes < headerTableBytes)
		s.preface, s.isParsed = nil, true
	}
}

// IsGoOrCLibraryPeer reports whether the peer is gRPC's Go, C or Node library. A proxy forwards their user
// agent, but sends its own settings. Those disable server push, which the Go and Node libraries leave at its default.
func (s *peerSettings) IsGoOrCLibraryPeer() bool { return s.isGoOrCLibraryPeer.Load() }

// IsJavaLibraryPeer reports whether the peer is gRPC's Netty transport, whose settings let the server open no stream.
func (s *peerSettings) IsJavaLibraryPeer() bool { return s.isJavaLibraryPeer.Load() }
