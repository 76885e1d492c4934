package store

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// An idle original writes only in response. If it missed the question, the copy would own the bucket that they share, and delete there.
func TestTheOriginalHearsACopyThatSharesAnyOfItsBuckets(t *testing.T) {
	for copied := range 2 {
		buckets := []s3.Bucket{newMemoryBucket(), newMemoryBucket()}
		original, err := Claim(t.Context(), buckets, []string{"a"}, 0)
		if err != nil {
			t.Fatal(err)
		}
		ofCopy := slices.Clone(buckets)
		ofCopy[copied] = &memoryBucket{objects: maps.Clone(buckets[copied].(*memoryBucket).objects)}
		asker := NewLayers(original.Cluster(), ofCopy)
		if err := asker.Check(t.Context()); err != nil {
			t.Fatal(err)
		}
		var last string
		for range 2 {
			if err := asker.AskQuestion(t.Context()); err != nil {
				t.Fatal(err)
			}
			question, err := original.PollQuestion(t.Context(), 1-copied)
			if err != nil || question == last {
				t.Fatalf("with bucket %d copied, the original hears no question (%v)", copied, err)
			}
			last = question
		}
	}
}

func TestAPollCreatesAMissingQuestionAndChangesNoOther(t *testing.T) {
	bucket := newMemoryBucket()
	layers := checkedLayers(t, found(t, bucket), bucket)
	poll := func() string {
		question, err := layers.PollQuestion(t.Context(), 0)
		if err != nil {
			t.Fatal(err)
		}
		return question
	}
	poll()
	first := poll()
	honest := layers.guards[0].Bucket
	layers.guards[0].Bucket = readDenier{bucket}
	poll()
	layers.guards[0].Bucket = honest
	if last := poll(); first == "" || last != first {
		t.Errorf("the question was %q, and after a false 404 it is %q", first, last)
	}
}
