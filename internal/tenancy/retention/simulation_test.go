package retention

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

var seeds = flag.Uint64("seeds", 400, "how many schedules to run")

// A simulation has users and faults act between any two of retention's calls. It keeps its own
// account of what the users were told, by the true time, and judges each deletion by that alone.
type simulation struct {
	*testCluster
	seed   uint64
	random *rand.Rand
	acting bool // a user or a fault is at work, and is not to be disturbed

	hostSkew  int64
	down      map[*testNode]bool
	backups   map[*testNode]*memory.Shard
	wentBack  bool
	finishing bool           // what is left is being judged
	late      []func() error // calls whose callers have given up
	squashes  [][2]*known    // originals and their copies

	// overlapping is nil unless the schedule has writers that overlap; see writers_test.go.
	overlapping *overlapping

	snapshots []*known
	names     map[string]*known
	// rules has the last rule that reached every shard, and all that were set after it.
	rules []*api.RetentionRule
	// moment counts events. checkedAt is the moment at which the present batch began to be checked.
	moment, checkedAt int
	judgeSoFar        func() // set while a DeleteDue runs

	stats map[string]int
}

// known is the truth about a snapshot.
type known struct {
	*api.Snapshot
	published, expires int64
	layers             []string
	origin             origin
	heldSince          int64 // since when its head has been held, or what that was made from
	held               bool  // its publisher holds its head until every push of the schedule has begun
	copiedWhileHeld    bool
	original           *known   // the first with its files, which is itself unless it is a copy
	ancestors          []*known // the originals of those on which it was built, nearest first
	// failedAt is the moment at which it was last deleted, damaged or given an expiry, or 0 while none of these holds.
	failedAt         int
	deleted, damaged bool
}

func (s *simulation) chance(percent int) bool { return s.random.IntN(100) < percent }

func (s *simulation) anyNode() *testNode { return s.nodes[s.random.IntN(len(s.nodes))] }

// anySnapshot prefers recent ones. It returns nil if it hits one that is deleted.
func (s *simulation) anySnapshot() *known {
	if len(s.snapshots) == 0 {
		return nil
	}
	k := s.snapshots[max(0, len(s.snapshots)-1-int(s.random.ExpFloat64()*6))]
	if k.deleted {
		return nil
	}
	return k
}

func (s *simulation) update(k *known) {
	switch failed := k.deleted || k.damaged || k.expires != 0; {
	case !failed:
		k.failedAt = 0
	case k.failedAt == 0:
		k.failedAt = s.moment
	}
}

func (s *simulation) remember(snapshot *api.Snapshot, parent *known, published, expires int64) *known {
	k := &known{Snapshot: snapshot, published: published, expires: expires, layers: []string{snapshot.Head}}
	k.heldSince = published
	k.original = k
	if parent != nil && parent.held {
		k.heldSince = parent.heldSince
	}
	if parent != nil {
		k.ancestors = append([]*known{parent.original}, parent.ancestors...)
		k.layers = append(k.layers, parent.layers...)
		k.damaged = parent.damaged
	}
	k.origin = origin{began: k.heldSince, arrived: published}
	if k.damaged || expires != 0 {
		k.failedAt = -1 // it never counted
	}
	s.snapshots = append(s.snapshots, k)
	return k
}

func (s *simulation) rememberCopy(snapshot *api.Snapshot, original *known) *known {
	k := s.remember(snapshot, nil, original.published, original.expires)
	k.origin = original.origin
	k.original = original.original
	k.copiedWhileHeld = original.held || original.copiedWhileHeld
	k.ancestors = original.ancestors
	return k
}

func (s *simulation) ttl() (ttl, expires int64) {
	ttl = s.random.Int64N(20 * 60_000)
	return ttl + 1, s.now + ttl + 1
}

func (s *simulation) checkpoint() {
	req := &api.PublishRequest{Labels: map[string]string{"sandbox": fmt.Sprint(s.random.IntN(3))}}
	var expires int64
	if s.chance(20) {
		req.TtlMs, expires = s.ttl()
	}
	parent := s.anySnapshot()
	head := ""
	if parent != nil && s.chance(40) {
		head = parent.Head
	} else {
		parent = nil
	}
	skew := s.hostSkew * int64(s.random.IntN(2)) // there is a second host, whose clock is right
	publish, held := s.publish, s.moment%3 == 0
	if held {
		publish = s.publishAndHold
	}
	if snapshot, err := publish(s.anyNode(), head, skew, req); err == nil {
		s.remember(snapshot, parent, s.now, expires).held = held
	}
	s.pass(2 * time.Millisecond)
}

func (s *simulation) setExpiry(k *known) {
	req := &api.SetExpiryRequest{Token: s.nodeOf(k.Id).begun(s.token(s.hostSkew)), Snapshot: k.Id, AcceptRetention: true}
	var expires int64
	if s.chance(60) {
		req.TtlMs, expires = s.ttl()
	}
	if _, err := s.nodeOf(k.Id).Jobs().SetExpiry(s.t.Context(), req); err == nil {
		k.expires = expires
		s.update(k)
	}
}

func (s *simulation) setName(k *known) {
	req := &api.SetNameRequest{Token: s.nodes[0].begun(s.token(0)), Name: fmt.Sprint("name:", s.random.IntN(3))}
	if s.chance(70) {
		req.Snapshot = k.Id
	} else {
		k = nil
	}
	if _, err := s.nodes[0].SetName(s.t.Context(), req); err == nil {
		s.names[req.Name] = k
	}
}

func (s *simulation) delete(k *known, replacement string) bool {
	_, err := s.nodeOf(k.Id).DeleteSnapshot(s.t.Context(), &api.DeleteSnapshotRequest{Snapshot: k.Id, ReplacedBy: replacement})
	if err == nil {
		k.deleted = true
		s.update(k)
	}
	return err == nil
}

// squash takes one of a squash's two steps.
func (s *simulation) squash(k *known) {
	if len(s.squashes) > 0 && s.chance(50) {
		original := s.squashes[0][0]
		made := s.squashes[0][1]
		s.squashes = s.squashes[1:]
		if !original.deleted && !made.deleted && s.delete(original, made.Id) {
			made.expires = original.expires // the user has never seen the copy
			s.update(made)
			s.stats["replaced"]++
		}
	} else if snapshot, err := s.publish(s.anyNode(), "", 0, &api.PublishRequest{Labels: k.Labels, CopyOf: k.Id}); err == nil && !s.wentBack {
		s.squashes = append(s.squashes, [2]*known{k, s.rememberCopy(snapshot, k)})
	} else if err == nil {
		s.rememberCopy(snapshot, k)
	}
}

// setRule is acknowledged only if it reaches every shard.
func (s *simulation) setRule() {
	rule := &api.RetentionRule{KeepLast: s.random.Int32N(4), OlderThanMs: s.random.Int64N(3) * 5 * 60_000}
	if rule.KeepLast > 0 && s.chance(50) {
		rule.PerLabel = "sandbox"
	}
	rule.AcrossLabels = rule.KeepLast > 0 && s.moment%2 == 0
	if s.chance(20) {
		rule.Labels = map[string]string{"sandbox": "0"}
	}
	if rule.KeepLast == 0 && rule.OlderThanMs == 0 || s.chance(15) {
		rule = nil
	}
	if _, err := s.nodes[0].Jobs().SetRetention(s.t.Context(), &api.SetRetentionRequest{Token: s.nodes[0].begun(s.token(0)), Rule: rule}); err != nil {
		return
	}
	s.rules = append(s.rules, rule)
	if s.reportAll() {
		s.rules = []*api.RetentionRule{rule}
	}
}

func (s *simulation) reportAll() (all bool) {
	all = true
	for _, n := range s.nodes {
		if s.down[n] || s.down[s.nodes[0]] {
			all = false
		} else {
			n.report()
		}
	}
	return all
}

// damage has the scrub find that a layer of a chain is lost.
func (s *simulation) damage(k *known) {
	layer := k.layers[s.random.IntN(len(k.layers))]
	found := false
	s.nodeOf(layer).do(func(tx *catalog.Tx) { found = recovery.ReportLost(tx, must(ids.ParseLayer(layer))) })
	for _, other := range s.snapshots {
		if found && slices.Contains(other.layers, layer) {
			other.damaged = true
			s.update(other)
		}
	}
}

// goBack takes a shard back to its last backup, for the rest of the schedule.
func (s *simulation) goBack(n *testNode) {
	s.wentBack = true
	s.squashes = nil
	s.moment++
	n.salvage(s.backups[n], uint64(s.moment))
	live := s.live()
	for _, k := range s.snapshots {
		if _, found := live[k.Id]; !found {
			k.deleted = true
			s.update(k)
		}
	}
	s.stats["went back"]++
}

// act does one thing that a user or a fault might.
func (s *simulation) act() {
	s.acting = true
	defer func() { s.acting = false }()
	s.moment++
	k := s.anySnapshot()
	n := s.anyNode()
	switch roll := s.random.IntN(200); {
	case roll < 65 && s.overlapping != nil:
		s.actAsWriter()
	case roll < 80 || k == nil:
		s.checkpoint()
	case roll < 105:
		s.pass(time.Duration(s.random.Int64N(int64(4 * time.Minute))))
	case roll < 120:
		s.setExpiry(k)
	case roll < 135:
		s.setName(k)
	case roll < 147:
		s.delete(k, "")
	case roll < 163:
		s.squash(k)
	case roll < 173:
		s.setRule()
	case roll < 181:
		s.reportAll()
	case roll < 187:
		s.down[n] = !s.down[n] && s.chance(50)
	case roll < 193:
		s.pass(time.Duration(s.random.IntN(2)) * time.Second)
		s.now += s.random.Int64N(5 * 60_000) // with no leader, the horizon falls behind
		n.begin()
	case roll < 196:
		s.backups[n] = n.rows.Copy()
	case roll < 198 && s.seed%3 == 1:
		s.damage(k)
	case roll < 200 && s.seed%3 == 2:
		s.goBack(n)
	}
}

// around lets things happen before a call, and loses or delays the call or its reply.
func (s *simulation) around(to *testNode, name string, call func() error) error {
	if s.judgeSoFar != nil { // a DeleteDue asks shard 0 between its two decisions
		s.judgeSoFar()
	}
	for !s.acting && s.chance(35) {
		s.act()
	}
	if name == "ReadRetention" {
		s.checkedAt = s.moment
	}
	if name == "DeleteDue" {
		checkedAt := s.checkedAt
		unjudged := call
		call = func() error {
			s.judgeSoFar = func() { s.judge(checkedAt) }
			err := unjudged()
			s.judgeSoFar()
			s.judgeSoFar = nil
			return err
		}
	}
	switch {
	case s.down[to]:
		return errDown
	case name == "DeleteDue" && s.chance(10):
		s.late = append(s.late, call)
		return errDown
	case s.chance(3):
		_ = call()
		return errDown
	}
	return call()
}

// judge looks at what retention has just deleted.
func (s *simulation) judge(checkedAt int) {
	var gone []*known
	for _, k := range s.snapshots {
		tombstone, err := s.nodeOf(k.Id).Committed().Snapshot(must(ids.ParseSnapshot(k.Id)))
		if err != nil && tombstone.Deleted && !k.deleted {
			gone = append(gone, k)
		}
	}
	for _, k := range gone {
		if why := s.whyKept(k, checkedAt); why != "" {
			s.t.Fatalf("seed %d: %s: %s was deleted; the rules are %v", s.seed, why, k.Id, s.rules)
		}
	}
	for _, k := range gone {
		k.deleted = true
		s.update(k)
		s.stats[map[bool]string{true: "expired", false: "deleted by rule"}[k.expires != 0]]++
	}
}

// whyKept returns a reason why a snapshot must not be deleted now, or "".
func (s *simulation) whyKept(k *known, checkedAt int) string {
	switch {
	case slices.Contains(slices.Collect(maps.Values(s.names)), k):
		return "it has a name"
	case k.expires > s.now:
		return "it has not expired"
	case k.expires != 0:
		return ""
	}
	why := "there is no rule"
	for _, rule := range s.rules {
		if rule != nil {
			why = s.whyRuleKeeps(rule, k, checkedAt)
		}
		if why == "" {
			break
		}
	}
	return why
}

func (s *simulation) whyRuleKeeps(rule *api.RetentionRule, k *known, checkedAt int) string {
	covered := func(k *known) bool { return len(rule.Labels) == 0 || maps.Equal(rule.Labels, k.Labels) }
	newer := map[int64]bool{}
	// A deletion may rest on a snapshot between that has gone since the listing. But only those that count are sure to be listed.
	between := func(k *known) bool { return covered(k) && (k.failedAt == 0 || !s.finishing) }
	for _, other := range s.superseders(rule, k, between) {
		if restorable := other.failedAt == 0 || other.failedAt > checkedAt; restorable {
			newer[other.published] = true
		}
	}
	switch {
	case !covered(k):
		return "the rule is not about it"
	case s.now-k.published < rule.OlderThanMs:
		return "it is too young"
	case len(newer) < int(rule.KeepLast):
		return "it is among the newest"
	}
	return ""
}

func (s *simulation) runWorkers(sizes Sizes) (err error) {
	for _, n := range s.nodes {
		w := s.worker(n, sizes)
		_, expiring := w.Expire(s.t.Context(), expiry.Position{})
		if failure := w.ApplyRules(s.t.Context()); failure != nil || expiring != nil {
			err = fmt.Errorf("%v, %v", expiring, failure)
		}
	}
	return err
}

func simulate(t *testing.T, seed uint64, stats map[string]int) { newSimulation(t, seed, stats).run() }

func newSimulation(t *testing.T, seed uint64, stats map[string]int) *simulation {
	return &simulation{
		testCluster: newTestCluster(t, 3), seed: seed, random: rand.New(rand.NewPCG(seed, 0)), stats: stats, moment: 1,
		down: map[*testNode]bool{}, backups: map[*testNode]*memory.Shard{}, names: map[string]*known{},
	}
}

func (s *simulation) run() {
	// At most one clock is wrong.
	const year = 365 * 24 * 3_600_000
	switch s.seed % 5 {
	case 1:
		s.anyNode().skew = []int64{year, 10 * 60_000}[s.random.IntN(2)]
	case 2:
		s.anyNode().skew = -[]int64{year, 10 * 60_000}[s.random.IntN(2)]
	case 3:
		s.hostSkew = -30 * 60_000
	}
	for _, n := range s.nodes {
		s.backups[n] = n.rows.Copy()
	}
	s.testCluster.around = s.around
	sizes := Sizes{Page: 1 + s.random.IntN(4), Batch: 1 + s.random.IntN(3), Memory: 2500 << s.random.IntN(4)}
	for range 12 {
		for range 8 {
			s.act()
		}
		_ = s.runWorkers(sizes) // faults make it fail
		for len(s.late) > 0 && s.chance(60) {
			call := s.late[0]
			s.late = s.late[1:]
			s.act()
			_ = call()
		}
	}
	if s.seed%15 == 0 { // nothing is damaged, and all clocks are right
		s.finish()
	}
}

// finish ends the faults, and wants everything that is due to go, just as the dry run says.
func (s *simulation) finish() {
	s.testCluster.around = nil
	clear(s.down)
	for _, n := range s.nodes { // the volumes are closed
		n.do(func(tx *catalog.Tx) {
			for _, hold := range tx.Holds(must(ids.ParseHolder(s.holder)).Number, 0, 1<<20) {
				tx.Release(hold.ID)
			}
		})
	}
	s.pass(24 * time.Hour)
	s.reportAll()
	s.rules = s.rules[max(len(s.rules)-1, 0):]
	plan := must(Plan(s.t.Context(), s, DefaultSizes, &api.PlanRetentionRequest{}, s.scope()))
	before := len(s.live())
	must(0, s.runWorkers(DefaultSizes))
	s.judge(s.moment)
	if deleted := int64(before - len(s.live())); deleted != plan.ByRule+plan.ByExpiry {
		s.t.Fatalf("seed %d: the dry run is wrong: %d were deleted after %v", s.seed, deleted, plan)
	}
	s.finishing = true
	for _, k := range s.snapshots {
		k.published = k.origin.arrived // the cluster cannot know that it was older
	}
	for _, k := range s.snapshots {
		if !k.deleted && s.whyKept(k, s.moment) == "" {
			s.t.Fatalf("seed %d: something due stays: %s, under %v", s.seed, k.Id, s.rules)
		}
	}
}

func TestRetentionDeletesOnlyWhatIsDue(t *testing.T) {
	stats := map[string]int{}
	for seed := range *seeds {
		simulate(t, seed, stats)
	}
	t.Log(stats)
	for _, event := range []string{"expired", "deleted by rule", "replaced", "went back"} {
		if stats[event] == 0 {
			t.Errorf("no schedule has %q", event)
		}
	}
}
