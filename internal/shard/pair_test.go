package shard_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/allclear"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/loans"
	"github.com/tidemark/tidemark/internal/ownership"
	"github.com/tidemark/tidemark/internal/security/ticket"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A pair is two shards, which write their records only when an answer or a test asks for that.
// Parents are on shard 0, and their children on shard 1. Adds are answered early, so that a test can lose their holds.
// Their ticket is on no roll, and the flag for others is set as an earlier release leaves it. So an operator ends each doubt.
type pair struct {
	api.PeerServiceClient
	t          *testing.T
	shards     [2]*shard.Shard
	rows       [2]*memory.Shard
	bucket     bucket
	elapsed    time.Duration
	slow       [2]time.Duration // how far behind each shard's clock is from its next start
	holder     string
	tokens     uint64
	coldStarts [2]uint64
	leases     bool // from each shard's next start
}

// A bucket has every object.
type bucket struct {
	shard.Store
	claimed uint32
	block   uint64
	records [2]store.Record
}

func (*bucket) Repository() ids.Repository { return "r" }
func (*bucket) Generation() int            { return 0 }
func (b *bucket) ClaimHolders(_ context.Context, lowest uint32) (uint32, error) {
	b.claimed = max(b.claimed+1, lowest)
	return b.claimed, nil
}

func (b *bucket) ClaimSerials(_ context.Context, _ ids.Shard, lowest uint64) (uint64, error) {
	b.block = max(b.block+1, lowest)
	return b.block, nil
}

func (b *bucket) ReadRecords(_ context.Context, id ids.Shard) ([]store.Record, error) {
	return []store.Record{b.records[id]}, nil
}

func (b *bucket) NoteStale(ids.Shard, []store.Record) {}
func (b *bucket) NoteMissing(ids.Shard, bool)         {}
func (b *bucket) Buckets() int                        { return 1 }

func (b *bucket) WriteRecords(_ context.Context, id ids.Shard, _ []store.Record, data []byte) ([]store.Record, error) {
	b.records[id] = store.Record{Data: data}
	return nil, nil
}

func (b *bucket) WriteHead(ctx context.Context, id ids.Shard, read []store.Record, data []byte) ([]store.Record, error) {
	return b.WriteRecords(ctx, id, read, data)
}

func (b *bucket) ReadTails(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return b.Verify(ctx, layers)
}

func (*bucket) Verify(_ context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	verdicts := catalog.Verdicts{}
	for _, l := range layers {
		verdicts[l.ID] = true
	}
	return verdicts, nil
}

func (*bucket) PresignGet(schema.Layer) ([]s3.Transfer, error) { return []s3.Transfer{{}}, nil }
func (*bucket) CanSpread() bool                                { return true }
func (*bucket) RenewAfter() time.Duration                      { return time.Hour }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (p *pair) Wall() time.Time          { return time.UnixMilli(1 << 41).Add(p.elapsed) }
func (p *pair) Monotonic() time.Duration { return p.elapsed }

type slowClock struct {
	*pair
	by time.Duration
}

func (c slowClock) Wall() time.Time { return c.pair.Wall().Add(-c.by) }

func (p *pair) LookUpAge(ctx context.Context, req *api.LookUpAgeRequest) (*api.Snapshot, error) {
	id, _ := ids.ShardOf(req.Id)
	reply, err := p.shards[id].Jobs().LookUpAge(ctx, req)
	return reply, shard.Explain(err)
}

func (p *pair) ConfirmLosses(ctx context.Context, req *api.ConfirmLossesRequest) (*api.ConfirmLossesResponse, error) {
	return p.shards[req.Shard].Jobs().ConfirmLosses(ctx, req)
}

func (p *pair) PinForLink(ctx context.Context, req *api.PinForLinkRequest) (*api.PinResponse, error) {
	id, _ := ids.ShardOf(req.Layer)
	reply, err := p.shards[id].Links().PinForLink(ctx, req)
	return reply, shard.Explain(err)
}

func (p *pair) PrepareSnapshot(ctx context.Context, req *api.Intent) (*api.IntentResponse, error) {
	reply, err := p.shards[1].Names().PrepareSnapshot(ctx, req)
	return reply, shard.Explain(err)
}

func (p *pair) ClearSnapshot(ctx context.Context, req *api.Intent) (*api.IntentResponse, error) {
	reply, err := p.shards[0].Names().ClearSnapshot(ctx, req)
	return reply, shard.Explain(err)
}

func (p *pair) CountShards(ctx context.Context, req *api.CountShardsRequest) (*api.CountShardsResponse, error) {
	return p.shards[0].Jobs().CountShards(ctx, req)
}

func (p *pair) ReportDoubt(ctx context.Context, req *api.ReportDoubtRequest) (*api.ReportDoubtResponse, error) {
	return p.shards[0].Jobs().ReportDoubt(ctx, req)
}

func (p *pair) RecallHolder(ctx context.Context, req *api.RecallHolderRequest) (*api.RecallHolderResponse, error) {
	return p.shards[0].Jobs().RecallHolder(ctx, req)
}

func (p *pair) VoidLinks(ctx context.Context, req *api.VoidLinksRequest) (*api.VoidLinksResponse, error) {
	return p.shards[req.Shard].Jobs().VoidLinks(ctx, req)
}

func (p *pair) CountLosses(ctx context.Context, req *api.CountLossesRequest) (*api.CountLossesResponse, error) {
	return p.shards[req.Shard].Jobs().CountLosses(ctx, req)
}

func (p *pair) DropDependents(ctx context.Context, req *api.DropDependentsRequest) (*api.DropDependentsResponse, error) {
	return p.shards[req.Shard].Jobs().DropDependents(ctx, req)
}

func newPair(t *testing.T) *pair {
	p := &pair{t: t}
	for id := range p.shards {
		p.start(id, memory.New())
		p.do(id, func(tx *catalog.Tx) { registry.Join(tx, "secret", 2, p.Wall().Add(-time.Hour).UnixMilli()) })
	}
	p.holder = p.register("h")
	return p
}

func (p *pair) start(id int, rows *memory.Shard) {
	p.elapsed += time.Second
	settings := arbiter.Settings{Shard: ids.Shard(id), Clock: slowClock{p, p.slow[id]}, TokenWindow: time.Hour}
	lender := new(loans.Lender)
	if p.leases {
		settings.Leases = lender
	}
	loop := arbiter.NewLoop(must(arbiter.Begin(p.t.Context(), rows, settings)))
	go loop.Run(p.t.Context())
	p.rows[id] = rows
	p.shards[id] = &shard.Shard{ID: ids.Shard(id), Arbiter: loop, Store: &p.bucket, Peers: p}
	if s := p.shards[id]; p.leases {
		s.Lender, s.Borrower, s.AllClears, s.Sleep = lender, loans.OfSnapshots(p), allclear.NewIssuer(), clock.Sleep
	}
	log := slog.New(slog.DiscardHandler)
	owner := ownership.New(ownership.Options{
		Shard: ids.Shard(id), Arbiter: loop, Store: &p.bucket, Clock: p, Log: log,
		Period: time.Millisecond, Epoch: fmt.Sprint(p.elapsed), WaitsForStore: func() bool { return false },
		RandomBelow: rand.Uint64N,
		Await: func(context.Context, <-chan struct{}) error {
			p.record(id)
			return nil
		},
	})
	p.shards[id].Owner = owner
	p.do(id, func(tx *catalog.Tx) {
		recovery.NoteColdStart(tx, p.coldStarts[id], 0)
		recovery.SkipSerials(tx)
		catalogtest.AdmitOthers(tx)
	})
	p.record(id)
	p.run(owner.Tasks(), "claim")
}

// record has a shard write its ownership record, and returns what that covers.
func (p *pair) record(id int) catalog.Covered {
	tasks := p.shards[id].Owner.Tasks()
	// A shard that must wait takes one round to begin, and one to write.
	for range 2 {
		p.elapsed += time.Second
		p.run(tasks, "record")
	}
	return p.shards[id].Owner.Covered()
}

func (p *pair) do(id int, f func(*catalog.Tx)) {
	must(0, p.shards[id].Arbiter.Do(p.t.Context(), arbiter.Grant, f))
}

func (p *pair) state(id int) schema.State { return p.shards[id].Arbiter.Committed().State() }

// oldDisks returns a function that starts a shard cold from its rows as they are now.
func (p *pair) oldDisks(id int) (start func()) {
	rows := p.copyRows(id)
	return func() {
		p.coldStarts[id]++
		p.start(id, rows())
	}
}

// remember is oldDisks for a bucket that is rolled back too.
func (p *pair) remember(id int) (rollBack func()) {
	start := p.oldDisks(id)
	record := p.bucket.records[id]
	return func() {
		p.bucket.records[id] = record
		start()
	}
}

// copyRows returns a function that makes a copy of a shard's rows as they are now.
func (p *pair) copyRows(id int) func() *memory.Shard {
	var batch engine.Batch
	must(0, p.rows[id].Scan([]byte{0}, []byte{255}, func(k, v []byte) bool { batch.Add(engine.Put, k, v); return true }))
	return func() *memory.Shard {
		rows := memory.New()
		must(0, rows.Commit(engine.Guard{Epoch: must(rows.Begin(p.t.Context()))}, &batch)())
		return rows
	}
}

// run takes a task's steps until it rests.
func (p *pair) run(tasks []task.Task, name string) {
	for _, c := range tasks {
		for strings.Contains(c.Name, name) && must(c.Step(p.t.Context())) == 0 {
		}
	}
}

func (p *pair) resume() {
	for _, s := range p.shards {
		version := s.Arbiter.Committed().State().Pauses.Version
		must(s.Jobs().ResumeCollector(p.t.Context(), &api.ResumeCollectorRequest{UncleanStop: true, PauseVersion: version}))
		must(s.Jobs().ResumeCollector(p.t.Context(), &api.ResumeCollectorRequest{Alarm: true, PauseVersion: version}))
	}
}

func (p *pair) register(host string) string {
	p.run(p.shards[0].Owner.Tasks(), "claim")
	return must(p.shards[0].Jobs().RegisterHost(p.t.Context(), &api.RegisterHostRequest{Host: host, BootId: "b"})).Holder
}

func (p *pair) token() string {
	p.tokens++
	return ids.TokenAt(p.Wall().UnixMilli(), 9, p.tokens).String()
}

func (p *pair) ticket() []byte {
	return ticket.NewSigner("secret").Ticket(must(ids.ParseHolder(p.holder)).Number, ids.Token{})
}

func (p *pair) request(parent string) *api.AddLayersRequest {
	return &api.AddLayersRequest{
		Token: p.token(), Holder: p.holder, Ticket: p.ticket(), Parent: parent,
		Layers: []*api.LayerSpec{{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}},
	}
}

// parent returns a sealed layer that nothing keeps.
func (p *pair) parent() string {
	ctx := p.t.Context()
	s := p.shards[0]
	hold := must(s.AddForwarded(ctx, &api.AddForwardedRequest{Request: p.request("")})).Hold // so that it stays there
	must(s.Seal(ctx, &api.SealRequest{Layer: hold.Layer}))
	must(s.Release(ctx, &api.ReleaseRequest{Hold: hold.Id}))
	return hold.Layer
}

func (p *pair) child(parent string) (string, error) {
	reply, err := p.shards[1].AddForwarded(p.t.Context(), &api.AddForwardedRequest{Request: p.request(parent)})
	return reply.GetHold().GetLayer(), shard.Explain(err)
}

func (p *pair) publish(head string) string {
	return must(p.shards[1].Publish(p.t.Context(), &api.PublishRequest{Token: p.token(), Holder: p.holder, Head: head})).Snapshot.Id
}

func (p *pair) name(snapshot string) {
	token := p.token()
	must(p.shards[0].BeginChange(p.t.Context(), &api.BeginChangeRequest{Token: token}))
	must(p.shards[0].Names().SetName(p.t.Context(), &api.SetNameRequest{Token: token, Name: "a:b", Snapshot: snapshot}))
}

// collect returns how many layers of shard 0 are condemned once it has done its worst.
func (p *pair) collect() int {
	for range 2 { // The first ends any doubt, and the second tidies up.
		for _, s := range p.shards {
			p.run(s.Jobs().DoubtTasks(10), "")
			p.run([]task.Task{s.Jobs().Dropping(2, slog.New(slog.DiscardHandler))}, "")
		}
	}
	p.run(p.shards[0].Jobs().DoubtTasks(10), "")
	view := p.shards[0].Arbiter.Committed()
	leaves := view.Mark(0, 1000).Leaves
	p.do(0, func(tx *catalog.Tx) { tx.Propose(leaves) })
	proposals := view.Proposals(schema.From(0), 1000)
	p.do(0, func(tx *catalog.Tx) { tx.Condemn(proposals) })
	return len(view.Doomed(catalogtest.Recount(view, p.record(0)), schema.From(0), 1000).Doomed)
}

func (*bucket) Founded(context.Context, ids.Shard) (bool, error) { return false, nil }
