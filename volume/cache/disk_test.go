package cache

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/layer"
)

func segmentFiles(t *testing.T, dir string) []string {
	paths, err := filepath.Glob(filepath.Join(dir, "*-[0-9]*"))
	check(t, err)
	return paths
}

func bytesIn(t *testing.T, dir string) (total int64) {
	for _, path := range segmentFiles(t, dir) {
		info, err := os.Stat(path)
		check(t, err)
		total += info.Sys().(*syscall.Stat_t).Blocks * 512
	}
	return total
}

// readAll reads the whole file through a new Cache, as a new process would, and returns its counts.
func (s *store) readAll(t *testing.T, dir string, o Options) Stats {
	o.NoHedging = true
	c, f := s.openIn(t, dir, o)
	for at := int64(0); at < f.Size(); at += mib {
		check(t, s.read(t, f, at, min(mib, f.Size()-at)))
	}
	c.waitUntilIdle()
	check(t, c.Close())
	return c.Stats()
}

func TestTheDiskOutlastsTheProcess(t *testing.T) {
	s := newStore(t, segmentSize+mib+5, 3)
	dir := t.TempDir()
	s.readAll(t, dir, Options{})
	if again := s.readAll(t, dir, Options{}); again.Requests != 0 {
		t.Errorf("the second time took %+v", again)
	}
}

func TestADamagedCacheIsFetchedAgainAndMended(t *testing.T) {
	s := newStore(t, 2*mib, 3)
	for name, damage := range map[string]func(data []byte) []byte{
		"a flipped bit":      func(data []byte) []byte { data[headerSize+5] ^= 1; return data },
		"a wrong index":      func(data []byte) []byte { data[len(data)-12] ^= 1; return data },
		"lost in a blackout": func(data []byte) []byte { clear(data[headerSize:]); return data },
		"cut short":          func(data []byte) []byte { return data[:len(data)/2] },
		"emptied":            func(data []byte) []byte { return nil },
		"all marks set":      func(data []byte) []byte { return bytes.Repeat([]byte{pageWritten}, len(data)) },
	} {
		dir := t.TempDir()
		s.readAll(t, dir, Options{})
		for _, path := range segmentFiles(t, dir) {
			data, err := os.ReadFile(path)
			check(t, errors.Join(err, os.WriteFile(path, damage(data), 0o600)))
		}
		// Even a reader with no timeout for the store has some for the cache.
		damaged := s.readAll(t, dir, Options{GiveUpAfter: 1})
		repaired := s.readAll(t, dir, Options{})
		if damaged.Requests == 0 || repaired.Requests != 0 {
			t.Errorf("%s: reading took %+v, and then %+v", name, damaged, repaired)
		}
	}
}

func TestTheDiskIsBoundedAndKeepsOtherFiles(t *testing.T) {
	const limit = 4 * mib
	dir := t.TempDir()
	other := filepath.Join(dir, "notes.txt")
	check(t, os.WriteFile(other, []byte("mine"), 0o600))
	for i := range int64(4) {
		o := Options{}
		if i == 0 {
			o.DiskBytes = limit // which the others learn from the directory
		}
		newStore(t, 3*mib+i, 2).readAll(t, dir, o)
		if used := bytesIn(t, dir); used > limit || used == 0 {
			t.Fatalf("the cache has %d bytes", used)
		}
	}
	_, err := os.Stat(other)
	check(t, err)
}

func TestReadsPassThroughADiskThatRefusesWrites(t *testing.T) {
	s := newStore(t, 4*mib, 3)
	dir := t.TempDir()
	s.readAll(t, dir, Options{})
	for _, path := range segmentFiles(t, dir) {
		// It reads as zeros, and has no room for any write.
		check(t, errors.Join(os.Remove(path), os.Symlink("/dev/full", path)))
	}
	if stats := s.readAll(t, dir, Options{}); !errors.Is(stats.DiskError, syscall.ENOSPC) {
		t.Errorf("got %+v", stats)
	}
	if stats := s.readAll(t, t.TempDir(), Options{DiskBytes: 1}); stats.DiskError == nil {
		t.Errorf("with no room at all, got %+v", stats)
	}
}

func TestProcessesShareADirectoryThatIsDeletedUnderThem(t *testing.T) {
	s := newStore(t, 6*mib, 10)
	dir := filepath.Join(t.TempDir(), "cache")
	var readers sync.WaitGroup
	for seed := range uint64(4) {
		_, f := s.openIn(t, dir, Options{DiskBytes: 3 * mib, MemoryBytes: mib})
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for i := range 200 {
				at := random.Int64N(f.Size())
				err := s.read(t, f, at, min(f.Size()-at, random.Int64N(1<<random.IntN(20))))
				if err != nil {
					t.Error(err)
				}
				if i == 50+int(seed)*20 {
					os.RemoveAll(dir)
				}
			}
		})
	}
	readers.Wait()
}

// A tenant who learns another's checksums must not be given that one's bytes.
func TestALayerThatClaimsAnothersChecksumsGetsNothingOfIt(t *testing.T) {
	victim := newStore(t, mib, 1)
	c, f := victim.openIn(t, t.TempDir(), Options{GiveUpAfter: 1})
	check(t, victim.read(t, f, 0, mib))
	thief := &store{
		layers:  []*api.Layer{{Id: "another", Spec: victim.layers[0].Spec}},
		objects: [][]byte{make([]byte, len(victim.objects[0]))},
	}
	_, err := c.OpenChain(t.Context(), thief)
	if !errors.Is(err, layer.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestACheckpointOnAnEncryptedChainNeedsNoRequest(t *testing.T) {
	s := newStore(t, 24*mib, 5) // its root has too many sums to come with its index
	c := newCache(t, t.TempDir(), Options{MemoryBytes: -1})
	chain, err := c.OpenChain(t.Context(), s)
	check(t, err)
	check(t, chain.PrefetchSums(t.Context(), Background))
	c.waitUntilIdle()
	s.before = func(context.Context) error { panic("a request was made") }
	for i := range int64(3) {
		s.want[(i+20)*block]++
		in := layer.Input{Name: "disk", Size: 24 * mib, Data: bytes.NewReader(s.want), Base: chain.Layers().Image("disk")}
		in.Extents = []layer.Extent{{Offset: (i + 20) * block, Length: block}}
		built, err := layer.Builder{NewScratch: scratchIn(t), Parent: chain.Layers(), Encrypt: true}.Build(t.Context(), in)
		check(t, err)
		if built.Size > 2*block {
			t.Errorf("one changed block took %d bytes", built.Size)
		}
		s.add(t, built)
		chain, err = chain.Extend(t.Context(), s, built)
		check(t, err)
		f := chain.File(t.Context(), "disk")
		check(t, s.read(t, f, (i+20)*block, block))
	}
}
