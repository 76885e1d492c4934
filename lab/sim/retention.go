package sim

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/tenancy/retention"
)

// Retention schedules apply a keep-last rule while volumes open any checkpoint, save, merge, fork and are
// squashed, beside some pushes. Passes overlap, leaders change, and clocks are wrong. See check_retention.go.
var Retention = Family{script: (*world).retention}

// retention is the script of the family Retention.
func (w *world) retention() {
	c := &retentionChecker{
		w: w, keepLast: oneOf(w, 1, 1, 2, 3), byHead: map[string]*saved{}, byID: map[string]*saved{},
		reporters: map[*node]*tenants.Reporter{}, lastDecision: map[*node]int{},
	}
	w.ageChecker = newAgeChecker(w)
	w.mix.Shards = oneOf(w, 1, 2, 3)
	w.mix.Hosts = 3
	w.mix.Template = false
	w.mix.Joins = false
	w.mix.Span = time.Minute
	w.mix.Pace = 10 * time.Second
	w.mix.Window = time.Hour
	w.mix.Actions = w.rand.IntN(5)
	c.withPushes = w.chance(0.5)
	w.mix.Weights = map[string]int{"failover": 2}
	if c.withPushes { // their order rests on the clocks, and that of the others does not
		w.mix.Faults.WildToken = 0
	} else {
		w.mix.Weights["clock"] = oneOf(w, 0, 1)
	}
	w.chooseEngine(0.7)
	w.bootstrap()
	c.setRule()
	for range 2 + w.rand.IntN(policy.MostMarks-1) {
		w.client(w.upTo(w.mix.Span), c.write)
		w.client(w.upTo(w.mix.Span), func() { _ = c.applyRule() }) // faults make it fail
		if w.chance(0.3) {
			w.client(w.upTo(w.mix.Span), c.copyOne)
		}
	}
	w.work()
	w.endFaults()
	w.eventually(c.problemAtTheEnd)
	w.resolveOpenCalls()
	w.empty()
}

func (c *retentionChecker) token() string {
	return c.w.newToken().String()
}

func (c *retentionChecker) setRule() {
	req := &api.SetRetentionRequest{Token: c.token(), Rule: &api.RetentionRule{KeepLast: int32(c.keepLast)}, SkipTrash: true}
	c.w.retryUntilAnswered(clientCall{0, saying("SetRetention"), func(n *node, _ moment) error {
		_, err := n.BeginChange(context.Background(), &api.BeginChangeRequest{Token: req.Token})
		if err == nil {
			_, err = n.SetRetention(context.Background(), req)
		}
		c.w.expect("SetRetention", err)
		return err
	}})
}

// write is one writer, from its beginning to its end.
func (c *retentionChecker) write() {
	w := c.w
	h := w.anyHolder()
	began := moment(w.step)
	described := &api.PublishRequest{Writer: c.token(), BeganUnixMs: startTime.Add(w.now).UnixMilli(), BeganConfirmed: true}
	var base, follows *saved
	if from := pickRecent(w, c.all); from != nil && w.chance(0.85) {
		pinned := w.grant(request{verb: pin, layer: from.head, snapshot: from.ref, holder: h})
		if pinned == nil {
			return
		}
		defer w.endLater(pinned.made)
		base = from
		follows = from
		described.Marks = pinned.marks
	}
	steps := 1 + w.rand.IntN(4)
	switch {
	case c.withPushes && w.chance(0.4):
		described.Writer = ""
		steps = 1
	case w.chance(0.15):
		described.Fork = true
		described.Marks = nil
		follows = nil
	case w.chance(0.15):
		described.Marks = nil
		c.mayLackMarks = true
	}
	for step := range steps {
		req := &api.PublishRequest{
			Writer: described.Writer, BeganUnixMs: described.BeganUnixMs, BeganConfirmed: true, Marks: described.Marks, Fork: described.Fork,
		}
		if req.Writer != "" {
			req.Step = int64(step + 1)
		}
		var parent *layer
		if base != nil && w.chance(0.3) { // it has merged its chain
			req.Follows = base.head.name
		} else if base != nil {
			parent = base.head
		}
		base = c.publish(h, parent, req, &files{follows: follows.filesOrNil(), isPush: req.Writer == "", began: began})
		if base == nil {
			return
		}
		follows = base
		w.sleep(w.stall())
	}
}

// copyOne publishes the copy of a snapshot, and leaves the original.
func (c *retentionChecker) copyOne() {
	if original := pickRecent(c.w, c.all); original != nil {
		c.publish(c.w.anyHolder(), nil, &api.PublishRequest{CopyOf: original.ref.name}, original.files)
	}
}

// publish adds a layer and publishes it. It returns nil if that is not confirmed.
func (c *retentionChecker) publish(h *holder, parent *layer, req *api.PublishRequest, f *files) *saved {
	w := c.w
	added := w.grant(request{verb: add, layer: parent, holder: h, specs: w.specs(1)})
	if added == nil {
		return nil
	}
	w.upload(added.layers...)
	s := &saved{files: f, head: added.made.layer}
	c.byHead[s.head.name] = s
	req.Token = c.token()
	req.Holder = h.name
	req.Head = s.head.name
	confirmed := w.try(clientCall{s.head.id.Shard, saying("Publish %v", req), func(n *node, _ moment) error {
		w.note(&f.sent)
		reply, err := n.Publish(context.Background(), req)
		if err == nil {
			c.saw(reply.Snapshot)
		}
		return err
	}})
	if !confirmed {
		return nil
	}
	return s
}

// applyRule makes one pass from some leader. The shards first hear of the rule, and shard 0 of their snapshots.
func (c *retentionChecker) applyRule() error {
	w := c.w
	for _, history := range w.shards {
		c.reportUsage(history.leader())
	}
	sizes := retention.Sizes{Page: oneOf(w, 1, 3, 1000), Batch: oneOf(w, 1, 2, 128), Memory: oneOf(w, 200_000, 128<<20)}
	cluster := rulePeers{peers{n: w.anyShard().leader()}, c}
	return retention.Apply(context.Background(), cluster, sizes, tenants.DefaultNamespace, startTime.Add(w.now).UnixMilli())
}

// reportUsage takes the place of a node's quota.Accountant, which has one report in flight at a time.
// It sends one, and says whether that was a whole sweep.
func (c *retentionChecker) reportUsage(n *node) (swept bool) {
	reporter, known := c.reporters[n]
	if !known {
		reporter = tenants.NewReporter(tenants.ReportPage)
	}
	if reporter == nil || !n.serving {
		return false
	}
	c.reporters[n] = nil
	next := reporter // A decision that has timed out may still run, and must then have the old Reporter.
	defer func() { c.reporters[n] = next }()
	decide := func(decision func(*catalog.Tx)) error {
		err := c.decideInOrder(n, decision)
		if err != nil { // The Reporter may have taken a failed read for an empty table.
			next = tenants.NewReporter(tenants.ReportPage)
		}
		return err
	}
	var round *tenants.Round
	err := decide(func(tx *catalog.Tx) { round = reporter.Prepare(tx.Tenants(), nil, true) })
	if err != nil {
		return false
	}
	reply, err := relay(peers{n: n}, 0, of((*shard.Shard).Jobs, shard.Jobs.ReportUsage), round.Report, saying("ReportUsage"))
	if err != nil {
		return false
	}
	err = decide(func(tx *catalog.Tx) {
		accepted, err := reporter.Accept(tx.Tenants(), round, reply)
		swept = err == nil && round.BeginsSweep && !accepted.More
	})
	return swept && err == nil
}

// decideInOrder never runs a decision after a later one. Arbiter.Do promises that, and a Reporter
// relies on it, but node.Do can delay a decision that has timed out for longer.
func (c *retentionChecker) decideInOrder(n *node, decision func(*catalog.Tx)) error {
	c.decisions++
	number := c.decisions
	return n.Do(context.Background(), arbiter.Background, func(tx *catalog.Tx) {
		if number > c.lastDecision[n] {
			c.lastDecision[n] = number
			decision(tx)
		}
	})
}

// rulePeers carries the calls of a pass, and shows them to the checker.
type rulePeers struct {
	peers
	checker *retentionChecker
}

func (p rulePeers) ReadRetention(_ context.Context, req *api.ReadRetentionRequest) (*api.ReadRetentionResponse, error) {
	return relay(p.peers, 0, of((*shard.Shard).Jobs, shard.Jobs.ReadRetention), req, saying("ReadRetention"))
}

func (p rulePeers) ListShardSnapshots(_ context.Context, req *api.ListShardSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	page, err := relay(p.peers, ids.Shard(req.Shard), of((*shard.Shard).Jobs, shard.Jobs.ListShardSnapshots), req, saying("ListShardSnapshots"))
	for _, s := range page.GetSnapshots() {
		p.checker.saw(s)
	}
	return page, err
}

func (p rulePeers) DeleteDue(_ context.Context, req *api.DeleteDueRequest) (*api.DeleteDueResponse, error) {
	for _, succession := range req.Successions {
		for _, id := range succession.Snapshots {
			p.checker.deletionSent(id, succession.Successors)
		}
	}
	return relay(p.peers, ids.Shard(req.Shard), of((*shard.Shard).Jobs, shard.Jobs.DeleteDue), req, saying("DeleteDue %v", req.Successions))
}

func (p peers) CheckKept(_ context.Context, req *api.CheckKeptRequest) (*api.CheckKeptResponse, error) {
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Jobs, shard.Jobs.CheckKept), req, saying("CheckKept %v", req.Snapshots))
}

func (p peers) ClearSnapshots(_ context.Context, req *api.ClearSnapshotsRequest) (*api.ClearSnapshotsResponse, error) {
	return relay(p, 0, of((*shard.Shard).Jobs, shard.Jobs.ClearSnapshots), req, saying("ClearSnapshots"))
}
