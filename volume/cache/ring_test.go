package cache

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
)

func TestTheRingGivesRightBytesWhileItWrapsAndRots(t *testing.T) {
	s := newStore(t, 12*mib, 3)
	c := newCache(t, t.TempDir(), Options{DiskBytes: 24 * mib})
	chain, err := c.OpenChain(t.Context(), s)
	check(t, err)
	check(t, chain.ReadAndKeep(t.Context(), "disk", make([]byte, block), 0))
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for range 500 {
				got := make([]byte, 1+rand.IntN(40*block))
				offset := rand.IntN(len(s.want) - len(got))
				err := chain.ReadAndKeep(t.Context(), "disk", got, int64(offset))
				if err != nil || !bytes.Equal(got, s.want[offset:][:len(got)]) {
					t.Errorf("%d bytes at %d are wrong (%v)", len(got), offset, err)
					return
				}
				_, _ = c.ring.file.WriteAt([]byte("rot"), rand.Int64N(8*mib-3))
			}
		})
	}
	readers.Wait()
	info, err := c.ring.file.Stat()
	check(t, err)
	files, err := c.disk.scan()
	check(t, err)
	used := info.Size()
	for _, f := range files {
		used += f.size
	}
	if info.Size() > 8*mib || used > 24*mib {
		t.Errorf("the ring has %d bytes, and the whole cache %d", info.Size(), used)
	}
}

func TestWhatTheRingHasIsNotDecodedAgain(t *testing.T) {
	s := newStore(t, 2*mib, 3)
	c := newCache(t, t.TempDir(), Options{})
	chain, err := c.OpenChain(t.Context(), s)
	check(t, err)
	got := make([]byte, len(s.want))
	check(t, chain.ReadAndKeep(t.Context(), "disk", got[:mib], 0))
	check(t, chain.Keep(t.Context(), "disk", mib, mib))
	chain.layers = nil // decoding would now panic
	clear(got)
	check(t, chain.ReadAndKeep(t.Context(), "disk", got, 0))
	if !bytes.Equal(got, s.want) {
		t.Error("the second read is wrong")
	}
}
