package arbiter

import (
	"encoding/base64"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/engine/tables"
	"github.com/tidemark/tidemark/internal/ids"
)

// These benchmarks run the real rules on one replica's tables, on one core, with no network and no disk (journal/packed-pages.md).

var catalogLayers = flag.Int("layers", 300_000, "how many layers the benchmarks' catalog has")

// tablesShard is a shard that keeps nothing but its rows.
type tablesShard struct {
	*tables.Tables
	withoutRows
	applying time.Duration
	logged   int
}

type withoutRows struct{ engine.Shard }

func (s *tablesShard) View() (engine.View, error) { return s.Shard.View() }

func (s *tablesShard) Commit(_ engine.Guard, batch *engine.Batch) func() error {
	began := time.Now()
	err := s.Apply(batch)
	s.applying += time.Since(began)
	s.logged += len(batch.Bytes())
	return func() error { return err }
}

// queuesOnly makes a recount free. Its cost goes by time and not by reference, so it has a benchmark of its own.
type queuesOnly struct{ *tablesShard }

func (queuesOnly) Skim(_, _ []byte, _ func(key, value []byte) bool) error { return nil }

// A layerKind is what a workload's layers look like.
type layerKind struct {
	name, kind string
	key        policy.OfferedKey
}

var someKey = policy.OfferedKey{Check: ids.CheckOfKey(nil), Wrapped: strings.Repeat("k", 73)}

// someTail is the checksum and the length of a layer's index, and the number of blocks in 20 MiB.
var someTail = base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64([]byte("sixteen bytes..."), 100_000<<32|5120))

var layerKinds = []layerKind{
	{name: "disk", kind: "disk"},
	{name: "files", kind: "files3:" + someTail},
	{name: "encrypted", kind: "files3+aes:" + someTail + string(someKey.Check), key: someKey},
}

// A workload makes the decisions of 2,000 hosts. It is also their clock.
type workload struct {
	layerKind
	b         *testing.B
	order     *Order
	rows      *tablesShard
	random    *rand.Rand
	uptime    time.Duration
	holders   []ids.Holder
	snapshots []published
}

type published struct {
	id    ids.Snapshot
	head  ids.Layer
	depth int
}

func (w *workload) Wall() time.Time          { return time.UnixMilli(1 << 41).Add(w.uptime) }
func (w *workload) Monotonic() time.Duration { return w.uptime }

// newWorkload builds a catalog with a snapshot for every three layers. Parents are chosen from the whole catalog.
func newWorkload(b *testing.B, kind layerKind) *workload {
	w := &workload{layerKind: kind, b: b, random: rand.New(rand.NewPCG(1, 0))}
	w.rows = &tablesShard{Tables: tables.New(), withoutRows: withoutRows{memory.New()}}
	b.Cleanup(w.rows.Close)
	var err error
	w.order, err = Begin(b.Context(), w.rows, Settings{Clock: w, TokenWindow: time.Second})
	w.check(err)
	w.decide(catalogtest.Own)
	w.decide(func(tx *catalog.Tx) {
		registry.Found(tx, "secret", 1)
		for range 2000 {
			holder, err := registry.Register(tx, w.token().String(), "boot")
			w.check(err)
			w.holders = append(w.holders, holder)
		}
	})
	for n := 1; n <= *catalogLayers/3; n++ {
		snapshot, hold := w.publish(3)
		w.snapshots = append(w.snapshots, snapshot)
		w.decide(func(tx *catalog.Tx) { tx.Release(hold) })
		if n%100 == 0 {
			w.collect()
		}
	}
	w.uptime += time.Minute
	w.collect()
	return w
}

func (w *workload) check(err error) {
	if err != nil {
		w.b.Fatal(err)
	}
}

func (w *workload) decide(f func(*catalog.Tx)) {
	w.uptime += 10 * time.Microsecond
	w.order.Decide(f, w.check)
}

func (w *workload) commit() {
	group := w.order.Cut()
	w.order.Complete(group, group.Wait())
}

// token returns one from a clock that is up to 50 ms behind.
func (w *workload) token() ids.Token {
	return ids.TokenAt(w.Wall().UnixMilli()-w.random.Int64N(50), 0, w.random.Uint64())
}

func (w *workload) request() catalog.Request {
	return catalog.Request{Token: w.token(), Holder: w.holders[w.random.IntN(len(w.holders))], Key: w.key}
}

func (w *workload) someSnapshot() published { return w.snapshots[w.random.IntN(len(w.snapshots))] }

func (w *workload) publish(layers int) (made published, hold ids.Hold) {
	add := catalog.Add{Request: w.request()}
	if len(w.snapshots) > 0 && w.random.IntN(10) > 0 {
		if parent := w.someSnapshot(); parent.depth+layers <= schema.MaxDepth {
			add.Parent = parent.head
			made.depth = parent.depth
		}
	}
	for range layers {
		add.Specs = append(add.Specs, schema.Spec{Kind: w.kind, Size: 20 << 20})
	}
	w.decide(func(tx *catalog.Tx) {
		added, err := tx.Add(add)
		w.check(err)
		hold = added.Hold.ID
		made.head = added.Hold.Layer
	})
	verdicts := catalog.Verdicts{}
	for back := range uint64(layers) {
		verdicts[ids.Layer{Serial: made.head.Serial - back}] = true
	}
	add.Token = w.token()
	w.decide(func(tx *catalog.Tx) {
		tx.Actor = "\x1a\x1b" + add.Holder.String() // an api.Actor
		snapshot, err := tx.Publish(catalog.Publish{Request: add.Request, Head: made.head, Namespace: "default"}, verdicts)
		w.check(err)
		made.id = snapshot.ID
	})
	made.depth += layers
	return made, hold
}

// collect does the work of the collector, and expires tokens and tombstones.
func (w *workload) collect() {
	const all = 1 << 20
	w.commit()
	proposals := w.order.Committed().Proposals(schema.From(0), all)
	var covered catalog.Covered
	w.decide(func(tx *catalog.Tx) {
		tx.Condemn(proposals)
		covered = catalogtest.Cover(tx)
	})
	w.commit()
	view := w.order.Committed()
	doomed := view.Doomed(catalogtest.Recount(catalog.NewCommitted(0, queuesOnly{w.rows}), covered), schema.From(0), all).Doomed
	w.decide(func(tx *catalog.Tx) {
		tx.Confirm(doomed)
		tx.AdvanceHorizon()
		tx.ExpireTokens(all)
		expiry.ForgetTombstones(tx, all, 0)
	})
	w.commit()
}

func BenchmarkBytesOfALayer(b *testing.B) {
	for _, kind := range layerKinds {
		b.Run(kind.name, func(b *testing.B) {
			w := newWorkload(b, kind)
			restarted := w.rows.Clone()
			defer restarted.Close()
			b.ReportMetric(float64(w.rows.Bytes())/float64(*catalogLayers), "B/layer")
			b.ReportMetric(float64(restarted.Bytes())/float64(*catalogLayers), "B/layer-after-restart")
			var move engine.Batch
			w.check(restarted.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
				if schema.Ended.Is(key, value, w.Wall().Add(time.Hour)) {
					move.Add(engine.Delete, key, nil)
				}
				return true
			}))
			w.check(w.rows.Apply(&move))
			b.ReportMetric(float64(w.rows.Bytes())/float64(*catalogLayers), "B/layer-after-move")
		})
	}
}

func BenchmarkCatalog(b *testing.B) {
	w := newWorkload(b, layerKinds[0])
	b.Run("Reference", w.benchmarkReference)
	b.Run("ColdChain", w.benchmarkColdChain)
	for _, together := range []int{4, 8, 32} {
		b.Run(fmt.Sprint("ColdChains", together), func(b *testing.B) { w.benchmarkColdChains(b, together) })
	}
	b.Run("Mark", w.benchmarkMark)
	b.Run("Recount", w.benchmarkRecount)
	b.Run("Load", w.benchmarkLoad)
}

// benchmarkReference makes three pins for each publish, with all that follows from them. No snapshot is more popular than another.
func (w *workload) benchmarkReference(b *testing.B) {
	w.b = b
	w.rows.applying = 0
	w.rows.logged = 0
	var holds [4000]ids.Hold
	var snapshots [1000]ids.Snapshot
	b.ReportAllocs()
	for n := 0; b.Loop(); n++ {
		hold := &holds[n%len(holds)]
		w.decide(func(tx *catalog.Tx) { tx.Release(*hold) })
		if n%4 == 0 {
			old := &snapshots[n/4%len(snapshots)]
			w.decide(func(tx *catalog.Tx) { tx.DeleteSnapshot(*old, 0) })
			var made published
			made, *hold = w.publish(1 + n/4%2)
			*old = made.id
		} else {
			w.decide(func(tx *catalog.Tx) {
				pinned, err := tx.Pin(catalog.Pin{Request: w.request(), Snapshot: w.someSnapshot().id})
				w.check(err)
				*hold = pinned.ID
			})
		}
		if n%500 == 0 {
			w.collect()
		} else if n%50 == 0 {
			w.commit()
		}
	}
	b.ReportMetric(float64(w.rows.applying)/float64(b.N), "ns-applying/op")
	b.ReportMetric(float64(w.rows.logged)/float64(b.N), "B-logged/op")
	b.ReportMetric(float64(w.order.state.Counts.DeletedLayers)/float64(b.N), "layers-deleted/op")
}

func (w *workload) benchmarkColdChain(b *testing.B) {
	view := w.order.Committed()
	var chain []schema.Entry
	layers := 0
	for b.Loop() {
		chain = view.AppendChain(chain[:0], w.someSnapshot().head)
		layers += len(chain)
	}
	b.ReportMetric(float64(layers)/float64(b.N), "layers/op")
}

func (w *workload) benchmarkColdChains(b *testing.B, together int) {
	view := w.order.Committed()
	heads := make([]ids.Layer, together)
	for b.Loop() {
		for i := range heads {
			heads[i] = w.someSnapshot().head
		}
		view.Chains(heads)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*together), "ns/chain")
}

func (w *workload) benchmarkMark(b *testing.B) {
	layers := 0
	for b.Loop() {
		for page := (catalog.MarkPage{Seen: 1}); page.Seen > 0; layers += page.Seen {
			page = w.order.Committed().Mark(page.Last, 4096)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(layers), "ns/layer")
}

func (w *workload) benchmarkRecount(b *testing.B) {
	w.b = b
	olderThanAll := schema.Layer{ID: ids.Layer{Serial: 1}, Orphan: true}
	w.decide(func(tx *catalog.Tx) { tx.CondemnRow(olderThanAll, 0) })
	w.commit()
	for b.Loop() {
		catalogtest.Recount(w.order.Committed(), catalog.Covered{})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(w.order.state.Counts.Layers), "ns/layer")
}

func (w *workload) benchmarkLoad(b *testing.B) {
	var all engine.Batch
	_ = w.rows.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		all.Add(engine.Put, key, value)
		return true
	})
	for b.Loop() {
		loaded := tables.New()
		if err := loaded.Apply(&all); err != nil {
			b.Fatal(err)
		}
		loaded.Close()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(w.rows.Rows()), "ns/row")
	b.ReportMetric(float64(w.rows.Rows())/float64(*catalogLayers), "rows/layer")
}
