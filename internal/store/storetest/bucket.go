package storetest

import (
	"context"
	"crypto/rand"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tidemark/tidemark/internal/config"
)

// NewBucket makes an empty bucket in an account of a store without TLS, and returns the way to reach it.
func NewBucket(ctx context.Context, account config.Store) (config.Store, error) {
	bucket := account
	bucket.Bucket = strings.ToLower(rand.Text())
	owner, err := minio.New(strings.TrimPrefix(bucket.URL, "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(bucket.AccessKey, bucket.SecretKey, ""), Region: "us-east-1",
	})
	if err != nil {
		return bucket, err
	}
	return bucket, owner.MakeBucket(ctx, bucket.Bucket, minio.MakeBucketOptions{})
}
