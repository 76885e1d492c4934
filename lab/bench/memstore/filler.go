package memstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// fillerKey is the object whose creation gives a store its Filler.
const fillerKey = "memory-store/filler"

// Filler describes a catalog's synthetic rows. A store that is told of them has an empty object for
// each, at the cost of one bit, so the nodes' bucket scans have as much to list as in a real bucket.
type Filler struct {
	Repository ids.Repository
	// Batches has the first layer of each run of BatchSize consecutive serials.
	Batches   []ids.Layer
	BatchSize uint64
	// The store is number Store of Stores. AddFiller sets these.
	Store, Stores int
}

// AddFiller tells each of a repository's memory stores of its filler, unless it has been told before.
func AddFiller(ctx context.Context, buckets []s3.Bucket, f Filler) error {
	f.Stores = len(buckets)
	for f.Store = range buckets {
		text, err := json.Marshal(f)
		if err != nil {
			return err
		}
		if err := buckets[f.Store].Create(ctx, fillerKey, text); err != nil && !errors.Is(err, s3.ErrExists) {
			return err
		}
	}
	return nil
}

type filler struct {
	mu    sync.RWMutex
	state fillerState
}

type fillerState struct {
	Filler
	// Deleted has a bit for each layer, in the order of the batches, which are sorted.
	Deleted []byte
	// Folders are sorted by their prefixes.
	Folders []folder
	Empty   *object
}

type folder struct {
	Prefix     string
	Shard      ids.Shard
	HashPrefix int
}

func compareLayers(a, b ids.Layer) int {
	return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Serial, b.Serial))
}

func (f *filler) declare(text []byte) *refusal {
	s := fillerState{Empty: &object{Sum: sha256.Sum256(nil), Written: time.Now().UnixMilli()}}
	if err := json.Unmarshal(text, &s.Filler); err != nil || s.Stores < 1 {
		return malformed
	}
	slices.SortFunc(s.Batches, compareLayers)
	s.Deleted = make([]byte, uint64(len(s.Batches))*s.BatchSize/8+1)
	for i, first := range s.Batches {
		if i > 0 && first.Shard == s.Batches[i-1].Shard {
			continue
		}
		for hashPrefix := range ids.HashPrefixes {
			s.Folders = append(s.Folders, folder{s.Repository.Prefix(first.Shard, hashPrefix), first.Shard, hashPrefix})
		}
	}
	slices.SortFunc(s.Folders, func(a, b folder) int { return strings.Compare(a.Prefix, b.Prefix) })
	f.mu.Lock()
	defer f.mu.Unlock()
	f.state = s
	return nil
}

// batchFrom returns the index of the first batch that has this layer or later ones.
func (s *fillerState) batchFrom(l ids.Layer) int {
	return sort.Search(len(s.Batches), func(i int) bool {
		last := s.Batches[i]
		last.Serial += s.BatchSize - 1
		return compareLayers(last, l) >= 0
	})
}

// has reports whether this store has the object of a layer, which must be in that batch.
func (s *fillerState) has(batch int, l ids.Layer) bool {
	bit := s.bit(batch, l)
	return l.Bucket(s.Stores) == s.Store && s.Deleted[bit/8]&(1<<(bit%8)) == 0
}

func (s *fillerState) bit(batch int, l ids.Layer) uint64 {
	return uint64(batch)*s.BatchSize + l.Serial - s.Batches[batch].Serial
}

func (s *fillerState) find(key string) (bit uint64, found bool) {
	if len(s.Batches) == 0 {
		return 0, false
	}
	l, isLayer := s.Repository.ParseKey(key)
	if !isLayer || strings.Contains(key, ".") { // a dot marks a later part of a layer
		return 0, false
	}
	batch := s.batchFrom(l)
	if batch == len(s.Batches) || compareLayers(s.Batches[batch], l) > 0 {
		return 0, false
	}
	return s.bit(batch, l), s.has(batch, l)
}

func (f *filler) get(key string) *object {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if _, found := f.state.find(key); found {
		return f.state.Empty
	}
	return nil
}

func (f *filler) delete(key string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if bit, found := f.state.find(key); found {
		f.state.Deleted[bit/8] |= 1 << (bit % 8)
	}
}

func (f *filler) list(prefix, after string, limit int) (page []entry) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	from := max(prefix, after+"\x00")
	for _, in := range f.state.Folders {
		if strings.HasPrefix(in.Prefix, prefix) || strings.HasPrefix(prefix, in.Prefix) {
			page = f.state.appendListed(page, in, from, limit)
		}
	}
	return slices.DeleteFunc(page, func(e entry) bool { return !strings.HasPrefix(e.Key, prefix) })
}

// appendListed appends a folder's objects from a key on, until the page has limit of them.
func (s *fillerState) appendListed(page []entry, in folder, from string, limit int) []entry {
	buffer := append(make([]byte, 0, 2*len(in.Prefix)+32), in.Prefix...)
	keyOf := func(serial uint64) string { return string(ids.Layer{Shard: in.Shard, Serial: serial}.Append(buffer)) }
	begin := s.batchFrom(ids.Layer{Shard: in.Shard})
	end := s.batchFrom(ids.Layer{Shard: in.Shard + 1})
	// Within a folder, the keys sort by serial.
	begin += sort.Search(end-begin, func(i int) bool { return keyOf(s.Batches[begin+i].Serial+s.BatchSize-1) >= from })
	for batch := begin; batch < end; batch++ {
		l := s.Batches[batch]
		for stop := l.Serial + s.BatchSize; l.Serial < stop; l.Serial++ {
			if l.HashPrefix() != in.HashPrefix || !s.has(batch, l) {
				continue
			}
			if len(page) == limit {
				return page
			}
			if key := keyOf(l.Serial); key >= from {
				page = append(page, entry{key, s.Empty})
			}
		}
	}
	return page
}
