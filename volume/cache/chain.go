package cache

import (
	"context"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/layer"
)

const (
	// A read that misses fetches the whole aligned window around it. That takes an eighth longer
	// than fetching one chunk, and in a test it saved a real guest three requests in four.
	window = 256 << 10
	// A layer's sums are fetched along with its index, if they take no more than this.
	fewSums = 64 << 10
)

// A Chain reads the files of a held chain through a Cache. It is safe for
// concurrent use, and needs no closing.
type Chain struct {
	*Source
	layers *layer.Chain
	files  map[string]*file
}

type file struct {
	image   *layer.Image
	streams streams
}

// OpenChain reads the indexes of a *client.Hold's chain, in one round trip at
// any depth. The hold must last for as long as the Chain is used.
func (c *Cache) OpenChain(ctx context.Context, hold layer.Source) (*Chain, error) {
	return c.OpenChainWith(ctx, hold, layer.OpenOptions{})
}

// OpenChainWith is OpenChain with a key, or another budget. It sets o.Pool itself.
func (c *Cache) OpenChainWith(ctx context.Context, hold layer.Source, o layer.OpenOptions) (*Chain, error) {
	s := c.newSource(hold)
	c.options.Peers.Join(s)
	o.Pool = c.indexes
	layers, err := layer.OpenWith(ctx, s, o)
	if err != nil {
		return nil, err
	}
	return newChain(s, layers), nil
}

// Extend seeds the cache with a layer that this host has built, and returns the
// chain of hold without a request. See layer.Chain.Extend for what that chain must be.
func (c *Chain) Extend(ctx context.Context, hold layer.Source, built *layer.Object) (*Chain, error) {
	s := c.cache.newSource(hold)
	layers, err := c.layers.Extend(s, built)
	if err != nil {
		return nil, err
	}
	c.cache.Seed(hold.Chain()[layers.Depth()-1], built)
	return newChain(s, layers), nil
}

func newChain(s *Source, layers *layer.Chain) *Chain {
	s.indexes.CompareAndSwap(nil, layers) // a prefix has the Source of the whole chain
	c := &Chain{Source: s, layers: layers, files: map[string]*file{}}
	for _, image := range layers.Images() {
		c.files[image.Name] = &file{image: image}
	}
	return c
}

// Prefix returns the files as the first layers have them. It reads through the same hold.
func (c *Chain) Prefix(layers int) *Chain { return newChain(c.Source, c.layers.Prefix(layers)) }

// Layers returns the chain's indexes. What is read through them, as by a merge, goes through the cache too.
func (c *Chain) Layers() *layer.Chain { return c.layers }

func (c *Chain) find(name string) (*file, error) {
	f := c.files[name]
	if f == nil {
		return nil, fmt.Errorf("%s: %w in the snapshot", name, fs.ErrNotExist)
	}
	return f, nil
}

// A Source is a hold as package layer sees it through the cache.
type Source struct {
	cache   *Cache
	hold    layer.Source
	objects []object
	// indexes is set once the chain is open.
	indexes atomic.Pointer[layer.Chain]
	// crowdedAt is when it last had to fetch from a layer that a crowd of other hosts reads.
	crowdedAt atomic.Pointer[time.Time]
}

func (c *Cache) newSource(hold layer.Source) *Source {
	s := &Source{cache: c, hold: hold}
	for i, l := range hold.Chain() {
		s.objects = append(s.objects, object{id: objectIDOf(l), layer: l.Id, size: l.Spec.Size, hold: hold, source: s, place: i})
	}
	return s
}

// Chain implements layer.Source.
func (s *Source) Chain() []*api.Layer { return s.hold.Chain() }

// EncryptionKey implements layer.KeyedSource.
func (s *Source) EncryptionKey() []byte { return layer.KeyOf(s.hold).Bytes() }

// ReadRange implements layer.Source.
func (s *Source) ReadRange(ctx context.Context, i int, p []byte, offset int64) error {
	return s.ReadVerified(ctx, i, p, offset, nil)
}

// ReadVerified implements layer.RetryingSource.
func (s *Source) ReadVerified(ctx context.Context, i int, p []byte, offset int64, verify func() error) error {
	w := s.want(i, span{offset, offset + int64(len(p))}, needed)
	s.cache.fetcher.guesses.reading(w.object.id, w.span)
	return s.cache.getWithRetries(ctx, w, p, verify)
}

// widened returns the aligned units that a span touches, up to a limit.
func (s span) widened(unit, limit int64) span {
	return span{s.start / unit * unit, min(limit, (s.end+unit-1)/unit*unit)}
}

// want describes a request for some bytes of layer i.
func (s *Source) want(i int, wanted span, priority Priority) want {
	w := want{object: &s.objects[i], span: wanted, priority: priority, timeout: firstTimeout}
	if priority != needed {
		return w
	}
	size := w.object.size
	w.around = wanted.widened(window, size)
	w.guessed = wanted.end != size
	// Reading the index of a small layer fetches all of the layer with it. For a large layer it
	// fetches no chunks.
	if wanted.end == size && size > window {
		w.around = wanted
		sums, tail := layer.Sections(s.Chain()[i].Spec)
		if sums <= fewSums {
			w.around.start = min(wanted.start, size-tail-sums)
		}
	}
	return w
}
