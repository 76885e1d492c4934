package cache

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/layer"
)

// StripeSize is the aligned unit of a layer within which a request to another host stays.
const StripeSize = requestSize

// MinShared is the size above which a layer is worth sharing. A smaller one arrives whole with its index.
const MinShared = window

// Peers fetch the stored bytes of layers from other hosts. They are never trusted and never needed: what they
// do not give comes from the store, and only the store's bytes count as evidence of damage.
type Peers interface {
	// Join is told of each chain that is being opened. It must not wait.
	Join(s *Source)
	// Readers returns how many other hosts read layer i of a chain. If that is being asked and patient is set, it waits a little for the answer.
	Readers(ctx context.Context, s *Source, i int, patient bool) int
	// Fetch fills p, which lies within one stripe, or reports that the caller should ask the store.
	Fetch(ctx context.Context, layer string, p []byte, offset int64) (filled bool)
	// Suspect says that some bytes of a layer, which peers may have given, were wrong.
	Suspect(layer string, offset, length int64)
}

// ErrNotCached says that this host has not got some bytes, and is not asking the store for them.
var ErrNotCached = errors.New("the bytes are not in the cache")

// relayPatience is how long a relay waits for its turn. The requests in its way may be waiting for its caller's host.
const relayPatience = 200 * time.Millisecond

// Hold returns what the Source reads through.
func (s *Source) Hold() layer.Source { return s.hold }

// Relay makes one try at getting some stored bytes of layer i into the cache, for another host.
func (s *Source) Relay(ctx context.Context, i int, offset, length int64) error {
	return s.cache.fetcher.get(ctx, s.want(i, span{offset, offset + length}, relayed), nil)
}

// Vouch verifies the whole chunks in some stored bytes of layer i, which are for another host. If they are
// wrong, it makes one try at replacing them by the store's. While the chain is being opened, it can check nothing.
func (s *Source) Vouch(ctx context.Context, i int, p []byte, offset int64) (isChecked bool, err error) {
	indexes := s.indexes.Load()
	if indexes == nil {
		return false, nil
	}
	err = indexes.CheckStored(i, p, offset)
	if err == nil {
		return true, nil
	}
	w := s.want(i, span{offset, offset + int64(len(p))}, relayed)
	s.cache.wrongReads.Add(1)
	s.cache.suspect(w, err)
	w.fresh = true
	if err = s.cache.fetcher.get(ctx, w, p); err == nil {
		err = indexes.CheckStored(i, p, offset)
	}
	return err == nil, err
}

// suspect tells the peers which of the wanted bytes have failed their check.
func (c *Cache) suspect(w want, err error) {
	wrong := w.span
	if chunk, isChunk := errors.AsType[*layer.WrongChunk](err); isChunk {
		wrong = span{chunk.Start, chunk.End}
	}
	c.options.Peers.Suspect(w.object.layer, wrong.start, wrong.size())
}

// ReadCached fills p with stored bytes of a layer, which are not verified, or fails with ErrNotCached. It makes
// no request. It waits only for those to the store, so two hosts that call it on each other never wait in a circle.
func (c *Cache) ReadCached(ctx context.Context, l *api.Layer, p []byte, offset int64) error {
	id, wanted := objectIDOf(l), span{offset, offset + int64(len(p))}
	// A fetch leaves the list only after the disk has been given its bytes, so the list comes first.
	fetches := c.fetcher.fetchesOf(id, wanted)
	for page, mark := range c.disk.read(id, wanted, p) {
		if !isMissing(mark) {
			continue
		}
		r := fetches[page]
		if r == nil {
			return ErrNotCached
		}
		select {
		case <-r.done:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if r.err != nil {
			return ErrNotCached
		}
		start := (wanted.firstPage() + int64(page)) * pageSize
		part := wanted.overlap(span{start, start + pageSize})
		into := p[part.start-offset : part.end-offset]
		if !r.copyTo(into, part.start) && isMissing(c.disk.read(id, part, into)[0]) {
			return ErrNotCached
		}
	}
	return nil
}

// fetchesOf returns for each page of a span its fetch, if that has finished or is asking the store.
func (f *fetcher) fetchesOf(id objectID, s span) []*fetch {
	f.mu.Lock()
	defer f.mu.Unlock()
	fetches := make([]*fetch, s.pages())
	for i := range fetches {
		r := f.pages.at(id, s.firstPage()+int64(i))
		if r != nil && (r.finished || !r.asksPeers) {
			fetches[i] = r
		}
	}
	return fetches
}

// obtain fills p for a fetch, from another host if it can, and otherwise from the store.
func (f *fetcher) obtain(r *fetch, w want, p []byte, offset int64) error {
	defer f.link.expect(int64(len(p)))()
	if w.viaPeers {
		began := time.Now()
		filled := f.peers.Fetch(f.ctx, w.object.layer, p, offset)
		if filled {
			f.link.observe(int64(len(p)), time.Since(began))
			return nil
		}
		f.mu.Lock()
		r.asksPeers = false
		f.mu.Unlock()
	}
	return f.download(f.ctx, w, p, offset)
}

// noPeers is a host that fetches only from the store.
type noPeers struct{}

func (noPeers) Join(*Source)                                      {}
func (noPeers) Readers(context.Context, *Source, int, bool) int   { return 0 }
func (noPeers) Fetch(context.Context, string, []byte, int64) bool { return false }
func (noPeers) Suspect(string, int64, int64)                      {}
