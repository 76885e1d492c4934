package sim

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidwall/btree"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

var errStore = errors.New("the store answered 503")

type object struct {
	hashPrefix int
	store.Listed
	intact bool
}

// A bucket is the fake object store. It replaces store.Layers, which cannot be used here because it
// starts goroutines.
type bucket struct {
	w       *world
	objects *btree.BTreeG[object]
	stuck   []ids.Layer           // every DELETE of these fails
	blocks  []uint32              // the blocks of holder numbers that have been claimed
	stale   *btree.BTreeG[object] // the objects as they were at some earlier listing
	lied    bool                  // it has answered "not found" for an object that it has

	count        int // how many buckets have ownership records
	records      [maxShards + 1][maxBuckets]store.Record
	served       [maxShards + 1]bool // the shard has claimed a block, and is never founded again
	claimed      map[blockClaim]bool
	lastRecordAt [maxShards + 1]time.Duration

	// The writes of records are numbered in the order of their sending. revived has each bucket's
	// last record that landed after a later one had been deleted.
	writesSent int
	lastLanded [maxShards + 1][maxBuckets]int
	revived    [maxShards + 1][maxBuckets]string
}

func newBucket(w *world) *bucket {
	return &bucket{w: w, count: 1, claimed: map[blockClaim]bool{}, objects: btree.NewBTreeGOptions(func(a, b object) bool {
		return cmp.Or(cmp.Compare(a.ID.Shard, b.ID.Shard), cmp.Compare(a.hashPrefix, b.hashPrefix), cmp.Compare(a.ID.Serial, b.ID.Serial)) < 0
	}, btree.Options{NoLocks: true})}
}

func objectOf(id ids.Layer) object {
	return object{hashPrefix: id.HashPrefix(), Listed: store.Listed{ID: id}}
}

func (b *bucket) intact(id ids.Layer) bool {
	o, _ := b.objects.Get(objectOf(id))
	return o.intact
}

func (b *bucket) has(id ids.Layer) bool {
	_, found := b.objects.Get(objectOf(id))
	return found
}

// put stores a layer's object, unless one is there already. If intact is false, the object has the
// wrong bytes.
func (b *bucket) put(l *layer, intact bool) {
	if o := objectOf(l.id); !b.has(l.id) {
		o.Size = l.spec.Size
		o.Written = startTime.Add(b.w.now).UnixMilli()
		o.intact = intact
		b.objects.Set(o)
		b.w.logf("PUT %s lands, intact: %v", l.name, intact)
		if w := b.w; l.deleteConfirmed {
			w.reach(putAfterDelete)
			// An orphan object gets an unusual row that does not last long, so run fsck while it
			// may be there.
			w.client(w.upTo(min(2*w.pace, maxLate)), func() { w.once(w.check(l.id.Shard)) })
		}
	}
}

func (b *bucket) fails() bool { return b.w.chance(b.w.faults.StoreFails) }

func (b *bucket) Repository() ids.Repository { return "sim" }
func (b *bucket) PresignPut(l schema.Layer, _ [][32]byte) ([]s3.Transfer, error) {
	return make([]s3.Transfer, l.Spec.Objects()), nil
}

func (b *bucket) CanSpread() bool { return false }

func (b *bucket) RenewAfter() time.Duration { return s3.TransferLife / 3 }

func (b *bucket) PackGets([]schema.Entry) (*api.PackedURLs, error) { return nil, nil }

func (b *bucket) PresignGet(l schema.Layer) ([]s3.Transfer, error) {
	return make([]s3.Transfer, l.Spec.Objects()), nil
}

// ClaimHolders may claim a block even when it returns an error.
func (b *bucket) ClaimHolders(_ context.Context, lowest uint32) (block uint32, _ error) {
	b.w.sleep(b.w.delay())
	for block = lowest; slices.Contains(b.blocks, block); block++ {
	}
	b.blocks = append(b.blocks, block)
	b.w.sleep(b.w.delay())
	if b.fails() {
		return 0, errStore
	}
	return block, nil
}

func (b *bucket) Present(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	verdicts, err := b.Verify(ctx, layers)
	for _, l := range layers {
		if verdicts[l.ID] && b.denies(layerDenied) {
			verdicts[l.ID] = false
		}
	}
	return verdicts, err
}

// ReadTails can be misled too, by a denial that outlasts its tries.
func (b *bucket) ReadTails(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return b.Present(ctx, layers)
}

func (b *bucket) ReadAll(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return b.Present(ctx, layers)
}

// VerifyNewer has no need to read, because this store keeps checksums.
func (b *bucket) VerifyNewer(ctx context.Context, layers []schema.Layer, _ int64) (catalog.Verdicts, error) {
	return b.Present(ctx, layers)
}

func (b *bucket) Responds(context.Context, ids.Layer) error {
	if b.fails() {
		return errStore
	}
	return nil
}

func (b *bucket) ListEach(ctx context.Context, from []store.Cursor) []store.Listing {
	pages := make([]store.Listing, len(from))
	for i, cursor := range from {
		pages[i].Listed, pages[i].More, pages[i].Err = b.List(ctx, cursor.After, cursor.HashPrefix)
	}
	return pages
}

func (b *bucket) Verify(_ context.Context, layers []schema.Layer) (verdicts catalog.Verdicts, err error) {
	if len(layers) == 0 {
		return nil, nil
	}
	b.w.sleep(b.w.stall())
	verdicts = catalog.Verdicts{}
	for _, l := range layers {
		if b.fails() && b.w.chance(2/float64(len(layers))) {
			err = errStore
		} else {
			verdicts[l.ID] = b.intact(l.ID)
		}
	}
	b.w.sleep(b.w.delay())
	return verdicts, err
}

func (b *bucket) Exists(_ context.Context, listed store.Listed) (bool, error) {
	id := listed.ID
	exists := b.has(id) && !b.denies(layerDenied)
	b.w.sleep(b.w.delay())
	if b.fails() {
		return false, errStore
	}
	return exists, nil
}

// A deleter is the bucket as one node's collector sees it. A node that is turned off sends no more DELETEs.
type deleter struct {
	*bucket
	from         *replica
	shardHistory *shardHistory
	beforeRecord *time.Duration // when its node last began a write of the records
}

// Delete can fail for each key separately. A key whose deletion fails may still be deleted, at once
// or much later.
func (b deleter) Delete(ctx context.Context, doomed []catalog.Doomed) (gone []catalog.Doomed, err error) {
	w := b.w
	if b.from.off {
		return nil, errStore
	}
	for _, d := range doomed {
		w.logf("DELETE %v", d.Layer())
		b.checkSignature(ctx, d.Layer())
		if w.ownershipChecker != nil {
			w.ownershipChecker.deleteSent(b.shardHistory, d.Layer())
		}
		w.oracle.deleteSent(b.shardHistory, d.Layer())
	}
	w.sleep(w.delay())
	for _, d := range doomed {
		remove := func() { b.objects.Delete(objectOf(d.Layer())) } // even if its sender is off by then
		switch {
		case slices.Contains(b.stuck, d.Layer()):
			err = errStore
			w.reach(keyStuck)
		case !b.fails():
			remove()
			gone = append(gone, d)
		case w.chance(0.5):
			err = errStore
			w.reach(deleteReplyLost)
			w.after(oneOf(w, w.hop, w.late)(), remove)
		default:
			err = errStore
		}
	}
	w.sleep(w.delay())
	for _, d := range gone {
		w.logf("DELETE %v is confirmed", d.Layer())
		w.oracle.deleteConfirmed(d.Layer())
	}
	return gone, err
}

// listable returns the objects as they are, or as they were a while ago.
func (b *bucket) listable() *btree.BTreeG[object] {
	w := b.w
	if !w.chance(w.faults.StaleListing) {
		return b.objects
	}
	if b.stale == nil || w.rand.IntN(20*ids.HashPrefixes) == 0 {
		b.stale = b.objects.Copy()
	}
	w.reachIf(b.stale.Len() != b.objects.Len(), listingStale)
	return b.stale
}

// List waits and fails less often than the other calls do, because one bucket scan calls it once
// for every hash prefix.
func (b *bucket) List(_ context.Context, after ids.Layer, hashPrefix int) (listed []store.Listed, more bool, err error) {
	w := b.w
	limit := b.w.mix.Sizes.Batch
	b.listable().Ascend(object{hashPrefix: hashPrefix, Listed: store.Listed{ID: ids.Layer{Shard: after.Shard, Serial: after.Serial + 1}}}, func(o object) bool {
		if o.ID.Shard != after.Shard || o.hashPrefix != hashPrefix {
			return false
		}
		more = len(listed) == limit
		if !more {
			listed = append(listed, o.Listed)
		}
		return !more
	})
	if len(listed) > 0 && w.chance(w.faults.ShortListing) {
		w.reach(listingCutShort)
		listed = listed[:w.rand.IntN(len(listed))]
		more = false
	}
	if w.rand.IntN(ids.HashPrefixes) == 0 {
		w.sleep(w.delay())
		if b.fails() {
			return nil, false, errStore
		}
	}
	return listed, more, nil
}
