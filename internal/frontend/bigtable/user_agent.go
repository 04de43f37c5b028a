package bigtable

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc/metadata"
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

func hasUserAgent(ctx context.Context, part string) bool {
	return slices.ContainsFunc(metadata.ValueFromIncomingContext(ctx, "user-agent"), func(value string) bool { return strings.Contains(value, part) })
}
