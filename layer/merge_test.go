package layer

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func named(name string, data []byte) Input {
	in := all(data, nil)
	in.Name = name
	return in
}

// merged returns the stack in which one layer stands for those from the given one on.
func (s *stack) merged(t testing.TB, from int) (*stack, *Object) {
	o := must(newBuilder(t).Merge(t.Context(), s.open(t), from))
	shorter := &stack{layers: slices.Clone(s.layers[:from]), objects: slices.Clone(s.objects[:from]), encrypt: s.encrypt}
	shorter.addObject(o)
	return shorter, o
}

func wantFiles(t *testing.T, chain *Chain, want map[string][]byte) {
	t.Helper()
	if len(chain.Images()) != len(want) {
		t.Fatalf("the chain has %d files, want %d", len(chain.Images()), len(want))
	}
	for name, data := range want {
		m := chain.Image(name)
		if !bytes.Equal(must(read(m, 0, m.Size)), data) {
			t.Fatalf("%s has wrong bytes at depth %d", name, chain.Depth())
		}
	}
}

// change writes, resizes, replaces or removes one file of a model, and returns the Input that does the same.
func change(r *rand.Rand, model map[string][]byte, name string, parent *Chain) Input {
	old, exists := model[name]
	if exists && r.IntN(12) == 0 {
		delete(model, name)
		return Input{Name: name, Removed: true}
	}
	size := len(old)
	switch {
	case !exists || r.IntN(6) == 0:
		size = r.IntN([]int{3 * BlockSize, 4 * ChunkSize, batchSize + MaxChunkSize}[r.IntN(3)])
	case r.IntN(3) == 0:
		size = max(0, size+r.IntN(2*BlockSize)-BlockSize)
	}
	data := append(slices.Clone(old), make([]byte, size)...)[:size]
	extents := scribble(r, data)
	other := model["a"]
	for _, e := range extents {
		if !e.Zero && r.IntN(3) == 0 {
			copy(data[e.Offset:][:e.Length], other[RoundDown(r.Int64N(int64(len(other))+1)):])
		}
	}
	model[name] = data
	in := named(name, data)
	if r.IntN(8) > 0 {
		in.Whole = false
		in.Extents = extents
	}
	if !in.Whole && r.IntN(2) == 0 {
		in.Base = parent.Image(name)
	}
	return in
}

func TestMergesAndExtendedChainsReadAsTheirModel(t *testing.T) {
	for seed := range uint64(6) {
		r := rand.New(rand.NewPCG(seed, 1))
		s := &stack{encrypt: seed%2 == 1}
		chain := s.open(t)
		model := map[string][]byte{}
		for range 30 {
			var o *Object
			if len(s.layers) > 1 && r.IntN(4) == 0 {
				s, o = s.merged(t, r.IntN(len(s.layers)))
			} else {
				var inputs []Input
				for _, name := range []string{"a", "b", "memory"}[r.IntN(3):] {
					inputs = append(inputs, change(r, model, name, chain))
				}
				b := newBuilder(t)
				b.Parent = chain
				b.Encrypt = s.encrypt
				o = must(b.Build(t.Context(), inputs...))
				s = &stack{layers: slices.Clone(s.layers), objects: slices.Clone(s.objects), encrypt: s.encrypt}
				s.addObject(o)
			}
			s.onRead = func() { t.Error("Extend read from the store") }
			chain = must(chain.Extend(s, o))
			s.onRead = nil
			wantFiles(t, chain, model)
		}
		wantFiles(t, s.open(t), maps.Clone(model))
	}
}

func TestAMergeOntoAnEarlierMergeReadsAsItsModel(t *testing.T) {
	for seed := range uint64(8) {
		r := rand.New(rand.NewPCG(seed, 2))
		original := &stack{encrypt: seed%2 == 1}
		model := map[string][]byte{}
		grow := func(layers int) {
			for range layers {
				b := newBuilder(t)
				b.Parent, b.Encrypt = original.open(t), original.encrypt
				var inputs []Input
				for _, name := range []string{"a", "b", "memory"}[r.IntN(3):] {
					inputs = append(inputs, change(r, model, name, b.Parent))
				}
				original.addObject(must(b.Build(t.Context(), inputs...)))
			}
		}
		grow(5)
		copied, _ := original.merged(t, r.IntN(4))
		for range 4 {
			from := len(original.layers)
			grow(1 + r.IntN(3))
			b := newBuilder(t)
			b.Parent = copied.open(t)
			copied.addObject(must(b.MergeOnto(t.Context(), original.open(t), from)))
			wantFiles(t, copied.open(t), model)
		}
	}
}

func TestIdenticalBlocksAreStoredOnce(t *testing.T) {
	memory := noise(2*batchSize + 5*BlockSize)
	disk := slices.Concat(noise(BlockSize), memory[batchSize:], memory[:7*BlockSize], memory[:7*BlockSize])
	var s stack
	size := s.push(t, named("disk", disk), named("memory", memory))
	if limit := int64(len(memory)+BlockSize) * 101 / 100; size > limit {
		t.Errorf("the layer has %d bytes, want at most %d", size, limit)
	}
	chain := s.open(t)
	wantFiles(t, chain, map[string][]byte{"disk": disk, "memory": memory})
	if n := len(chain.Image("memory").versions[0].extents); n != 1 {
		t.Errorf("memory is stored in %d pieces", n)
	}
	if u := chain.Usage()[0]; u.Visible != u.Stored {
		t.Errorf("the usage is %+v", u)
	}
}

func TestAMergeKeepsOnlyWhatIsVisibleAndNew(t *testing.T) {
	const size = 64 * BlockSize
	first := noise(size)
	second := noise(size + 1)[:size]
	var s stack
	s.push(t, all(first, nil))
	s.push(t, all(second, s.image(t)))
	// Half of the file goes back to what the root has, and another file repeats the other half.
	last := slices.Concat(first[:size/2], second[size/2:])
	s.push(t, all(last, s.image(t)))
	s.push(t, named("g", second[size/2:]))
	if u := s.open(t).Usage(); u[0].Visible != 0 || u[1].Visible != (u[1].Stored+1)/2 {
		t.Errorf("the usage is %+v", u)
	}
	shorter, o := s.merged(t, 1)
	if o.Size > size/2*101/100 {
		t.Errorf("the merged layer has %d bytes", o.Size)
	}
	wantFiles(t, shorter.open(t), map[string][]byte{"f": last, "g": second[size/2:]})
}

func TestAMergeCopiesWholeChunks(t *testing.T) {
	data := noise(4 * MaxChunkSize)
	for i := range data {
		data[i] &= 0x0f
	}
	var s stack
	b := newBuilder(t)
	b.chunkSize = MaxChunkSize // which the merge would not choose, were it to compress them again
	s.addObject(must(b.Build(t.Context(), all(data, nil))))
	data[MaxChunkSize]++
	s.push(t, all(data, s.image(t)))
	shorter, _ := s.merged(t, 0)
	chain := shorter.open(t)
	wantFiles(t, chain, map[string][]byte{"f": data})
	if n := len(chain.indexes[0].chunks); n != 3+MaxChunkSize/ChunkSize {
		t.Errorf("the merged layer has %d chunks", n)
	}
}

func TestAMergeOfADamagedLayerFails(t *testing.T) {
	var s stack
	s.push(t, all(noise(ChunkSize), nil))
	s.push(t, named("g", noise(10)))
	s.objects[0][5] ^= 1
	_, err := newBuilder(t).Merge(t.Context(), s.open(t), 0)
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}
