package store

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/ids"
)

func checkedLayers(t *testing.T, cluster ids.Repository, bucket Bucket) *Layers {
	layers := NewLayers(cluster, []Bucket{bucket})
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

// A restored cluster has other members. So has the next one, if that restore is undone.
func TestAMemberListHoldsUpNoOtherGeneration(t *testing.T) {
	bucket := newMemoryBucket()
	repository := found(t, bucket)
	old := checkedLayers(t, repository, bucket)
	restored := checkedLayers(t, repository+".1", bucket)
	replaceMembers(t, old, "", "1")
	replaceMembers(t, restored, "", "2")
	replaceMembers(t, old, "", "3")
	replaceMembers(t, restored, "", "4")
}

func TestADamagedMemberListIsNotTakenForNone(t *testing.T) {
	bucket := newMemoryBucket()
	layers := checkedLayers(t, found(t, bucket), bucket)
	for _, text := range []string{"", "{", "{}"} {
		bucket.objects[layers.ownKey(membersName(0))] = []byte(text)
		list, _, err := layers.ReadMembers(t.Context(), 0)
		if list == nil || err != nil {
			t.Errorf("%q was read as %q, %v", text, list, err)
		}
	}
}

// A readDenier says that no object exists, but lists them.
type readDenier struct{ Bucket }

func (readDenier) Read(context.Context, string) ([]byte, string, error) { return nil, "", ErrMissing }

func TestAFalse404HidesNoMemberList(t *testing.T) {
	bucket := newMemoryBucket()
	repository := found(t, bucket)
	replaceMembers(t, checkedLayers(t, repository, bucket), "", "1")
	_, _, err := NewLayers(repository, []Bucket{readDenier{bucket}}).ReadMembers(t.Context(), 0)
	if err == nil || errors.Is(err, ErrMissing) {
		t.Errorf("the read gave %v", err)
	}
}
