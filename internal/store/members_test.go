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
func replaceMembers(t *testing.T, layers *Layers, want, next string) (version string) {
	t.Helper()
	list, version, err := layers.ReadMembers(t.Context(), 0)
	if err != nil || string(list) != want || (list == nil) != (want == "") {
		t.Fatalf("the list is %q (%v), want %q", list, err, want)
	}
	if err := layers.WriteMembers(t.Context(), 0, []byte(next), version); err != nil {
		t.Fatal(err)
	}
	return version
}

func TestALateWriteReplacesNoMemberList(t *testing.T) {
	bucket := newMemoryBucket()
	layers := checkedLayers(t, found(t, bucket), bucket)
	for _, version := range []string{replaceMembers(t, layers, "", "1"), replaceMembers(t, layers, "1", "2")} {
		if layers.WriteMembers(t.Context(), 0, []byte("0"), version) == nil {
			t.Errorf("the list was replaced from the version %q", version)
		}
	}
}

// A restored cluster has other members. If the restore is undone, the old cluster needs its list
// again, and the next restore gets the same number.
func TestEachRestoreHasMemberListsOfItsOwn(t *testing.T) {
	bucket := newMemoryBucket()
	repository := found(t, bucket)
	old := checkedLayers(t, repository, bucket)
	replaceMembers(t, old, "", "1")
	for _, founder := range []string{"a", "b"} {
		if err := old.Supersede(t.Context(), Restore{Founders: []string{founder}}); err != nil {
			t.Fatal(err)
		}
		restored := checkedLayers(t, repository+".1", bucket)
		replaceMembers(t, restored, "", "2")
		replaceMembers(t, restored, "2", "3")
		replaceMembers(t, old, "1", "1")
		delete(bucket.objects, old.ownKey(restoreName(1)))
	}
}

// A bucket that was rolled back past a restore must still let an operator take it over.
func TestMemberListsOutliveTheRecordOfTheirRestore(t *testing.T) {
	bucket := newMemoryBucket()
	restored := checkedLayers(t, found(t, bucket)+".1", bucket)
	replaceMembers(t, restored, "", "1")
	replaceMembers(t, restored, "1", "2")
}

// An old machine may come back with an old config too.
func TestOnlyTheFirstBucketCanSayThatThereIsNoMemberList(t *testing.T) {
	first := newMemoryBucket()
	second := newMemoryBucket()
	layers, err := Claim(t.Context(), []s3.Bucket{first, second}, []string{"a"})
	if err != nil {
		t.Fatal(err)
	}
	foreign := newMemoryBucket()
	found(t, foreign)
	for name, wrong := range map[string]s3.Bucket{"empty": newMemoryBucket(), "foreign": foreign, "second": second} {
		_, _, err := NewLayers(layers.Cluster(), []s3.Bucket{wrong, first}).ReadMembers(t.Context(), 0)
		if err == nil {
			t.Errorf("the %s bucket was believed", name)
		}
	}

	// One that has only lost its marker is still the right one.
	delete(first.objects, markerKey)
	first.objects[layers.recordKey(1)] = []byte("a record")
	list, _, err := layers.ReadMembers(t.Context(), 0)
	if list != nil || err != nil {
		t.Errorf("the read gave %q, %v", list, err)
	}
}

func TestAMemberListThatIsDamagedOrGoneIsNotTakenForNone(t *testing.T) {
	bucket := newMemoryBucket()
	layers := checkedLayers(t, found(t, bucket), bucket)
	key := layers.ownKey("members/0.json")
	replaceMembers(t, layers, "", "1")
	for name, harm := range map[string]func(){
		"emptied": func() { bucket.objects[key] = []byte{} },
		"deleted": func() { delete(bucket.objects, key) },
	} {
		harm()
		list, version, err := layers.ReadMembers(t.Context(), 0)
		if list == nil || len(list) > 0 || err != nil {
			t.Fatalf("the %s list was read as %#v, %v", name, list, err)
		}
		if err := layers.WriteMembers(t.Context(), 0, []byte("2"), version); err != nil {
			t.Fatalf("the %s list cannot be replaced: %v", name, err)
		}
	}

	// This is how an operator says that no disk is old.
	delete(bucket.objects, key)
	delete(bucket.objects, layers.ownKey("listed/0"))
	replaceMembers(t, layers, "", "3")
}

// A readDenier says that no object exists, but lists them.
type readDenier struct{ s3.Bucket }

func (readDenier) Read(context.Context, string) ([]byte, string, error) {
	return nil, "", s3.ErrMissing
}

func TestAFalse404HidesNoMemberList(t *testing.T) {
	bucket := newMemoryBucket()
	repository := found(t, bucket)
	replaceMembers(t, checkedLayers(t, repository, bucket), "", "1")
	_, _, err := NewLayers(repository, []s3.Bucket{readDenier{bucket}}).ReadMembers(t.Context(), 0)
	if err == nil || errors.Is(err, s3.ErrMissing) {
		t.Errorf("the read gave %v", err)
	}
}
