package cache

import (
	"bytes"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
)

func TestSheddingSpoilsNoRead(t *testing.T) {
	s := newStore(t, 6*mib, 3)
	c := newCache(t, t.TempDir(), Options{})
	chain, err := c.OpenChain(t.Context(), s)
	check(t, err)
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for turn := range 200 {
				got := make([]byte, 1+rand.IntN(40*block))
				offset := rand.IntN(len(s.want) - len(got))
				err := chain.ReadAndKeep(t.Context(), "disk", got, int64(offset))
				if err != nil || !bytes.Equal(got, s.want[offset:][:len(got)]) {
					t.Errorf("%d bytes at %d are wrong (%v)", len(got), offset, err)
					return
				}
				if turn%20 == 0 {
					c.Shed(rand.Int64N(16 * mib))
				}
			}
		})
	}
	readers.Wait()
}

func TestSheddingFreesTheRingOfADeletedCache(t *testing.T) {
	s, dir := newStore(t, 6*mib, 3), t.TempDir()
	c := newCache(t, dir, Options{})
	chain, err := c.OpenChain(t.Context(), s)
	check(t, err)
	check(t, chain.ReadAndKeep(t.Context(), "disk", make([]byte, len(s.want)), 0))
	if here, elsewhere := c.BytesOn(t.TempDir()), c.BytesOn("/proc"); here < 4*mib || elsewhere != 0 {
		t.Errorf("the cache counts %d bytes on its own disk, and %d on another", here, elsewhere)
	}
	chain.AwaitWrites()
	check(t, os.Rename(dir, dir+".gone"))
	c.Shed(64 * mib)
	if info, err := c.ring.file.Stat(); err != nil || info.Size() != 0 {
		t.Errorf("the ring is left as %v (%v)", info, err)
	}
}
