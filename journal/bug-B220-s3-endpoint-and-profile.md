# B220: the S3 client replaced the endpoint, and read a part of a profile

Status: fixed.

- **Found by:** a review of public reports about the library.
- **Symptom:** For `s3.eu-central-1.amazonaws.com`, minio-go dialed `BUCKET.s3.dualstack.us-east-1.amazonaws.com`. A profile's region, endpoint and role were ignored, and most forms of `credential_process` failed.
- **Fix:** The AWS SDK for Go v2 replaces minio-go. Its loader reads the configuration, with the metadata service disabled. Requests name the bucket in the path, and follow no redirect.
- **Tests:** `TestBucketDialsOnlyItsEndpoint`, `TestBucketFollowsNoRedirect`, `TestProfileGivesTheEndpointTheRegionAndTheCredentials`.
- **Rejected:** minio-go with the SDK's loader needs two libraries, and still replaces every AWS host.
- **Wrong guess:** The change saves no lines, because the upload in parts is now written here.
