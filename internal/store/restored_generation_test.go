package store

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A restoreDenier says that the first restore does not exist, either once or always.
type restoreDenier struct {
	s3.Bucket
	always bool
	denied bool
}

func (b *restoreDenier) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	if strings.HasSuffix(key, restoreName(1)) && (b.always || !b.denied) {
		b.denied = true
		return nil, s3.ErrMissing
	}
	return b.Bucket.Open(ctx, key)
}

// A new node writes its generation into its directory, and never starts again if that is the wrong one.
func TestAFalse404BindsNoNewNodeToAnEarlierGeneration(t *testing.T) {
	bucket := newMemoryBucket()
	old := NewLayers(found(t, bucket), []s3.Bucket{bucket})
	restore, _ := json.Marshal(Restore{Founders: founders}) // these fields cannot fail
	bucket.objects[old.ownKey(restoreName(1))] = restore
	denier := []s3.Bucket{&restoreDenier{Bucket: bucket}}
	joined, err := Claim(t.Context(), denier, founders, 0)
	if err != nil && !errors.Is(err, ErrForeign) { // a node tries again after any other error
		joined, err = Claim(t.Context(), denier, founders, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	if joined.Generation() != 1 {
		t.Errorf("the node has joined generation %d", joined.Generation())
	}
}

// Row formats up to 10 could undo a restore by deleting its object. A shard of the old cluster must not start empty, and one of the new cluster must not be waited for.
func TestAShardIsFoundedOnlyInTheClustersInWhichItHasServed(t *testing.T) {
	bucket := newMemoryBucket()
	old := NewLayers(found(t, bucket), []s3.Bucket{bucket})
	write := func(generation, shards int) (records [][]string) {
		for shard := range ids.Shard(shards) {
			value := recovery.Record{Epoch: rand.Text(), Number: 1, Generation: generation}.String()
			bucket.objects[old.recordKey(shard)] = []byte(value)
			records = append(records, []string{value})
		}
		return records
	}
	restore := func(records [][]string) *Layers {
		bucket.objects[old.ownKey(restoreName(1))], _ = json.Marshal(Restore{Founders: founders, Records: records})
		for shard := range ids.Shard(2) {
			bucket.objects[old.ownKey(origin{}.servedMark(shard))] = []byte("served\n")
		}
		return NewLayers(old.Cluster()+".1", []s3.Bucket{bucket})
	}
	want := func(cluster string, l *Layers, shards ids.Shard) {
		for shard := range ids.Shard(4) {
			if founded, err := l.Founded(t.Context(), shard); founded != (shard < shards) || err != nil {
				t.Errorf("in %s, which has %d shards, shard %d is founded: %v, %v", cluster, shards, shard, founded, err)
			}
		}
	}
	first := restore(write(0, 2))
	want("the restored cluster before its start", first, 0)
	undone := write(1, 3)
	want("the restored cluster", first, 3)
	delete(bucket.objects, old.ownKey(restoreName(1)))
	want("the old cluster after the undo", old, 2)
	second := restore(undone)
	want("the second restored cluster before its start", second, 0)
	write(1, 3)
	want("the second restored cluster", second, 3)
	want("the old cluster after the second restore", old, 2)
}

// The disks of such a cluster have that name, so with any other an upgrade would refuse them.
func TestAClusterThatAnEarlierVersionRestoredKeepsItsName(t *testing.T) {
	bucket := newMemoryBucket()
	old := NewLayers(found(t, bucket), []s3.Bucket{bucket})
	bucket.objects[old.ownKey(restoreName(1))], _ = json.Marshal(Restore{Founders: founders})
	restored, _, err := Find(t.Context(), []s3.Bucket{bucket})
	if err != nil {
		t.Fatal(err)
	}
	if want := old.Cluster() + ".1"; restored.Cluster() != want {
		t.Errorf("the cluster is called %s, want %s", restored.Cluster(), want)
	}
}

// An earlier version has claimed no attempt, and the old cluster may have replaced all the records of its cluster.
func TestARestoreAfterAnUndoneOneIsAnotherCluster(t *testing.T) {
	for _, trace := range []string{"claim", "record", "nothing"} {
		bucket := newMemoryBucket()
		old := NewLayers(found(t, bucket), []s3.Bucket{bucket})
		if err := old.Check(t.Context()); err != nil {
			t.Fatal(err)
		}
		restore := func(records ...[]string) *Layers {
			if _, err := old.Supersede(t.Context(), Restore{Founders: founders, Records: records}); err != nil {
				t.Fatal(err)
			}
			restored, _, err := Find(t.Context(), []s3.Bucket{bucket})
			if err != nil {
				t.Fatal(err)
			}
			return NewLayers(restored.Cluster(), []s3.Bucket{bucket})
		}
		undone := NewLayers(old.Cluster()+".1", []s3.Bucket{bucket})
		var records [][]string
		switch trace {
		case "claim":
			undone = restore()
			delete(bucket.objects, old.ownKey(restoreName(1)))
		case "record":
			records = [][]string{{recovery.Record{Epoch: "epoch", Number: 1, Generation: 1}.String()}}
		}
		second := restore(records...)
		if err := undone.Check(t.Context()); !errors.Is(err, ErrForeign) {
			t.Errorf("with the trace %q, the undone cluster's check gave %v", trace, err)
		}
		if err := second.Check(t.Context()); err != nil {
			t.Errorf("with the trace %q, the second cluster's check gave %v", trace, err)
		}
	}
}
