package layer

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
)

func buildOn(t testing.TB, parent *Chain, inputs ...Input) *Object {
	b := newBuilder(t)
	b.Parent = parent
	return must(b.Build(t.Context(), inputs...))
}

// with returns a stack of the first layers of s, and some more.
func (s *stack) with(kept int, objects ...*Object) *stack {
	next := &stack{layers: slices.Clone(s.layers[:kept]), objects: slices.Clone(s.objects[:kept]), encrypt: s.encrypt}
	for _, o := range objects {
		next.addObject(o)
	}
	return next
}

func mergeEachWay(t *testing.T, chain *Chain) {
	for from := range chain.Depth() {
		if _, err := newBuilder(t).Merge(t.Context(), chain, from); err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatal(err)
		}
	}
}

// shuffle is like change, but most of what it writes is from some earlier content of any file. It adds a random working set.
func shuffle(r *rand.Rand, model map[string][]byte, name string, parent *Chain, earlier [][]byte) Input {
	old, exists := model[name]
	if exists && r.IntN(12) == 0 {
		delete(model, name)
		return Input{Name: name, Removed: true}
	}
	size := len(old)
	if !exists || r.IntN(4) == 0 {
		size = r.IntN(80 * BlockSize)
	}
	data := append(slices.Clone(old), make([]byte, size)...)[:size]
	model[name] = data
	in := named(name, data)
	var written []Extent
	for at := 0; at < size; {
		run := data[at:min(size, at+(1+r.IntN(20))*BlockSize)]
		e := Extent{Offset: int64(at), Length: int64(len(run))}
		at += len(run)
		switch source := earlier[r.IntN(len(earlier))]; r.IntN(8) {
		case 0:
			clear(run)
			e.Zero = r.IntN(2) == 0
		case 1:
			for block := range slices.Chunk(run, BlockSize) {
				copy(block, fmt.Sprint(r.Uint64()))
			}
		case 2, 3:
			copy(run, source[RoundDown(r.Int64N(int64(len(source))+1)):])
		default:
			continue
		}
		written = append(written, e)
	}
	if r.IntN(6) > 0 {
		in.Whole, in.Extents = false, written
	}
	if !in.Whole && r.IntN(3) > 0 {
		in.Base = parent.Image(name)
	}
	const step = 3 * BlockSize
	for _, n := range r.Perm(size / step)[:r.IntN(2)*r.IntN(size/step+1)] {
		in.Hot = append(in.Hot, Extent{Offset: int64(n) * step, Length: (1 + r.Int64N(3)) * BlockSize})
	}
	in.Gather = r.IntN(3) == 0
	return in
}

func TestChainsWithPointersReadAsTheirModel(t *testing.T) {
	for seed := range uint64(4) {
		if pointing := growRandomChain(t, seed); pointing < 5 {
			t.Errorf("seed %d: only %d layers have pointers", seed, pointing)
		}
	}
}

func FuzzChains(f *testing.F) {
	f.Fuzz(func(t *testing.T, seed uint64) { growRandomChain(t, seed) })
}

// growRandomChain builds, merges and moves layers. It returns how many of them had pointers.
func growRandomChain(t *testing.T, seed uint64) (pointing int) {
	r := rand.New(rand.NewPCG(seed, 2))
	s := &stack{encrypt: seed%2 == 1}
	var pool *IndexPool
	if seed%4 >= 2 {
		pool = NewIndexPool(8 << 10) // it has room for only a few tables
	}
	open := func() *Chain {
		return must(OpenWith(t.Context(), s, OpenOptions{Key: s.key, Pool: pool, Required: true}))
	}
	model := map[string][]byte{}
	earlier := [][]byte{noise(40 * BlockSize)}
	for range 25 {
		chain := open()
		from := r.IntN(max(1, chain.Depth()))
		merges := chain.Depth() > 1 && r.IntN(3) == 0
		var top *Object
		if !merges || r.IntN(2) == 0 {
			var inputs []Input
			for _, name := range []string{HiddenPrefix + "a", "disk", "memory"}[r.IntN(3):] {
				inputs = append(inputs, shuffle(r, model, name, chain, earlier[max(0, len(earlier)-8):]))
			}
			b := newBuilder(t)
			b.Parent, b.Encrypt = chain, s.encrypt
			if merges {
				b.Replaced = chain.Depth() - from
			}
			top = must(b.Build(t.Context(), inputs...))
		}
		if merges {
			merged := must(newBuilder(t).Merge(t.Context(), chain, from))
			s = s.with(from, merged)
			if top != nil {
				must(0, top.MoveOnto(merged))
			}
		}
		if top != nil {
			must(0, top.CheckAncestors(Kinds(s.layers)))
			s = s.with(len(s.layers), top)
			pointing += min(1, top.Reach())
		}
		wantFiles(t, open(), model)
		wantSums(t, open(), model)
		for _, name := range slices.Sorted(maps.Keys(model)) {
			earlier = append(earlier, model[name])
		}
	}
	return pointing
}

func wantSums(t *testing.T, chain *Chain, model map[string][]byte) {
	for name, data := range model {
		padded := append(slices.Clone(data), zeroBlock[:]...)
		for i, sum := range must(chain.Image(name).Sums(t.Context(), []Extent{{Length: int64(len(data))}})) {
			if sum != (Sum{}) && sum != SumOf(padded[i*BlockSize:][:BlockSize]) {
				t.Fatalf("block %d of %s has a wrong sum", i, name)
			}
		}
	}
}

// imageAndCache returns a disk's layer, and on it that of a memory which has most of the disk's blocks.
func imageAndCache(t *testing.T, blocks int) (*stack, map[string][]byte) {
	disk := noise(blocks * BlockSize)
	files := map[string][]byte{"disk": disk, "memory": disk[5*BlockSize:]}
	s := &stack{encrypt: true}
	s.push(t, named("disk", disk))
	if size := s.push(t, named("memory", files["memory"])); size > 200 {
		t.Fatalf("the disk's blocks took %d bytes in the memory", size)
	}
	return s, files
}

func TestAPointerOutlastsTheFileThatItsBlockWasStoredFor(t *testing.T) {
	s, files := imageAndCache(t, 100)
	s.push(t, Input{Name: "disk", Removed: true})
	delete(files, "disk")
	if u := s.open(t).Usage()[0]; u.Visible < u.Stored*9/10 {
		t.Errorf("the root's usage is %+v", u)
	}
	for from := range 3 {
		shorter, _ := s.merged(t, from)
		wantFiles(t, shorter.open(t), files)
	}
}

func TestAMergeKeepsPointersWithNoMemoryForTables(t *testing.T) {
	s, files := imageAndCache(t, 100)
	chain := must(OpenWith(t.Context(), s, OpenOptions{Key: s.key, Pool: NewIndexPool(64), Required: true}))
	merged := must(newBuilder(t).Merge(t.Context(), chain, 1))
	if merged.Size > 200 {
		t.Errorf("the merged layer has %d bytes", merged.Size)
	}
	wantFiles(t, s.with(1, merged).open(t), files)
}

func TestALayerOnAnotherParentIsRefused(t *testing.T) {
	var s, other stack
	data := noise(ChunkSize)
	s.push(t, named("disk", data))
	other.push(t, named("disk", noise(ChunkSize + 1)[:ChunkSize]))
	o := buildOn(t, s.open(t), named("memory", data))
	if _, err := Open(t.Context(), other.with(1, o)); !errors.Is(err, ErrCorrupt) {
		t.Errorf("opening it: got %v", err)
	}
	for _, kinds := range [][]string{Kinds(other.layers), nil} {
		if err := o.CheckAncestors(kinds); !errors.Is(err, ErrCorrupt) {
			t.Errorf("checking it on %d layers: got %v", len(kinds), err)
		}
	}
	if _, merged := s.merged(t, 0); o.MoveOnto(merged) == nil {
		t.Error("it was moved off the layer to which it points")
	}
}

func TestAPointerBeyondItsAncestorIsRefused(t *testing.T) {
	var s stack
	s.push(t, all(noise(ChunkSize), nil))
	v := &version{name: "f", size: ChunkSize, extents: []extent{{0, ChunkSize, pointerTo(0, BlockSize)}}}
	x := &index{depth: 1, versions: []*version{v}}
	x.listTargets(s.open(t))
	tail := x.encodeTail()
	s.add(x.kind(), tail)
	if _, err := Open(t.Context(), &s); !errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestAPoolChargesForRepeatedPointers(t *testing.T) {
	const length = 256 * ChunkSize
	var s stack
	s.repeating(1)
	v := &version{name: "g", size: 10_000 * length}
	for at := int64(0); at < v.size; at += length {
		v.extents = append(v.extents, extent{at, at + length, pointerTo(0, 0)})
	}
	x := &index{depth: 1, versions: []*version{v}}
	x.listTargets(s.open(t))
	tail := x.encodeTail()
	s.add(x.kind(), tail)
	if _, err := OpenWith(t.Context(), &s, OpenOptions{Pool: NewIndexPool(4 << 20)}); !errors.Is(err, ErrIndexTooLarge) {
		t.Errorf("got %v", err)
	}
}

// Otherwise a guest could test its guesses at a secret that its template's maker has erased.
func TestALayersSizeTellsNothingAboutHiddenBytes(t *testing.T) {
	secret := noise(BlockSize + 1)[:BlockSize]
	wrong := noise(BlockSize + 2)[:BlockSize]
	for how, erasure := range map[string]Input{
		"overwritten": {Name: "f", Size: 2 * BlockSize, Extents: []Extent{{BlockSize, BlockSize, true}}},
		"cut":         {Name: "f", Size: BlockSize + 1},
	} {
		var s stack
		s.push(t, all(slices.Concat(noise(BlockSize), secret), nil))
		s.push(t, erasure)
		if hit, miss := buildOn(t, s.open(t), named("g", secret)), buildOn(t, s.open(t), named("g", wrong)); hit.Size != miss.Size {
			t.Errorf("%s: the right guess takes %d bytes, and a wrong one %d", how, hit.Size, miss.Size)
		}
	}
}

func TestAnAncestorsDamagedSumsOnlyCostSpace(t *testing.T) {
	var s stack
	data := noise(ChunkSize)
	s.push(t, named("disk", data))
	chain := must(OpenWith(t.Context(), &s, OpenOptions{Pool: NewIndexPool(1 << 20)}))
	s.objects[0][ChunkSize] ^= 1
	o := buildOn(t, chain, named("memory", data))
	wantFiles(t, s.with(1, o).open(t), map[string][]byte{"disk": data, "memory": data})

	s.objects[0][ChunkSize] ^= 1
	var reads atomic.Int64
	s.onReadOfSums = func() { reads.Add(1) }
	for range 2 {
		if buildOn(t, chain, named("memory", data)).Reach() != 1 {
			t.Error("a layer has no pointers although the sums are right again")
		}
	}
	if reads.Load() != 1 {
		t.Errorf("two builds read the sums %d times", reads.Load())
	}
}

func TestTheSumsOfALayerThatWasJustBuiltAreNotReadAgain(t *testing.T) {
	var s stack
	files := map[string][]byte{"state": noise(100), "disk": noise(ChunkSize)}
	files["memory"] = files["disk"][BlockSize:]
	s.push(t, named("state", files["state"]))
	chain := must(OpenWith(t.Context(), &s, OpenOptions{Pool: NewIndexPool(1 << 20)}))
	built := buildOn(t, chain, named("disk", files["disk"]))
	longer := s.with(1, built)
	longer.onReadOfSums = func() { t.Error("a build has read its parent's sums") }
	top := buildOn(t, must(chain.Extend(longer, built)), named("memory", files["memory"]))
	if top.Reach() != 2 {
		t.Error("a layer does not point to the one before")
	}
	wantFiles(t, longer.with(2, top).open(t), files)
}

func TestTablesStayWithinTheirLimit(t *testing.T) {
	c := newTableCache(2 * tableCost(100))
	take := func(name string) *tableEntry {
		e, isNew := c.take(name, 100, true)
		if isNew {
			e.set(newSumTable(100))
		}
		return e
	}
	a, b := take("a"), take("b")
	if take("c") != nil {
		t.Error("a third table was added while two were in use")
	}
	c.give(a)
	c.give(b)
	if take("c") == nil || take("b") != b || take("a") != nil {
		t.Error("the table that was unused for longest did not make room")
	}
}

func TestAWorkingSetIsStoredTogetherAndStaysSo(t *testing.T) {
	const blocks, step = 640, 20
	data := noise(blocks * BlockSize)
	var hot []Extent
	for block := int64(blocks - step); block >= 0; block -= step {
		hot = append(hot, Extent{Offset: block * BlockSize, Length: BlockSize})
	}
	wantTogether := func(what string, chain *Chain, depth int) {
		t.Helper()
		wantFiles(t, chain, map[string][]byte{"f": data})
		for i, e := range hot {
			for p := range chain.Image("f").Pieces(e.Offset, e.Length) {
				if p.Chunk.Layer() != depth || p.Chunk.start()+p.Skip != int64(i)*BlockSize {
					t.Fatalf("%s: hot block %d is out of place", what, i)
				}
			}
		}
		if got := chain.HotBytes(depth); got != dataIn(hot) {
			t.Errorf("%s: %d bytes are hot", what, got)
		}
	}
	var plain, ordered stack
	in := all(data, nil)
	plain.push(t, in)
	in.Hot = hot
	ordered.push(t, in)
	wantTogether("changed blocks", ordered.open(t), 0)

	unchanged := Input{Name: "f", Size: in.Size, Data: in.Data, Base: plain.image(t), Hot: hot}
	if o := buildOn(t, plain.open(t), unchanged); o.Size > 100 {
		t.Errorf("unchanged blocks took %d bytes", o.Size)
	}
	unchanged.Gather = true
	gathered := plain.with(1, buildOn(t, plain.open(t), unchanged))
	wantTogether("gathered blocks", gathered.open(t), 1)
	for from := range 2 {
		shorter, _ := gathered.merged(t, from)
		wantTogether("a merge", shorter.open(t), from)
	}
}

// The example in docs/reference/layer-format.md, which every later version must read.
func TestVersion3StaysReadable(t *testing.T) {
	s := exampleOfVersion2()
	s.add("files3:LtLbIHKVsGMMa8K-tb6gcgAAACcAAAAA", must(hex.DecodeString(
		"00"+"01008d3103865c580bc5dfe56386f807bbd5"+"0000"+"0101670102"+"0100070000"+"0000001f544d4633")))
	if got := must(read(s.open(t).Image("g"), 0, 1e6)); !bytes.Equal(got, []byte("hi")) {
		t.Errorf("got %q", got)
	}
}
