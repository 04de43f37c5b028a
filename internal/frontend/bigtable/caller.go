package bigtable

import (
	"context"
	"net"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
)

// The parts of a user agent that identify the gRPC library of a client.
const (
	goUserAgent = "grpc-go/"
	// cUserAgent is the library of Python, Ruby, PHP and C++.
	cUserAgent    = "grpc-c/"
	nodeUserAgent = "grpc-node"
	javaUserAgent = "grpc-java-netty"
)

// hbaseUserAgent identifies Google's HBase adapter, whose callers see timestamps rounded down to milliseconds.
const hbaseUserAgent = "bigtable-hbase"

// authorityHeader has the address that the caller dialed.
const authorityHeader = ":authority"

// clientHeader has the language of one of Google's clients. A proxy forwards or drops it, but replaces the user agent.
const clientHeader = "x-goog-api-client"

func hasUserAgent(ctx context.Context, part string) bool {
	return slices.ContainsFunc(metadata.ValueFromIncomingContext(ctx, "user-agent"), func(value string) bool { return strings.Contains(value, part) })
}

// getGoMinorVersion returns N if the user agent names release 1.N of Google's Go client, and otherwise zero.
func getGoMinorVersion(ctx context.Context) int {
	_, version, _ := strings.Cut(getHeader(ctx, "user-agent"), "cbt-go/v1.")
	minorText, _, _ := strings.Cut(version, ".")
	minorVersion, _ := strconv.Atoi(minorText)
	return minorVersion
}

// getHeader joins the values of a request header.
func getHeader(ctx context.Context, name string) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, name), ",")
}

// librariesByLanguage maps the language that Google's clients name in x-goog-api-client to the user agent of their gRPC library.
var librariesByLanguage = map[string]string{"gl-go/": goUserAgent, "gl-python/": cUserAgent, "gl-node/": nodeUserAgent, "gl-java/": "grpc-java"}

// isProxied reports whether a header, or the settings of the connection, show that a proxy has terminated the caller's HTTP/2 connection.
// A proxy with the caller's own gRPC library shows neither, so false proves nothing.
func isProxied(ctx context.Context) bool {
	for _, header := range [...]string{"x-forwarded-for", "x-forwarded-proto", "forwarded", "via"} {
		if getHeader(ctx, header) != "" {
			return true
		}
	}
	clientText := getHeader(ctx, clientHeader)
	for language, library := range librariesByLanguage {
		if strings.Contains(clientText, language) && !hasUserAgent(ctx, library) {
			return true
		}
	}
	connection := pingconn.GetConn(ctx)
	return hasGoOrCLibrary(ctx) && !connection.IsGoOrCLibraryPeer() || hasUserAgent(ctx, javaUserAgent) && !connection.IsJavaLibraryPeer()
}

func hasGoOrCLibrary(ctx context.Context) bool {
	return hasUserAgent(ctx, goUserAgent) || hasUserAgent(ctx, cUserAgent) || hasUserAgent(ctx, nodeUserAgent)
}

// hasOwnConnection reports whether the connection is recognizably that of the caller's gRPC library.
func hasOwnConnection(ctx context.Context) bool {
	return (hasGoOrCLibrary(ctx) || hasUserAgent(ctx, javaUserAgent)) && !isProxied(ctx)
}

func isLoopbackCaller(ctx context.Context) bool {
	caller, _ := peer.FromContext(ctx)
	callerHost, _, _ := net.SplitHostPort(caller.Addr.String())
	return net.ParseIP(callerHost).IsLoopback()
}

// hasClientLanguage reports whether clientHeader names a language of librariesByLanguage. Without one,
// isProxied cannot distinguish the caller from a proxy that is built on gRPC and drops that header.
func hasClientLanguage(ctx context.Context) bool {
	clientText := getHeader(ctx, clientHeader)
	for language := range librariesByLanguage {
		if strings.Contains(clientText, language) {
			return true
		}
	}
	return false
}

func (s *Server) hasExclusiveAddress(ctx context.Context) bool {
	authority := getHeader(ctx, authorityHeader)
	return slices.ContainsFunc(s.exclusiveAddresses, func(address string) bool { return strings.EqualFold(address, authority) })
}

// isDirect reports whether the caller has its own HTTP/2 connection, to an address that reaches no other gateway.
// Beyond loopback, only the operator knows that.
func (s *Server) isDirect(ctx context.Context) bool {
	if s.hasExclusiveAddress(ctx) {
		return !isProxied(ctx)
	}
	return isLoopbackCaller(ctx) && pingconn.GetConn(ctx).IsOwnAddress(getHeader(ctx, authorityHeader)) && hasOwnConnection(ctx)
}

// checkRecordedCaller refuses a caller without cookies, unless each of its resends will find the records of package pending.
func (s *Server) checkRecordedCaller(ctx context.Context) error {
	const prefix = "write refused, because this client sends no cookie and its resend could apply twice: "
	switch authority := getHeader(ctx, authorityHeader); {
	case isProxied(ctx):
		return status.Error(codes.FailedPrecondition, prefix+"it connects through an HTTP/2 proxy. Run a gateway on the client's machine and dial it directly")
	case !s.isDirect(ctx):
		return status.Errorf(codes.FailedPrecondition, prefix+"it dialed %.300q, which may reach other gateways or an HTTP/2 proxy. "+
			"If it reaches only this gateway, without such a proxy, start the gateway with --exclusive-address %.300s", authority, authority)
	case !s.hasExclusiveAddress(ctx) && !hasClientLanguage(ctx):
		return status.Errorf(codes.FailedPrecondition, prefix+"it names no language in %s, so it may be a gRPC proxy. "+
			"If no proxy dials this gateway, start the gateway with --exclusive-address %.300s", clientHeader, authority)
	case s.stateLifetime == StateOutlivesNoCaller || s.stateLifetime == StateOutlivesLoopbackCallers && !isLoopbackCaller(ctx):
		return status.Error(codes.FailedPrecondition, prefix+"the gateway's default state directory can be lost while the client runs. "+
			"Start the gateway with a --state-dir on a persistent volume")
	default:
		return nil
	}
}
