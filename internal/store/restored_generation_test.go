package store

import (
	"context"
	"encoding/json"
	"io"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/lab/knownbug"
)

// A restoreDenier says once that the first restore does not exist.
type restoreDenier struct {
	Bucket
	denied bool
}

func (b *restoreDenier) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	if strings.HasSuffix(key, restoreName(1)) && !b.denied {
		b.denied = true
		return nil, ErrMissing
	}
	return b.Bucket.Open(ctx, key)
}

// A new node writes its generation into its directory, and never starts again if that is the wrong one.
func TestAFalse404BindsNoNewNodeToAnEarlierGeneration(t *testing.T) {
	bug := knownbug.Open(t, "denied-restore")
	bucket := newMemoryBucket()
	old := NewLayers(found(t, bucket), []Bucket{bucket})
	restore, _ := json.Marshal(Restore{Backup: "backup", Founders: founders}) // these fields cannot fail
	bucket.objects[old.ownKey(restoreName(1))] = restore
	joined, err := Claim(t.Context(), []Bucket{&restoreDenier{Bucket: bucket}}, founders)
	if err == nil && joined.Generation() != 1 {
		bug.Errorf("the node has joined generation %d", joined.Generation())
	}
}
