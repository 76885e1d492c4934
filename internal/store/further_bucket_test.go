package store

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/lab/knownbug"
)

// A stuckBucket never answers the Replace of a record.
type stuckBucket struct{ *memoryBucket }

func (b stuckBucket) Replace(ctx context.Context, key string, data []byte, version string) (string, error) {
	if !strings.Contains(key, recordPrefix) {
		return b.memoryBucket.Replace(ctx, key, data, version)
	}
	<-ctx.Done()
	return "", ctx.Err()
}

func TestABucketThatHangsGetsOnlyItsShareOfARoundsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, third := newMemoryBucket(), newMemoryBucket(), newMemoryBucket()
		n := startNode(t, found(t, first, second, third), first, stuckBucket{second}, third)
		read, err := n.ReadRecords(t.Context(), 0)
		wantError(t, "reading", err, nil)
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		began := time.Now()
		_, err = n.WriteRecords(ctx, 0, read, []byte("next"))
		wantError(t, "writing", err, ErrFurtherBucket)
		if took := time.Since(began); took != 5*time.Second {
			t.Errorf("it gave up after %v of virtual time", took)
		}
	})
}

// An unreadBucket fails every Read.
type unreadBucket struct{ *memoryBucket }

func (unreadBucket) Read(context.Context, string) ([]byte, string, error) {
	return nil, "", errors.New("no route to the store")
}

func TestANodeThatStartsWhileAFurtherBucketIsDownWritesHeads(t *testing.T) {
	bug := knownbug.Open(t, "restart-without-a-further-bucket")
	var refusal error
	synctest.Test(t, func(t *testing.T) {
		first, second := newMemoryBucket(), newMemoryBucket()
		n := startNodeWith(t, MonitorOptions{CheckedBefore: true}, found(t, first, second), first, unreadBucket{second})
		read, err := n.ReadHeadRecord(t.Context(), 0)
		wantError(t, "reading", err, nil)
		_, refusal = n.WriteHead(t.Context(), 0, read, []byte("next"))
	})
	if refusal != nil {
		bug.Errorf("it writes no head: %v", refusal)
	}
}
