package store

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"strings"
	"testing"
)

// A restoreDenier says that the first restore does not exist, either once or always.
type restoreDenier struct {
	Bucket
	always bool
	denied bool
}

func (b *restoreDenier) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	if strings.HasSuffix(key, restoreName(1)) && (b.always || !b.denied) {
		b.denied = true
		return nil, ErrMissing
	}
	return b.Bucket.Open(ctx, key)
}

// A new node writes its generation into its directory, and never starts again if that is the wrong one.
func TestAFalse404BindsNoNewNodeToAnEarlierGeneration(t *testing.T) {
	bucket := newMemoryBucket()
	old := NewLayers(found(t, bucket), []Bucket{bucket})
	restore, _ := json.Marshal(Restore{Backup: "backup", Founders: founders}) // these fields cannot fail
	bucket.objects[old.ownKey(restoreName(1))] = restore
	denier := []Bucket{&restoreDenier{Bucket: bucket}}
	joined, err := Claim(t.Context(), denier, founders)
	if err != nil && !errors.Is(err, ErrForeign) { // a node tries again after any other error
		joined, err = Claim(t.Context(), denier, founders)
	}
	if err != nil {
		t.Fatal(err)
	}
	if joined.Generation() != 1 {
		t.Errorf("the node has joined generation %d", joined.Generation())
	}
}

// The new cluster may still be loading a backup that the old one's schedule would prune.
func TestAFalse404LetsNoEarlierGenerationDeleteABackup(t *testing.T) {
	bucket := newMemoryBucket()
	old := NewLayers(found(t, bucket), []Bucket{&restoreDenier{Bucket: bucket, always: true}})
	if err := old.Check(t.Context()); err != nil {
		t.Fatal(err)
	}
	bucket.objects[old.ownKey(restoreName(1))] = []byte("{}")
	backup := old.ownKey(BackupPrefix + "backup")
	bucket.objects[backup] = []byte("rows")
	err := old.DeleteBackups(t.Context(), []string{"backup"})
	if err == nil || bucket.objects[backup] == nil {
		t.Errorf("the old cluster has deleted the backup, and got %v", err)
	}
}
