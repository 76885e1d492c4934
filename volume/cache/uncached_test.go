package cache

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/layer"
)

type reportedStore struct {
	*store
	reports atomic.Int64
}

func (s *reportedStore) ReportDamage(context.Context, int) { s.reports.Add(1) }

func TestACachedCopyDoesNotVouchForTheStore(t *testing.T) {
	s := &reportedStore{store: newStore(t, mib, 1)}
	c := newCache(t, t.TempDir(), Options{})
	chain, err := c.OpenChain(t.Context(), s)
	check(t, err)
	check(t, s.read(t, chain.File(t.Context(), "disk"), 0, mib))
	storedAgain := func() int64 {
		in := layer.Input{Name: "disk", Size: mib, Data: bytes.NewReader(s.want), Extents: []layer.Extent{{Length: mib}}, Base: chain.Layers().Image("disk")}
		built, err := layer.Builder{NewScratch: scratchIn(t), Parent: chain.Layers()}.Build(t.Context(), in)
		check(t, err)
		c.waitUntilIdle()
		return built.Size
	}
	if size := storedAgain(); size > block || s.reports.Load() > 0 {
		t.Errorf("with a sound store, %d bytes were stored and %d reports made", size, s.reports.Load())
	}
	s.before = func(context.Context) error { return errors.New("no answer") }
	if size := storedAgain(); size < mib {
		t.Errorf("with a store that fails, only %d bytes were stored", size)
	}
	s.before = nil
	s.objects[0][0] ^= 1
	if size := storedAgain(); size < layer.ChunkSize || s.reports.Load() == 0 {
		t.Errorf("with a damaged chunk, %d bytes were stored and %d reports made", size, s.reports.Load())
	}
}

func TestAReadReportsWrongBytesFromTheStore(t *testing.T) {
	s := &reportedStore{store: newStore(t, mib, 1)}
	s.objects[0][0] ^= 1
	chain, err := newCache(t, "", Options{GiveUpAfter: 1}).OpenChain(t.Context(), s)
	check(t, err)
	err = chain.ReadAt(t.Context(), "disk", make([]byte, block), 0)
	if !errors.Is(err, layer.ErrCorrupt) || s.reports.Load() == 0 {
		t.Errorf("got %v and %d reports", err, s.reports.Load())
	}
}
