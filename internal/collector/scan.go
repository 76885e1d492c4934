package collector

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// A bucketScan compares a shard's rows with its objects. Under each hash prefix, the keys sort by
// serial. So the scan merges one listing for each prefix with the rows, and keeps only a page of
// each in memory.
//
// The listings and the rows are read at different moments, and a listing may be cut short. So a
// difference proves nothing, and is only a reason to ask the store about that object.
type bucketScan struct {
	*Collector
	after uint64
	// The serials from skipFrom to skipTo are those of the shard's block that it had not yet issued
	// when the scan began. The scan skips them, or it might never catch up with a busy shard. Any
	// serials beyond them are in later blocks, and may belong to another history.
	skipFrom, skipTo uint64
	hashPrefixes     [ids.HashPrefixes]struct {
		listed []store.Listed
		ended  bool
	}
	silence     silence
	listsAtOnce int // how many listings it asks for in parallel
	listings    int // how many it has asked for, and not yet paid for
}

// lastSerial is above every serial.
const lastSerial = math.MaxInt64

// refillBelow is the length below which a listing is refilled whenever another one has run out, so
// that their requests go out together.
const refillBelow = 500

// maxRowless is how many objects with no row a page may have. Each costs a
// request, and a page that runs out of time starts again.
const maxRowless = 128

// findings are what the scan has found in one page.
type findings struct {
	layers, synthetic, objects int
	orphans, unaccounted       int
	unanswered                 []ids.Layer // the layers that the scan has had to pass over
	last                       bool
	interval                   time.Duration // how long a background scan should wait before the next page
}

func newBucketScan(c *Collector, after uint64, state schema.State) *bucketScan {
	return &bucketScan{Collector: c, after: after, skipFrom: max(state.NextSerial(), 1), skipTo: state.EndOfBlock(), listsAtOnce: ids.HashPrefixes}
}

// newBackgroundScan returns a scan that asks for one listing at a time. Parsing one takes a core
// for tens of milliseconds, and calls must not wait for that.
func newBackgroundScan(c *Collector, after uint64, state schema.State) *bucketScan {
	scan := newBucketScan(c, after, state)
	if state.Counts.Layers > objectsPerListing { // Otherwise all listings together are as short as one.
		scan.listsAtOnce = 1
	}
	return scan
}

// next compares the next page. After an error it can be called again.
func (b *bucketScan) next(ctx context.Context) (findings, error) {
	b.skip()
	bound, err := b.list(ctx)
	if err != nil {
		return findings{}, err
	}
	view := b.Arbiter.Committed()
	began := b.Clock.Monotonic()
	layers, last := view.Layers(b.after, b.Sizes.Page)
	pause := pauseAfterPage(b.Clock.Monotonic() - began)
	if view.Err() != nil {
		return findings{}, view.Err()
	}
	if last != 0 {
		bound = min(bound, last)
	}
	layers = slices.DeleteFunc(layers, func(l schema.Layer) bool { return l.State == schema.Deleted })
	bound = b.shorten(bound, layers)
	objects := map[uint64]store.Listed{}
	var used [ids.HashPrefixes]int
	for i, hashPrefix := range b.hashPrefixes {
		for ; used[i] < len(hashPrefix.listed) && hashPrefix.listed[used[i]].ID.Serial <= bound; used[i]++ {
			o := hashPrefix.listed[used[i]]
			objects[o.ID.Serial] = objects[o.ID.Serial].Plus(o)
		}
	}
	layers = slices.DeleteFunc(layers, func(l schema.Layer) bool { return l.ID.Serial > bound })
	found, err := b.compare(ctx, layers, objects)
	if err != nil {
		return findings{}, err
	}
	for i := range b.hashPrefixes {
		b.hashPrefixes[i].listed = b.hashPrefixes[i].listed[used[i]:]
	}
	b.after = bound
	found.last = bound == lastSerial
	found.interval = max(pause, time.Duration(max(found.layers, found.objects))*pausePerObject)
	return found, nil
}

// skip passes over the serials that had not been issued, once the scan has reached them.
func (b *bucketScan) skip() {
	if b.after+1 < b.skipFrom || b.after >= b.skipTo {
		return
	}
	b.after = b.skipTo
	for i := range b.hashPrefixes {
		s := &b.hashPrefixes[i]
		s.listed = slices.DeleteFunc(s.listed, func(o store.Listed) bool { return o.ID.Serial <= b.skipTo })
	}
}

// shorten lowers the last serial of a page, if the page would have too many objects with no row.
func (b *bucketScan) shorten(bound uint64, layers []schema.Layer) uint64 {
	hasRow := func(serial uint64) bool {
		_, found := slices.BinarySearchFunc(layers, serial, func(l schema.Layer, serial uint64) int { return cmp.Compare(l.ID.Serial, serial) })
		return found
	}
	var rowless []uint64
	for _, hashPrefix := range b.hashPrefixes {
		for _, o := range hashPrefix.listed {
			if o.ID.Serial > bound {
				break
			} else if !hasRow(o.ID.Serial) {
				rowless = append(rowless, o.ID.Serial)
			}
		}
	}
	slices.Sort(rowless)
	if len(rowless) > maxRowless {
		return rowless[maxRowless-1]
	}
	return bound
}

// list refills the listings, and returns the highest serial up to which all of them are complete.
func (b *bucketScan) list(ctx context.Context) (uint64, error) {
	if err := b.refill(ctx); err != nil {
		return 0, err
	}
	bound := uint64(lastSerial)
	if b.after+1 < b.skipFrom {
		bound = b.skipFrom - 1
	}
	for _, s := range b.hashPrefixes {
		if !s.ended {
			bound = min(bound, s.listed[len(s.listed)-1].ID.Serial)
		}
	}
	return bound, nil
}

// hasRunOut reports whether the next page needs new listings.
func (b *bucketScan) hasRunOut() bool {
	for _, s := range b.hashPrefixes {
		if !s.ended && len(s.listed) == 0 {
			return true
		}
	}
	return false
}

// refill lists the hash prefixes, if any listing has run out. It keeps the pages that
// arrive even if others fail.
func (b *bucketScan) refill(ctx context.Context) error {
	if !b.hasRunOut() {
		return nil
	}
	var from []store.Cursor
	for i, s := range b.hashPrefixes {
		if s.ended || len(s.listed) >= refillBelow {
			continue
		}
		after := ids.Layer{Shard: b.Shard, Serial: b.after}
		if len(s.listed) > 0 {
			after = s.listed[len(s.listed)-1].ID
		}
		from = append(from, store.Cursor{After: after, HashPrefix: i})
	}
	var failed error
	for some := range slices.Chunk(from, b.listsAtOnce) {
		failed = cmp.Or(failed, b.extend(ctx, some))
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return failed
}

// extend adds a page to each of some listings.
func (b *bucketScan) extend(ctx context.Context, from []store.Cursor) (failed error) {
	for i, page := range b.Store.ListEach(ctx, from) {
		if page.Err != nil {
			failed = page.Err
			continue
		}
		b.listings++
		s := &b.hashPrefixes[from[i].HashPrefix]
		s.listed = append(s.listed, page.Listed...)
		s.ended = !page.More || len(page.Listed) == 0
	}
	return failed
}

// compare compares the layers and the objects of one range of serials, and reports the differences
// to the arbiter.
func (b *bucketScan) compare(ctx context.Context, layers []schema.Layer, objects map[uint64]store.Listed) (findings, error) {
	found := findings{layers: len(layers), objects: len(objects)}
	var doubtful []schema.Layer
	for _, l := range layers {
		o, listed := objects[l.ID.Serial]
		delete(objects, l.ID.Serial)
		if l.Synthetic {
			found.synthetic++
		} else if l.State == schema.Sealed && (!listed || o.Size != l.Spec.Size) {
			doubtful = append(doubtful, l)
		}
	}
	if err := b.noteRowless(ctx, objects, &found); err != nil {
		return found, err
	}
	for some := range slices.Chunk(doubtful, lookAtOnce) {
		err := errOutdated
		for errors.Is(err, errOutdated) {
			err = b.settle(ctx, some, &found)
		}
		if err != nil {
			return found, err
		}
	}
	return found, nil
}

// settle asks the store about some layers that were not listed, and records those that it denies.
func (b *bucketScan) settle(ctx context.Context, layers []schema.Layer, found *findings) error {
	asked := b.beforeAsking()
	verdicts, err := b.confirmedVerdicts(ctx, layers)
	hopeless := b.silence.count(ctx, b.Store, layers, verdicts, err)
	if err != nil && len(verdicts)+len(hopeless) < len(layers) {
		return err
	}
	if err := b.reportMissing(ctx, asked, layers, verdicts); err != nil {
		return err
	}
	found.unanswered = append(found.unanswered, hopeless...)
	return nil
}

// confirmedVerdicts asks the store about some layers. It asks more thoroughly about those that are
// denied, because a missing layer raises the alarm.
func (b *bucketScan) confirmedVerdicts(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	verdicts, err := b.Store.Present(ctx, layers)
	denied := slices.DeleteFunc(slices.Clone(layers), func(l schema.Layer) bool {
		present, answered := verdicts[l.ID]
		return present || !answered
	})
	if len(denied) == 0 {
		return verdicts, err
	}
	confirmed, unclear := b.Store.ReadTails(ctx, denied)
	for _, l := range denied {
		delete(verdicts, l.ID)
	}
	maps.Copy(verdicts, confirmed)
	return verdicts, cmp.Or(err, unclear)
}
