package objectstore

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// OpenConfiguredBucket takes the credentials, and an endpoint or region that location lacks, from
// the environment and the AWS profile. It sends no request to the storage.
func OpenConfiguredBucket(ctx context.Context, location *pb.Bucket) (*Bucket, error) {
	loadConfig := func(ctx context.Context) (aws.Config, error) {
		return config.LoadDefaultConfig(ctx, config.WithRegion(location.Region), config.WithDefaultRegion("us-east-1"), config.WithEC2IMDSClientEnableState(imds.ClientDisabled))
	}
	loaded, err := loadConfig(ctx)
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "read the AWS configuration: %w", err)
	}
	endpointURL := cmp.Or(location.EndpointUrl, aws.ToString(s3.NewFromConfig(loaded).Options().BaseEndpoint))
	if endpointURL == "" {
		return nil, rpc.Errorf(rpc.CodeInvalid, "S3 needs the URL of the service in --s3-endpoint, AWS_ENDPOINT_URL or the endpoint_url of the AWS profile")
	}
	// The SDK reads keys from a file only once, but a tool may replace the session token in it.
	retrieveKeys := func(ctx context.Context) (keys aws.Credentials, _ error) {
		current, err := loadConfig(ctx)
		if err == nil {
			keys, err = current.Credentials.Retrieve(ctx)
		}
		keys.CanExpire = keys.CanExpire || strings.HasPrefix(keys.Source, "SharedConfigCredentials")
		return keys, err
	}
	provider := aws.NewCredentialsCache(aws.CredentialsProviderFunc(retrieveKeys), func(options *aws.CredentialsCacheOptions) { options.ExpiryWindow = time.Minute })
	if _, err := provider.Retrieve(ctx); err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "S3 credentials must be in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or in an AWS profile: %w", err)
	}
	return newBucket(&pb.Bucket{EndpointUrl: endpointURL, Region: loaded.Region, Name: location.Name, Prefix: location.Prefix}, provider)
}
