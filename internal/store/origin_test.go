package store

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

func checkedLayers(t *testing.T, cluster ids.Repository, bucket s3.Bucket) *Layers {
	layers := NewLayers(cluster, []s3.Bucket{bucket})
	if err := layers.Check(t.Context()); err != nil {
		t.Fatal(err)
	}
	return layers
}

// replaceMembers checks shard 0's list, and replaces it. It returns the version that it has replaced.
// An old machine may come back with an old config too.
func TestOnlyTheFirstBucketCanSayThatThereIsNoRecord(t *testing.T) {
	first, second, foreign := newMemoryBucket(), newMemoryBucket(), newMemoryBucket()
	layers, err := Claim(t.Context(), []s3.Bucket{first, second}, []string{"a"}, 0)
	if err != nil {
		t.Fatal(err)
	}
	found(t, foreign)
	for name, bucket := range map[string]s3.Bucket{"right": first, "empty": newMemoryBucket(), "foreign": foreign, "second": second} {
		_, _, err := NewLayers(layers.Cluster(), []s3.Bucket{bucket, second}).ReadFirstRecord(t.Context(), 0)
		if (err == nil) != (name == "right") {
			t.Errorf("the %s bucket gave %v", name, err)
		}
	}
}

type readDenier struct{ s3.Bucket }

func (readDenier) Read(context.Context, string) ([]byte, string, error) {
	return nil, "", s3.ErrMissing
}

func TestAFalse404HidesNoRecord(t *testing.T) {
	bucket := newMemoryBucket()
	layers := NewLayers(found(t, bucket), []s3.Bucket{readDenier{bucket}})
	if _, _, err := layers.ReadFirstRecord(t.Context(), 0); err == nil || errors.Is(err, s3.ErrMissing) {
		t.Errorf("the read gave %v", err)
	}
}

func TestAQuestionCountsAsAskedOnlyIfItHasChanged(t *testing.T) {
	bucket := newMemoryBucket()
	layers := checkedLayers(t, found(t, bucket), bucket)
	seen := map[string]bool{"": true}
	for range 3 {
		err := layers.AskQuestion(t.Context())
		question, readErr := layers.PollQuestion(t.Context(), 0)
		if err != nil || readErr != nil || seen[question] {
			t.Fatalf("the question is %q after %v, %v", question, err, readErr)
		}
		seen[question] = true
	}
	layers.guards[0].Bucket = readDenier{bucket}
	if layers.AskQuestion(t.Context()) == nil {
		t.Error("a false 404 has passed for a change")
	}
}
