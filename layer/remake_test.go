package layer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
)

// A fickleScratch refuses a third of all writes, and keeps nothing once isDropped is set.
type fickleScratch struct {
	Scratch
	isDropped *atomic.Bool
}

func (s fickleScratch) WriteAt(p []byte, offset int64) (int, error) {
	if s.isDropped.Load() || len(p)%3 == 0 {
		return 0, ErrNotKept
	}
	return s.Scratch.WriteAt(p, offset)
}

func (s fickleScratch) ReadAt(p []byte, offset int64) (int, error) {
	if s.isDropped.Load() {
		return 0, ErrNotKept
	}
	return s.Scratch.ReadAt(p, offset)
}

func newFickleBuilder(t *testing.T, encrypt bool) (_ Builder, isDropped *atomic.Bool) {
	b, isDropped := newBuilder(t), new(atomic.Bool)
	b.Encrypt = encrypt
	b.NewSpareScratch = func() (Scratch, error) { return fickleScratch{must(b.NewScratch()), isDropped}, nil }
	return b, isDropped
}

func bytesOf(o *Object) ([]byte, error) {
	all := make([]byte, o.Size)
	_, err := io.ReadFull(io.NewSectionReader(o, 0, o.Size), all)
	return all, err
}

func TestLayersAndMergesHaveTheSameBytesWithoutTheirScratchFiles(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			remade := func(build func(Builder) (*Object, error)) *Object {
				b, isDropped := newFickleBuilder(t, seed%2 == 0)
				o := must(build(b))
				first := must(bytesOf(o))
				isDropped.Store(true)
				if again, err := bytesOf(o); err != nil || !bytes.Equal(again, first) {
					t.Fatalf("the layer has other bytes now (%v)", err)
				}
				return o
			}
			var s stack
			var data []byte
			for range 4 {
				size := 2<<20 + r.IntN(3<<20) // so that blocks are cut
				data = append(data, make([]byte, size)...)[:size:size]
				scribble(r, data)
				s.addObject(remade(func(b Builder) (*Object, error) {
					b.Parent = s.open(t)
					return b.Build(t.Context(), all(data, b.Parent.Image("f")))
				}))
			}
			for from := range 3 {
				merged := remade(func(b Builder) (*Object, error) { return b.Merge(t.Context(), s.open(t), from) })
				if got := must(read(s.with(from, merged).image(t), 0, int64(len(data)))); !bytes.Equal(got, data) {
					t.Errorf("the merge from layer %d has other bytes", from)
				}
			}
		})
	}
}

// A nonce that encrypted two texts would reveal both.
func TestAChangedInputIsNotEncryptedAgain(t *testing.T) {
	b, isDropped := newFickleBuilder(t, true)
	isDropped.Store(true)
	data := noise(ChunkSize)
	o := must(b.Build(t.Context(), all(data, nil)))
	data[0]++
	got, err := bytesOf(o)
	if !errors.Is(err, ErrChanged) || !bytes.Equal(got, make([]byte, o.Size)) {
		t.Errorf("got the error %v, or some bytes", err)
	}
}
