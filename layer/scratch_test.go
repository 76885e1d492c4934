package layer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
)

// No read of a new layer, whole or in part, returns bytes that a scratch file has lost.
func TestADamagedScratchFileIsNeverReadAsPartOfALayer(t *testing.T) {
	var text []byte
	for len(text) < 4*MaxChunkSize {
		text = fmt.Appendf(text, "%x ", noise(8))
	}
	makers := map[string]func(Builder) (*Object, error){
		"Compressed": func(b Builder) (*Object, error) { return b.Build(t.Context(), all(text, nil)) },
		"OnlySums":   func(b Builder) (*Object, error) { return b.Build(t.Context(), all(noise(MaxChunkSize), nil)) },
		"Encrypted": func(b Builder) (*Object, error) {
			b.Encrypt = true
			return b.Build(t.Context(), all(noise(4*MaxChunkSize), nil))
		},
		"Merged": func(b Builder) (*Object, error) {
			var s stack
			s.push(t, all(text, nil))
			return b.Merge(t.Context(), s.open(t), 0)
		},
	}
	damages := map[string]func(scratch *os.File, size int64) error{
		"Zeroed": func(scratch *os.File, size int64) error {
			_, err := scratch.WriteAt(make([]byte, 16), size/2)
			return err
		},
		"CutShort": func(scratch *os.File, size int64) error { return scratch.Truncate(size - 1) },
	}
	for made, makeLayer := range makers {
		for damaged, damage := range damages {
			t.Run(made+damaged, func(t *testing.T) {
				scratch := must(os.CreateTemp(t.TempDir(), ""))
				defer scratch.Close()
				o := must(makeLayer(Builder{Workers: 1, NewScratch: func() (Scratch, error) { return scratch, nil }}))
				want := must(io.ReadAll(io.NewSectionReader(o, 0, o.Size)))
				if err := damage(scratch, must(scratch.Stat()).Size()); err != nil {
					t.Fatal(err)
				}
				for _, step := range []int{len(want), 1000} {
					wantScratchDamage(t, o, want, step)
				}
			})
		}
	}
}

// wantScratchDamage reads an object in steps. At least one must fail, and none may be wrong.
func wantScratchDamage(t *testing.T, o *Object, want []byte, step int) {
	noticed := false
	for at := 0; at < len(want); at += step {
		got := make([]byte, min(step, len(want)-at))
		_, err := o.ReadAt(got, int64(at))
		if errors.Is(err, ErrScratchDamaged) {
			noticed = true
		} else if err != nil || !bytes.Equal(got, want[at:][:len(got)]) {
			t.Fatalf("%d bytes at %d are wrong, with the error %v", len(got), at, err)
		}
	}
	if !noticed {
		t.Errorf("no read of %d bytes has failed", step)
	}
}
