package store

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// A noSuchKeyBucket answers reads and writes alike with NoSuchKey, once it is broken.
type noSuchKeyBucket struct {
	*memoryBucket
	broken atomic.Bool
}

func (b *noSuchKeyBucket) Read(ctx context.Context, key string) ([]byte, string, error) {
	if b.broken.Load() {
		return nil, "", s3.ErrMissing
	}
	return b.memoryBucket.Read(ctx, key)
}

func (b *noSuchKeyBucket) Create(ctx context.Context, key string, data []byte) error {
	if b.broken.Load() {
		return fmt.Errorf("create: %w", minio.ErrorResponse{Code: minio.NoSuchKey})
	}
	return b.memoryBucket.Create(ctx, key, data)
}

func TestAPeerWhoseStoreDeniesEveryKeyHasNoVote(t *testing.T) {
	onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
		bucket := &noSuchKeyBucket{memoryBucket: c.original}
		a := c.start("a", c.original)
		c.start("b", bucket)
		bucket.broken.Store(true)
		result, err := a.exchange(t.Context(), "b", a.Layers.guards)
		if err != nil || !result.silent {
			t.Errorf("the peer's vote is %+v, with the error %v", result, err)
		}
	})
}
