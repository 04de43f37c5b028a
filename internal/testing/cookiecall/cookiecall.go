// Package cookiecall gives callers of the generated Bigtable stubs the routing cookies and the
// RetryInfo of Google's Go and Java clients (journal/bigtable-cookies.md).
package cookiecall

import (
	"context"
	"encoding/base64"
	"strings"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

var featuresText = encodeFeatures()

func encodeFeatures() string {
	encoded, _ := proto.Marshal(&bigtablepb.FeatureFlags{RoutingCookie: true, RetryInfo: true}) // Booleans cannot fail.
	return base64.URLEncoding.EncodeToString(encoded)
}

// Cookies are those of one call, by header name. The zero value has none.
type Cookies struct{ values map[string]string }

// AddHeaders returns the context of the call's next attempt.
func (c *Cookies) AddHeaders(ctx context.Context) context.Context {
	pairs := []string{"bigtable-features", featuresText}
	for name, value := range c.values {
		pairs = append(pairs, name, value)
	}
	return metadata.AppendToOutgoingContext(ctx, pairs...)
}

// StoreCookies takes the headers and the trailers of an attempt's reply.
func (c *Cookies) StoreCookies(replyFields ...metadata.MD) {
	for _, fields := range replyFields {
		for name, values := range fields {
			if !strings.HasPrefix(name, "x-goog-cbt-cookie-") {
				continue
			} else if c.values == nil {
				c.values = map[string]string{}
			}
			c.values[name] = values[len(values)-1]
		}
	}
}

// GetRetryDelay returns the delay in the RetryInfo of err.
func GetRetryDelay(err error) (_ time.Duration, isFound bool) {
	for _, detail := range status.Convert(err).Details() {
		if info, isRetryInfo := detail.(*errdetails.RetryInfo); isRetryInfo {
			return info.RetryDelay.AsDuration(), true
		}
	}
	return 0, false
}
