package collector

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// These are Amazon's prices in dollars, for a write or a listing and for a read.
const writePrice, readPrice = 0.005 / 1000, 0.0004 / 1000

const month = 30 * 24 * time.Hour

// A meteredStore has every layer, and adds up what its requests cost.
type meteredStore struct {
	littered
	objects [ids.HashPrefixes][]store.Listed
	listed  int
	dollars float64
}

func (s *meteredStore) ListEach(_ context.Context, from []store.Cursor) (pages []store.Listing) {
	for _, cursor := range from {
		rest := s.objects[cursor.HashPrefix]
		for len(rest) > 0 && rest[0].ID.Serial <= cursor.After.Serial {
			rest = rest[1:]
		}
		page := rest[:min(len(rest), objectsPerListing)]
		pages = append(pages, store.Listing{Listed: page, More: len(page) < len(rest)})
		s.listed += len(page)
		s.dollars += writePrice
	}
	return pages
}

func (s *meteredStore) ReadTails(_ context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	s.dollars += 2 * readPrice
	return catalog.Verdicts{layers[0].ID: true}, nil
}

func (s *meteredStore) ReadAll(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return s.ReadTails(ctx, layers)
}

// A steppedClock moves only when a test says so.
type steppedClock struct {
	clock.System
	now time.Duration
}

func (c *steppedClock) Monotonic() time.Duration { return c.now }

// A meteredShard is one of several, with the default settings. Its waits take no time.
type meteredShard struct {
	*Collector
	t      *testing.T
	bucket meteredStore
	clock  steppedClock
}

func newMeteredShard(t *testing.T, shards int) *meteredShard {
	m := &meteredShard{Collector: withGarbage(t, nil), t: t}
	m.Store, m.Clock, m.Config = &m.bucket, &m.clock, config.Default().Collector
	must(t, m.do(t.Context(), func(tx *catalog.Tx) { tx.State.Shards = shards }))
	return m
}

func (m *meteredShard) add(layers int) {
	must(m.t, m.do(m.t.Context(), func(tx *catalog.Tx) {
		for range layers {
			id := tx.AddChild(schema.Layer{}, schema.Layer{State: schema.Sealed, Spec: schema.Spec{Kind: "disk", Size: 1}}).ID
			m.bucket.objects[id.HashPrefix()] = append(m.bucket.objects[id.HashPrefix()], store.Listed{ID: id, Size: 1})
		}
	}))
}

// age is what the passing of an upload URL's life does.
func (m *meteredShard) age() {
	must(m.t, m.do(m.t.Context(), func(tx *catalog.Tx) { tx.AgeRecent(0) }))
}

// monthly runs a task for a while, and returns what a month of it costs.
func (m *meteredShard) monthly(name string, span time.Duration) (dollars float64) {
	tasks := append(m.Tasks(), (&Scrubber{Collector: m.Collector, Reader: &m.bucket}).Tasks()...)
	step := tasks[slices.IndexFunc(tasks, func(c task.Task) bool { return c.Name == name })].Step
	m.bucket.dollars, m.bucket.listed, m.clock.now = 0, 0, 0
	for m.clock.now < span {
		wait, err := step(m.t.Context())
		must(m.t, err)
		m.clock.now += wait
	}
	return m.bucket.dollars * float64(month) / float64(m.clock.now)
}

// One of 180 shards already uses up its budget at this size, so a larger one costs no more.
func TestTheScanAndTheScrubKeepToTheirBudgets(t *testing.T) {
	for _, shards := range []int{18, 180} {
		m := newMeteredShard(t, shards)
		m.add(5000)
		for name, budget := range map[string]float64{"reconcile": 33, "scrub the ends of objects": 59, "scrub whole layers": 9} {
			bill := float64(shards) * m.monthly(name, time.Hour/2)
			t.Logf("%s on %d shards: $%.0f a month", name, shards, bill)
			if bill > budget || bill < budget/3 {
				t.Errorf("%s on %d shards costs $%.0f a month, and has $%.0f", name, shards, bill, budget)
			}
		}
	}
}

// The full scan of one shard among very many takes hours. Neither a young shard nor an old one waits for that.
func TestRecentLayersAreListedTwiceAnHourWhateverTheBudget(t *testing.T) {
	for _, lives := range []int{0, 2} {
		m := newMeteredShard(t, 1000)
		for range lives {
			m.age()
		}
		m.add(3000)
		m.monthly("reconcile recent layers", time.Hour)
		if passes := m.bucket.listed / 3000; passes < 2 || passes > 3 {
			t.Errorf("after %d lives of a URL, there were %d passes in an hour", lives, passes)
		}
	}
}

func TestLayersAreListedOnceMoreWhenTheyCeaseToBeRecent(t *testing.T) {
	m := newMeteredShard(t, 1)
	m.age()
	m.add(1)
	m.age()
	r := &reconcileRecent{Collector: m.Collector}
	for pass, want := range []int{1, 2, 2} {
		for wait := time.Duration(0); wait < longestRecentRest; {
			var err error
			wait, err = r.step(t.Context())
			must(t, err)
		}
		if listings := int(m.bucket.dollars/writePrice + 0.5); m.bucket.listed != want || listings != want*ids.HashPrefixes {
			t.Fatalf("after pass %d, %d listings have shown the layer %d times, want %d", pass, listings, m.bucket.listed, want)
		}
		m.age()
	}
}

type countingOwner struct {
	Owner
	asked int
}

func (o *countingOwner) Ask() { o.asked++ }

func TestAShardThatAlwaysDeletesAsksForARecordEveryThreeSeconds(t *testing.T) {
	var owner countingOwner
	var clock steppedClock
	thrifty := Thrifty(&owner, &clock, time.Second, func() int { return 18 })
	askFor := func(span time.Duration) int {
		owner.asked = 0
		for end := clock.now + span; clock.now < end; clock.now += pollInterval {
			thrifty.Ask()
		}
		return owner.asked
	}
	atFirst := askFor(time.Minute)
	askFor(time.Hour)
	if later := askFor(time.Minute); atFirst != 60 || later != 20 {
		t.Errorf("it asked for %d records in the first minute, and for %d in a later one", atFirst, later)
	}
}

func TestManyShardsThatAlwaysDeleteShareFiveRecordsASecond(t *testing.T) {
	for _, shards := range []int{60, 180, 500} {
		var owner countingOwner
		var clock steppedClock
		thrifty := Thrifty(&owner, &clock, time.Second, func() int { return shards })
		for ; clock.now < 2*time.Hour; clock.now += pollInterval {
			if clock.now == time.Hour {
				owner.asked = 0
			}
			thrifty.Ask()
		}
		if all := owner.asked * shards; all != 5*3600 {
			t.Errorf("%d shards ask for %d records in an hour", shards, all)
		}
	}
}

func TestTheScanOfRecentLayersCostsLittleOnManyShards(t *testing.T) {
	const shards = 180
	m := newMeteredShard(t, shards)
	m.age()
	m.age()
	m.add(1400) // two hours of 3 million a day
	bill := shards * m.monthly("reconcile recent layers", 4*time.Hour)
	t.Logf("$%.0f a month", bill)
	if bill > 33 {
		t.Errorf("it costs $%.0f a month", bill)
	}
}

func TestAnIdleShardListsNothingThoughItsCounterMoves(t *testing.T) {
	m := newMeteredShard(t, 1)
	m.age()
	m.add(1)
	r := &reconcileRecent{Collector: m.Collector}
	passLists := func() bool {
		must(t, m.do(t.Context(), func(tx *catalog.Tx) { tx.NewSerial() }))
		m.age()
		before := m.bucket.dollars
		for wait := time.Duration(0); wait < longestRecentRest; {
			var err error
			wait, err = r.step(t.Context())
			must(t, err)
		}
		return m.bucket.dollars > before
	}
	for range 3 {
		passLists()
	}
	if passLists() {
		t.Error("an idle shard has listed its objects")
	}
	m.add(1)
	if !passLists() {
		t.Error("a new layer was not listed")
	}
}
