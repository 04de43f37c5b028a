package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// selectProfile removes this machine's AWS settings, and returns a function that writes the configuration file.
func selectProfile(t *testing.T) (writeConfig func(content string)) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
			require.NoError(t, os.Unsetenv(name))
		}
	}
	path := filepath.Join(t.TempDir(), "config")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", path)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path+".absent")
	t.Setenv("AWS_PROFILE", "backup")
	return func(content string) { require.NoError(t, os.WriteFile(path, []byte(content), 0o600)) }
}

func TestProfileGivesTheEndpointTheRegionAndTheCredentials(t *testing.T) {
	writeConfig, program := selectProfile(t), filepath.Join(t.TempDir(), "print keys")
	require.NoError(t, os.WriteFile(program, []byte("#!/bin/sh\necho '{\"Version\": 1, \"AccessKeyId\": \"process\", \"SecretAccessKey\": \"secret\"}'"), 0o700))
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.FormValue("Action") == "AssumeRole" {
			fmt.Fprint(response, "<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>role</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>",
				"<SessionToken>token</SessionToken><Expiration>2100-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>")
			return
		}
		scope := strings.Split(request.Header.Get("Authorization"), "/")
		fmt.Fprintf(response, "<ListBucketResult><Contents><Key>%s %s</Key></Contents></ListBucketResult>", scope[0], scope[2])
	}))
	defer server.Close()
	t.Setenv("AWS_ENDPOINT_URL_STS", server.URL) // The SDK would otherwise send AssumeRole to AWS.
	const staticKeys = "aws_access_key_id=static\naws_secret_access_key=secret"
	for accessKeyID, settings := range map[string]string{
		"static":  staticKeys,
		"process": `credential_process="` + program + `" backup`,
		"role":    "role_arn=arn:aws:iam::123456789012:role/backup\nsource_profile=base\n[profile base]\n" + staticKeys,
	} {
		writeConfig("[profile backup]\nregion=eu-central-1\nendpoint_url=" + server.URL + "\n" + settings)
		bucket, err := OpenConfiguredBucket(t.Context(), &pb.Bucket{Name: "grid"})
		require.NoError(t, err)
		objects, err := bucket.ListObjects(t.Context(), "")
		require.NoError(t, err)
		require.Equal(t, "AWS4-HMAC-SHA256 Credential="+accessKeyID+" eu-central-1", objects[0].Name)
	}
}

func TestCredentialsAreReadAgainFromTheProfile(t *testing.T) {
	writeConfig := selectProfile(t)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Security-Token") != "second" {
			refuseRequest(response, "ExpiredToken")
		}
	}))
	defer server.Close()
	const profile = "[profile backup]\naws_access_key_id=id\naws_secret_access_key=secret\naws_session_token="
	writeConfig("[profile backup]")
	_, err := OpenConfiguredBucket(t.Context(), &pb.Bucket{Name: "grid", EndpointUrl: server.URL})
	require.Equal(t, rpc.CodeInvalid, rpc.GetCode(err))
	writeConfig(profile + "first")
	bucket, err := OpenConfiguredBucket(t.Context(), &pb.Bucket{Name: "grid", EndpointUrl: server.URL})
	require.NoError(t, err)
	require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(bucket.DeleteObject(t.Context(), "a")))
	writeConfig("")
	_, err = bucket.GetLocation(t.Context())
	require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(err))
	require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(bucket.DeleteObject(t.Context(), "a")))
	writeConfig(profile + "second")
	require.NoError(t, bucket.DeleteObject(t.Context(), "a"))
	location, err := bucket.GetLocation(t.Context())
	require.NoError(t, err)
	require.Equal(t, "second", location.SessionToken)
}
