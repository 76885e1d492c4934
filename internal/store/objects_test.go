package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A meagre bucket keeps no checksums, has short pages, and breaks long reads.
// Its objects have no lock, so change them only in virtual time. In real time a late HEAD is repeated, and may outlive its call.
type meagre struct {
	s3.Bucket
	objects map[string][]byte
	page    int
	perRead int64
	hollow  string // the key of an object that only a GET misses

	mu   sync.Mutex
	sent int64
}

func (m *meagre) etag(key string) string { return fmt.Sprintf("%x", sha256.Sum256(m.objects[key])) }

func (m *meagre) Head(_ context.Context, key string) (s3.Head, error) {
	data, found := m.objects[key]
	if !found {
		return s3.Head{}, s3.ErrMissing
	}
	return s3.Head{Size: int64(len(data)), ETag: m.etag(key)}, nil
}

func (m *meagre) OpenFrom(_ context.Context, key string, offset int64) (io.ReadCloser, string, error) {
	if key == m.hollow {
		return nil, "", s3.ErrMissing
	}
	data := m.objects[key][offset:]
	data = data[:min(int64(len(data)), m.perRead)]
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sent += int64(len(data))
	return io.NopCloser(io.MultiReader(bytes.NewReader(data), iotest.ErrReader(io.ErrUnexpectedEOF))), m.etag(key), nil
}

func (m *meagre) List(_ context.Context, prefix, after string) (objects []s3.Object, more bool, err error) {
	for _, key := range slices.Sorted(maps.Keys(m.objects)) {
		if strings.HasPrefix(key, prefix) && key > after {
			objects = append(objects, s3.Object{Key: key, Size: int64(len(m.objects[key]))})
		}
	}
	return objects[:min(len(objects), m.page)], len(objects) >= m.page, nil
}

func (*meagre) ClockOffset() time.Duration { return 0 }

func meagreLayers() (*Layers, *meagre) {
	m := &meagre{objects: map[string][]byte{}, page: 3, perRead: 100}
	l := &Layers{repository: "r"}
	l.guard([]s3.Bucket{m})
	l.guards[0].unchecked.set(nil)
	return l, m
}

// add stores a layer, in parts of 1 KiB if it is larger than that.
func (m *meagre) add(serial uint64, size int) schema.Layer {
	l := schema.Layer{ID: ids.Layer{Serial: serial}, Spec: schema.Spec{Size: int64(size)}}
	if size > 1<<10 {
		l.Spec.PartShift = 10
	}
	var sums [][sha256.Size]byte
	for n := range l.Spec.Objects() {
		data := make([]byte, l.Spec.ObjectSize(n))
		rand.Read(data)
		m.objects[ids.Repository("r").PartKey(l.ID, n)] = data
		sums = append(sums, sha256.Sum256(data))
	}
	l.Spec.SHA256 = layerChecksum(l.Spec, sums)
	return l
}

// verifyToTheEnd repeats Verify, as a host that seals does.
func verifyToTheEnd(t *testing.T, layers *Layers, chain ...schema.Layer) catalog.Verdicts {
	t.Helper()
	for range 100 {
		verdicts, err := layers.Verify(t.Context(), chain)
		if err == nil {
			return verdicts
		}
		if !errors.Is(err, ErrUnfinished) {
			t.Fatalf("a call that read some bytes says %v", err)
		}
	}
	t.Fatal("the layers are read for ever")
	return nil
}

func TestVerifyReadsEachByteOnceHoweverOftenItIsCutShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layers, bucket := meagreLayers()
		chain := []schema.Layer{bucket.add(1, 0), bucket.add(2, 250), bucket.add(3, 700), bucket.add(4, 3000)}
		verdicts := verifyToTheEnd(t, layers, chain...)
		for _, l := range chain {
			if !verdicts[l.ID] {
				t.Errorf("layer %v is not verified", l.ID)
			}
		}
		if bucket.sent != 3950 || len(layers.readings.byLayer) != 0 {
			t.Errorf("%d of 3950 bytes were read, and %d readings are left", bucket.sent, len(layers.readings.byLayer))
		}
	})
}

func TestVerifyStartsAgainWithAnObjectThatChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for n := range 3 {
			layers, bucket := meagreLayers()
			l := bucket.add(1, 3000)
			if verdicts, _ := layers.Verify(t.Context(), []schema.Layer{l}); len(verdicts) > 0 {
				t.Fatal("there is a verdict before all was read")
			}
			bucket.objects[layers.repository.PartKey(l.ID, n)][0]++
			if verifyToTheEnd(t, layers, l)[l.ID] {
				t.Errorf("a layer is verified although object %d has another first byte", n)
			}
		}
	})
}

func TestAbandonedReadingsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layers, bucket := meagreLayers()
		wanted := []schema.Layer{bucket.add(1, 1000)}
		for serial := range uint64(2 * maxReadings) {
			_, _ = layers.Verify(t.Context(), []schema.Layer{bucket.add(serial+2, 101)})
			if serial%(2*maxReadings/9+1) == 0 { // nine times
				_, _ = layers.Verify(t.Context(), wanted)
			}
		}
		verdicts, err := layers.Verify(t.Context(), wanted)
		if !verdicts[wanted[0].ID] || len(layers.readings.byLayer) > maxReadings {
			t.Errorf("the tenth try says %v, and there are %d readings", err, len(layers.readings.byLayer))
		}
	})
}

func TestEveryObjectOfALayerCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for n := range 3 {
			layers, bucket := meagreLayers()
			l := bucket.add(1, 3000)
			key := layers.repository.PartKey(l.ID, n)
			data := bucket.objects[key]
			delete(bucket.objects, key)
			verdicts, err := layers.Present(t.Context(), []schema.Layer{l})
			if err != nil || verdicts[l.ID] || bucket.sent > 0 {
				t.Errorf("without object %d: got %v (%v), after reading %d bytes", n, verdicts, err, bucket.sent)
			}
			bucket.objects = map[string][]byte{key: data}
			if exists, err := layers.Exists(t.Context(), Listed{ID: l.ID}); !exists {
				t.Errorf("object %d alone is not found (%v)", n, err)
			}
		}
	})
}

func TestReadTailsFindsWhatAHeadMisses(t *testing.T) {
	synctest.Test(t, readTailsFindsWhatAHeadMisses) // a denial takes seconds to confirm
}

func readTailsFindsWhatAHeadMisses(t *testing.T) {
	layers, bucket := meagreLayers()
	bucket.perRead = tailSize
	whole := bucket.add(1, 3000)
	l := bucket.add(2, 3000)
	for n := range 3 {
		bucket.hollow = layers.repository.PartKey(l.ID, n)
		verdicts, err := layers.ReadTails(t.Context(), []schema.Layer{whole, l})
		if err != nil || !verdicts[whole.ID] || verdicts[l.ID] {
			t.Errorf("object %d has lost its end unnoticed: got %v (%v)", n, verdicts, err)
		}
	}
}

func TestListGivesEachLayerOnceWhereverThePagesEnd(t *testing.T) {
	layers, bucket := meagreLayers()
	var want []Listed
	for serial := uint64(1); len(want) < 12; serial++ {
		if id := (ids.Layer{Serial: serial}); id.HashPrefix() == 0 {
			size := 1 + len(want)%6*1000
			bucket.add(serial, size)
			bucket.objects[layers.Key(id)+".001.copy"] = []byte("foreign")
			want = append(want, Listed{ID: id, Size: int64(size)})
		}
	}
	for bucket.page = 1; bucket.page < 60; bucket.page++ {
		var got []Listed
		for after := (ids.Layer{}); len(got) <= len(want); {
			listed, more, err := layers.List(t.Context(), after, 0)
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, listed...)
			if !more {
				break
			}
			after = listed[len(listed)-1].ID
		}
		if !slices.Equal(got, want) {
			t.Fatalf("with pages of %d: got %v, want %v", bucket.page, got, want)
		}
	}
}

func TestASpreadLayerIsReadAndListedWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layers, bucket := meagreLayers()
		bucket.perRead = tailSize
		l := bucket.add(1, 10_000)
		l.Spec.PartShift |= schema.SpreadParts
		for n := 1; n < l.Spec.Objects(); n++ {
			plain := layers.repository.PartKey(l.ID, n)
			bucket.objects[layers.repository.PartKey(l.ID, l.Spec.PartNumber(n))] = bucket.objects[plain]
			delete(bucket.objects, plain)
		}
		if verdicts, err := layers.ReadAll(t.Context(), []schema.Layer{l}); !verdicts[l.ID] {
			t.Errorf("reading it: got %v (%v)", verdicts, err)
		}
		var total Listed
		for prefix := range ids.HashPrefixes {
			listed, _, _ := layers.List(t.Context(), ids.Layer{}, prefix)
			for _, o := range listed {
				total = total.Plus(o)
			}
		}
		if total != (Listed{ID: l.ID, Size: l.Spec.Size, IsSpread: true}) {
			t.Errorf("it is listed as %+v", total)
		}
	})
}
