package s3

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// These refusals are based on the stores' documentation. Tidemark has never been run on either.
var (
	errGoogle  = fmt.Errorf("%w: Google Cloud Storage wants x-goog-if-generation-match in place of If-Match and If-None-Match, which Tidemark does not send", ErrUnfit)
	errExpress = fmt.Errorf("%w: S3 Express One Zone does not list keys in order; use a general purpose bucket", ErrUnfit)
)

// refuseByName returns an error for a store that is known to be unfit.
func refuseByName(endpoint *url.URL, bucket string) error {
	switch {
	case s3utils.IsGoogleEndpoint(*endpoint):
		return errGoogle
	case strings.HasSuffix(bucket, "--x-s3"):
		return errExpress
	}
	return nil
}

// isGlobal reports whether an endpoint is Amazon's that names no region. It may stand for that of the bucket's region.
func isGlobal(endpoint *url.URL) bool {
	return s3utils.IsAmazonEndpoint(*endpoint) && s3utils.GetRegionFromURL(*endpoint) == ""
}

// newCore returns a client of the S3 library that keeps to the endpoint. By itself, the library replaces any of
// Amazon's with a dual-stack name, which bypasses a VPC endpoint, and takes a region that it does not know for us-east-1.
func newCore(endpoint *url.URL, options minio.Options, bucket string) (*minio.Core, error) {
	core, err := minio.NewCore(endpoint.Host, &options)
	if err != nil {
		return nil, err
	}
	core.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	needsRegional := isGlobal(endpoint) && options.Region != defaultRegion
	// Despite its name, this only fixes the host. The library allows it only for a bucket without dots.
	if !needsRegional && !strings.Contains(bucket, ".") {
		core.SetS3TransferAccelerate(endpoint.Host)
	}
	return core, nil
}

// locate finds a bucket's URL by having the S3 client sign one, because the client knows which
// stores want the bucket in the host name.
func locate(endpoint *url.URL, options minio.Options, bucket string) (bucketURL, error) {
	options.Creds = credentials.NewStaticV4("any", "any", "")
	core, err := newCore(endpoint, options, bucket)
	if err != nil {
		return bucketURL{}, err
	}
	u, err := core.PresignedGetObject(context.Background(), bucket, "key", time.Hour, nil)
	if err != nil {
		return bucketURL{}, err
	}
	isConfigured := u.Hostname() == endpoint.Hostname() || u.Hostname() == bucket+"."+endpoint.Hostname()
	if !isConfigured && !isGlobal(endpoint) {
		return bucketURL{}, fmt.Errorf("requests for a bucket with dots in its name would go to %s; give that as url, or use another bucket", u.Host)
	}
	return bucketURL{origin: u.Scheme + "://" + u.Host, host: u.Host, path: strings.TrimSuffix(u.Path, "key")}, nil
}
