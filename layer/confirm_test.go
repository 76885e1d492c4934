package layer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
)

// writtenAgain returns inputs that leave the chain of one file "f" with one file of some data: the same file, or another.
func writtenAgain(parent *Chain, name string, data []byte) []Input {
	if name == "f" {
		return []Input{all(data, parent.Image("f"))}
	}
	return []Input{named(name, data), {Name: "f", Removed: true}}
}

func TestBlocksThatAreWrittenAgainDoNotRestOnADamagedCopy(t *testing.T) {
	for _, name := range []string{"f", "other"} {
		for _, encrypt := range []bool{false, true} {
			t.Run(fmt.Sprint(name, encrypt), func(t *testing.T) {
				s := &stack{encrypt: encrypt}
				data := noise(40*ChunkSize + 100)
				s.push(t, all(data, nil))
				s.objects[0][100] ^= 1
				parent := s.open(t)
				built := buildOn(t, parent, writtenAgain(parent, name, data)...)
				if built.Size > 2*confirmingBytes {
					t.Errorf("one damaged chunk cost %d bytes", built.Size)
				}
				chain := s.with(1, built).open(t)
				wantFiles(t, chain, map[string][]byte{name: data})

				merged := must(newBuilder(t).Merge(t.Context(), chain, 1))
				wantFiles(t, s.with(1, merged).open(t), map[string][]byte{name: data})
			})
		}
	}
}

func TestALaterConfirmationRefusesOnlyALayerThatRestsOnABadCopy(t *testing.T) {
	data := noise(40*ChunkSize + 100)
	sound, damaged := &stack{}, &stack{}
	sound.push(t, all(data, nil))
	damaged.push(t, all(data, nil))
	damaged.objects[0][30*ChunkSize] ^= 1
	for _, c := range []struct {
		stack *stack
		data  []byte
		want  error
	}{{sound, data, nil}, {damaged, data, ErrUnconfirmed}, {lyingStack(t, data[:BlockSize]), data[:BlockSize], ErrUnconfirmed}} {
		for _, name := range []string{"f", "other"} {
			b := newBuilder(t)
			b.Parent, b.ConfirmLater = c.stack.open(t), NewConfirmation()
			built, err := b.Build(t.Context(), writtenAgain(b.Parent, name, c.data)...)
			if err = cmp.Or(err, b.ConfirmLater.Wait()); !errors.Is(err, c.want) {
				t.Fatalf("the file %s ended with %v, want %v", name, err, c.want)
			}
			if err == nil {
				wantFiles(t, c.stack.with(1, built).open(t), map[string][]byte{name: c.data})
			}
		}
	}
}

// lyingStack has the file "f", whose one compressed chunk lists its first block under the sum of another.
func lyingStack(t *testing.T, claimed []byte) *stack {
	data := make([]byte, ChunkSize)
	for i := range ChunkSize / BlockSize {
		data[i*BlockSize] = byte(i + 1)
	}
	honest := new(stack)
	o := must(build(t, all(data, nil)))
	honest.addObject(o)
	x := o.index
	object := honest.objects[0][:o.Size-x.tailSize]
	page := object[int64(len(object))-x.sumsSize():]
	sum := SumOf(claimed)
	copy(page, sum[:])
	x.pageSums[0] = SumOf(page)
	object = append(object, x.encodeTail()...)
	s := new(stack)
	s.add(x.kind(), object)
	return s
}

func TestAnAncestorsFalseSumChangesNoWrittenBlock(t *testing.T) {
	written := noise(BlockSize)
	s := lyingStack(t, written)
	parent := s.open(t)
	for _, name := range []string{"f", "other"} {
		built := buildOn(t, parent, writtenAgain(parent, name, written)...)
		chain := s.with(1, built).open(t)
		wantFiles(t, chain, map[string][]byte{name: written})
		merged := must(newBuilder(t).Merge(t.Context(), chain, 1))
		wantFiles(t, s.with(1, merged).open(t), map[string][]byte{name: written})
	}
	both := s.with(1, buildOn(t, parent, named("other", written))).open(t)
	if _, err := newBuilder(t).Merge(t.Context(), both, 0); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a merge of the false sum with the true one returned %v", err)
	}
}

func TestOnlyACumulativeFileHasItsCopiesConfirmedJustOnce(t *testing.T) {
	var s stack
	data := noise(2 * ChunkSize)
	s.push(t, all(data, nil))
	parent := s.open(t)
	var reads atomic.Int64
	s.onRead = func() { reads.Add(1) }
	s.onReadOfSums = func() { reads.Add(-1) }
	for i, step := range []struct{ cumulative, reads bool }{{true, true}, {true, false}, {false, true}} {
		in := all(bytes.Clone(data), parent.Image("f"))
		in.Cumulative = step.cumulative
		if size := buildOn(t, parent, in).Size; size > BlockSize {
			t.Errorf("build %d stored %d bytes", i, size)
		}
		if n := reads.Swap(0); n > 0 != step.reads {
			t.Errorf("build %d read chunks %d times", i, n)
		}
	}
}
