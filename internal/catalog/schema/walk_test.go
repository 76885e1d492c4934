package schema

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/ids"
)

func TestAPlaceIsTheStartOfALayer(t *testing.T) {
	id := ids.Layer{Shard: 1, Serial: 1000}
	spec := Spec{Kind: "other", Size: 5}
	for options := range 1 << 5 {
		has := func(bit int) bool { return options>>bit&1 == 1 }
		l := Layer{ID: id, State: Sealed, Depth: 4, Spec: spec, IsLink: has(0)}
		if has(1) {
			l.ParentRow = 7
		}
		if has(2) {
			l.Parent = ids.Layer{Shard: 2, Serial: 300}
		}
		if has(3) {
			l.Published = 1 << 40
		}
		if has(4) && l.IsLink {
			l.Ancestors = "copies"
		}
		checkPlace(t, Encode(&l), l)
	}

	for shift := range 64 {
		number := uint64(0xfedcba9876543217) >> shift
		for _, l := range []Layer{{Published: int64(number), ParentRow: 7}, {ParentRow: id.Serial - number}, {Published: 5, ParentRow: id.Serial - number}} {
			l.ID, l.State, l.Depth, l.Spec = id, Sealed, uint8(4*shift), spec
			checkPlace(t, Encode(&l), l)
		}
	}

	// In formats 8 to 10, a layer at this depth had copies, and named the row above them.
	const childWithCopiesAndSkip = 1<<3 | 1<<5 | 1<<6
	old := slices.Concat([]byte{byte(Sealed), childWithCopiesAndSkip, 4, 1, 9, 3, 'a', 'b', 'c'}, Encode(&spec), []byte{0})
	want := Layer{ID: id, State: Sealed, Depth: 4, Spec: spec, ParentRow: 999, Parent: ids.Layer{Shard: 1, Serial: 999}}
	checkPlace(t, old, want)
	if got := (Layer{ID: id}); !Decode(old, &got) || got != want {
		t.Errorf("an old row was read as %+v", got)
	}
}

func checkPlace(t *testing.T, data []byte, want Layer) {
	c := codec{data: data, reading: true}
	var p place
	p.read(&c, want.ID.Serial)
	got := want
	got.State, got.IsLink, got.Depth = p.state, p.isLink, p.depth
	got.Published, got.ParentRow = p.published, p.parentRow
	if want.IsLink {
		got.Ancestors = string(p.copies)
	} else {
		got.Spec = Spec{}
		got.Spec.fields(&c)
	}
	if c.damaged || got != want {
		t.Errorf("%+v was read as %+v", want, got)
	}
}

func TestASnapshotsHeadIsFoundWhateverComesBeforeIt(t *testing.T) {
	options := []func(*Snapshot){
		func(s *Snapshot) { s.Deleted = true },
		func(s *Snapshot) { s.Created = 90_000 },
		func(s *Snapshot) { s.Intent = 300 },
		func(s *Snapshot) { s.ReplacedBy = ids.Snapshot{Shard: 2, Serial: 400} },
		func(s *Snapshot) { s.PublishedBy = "somebody" },
		func(s *Snapshot) { s.Key = "wrapped" },
		func(s *Snapshot) { s.Expires = 500 },
		func(s *Snapshot) { s.Origin = Origin{1, 2, 3, 4} },
	}
	for chosen := range 1 << len(options) {
		s := Snapshot{ID: ids.Snapshot{Serial: 1000}, Head: ids.Layer{Serial: 77}}
		for i, option := range options {
			if chosen>>i&1 == 1 {
				option(&s)
			}
		}
		want := s.Reference()
		if s.Deleted {
			want = Reference{}
		}
		if got := ReferenceOf(SnapshotKey(s.ID.Serial), Encode(&s)); got != want {
			t.Errorf("%+v has the reference %+v", s, got)
		}
	}
}
