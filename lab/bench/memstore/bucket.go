package memstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"github.com/tidemark/tidemark/lab/bench/forest"
)

// An object never changes. Its fields are exported for gob.
type object struct {
	// Data is nil if the bytes follow from Seed, or end at SpillEnd in the spill.
	Data     []byte
	Seed     uint64
	SpillEnd int64
	Size     int
	Sum      [sha256.Size]byte
	Written  int64 // Unix milliseconds
}

// newObject does not keep its argument.
func newObject(data []byte) *object {
	o := &object{Size: len(data), Sum: sha256.Sum256(data), Written: time.Now().UnixMilli()}
	seed, found := forest.SeedOf(data)
	if found {
		o.Seed = seed
	} else {
		o.Data = bytes.Clone(data)
	}
	return o
}

// bytes returns the object's bytes, for which it may use and grow a buffer.
func (o *object) bytes(buffer *[]byte) []byte {
	if o.Data != nil {
		return o.Data
	}
	*buffer = slices.Grow((*buffer)[:0], o.Size)[:o.Size]
	forest.Fill(*buffer, o.Seed)
	return *buffer
}

func (o *object) appendETag(to []byte) []byte {
	return append(hex.AppendEncode(append(to, '"'), o.Sum[:16]), '"')
}

type entry struct {
	Key    string
	Object *object
}

// A bucket spreads its objects over stripes, each with a lock of its own. The keys of one folder
// share a stripe, so that a listing of layers reads only what it returns.
type bucket struct {
	seed    maphash.Seed
	stripes [64]stripe
	filler  filler
	spill   spill
}

type stripe struct {
	sync.RWMutex
	objects btree.Map[string, *object]
}

func newBucket() *bucket { return &bucket{seed: maphash.MakeSeed()} }

func (b *bucket) stripeOf(key string) *stripe {
	folder := key[:strings.LastIndexByte(key, '/')+1]
	return &b.stripes[maphash.String(b.seed, folder)%uint64(len(b.stripes))]
}

// get returns nil if there is no such object.
func (b *bucket) get(key string) *object {
	s := b.stripeOf(key)
	s.RLock()
	o, found := s.objects.Get(key)
	s.RUnlock()
	if found {
		return o
	}
	return b.filler.get(key)
}

// put stores an object, unless the condition refuses the present one, which may be nil.
func (b *bucket) put(key string, o *object, condition func(present *object) *refusal) *refusal {
	s := b.stripeOf(key)
	s.Lock()
	defer s.Unlock()
	present, found := s.objects.Get(key)
	if !found {
		present = b.filler.get(key)
	}
	if refused := condition(present); refused != nil {
		return refused
	}
	if present != nil && !found {
		b.filler.delete(key)
	}
	s.objects.Set(key, o)
	return nil
}

func (b *bucket) delete(key string) {
	s := b.stripeOf(key)
	s.Lock()
	defer s.Unlock()
	if _, found := s.objects.Delete(key); !found {
		b.filler.delete(key)
	}
}

// list returns the first objects under a prefix after a key, in order.
func (b *bucket) list(prefix, after string, limit int) (page []entry, more bool) {
	page = b.filler.list(prefix, after, limit+1)
	for i := range b.stripes {
		page = b.stripes[i].appendListed(page, prefix, after, limit+1)
	}
	slices.SortFunc(page, func(a, b entry) int { return strings.Compare(a.Key, b.Key) })
	return page[:min(limit, len(page))], len(page) > limit
}

func (s *stripe) appendListed(page []entry, prefix, after string, limit int) []entry {
	s.RLock()
	defer s.RUnlock()
	full := len(page) + limit
	s.objects.Ascend(max(prefix, after+"\x00"), func(key string, o *object) bool {
		if !strings.HasPrefix(key, prefix) {
			return false
		}
		page = append(page, entry{key, o})
		return len(page) < full
	})
	return page
}
