package store

import (
	"testing"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

func TestARestoredMarkerTakesTheNumberOfShardsFromAnother(t *testing.T) {
	const shards = 60
	first := newMemoryBucket()
	buckets := []s3.Bucket{first, newMemoryBucket()}
	founded, err := Claim(t.Context(), buckets, founders, shards)
	wantError(t, "founding", err, nil)
	layer := ids.Layer{Serial: 1}
	for layer.Bucket(len(buckets)) != 0 {
		layer.Serial++
	}
	first.with(func() {
		first.objects[founded.Key(layer)] = []byte("x")
		delete(first.objects, markerKey)
	})
	_, err = RestoreMarkers(t.Context(), buckets, founders)
	wantError(t, "restoring", err, nil)
	restored, _, err := Find(t.Context(), buckets)
	wantError(t, "reading the marker", err, nil)
	if got := restored.FoundedShards(); got != shards {
		t.Errorf("the marker names %d shards, want %d", got, shards)
	}
}
