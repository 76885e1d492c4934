package family

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

const size = 4 << 20

// A snapshot is a chain with one file, and its own hold.
type snapshot struct {
	*testing.T
	cache      *cache.Cache
	chain      *cache.Chain
	layers     []*api.Layer
	objects    []*layer.Object
	memory     []byte
	isReleased bool
	forks      int
}

func (s *snapshot) Name() string                                    { return "memory" }
func (s *snapshot) Size() int64                                     { return int64(len(s.memory)) }
func (s *snapshot) Layers() []*api.Layer                            { return s.layers }
func (s *snapshot) Chain() []*api.Layer                             { return s.layers }
func (s *snapshot) Overlaid() ([]layer.Extent, error)               { return nil, nil }
func (s *snapshot) Users() int                                      { return 2 + s.forks }
func (s *snapshot) OpenChain(context.Context) (*cache.Chain, error) { return s.chain, nil }

func (s *snapshot) ReadRange(_ context.Context, i int, p []byte, offset int64) error {
	if s.isReleased {
		return client.ErrReleased
	}
	_, err := s.objects[i].ReadAt(p, offset)
	return err
}

func (s *snapshot) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func newTemplate(t *testing.T) *snapshot {
	empty := &snapshot{T: t}
	var err error
	empty.cache, err = cache.Open("", cache.Options{Log: slog.New(slog.DiscardHandler)})
	empty.check(err)
	t.Cleanup(func() { empty.cache.Close() })
	return empty.child(size, layer.Extent{Length: size})
}

// child returns a snapshot of some size, with noise or zeros in some sorted extents.
func (s *snapshot) child(size int64, changes ...layer.Extent) *snapshot {
	c := &snapshot{T: s.T, cache: s.cache, memory: make([]byte, size)}
	copy(c.memory, s.memory)
	for _, e := range changes {
		clear(c.memory[e.Offset:][:e.Length])
		for i := int64(0); i < e.Length && !e.Zero; i++ {
			c.memory[e.Offset+i] = byte(rand.Uint32())
		}
	}
	in := layer.Input{Name: "memory", Size: size, Data: bytes.NewReader(c.memory), Extents: changes, Whole: s.chain == nil}
	builder := layer.Builder{NewScratch: func() (layer.Scratch, error) { return os.CreateTemp(s.TempDir(), "") }}
	if s.chain != nil {
		in.Base = s.chain.Layers().Image("memory")
	}
	object, err := builder.Build(s.Context(), in)
	s.check(err)
	c.objects = append(slices.Clip(s.objects), object)
	c.layers = append(slices.Clip(s.layers), &api.Layer{Id: fmt.Sprint(rand.Uint64()), Spec: &api.LayerSpec{Kind: object.Kind, Size: object.Size}})
	c.chain, err = s.cache.OpenChain(s.Context(), c)
	s.check(err)
	return c
}

func (s *snapshot) randomChild() *snapshot {
	if rand.IntN(6) == 0 { // It is cut short within a page, and grows again.
		return s.child(size - 1 - rand.Int64N(size/4)).child(size)
	}
	var changes []layer.Extent
	for at := rand.Int64N(64) * pageSize; at < size-8*pageSize; at += (8 + rand.Int64N(200)) * pageSize {
		changes = append(changes, layer.Extent{Offset: at, Length: (1 + rand.Int64N(8)) * pageSize, Zero: rand.IntN(4) == 0})
	}
	return s.child(size, changes...)
}

func TestEveryRunOfEveryPlanHasTheImagesBytes(t *testing.T) {
	f, tree := New("salt"), []*snapshot{newTemplate(t)}
	for range 12 {
		tree = append(tree, tree[rand.IntN(len(tree))].randomChild())
	}
	for _, s := range tree {
		f.Add(s)
	}
	got := make([]byte, size)
	for _, s := range tree {
		if f.Choose(t.Context(), s) == nil && s == tree[0] {
			t.Error("the template shares nothing with its descendants")
		}
		for _, base := range f.BasesOf(s) {
			plan := f.PlanWith(t.Context(), s, base)
			if plan == nil {
				continue
			}
			s.check(f.Read(t.Context(), s, base, got, 0))
			for part, isShared := range plan.Split(layer.Extent{Length: size}) {
				isWhole := part.Offset > 0 && part.Offset%pageSize == 0 && part.Length%pageSize == 0
				if isShared && (!isWhole || !bytes.Equal(got[part.Offset:][:part.Length], s.memory[part.Offset:][:part.Length])) {
					t.Fatalf("%d layers share %v with their first %d", len(s.layers), part, base.depth)
				}
			}
		}
	}
}

func TestTheBaseIsWhatManyHaveAndStrangersHaveNone(t *testing.T) {
	f, template := New("salt"), newTemplate(t)
	change := func(page int64) layer.Extent { return layer.Extent{Offset: page * pageSize, Length: pageSize} }
	parent := template.child(size, change(5))
	twins := []*snapshot{parent.child(size, change(7)), parent.child(size, change(9))}
	stranger := newTemplate(t)
	for _, s := range append(twins, stranger) {
		f.Add(s)
	}
	twins[0].forks = 19
	if f.Choose(t.Context(), twins[0]) != nil {
		t.Error("twenty forks of one file take a base")
	}
	twins[0].forks = 0
	if plan := f.Choose(t.Context(), twins[0]); plan == nil || plan.Base.depth != 2 || len(plan.Runs) != 2 {
		t.Errorf("alone with its twin, a snapshot has the plan %+v", plan)
	}
	for page := range int64(4) {
		f.Add(template.child(size, change(20+page)))
	}
	plan := f.Choose(t.Context(), twins[1])
	if plan == nil || plan.Base.depth != 1 {
		t.Fatalf("among cousins, a snapshot has the plan %+v", plan)
	}
	if f.Choose(t.Context(), stranger) != nil || f.Read(t.Context(), stranger, plan.Base, make([]byte, 1), 0) == nil {
		t.Error("a stranger can use the base")
	}
}

func TestABaseHasItsOwnBytesWhoeverReadsItAndLastsAsLongAsARelative(t *testing.T) {
	f, template := New("salt"), newTemplate(t)
	first, second := template.child(size, layer.Extent{Length: size / 4}), template.child(size, layer.Extent{Length: pageSize})
	f.Add(first)
	f.Add(second)
	base, got := f.BasesOf(first)[0], make([]byte, size)
	first.isReleased = true
	first.check(f.Read(t.Context(), first, base, got, 0))
	if !bytes.Equal(got, template.memory) {
		t.Error("the base has a relative's bytes")
	}
	f.Remove(first)
	if f.Base(base.ID) != base {
		t.Error("the base has gone with one relative")
	}
	f.Remove(second)
	if len(f.bases)+len(f.members) > 0 {
		t.Errorf("%d bases are left", len(f.bases))
	}
}
