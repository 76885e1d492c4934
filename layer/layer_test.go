package layer

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// A stack is a Source in memory.
type stack struct {
	layers  []*api.Layer
	objects [][]byte
	onRead  func()
	// onReadOfSums is called for each read that goes beyond a layer's chunks.
	onReadOfSums func()
	encrypt      bool // the layers that are pushed
	key          *Key // of the head
}

func (s *stack) Chain() []*api.Layer { return s.layers }

func (s *stack) ReadRange(_ context.Context, i int, p []byte, offset int64) error {
	if s.onRead != nil {
		s.onRead()
	}
	if s.onReadOfSums != nil {
		spec := s.layers[i].Spec
		if sums, tail := Sections(spec); offset+int64(len(p)) > spec.Size-tail-sums {
			s.onReadOfSums()
		}
	}
	copy(p, s.objects[i][offset:][:len(p)])
	return nil
}

func (s *stack) add(kind string, object []byte) {
	s.objects = append(s.objects, object)
	s.layers = append(s.layers, &api.Layer{Id: fmt.Sprint(len(s.layers)), Spec: &api.LayerSpec{Kind: kind, Size: int64(len(object))}})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newBuilder(t testing.TB) Builder {
	dir := t.TempDir()
	return Builder{NewScratch: func() (Scratch, error) {
		scratch, err := os.CreateTemp(dir, "")
		t.Cleanup(func() { scratch.Close() })
		return scratch, err
	}}
}

func build(t testing.TB, inputs ...Input) (*Object, error) {
	return newBuilder(t).Build(t.Context(), inputs...)
}

func (s *stack) addObject(o *Object) {
	s.add(o.Kind, must(io.ReadAll(io.NewSectionReader(o, 0, o.Size+1))))
	s.key = o.Key
}

func (s *stack) open(t testing.TB) *Chain {
	return must(OpenWith(t.Context(), s, OpenOptions{Key: s.key}))
}

// push adds a layer, and returns its size.
func (s *stack) push(t testing.TB, inputs ...Input) int64 {
	b := newBuilder(t)
	if s.encrypt {
		b.Encrypt = true
		b.Parent = s.open(t)
	}
	o := must(b.Build(t.Context(), inputs...))
	s.addObject(o)
	return o.Size
}

func (s *stack) image(t testing.TB) *Image { return s.open(t).Image("f") }

// all describes data as the whole content of the file "f".
func all(data []byte, base *Image) Input {
	in := Input{Name: "f", Size: int64(len(data)), Data: bytes.NewReader(data), Base: base, Whole: base == nil}
	if len(data) > 0 {
		in.Extents = []Extent{{Length: in.Size}}
	}
	return in
}

func read(m *Image, offset, length int64) ([]byte, error) {
	var out []byte
	for p := range m.Pieces(offset, length) {
		if p.Offset != offset+int64(len(out)) || p.Length <= 0 {
			panic(fmt.Sprintf("the piece %+v follows byte %d", p, offset+int64(len(out))))
		}
		if p.Chunk == nil {
			out = append(out, make([]byte, p.Length)...)
		} else if err := m.chain.Read(context.Background(), []*Chunk{p.Chunk}, func(_ *Chunk, data []byte) error {
			out = append(out, data[p.Skip:p.Skip+p.Length]...)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return out, nil
}

func noise(n int) []byte {
	data := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(n)}).Read(data)
	return data
}

// scribble changes some runs of blocks to zeros, text or noise, and returns them.
func scribble(r *rand.Rand, data []byte) (extents []Extent) {
	for at := r.IntN(8) * BlockSize; at < len(data); at += r.IntN(90) * BlockSize {
		run := data[at:min(len(data), at+(1+r.IntN(80))*BlockSize)]
		e := Extent{Offset: int64(at), Length: int64(len(run))}
		switch r.IntN(3) {
		case 0:
			clear(run)
			e.Zero = r.IntN(2) == 0
		case 1:
			copy(run, bytes.Repeat([]byte{byte(r.Int()), 1}, len(run)))
		default:
			rand.NewChaCha8([32]byte{byte(r.Int()), byte(at >> 12)}).Read(run)
		}
		extents = append(extents, e)
		at = at + len(run)
	}
	return extents
}

func TestAChainReadsAsItsModel(t *testing.T) {
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 0))
		s := stack{encrypt: seed%2 == 1}
		var model []byte
		for depth := range 10 {
			size := len(model)
			switch {
			case depth == 0 || r.IntN(4) == 0:
				size = r.IntN([]int{3 * BlockSize, 2 * MaxChunkSize, 2*batchSize + 2*MaxChunkSize}[seed%3])
			case r.IntN(2) == 0:
				size = max(0, size+r.IntN(2*BlockSize)-BlockSize)
			}
			model = append(slices.Clone(model), make([]byte, size)...)[:size]
			extents := scribble(r, model)
			in := all(model, s.image(t))
			switch r.IntN(5) {
			case 0:
				in = all(model, nil)
			case 1, 2:
				in.Base = nil
				in.Whole = false
				in.Extents = extents
			}
			s.push(t, in, Input{Name: fmt.Sprint("other", depth%2)})
			from := r.IntN(size + 1)
			for _, span := range [][2]int{{0, size}, {from, from + r.IntN(size-from+1)}} {
				got := must(read(s.image(t), int64(span[0]), int64(span[1]-span[0])))
				if !bytes.Equal(got, model[span[0]:span[1]]) {
					t.Fatalf("seed %d, depth %d: bytes %v differ", seed, depth, span)
				}
			}
		}
	}
}

func TestOnlyChangedBlocksAreStored(t *testing.T) {
	var s stack
	data := noise(2*batchSize + 100)
	s.push(t, all(data, nil))
	if size := s.push(t, all(data, s.image(t))); size > 22 {
		t.Errorf("an unchanged file took %d bytes", size)
	}
	data[batchSize+5]++
	clear(data[:ChunkSize])
	if size := s.push(t, all(data, s.image(t))); size > BlockSize+100 {
		t.Errorf("one changed byte and some zeros took %d bytes", size)
	}
}

// The parent's sum of a block that was cut is that of bytes which it no longer has.
func TestABlockThatWasCutIsStoredAgain(t *testing.T) {
	var s stack
	data := noise(2 * BlockSize)
	s.push(t, all(data, nil))
	s.push(t, Input{Name: "f", Size: BlockSize + 100})
	s.push(t, all(data, s.image(t)))
	if !bytes.Equal(must(read(s.image(t), 0, 2*BlockSize)), data) {
		t.Error("the bytes after the cut are lost")
	}
}

func TestAllIndexesAreFetchedAtOnce(t *testing.T) {
	var s stack
	for range 60 {
		s.push(t, all(noise(10), nil))
	}
	// No read returns until all have begun, and a 61st would panic.
	var begun sync.WaitGroup
	begun.Add(60)
	s.onRead = func() { begun.Done(); begun.Wait() }
	s.image(t)
}

func TestEveryFlippedByteIsCaught(t *testing.T) {
	flipEveryByte(t, stack{})
	flipEveryByte(t, stack{encrypt: true})
}

func flipEveryByte(t *testing.T, s stack) {
	data := bytes.Repeat([]byte("tide"), BlockSize)
	s.push(t, all(data, nil))
	s.push(t, Input{Name: "g", Size: BlockSize, Data: bytes.NewReader(noise(BlockSize)), Extents: []Extent{{Length: BlockSize}}})
	want := map[string][]byte{"f": data, "g": noise(BlockSize)}
	scratch := must(os.CreateTemp(t.TempDir(), ""))
	defer scratch.Close()
	use := func() error {
		chain, err := OpenWith(t.Context(), &s, OpenOptions{Key: s.key})
		if err != nil {
			return err
		}
		for _, m := range chain.Images() {
			got, err := read(m, 0, m.Size)
			if err != nil {
				return err
			}
			if !bytes.Equal(got, want[m.Name]) {
				t.Fatal("wrong bytes were returned")
			}
			// One batch needs one file, and nothing is read from it afterwards.
			if _, err := (Builder{NewScratch: func() (Scratch, error) { return scratch, nil }}).Build(t.Context(), all(got, m)); err != nil {
				return err
			}
		}
		return nil
	}
	for n, object := range s.objects {
		for i := range object {
			object[i] ^= 0xff
			if err := use(); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("byte %d of layer %d: got %v", i, n, err)
			}
			object[i] ^= 0xff
		}
	}
}

func TestAFileThatChangesAfterBuildIsRefused(t *testing.T) {
	data := noise(2 * ChunkSize)
	o := must(build(t, all(data, nil)))
	data[ChunkSize+9]++
	if _, err := o.ReadAt(make([]byte, 1), ChunkSize); !errors.Is(err, ErrChanged) {
		t.Errorf("a changed byte: got %v", err)
	}
	short := all(data, nil)
	short.Data = bytes.NewReader(data[:100])
	if _, err := build(t, short); !errors.Is(err, ErrChanged) {
		t.Errorf("a truncated file: got %v", err)
	}
}

func TestBadInputsAreRefused(t *testing.T) {
	for name, inputs := range map[string][]Input{
		"a path":     {{Name: "../f"}},
		"twins":      {{Name: "f"}, {Name: "f"}},
		"unaligned":  {{Name: "f", Size: 9000, Extents: []Extent{{512, 3584, true}}}},
		"too long":   {{Name: "f", Size: 4096, Extents: []Extent{{0, 8192, true}}}},
		"overlapped": {{Name: "f", Size: 8192, Extents: []Extent{{0, 8192, true}, {4096, 4096, true}}}},
	} {
		if _, err := build(t, inputs...); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
	var s stack
	s.add("disk", nil)
	if _, err := Open(t.Context(), &s); !errors.Is(err, ErrForeign) {
		t.Errorf("a plain layer: got %v", err)
	}
}

func exampleOfVersion2() *stack {
	s := &stack{}
	s.add("files2:jTEDhlxYC8Xf5WOG-Ae71QAAADoAAAAB", must(hex.DecodeString(
		"28b52ffd64000f5d000018686900015403022ffa2774fc58de"+"dbec3e293b1702f6de04a60c4081926c"+
			"00"+"010119b9367a06fe891b740cda554556fd5ee1"+"20968a8ab0d489c854c2181da1cf4a81"+
			"010166008260"+"0301050004000600"+"00000032544d4632")))
	return s
}

// The example in docs/reference/layer-format.md, which every later version must read.
func TestVersion2StaysReadable(t *testing.T) {
	s := exampleOfVersion2()
	block := append([]byte("hi"), make([]byte, BlockSize-2)...)
	if got := must(read(s.image(t), 0, 1e6)); !bytes.Equal(got, slices.Concat(make([]byte, 8192), block, []byte("hi"))) {
		t.Errorf("got %q", got)
	}
}

// FuzzReader gives each input a matching kind, as a hostile writer could.
func FuzzReader(f *testing.F) {
	var seeds stack
	data := bytes.Repeat([]byte("tide"), 3*BlockSize)
	seeds.push(f, all(data, nil))
	seeds.push(f, Input{Name: "f", Size: 1e5, Data: bytes.NewReader(data), Extents: []Extent{{0, 4096, true}, {8192, 4096, false}}}, Input{Name: "g"})
	pointing := named("g", slices.Concat(data, noise(2*BlockSize)))
	pointing.Hot = []Extent{{Offset: int64(len(data)), Length: BlockSize}}
	seeds.addObject(buildOn(f, seeds.open(f).Prefix(1), pointing))
	for i, object := range seeds.objects {
		d := must(parseKind(seeds.layers[i].Spec.Kind))
		body := len(object) - int(d.tailSize)
		f.Add(object[:body], object[body:len(object)-footerSize], uint32(d.blocks), false)
		f.Add(object[:body], object[body:len(object)-footerSize], uint32(d.blocks), true)
	}
	f.Fuzz(func(t *testing.T, body, plain []byte, blocks uint32, encrypted bool) {
		x := index{descriptor: descriptor{blocks: int64(blocks), encrypted: encrypted}}
		var s stack
		if encrypted {
			s.key = &Key{1}
			x.crypter = newCrypter(s.key)
		}
		tail := x.finishTail(plain)
		s.add(seeds.layers[0].Spec.Kind, seeds.objects[0])
		s.add(x.kind(), slices.Concat(body, tail))
		chain, err := OpenWith(t.Context(), &s, OpenOptions{Key: s.key})
		if err != nil {
			if !errors.Is(err, ErrCorrupt) {
				t.Fatal(err)
			}
			return
		}
		for _, m := range chain.Images() {
			for _, offset := range []int64{0, max(0, m.Size-ChunkSize)} {
				got, err := read(m, offset, ChunkSize)
				if !errors.Is(err, ErrCorrupt) && int64(len(got)) != min(m.Size, ChunkSize) {
					t.Fatalf("got %d bytes of %d, and %v", len(got), m.Size, err)
				}
				_, err = m.Sums(t.Context(), []Extent{{Offset: RoundDown(offset), Length: ChunkSize}})
				if err != nil && !errors.Is(err, ErrCorrupt) {
					t.Fatal(err)
				}
			}
		}
		chain.Usage()
		chain.HotBytes(1)
		if MergeSize(chain, 0) <= batchSize {
			mergeEachWay(t, chain)
		}
	})
}
