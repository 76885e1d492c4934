package retention

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

// An origin is the truth about a snapshot's writer. If its publish was late, known.published is
// the time at which its data was read.
type origin struct {
	writer               string
	step, began, arrived int64
}

func (k *known) supersedes(other *known, rule *api.RetentionRule) bool {
	switch {
	case k.published <= other.published:
		return false
	case k.origin.writer != "" && k.origin.writer == other.origin.writer:
		return k.origin.step > other.origin.step
	case !maps.Equal(k.Labels, other.Labels) && (rule.PerLabel != "" || !rule.AcrossLabels):
		return false
	}
	pushes := k.origin.writer == "" && other.origin.writer == ""
	finished := pushes && !other.held && !other.copiedWhileHeld
	return slices.Contains(k.ancestors, other.original) || finished && k.origin.began >= other.published
}

// superseders returns those of some snapshots that supersede one, directly or through others of them.
func (s *simulation) superseders(rule *api.RetentionRule, k *known, among func(*known) bool) []*known {
	found := []*known{k}
	for i := 0; i < len(found); i++ {
		for _, other := range s.snapshots {
			if among(other) && other.supersedes(found[i], rule) && !slices.Contains(found, other) {
				found = append(found, other)
			}
		}
	}
	return found[1:]
}

// overlapping has a simulation's open volumes, and its publishes that are on their way.
type overlapping struct {
	volumes []*simulatedVolume
	delayed []func()
	// confirming says that the volumes ask a node for the time before they begin.
	confirming bool
}

type simulatedVolume struct {
	origin
	sandbox string
	skew    int64
}

// actAsWriter opens a volume, saves one, or lets a publish arrive. No volume is closed before the end, so each is
// like that of a host which goes on after its sandbox has moved.
func (s *simulation) actAsWriter() {
	o := s.overlapping
	switch roll := s.random.IntN(10); {
	case roll < 2 || len(o.volumes) == 0:
		v := &simulatedVolume{sandbox: fmt.Sprint(s.random.IntN(3)), skew: s.hostSkew * s.random.Int64N(2)}
		v.origin = origin{writer: fmt.Sprint(len(o.volumes)), began: s.now}
		o.volumes = append(o.volumes, v)
	case roll < 4 && len(o.delayed) > 0:
		i := s.random.IntN(len(o.delayed))
		arrive := o.delayed[i]
		o.delayed = slices.Delete(o.delayed, i, i+1)
		arrive()
		s.stats["arrived late"]++
	default:
		s.save(o.volumes[s.random.IntN(len(o.volumes))])
	}
	s.pass(2 * time.Millisecond)
}

func (s *simulation) save(v *simulatedVolume) {
	v.step++
	truth := v.origin
	read := s.now
	req := &api.PublishRequest{Labels: map[string]string{"sandbox": v.sandbox}}
	if s.chance(75) {
		req.BeganUnixMs = v.began + v.skew
		if s.overlapping.confirming {
			req.BeganUnixMs = min(req.BeganUnixMs, v.began)
			req.BeganConfirmed = true
		}
		req.Writer = v.writer
		req.Step = v.step
	} else { // a caller that says nothing about its writer
		truth = origin{began: read}
	}
	n := s.anyNode()
	if err := s.upload(n, "", v.skew, req); err != nil {
		return
	}
	arrive := func() {
		if s.chance(50) { // it was the upload that stalled, and not the publish
			req.Token = s.token(v.skew)
		}
		reply, err := n.Publish(s.t.Context(), req)
		if err == nil {
			truth.arrived = s.now
			k := s.remember(reply.Snapshot, nil, read, 0)
			k.origin = truth
			k.held = true
		}
	}
	if s.chance(30) {
		s.overlapping.delayed = append(s.overlapping.delayed, arrive)
	} else {
		arrive()
	}
}

func TestRetentionWithWritersThatOverlapAndPublishLate(t *testing.T) {
	stats := map[string]int{}
	for seed := range *seeds {
		s := newSimulation(t, seed, stats)
		s.overlapping = &overlapping{}
		s.run()
	}
	if stats["arrived late"] == 0 || stats["deleted by rule"] == 0 {
		t.Errorf("the schedules had only %v", stats)
	}
}

func TestRetentionWithAFastHostWhoseBeginningsAreConfirmed(t *testing.T) {
	stats := map[string]int{}
	for seed := uint64(4); seed < *seeds; seed += 5 { // these schedules have no other wrong clock
		s := newSimulation(t, seed, stats)
		s.overlapping = &overlapping{confirming: true}
		s.hostSkew = []int64{900, 4 * 60_000}[seed%2]
		s.run()
	}
	if stats["arrived late"] == 0 || stats["deleted by rule"] == 0 {
		t.Errorf("the schedules had only %v", stats)
	}
}

// A rule and prune delete a snapshot only in favour of those that are certainly newer.
func TestWhatCountsAsNewer(t *testing.T) {
	const now = 1 << 40
	type s = api.Snapshot
	for name, c := range map[string]struct {
		keepLast  int32
		snapshots []*s
		wantDue   string
	}{
		"one writer": {1, []*s{
			{Id: "a", CreatedUnixMs: 10, BeganUnixMs: 1, Writer: "A", Step: 1},
			{Id: "b", CreatedUnixMs: 20, BeganUnixMs: 1, Writer: "A", Step: 2},
		}, "a"},
		"a late publish": {1, []*s{
			{Id: "a", CreatedUnixMs: 10, BeganUnixMs: 1, Writer: "A", Step: 1},
			{Id: "b", CreatedUnixMs: 30, BeganUnixMs: 20, Writer: "B", Step: 1, Marks: []*api.Mark{{Writer: "A", Step: 1}}},
			{Id: "c", CreatedUnixMs: 40, BeganUnixMs: 20, Writer: "B", Step: 2},
			{Id: "d", CreatedUnixMs: 50, BeganUnixMs: 1, Writer: "A", Step: 2},
		}, "ba"},
		"a step that was overtaken": {1, []*s{
			{Id: "a", CreatedUnixMs: 10, BeganUnixMs: 1, Writer: "A", Step: 2},
			{Id: "b", CreatedUnixMs: 20, BeganUnixMs: 1, Writer: "A", Step: 1},
		}, ""},
		"a date that may be too early": {1, []*s{
			{Id: "a", CreatedUnixMs: 10, LatestCreatedUnixMs: 30, BeganUnixMs: 9},
			{Id: "b", CreatedUnixMs: 20, BeganUnixMs: 19},
		}, ""},
		"a copy counts with its original": {2, []*s{
			{Id: "a", CreatedUnixMs: 10, BeganUnixMs: 9},
			{Id: "b", CreatedUnixMs: 20, BeganUnixMs: 19},
			{Id: "c", CreatedUnixMs: 20, BeganUnixMs: 19},
		}, ""},
		"newer for both reasons counts once": {2, []*s{
			{Id: "a", CreatedUnixMs: 10, BeganUnixMs: 9, Writer: "A", Step: 1},
			{Id: "b", CreatedUnixMs: 20, BeganUnixMs: 19, Writer: "A", Step: 2},
		}, ""},
		"an earlier step was opened": {1, []*s{
			{Id: "a", CreatedUnixMs: 10, BeganUnixMs: 1, Writer: "A", Step: 2},
			{Id: "b", CreatedUnixMs: 30, BeganUnixMs: 20, Writer: "B", Step: 1, Marks: []*api.Mark{{Writer: "A", Step: 1}}},
		}, ""},
		"marks that form a cycle": {1, []*s{
			{Id: "a", CreatedUnixMs: 10, BeganUnixMs: 1, Writer: "A", Step: 1, Marks: []*api.Mark{{Writer: "B", Step: 1}}},
			{Id: "b", CreatedUnixMs: 10, BeganUnixMs: 1, Writer: "B", Step: 1, Marks: []*api.Mark{{Writer: "A", Step: 1}}},
		}, ""},
		"pushes and checkpoints": {1, []*s{
			{Id: "a", CreatedUnixMs: 10, BeganUnixMs: 9},
			{Id: "b", CreatedUnixMs: 20, BeganUnixMs: 19, Writer: "A", Step: 1},
			{Id: "c", CreatedUnixMs: 30, BeganUnixMs: 29},
			{Id: "d", CreatedUnixMs: 40, BeganUnixMs: 39, Writer: "B", Step: 1},
		}, "a"},
		"those of format 8 are no pushes": {1, []*s{
			{Id: "a", CreatedUnixMs: 10},
			{Id: "b", CreatedUnixMs: 20},
			{Id: "c", CreatedUnixMs: 30, BeganUnixMs: 29},
		}, ""},
		"a sandbox counts only its own": {2, []*s{
			{Id: "a", CreatedUnixMs: 10, BeganUnixMs: 1, Writer: "A", Step: 1},
			{Id: "b", CreatedUnixMs: 20, BeganUnixMs: 1, Writer: "A", Step: 2, Sandbox: "box", Sequence: 1},
			{Id: "c", CreatedUnixMs: 30, BeganUnixMs: 1, Writer: "B", Step: 1, Sandbox: "box", Sequence: 2},
			{Id: "d", CreatedUnixMs: 40, BeganUnixMs: 1, Writer: "C", Step: 1, Sandbox: "box", Sequence: 9},
			{Id: "e", CreatedUnixMs: 50, BeganUnixMs: 1, Writer: "A", Step: 3, Sandbox: "other", Sequence: 10},
			{Id: "f", CreatedUnixMs: 60, BeganUnixMs: 1, Writer: "B", Step: 2},
		}, "b"},
	} {
		for _, snapshot := range c.snapshots { // as its shard would
			snapshot.FinishedPush = snapshot.Writer == "" && snapshot.BeganUnixMs != 0
			snapshot.Marks = slices.Insert(snapshot.Marks, 0, &api.Mark{Writer: cmp.Or(snapshot.Writer, snapshot.Id), Step: snapshot.Step})
		}
		for range 2 {
			selector := newSelector(&api.RetentionRule{KeepLast: c.keepLast}, now, DefaultSizes.Memory)
			var due []*candidate
			for _, snapshot := range c.snapshots {
				due = append(due, selector.add(snapshot)...)
			}
			due = append(due, selector.dropDisplaced()...)
			sortNewestFirst(due)
			if got := strings.Join(idsOf(due), ""); got != c.wantDue {
				t.Errorf("%s: a rule would delete %q, want %q", name, got, c.wantDue)
			}
			slices.Reverse(c.snapshots)
		}
	}
}

// A host whose clock is fast claims to have begun later than it did. Its token shows by how much.
func TestAStalledUploadFromAFastHostDisplacesNothing(t *testing.T) {
	const fast = 4 * 60_000
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	stalled := &api.PublishRequest{BeganUnixMs: c.now + fast}
	must(0, c.upload(n, "", fast, stalled))
	c.pass(time.Second)
	confirmed := must(c.publish(n, "", 0, &api.PublishRequest{}))
	c.pass(time.Second)
	stalled.Token = c.token(fast)
	must(n.Publish(t.Context(), stalled))
	c.setRule(&api.RetentionRule{KeepLast: 1})
	c.retain(DefaultSizes)
	if _, found := c.live()[confirmed.Id]; !found {
		t.Fatal("a confirmed snapshot was deleted in favour of older data")
	}
}

// Any tenant can make more snapshots than fit in memory, of which none displaces another. If the
// pass then listed the namespace again and again, other tenants' rules would never have their turn.
func TestSnapshotsThatDisplaceNothingHoldUpNoPass(t *testing.T) {
	for _, kind := range []string{"copies", "writers that overlap"} {
		c := newTestCluster(t, 1)
		n := c.nodes[0]
		large := map[string]string{"sandbox": "large", "filler": strings.Repeat("x", 1000)}
		ordinary := map[string]string{"sandbox": "ordinary"}
		publish := func(req *api.PublishRequest) string {
			c.pass(time.Millisecond)
			return must(c.publish(n, "", 0, req)).Id
		}
		original := publish(&api.PublishRequest{Labels: large, BeganUnixMs: c.now})
		for range 100 {
			if kind == "copies" {
				publish(&api.PublishRequest{Labels: large, CopyOf: original})
			} else {
				publish(&api.PublishRequest{Labels: large, BeganUnixMs: 1})
			}
		}
		publish(&api.PublishRequest{Labels: ordinary})
		want := []string{publish(&api.PublishRequest{Labels: ordinary})}
		c.setRule(&api.RetentionRule{KeepLast: 1, PerLabel: "sandbox"})
		var listings int
		c.around = func(_ *testNode, name string, call func() error) error {
			if name == "ListShardSnapshots" {
				listings++
			}
			return call()
		}
		small := Sizes{Page: 1000, Batch: 16, Memory: 40_000}
		if err := c.worker(n, small).ApplyRules(t.Context()); err != nil {
			t.Fatalf("%s: after %d listings: %v", kind, listings, err)
		}
		const windows = 21 // Each has room for five of the large group's 101.
		if left := len(c.live()); listings != 2+windows || left != 102 {
			t.Fatalf("%s: the pass listed the namespace %d times, and left %d snapshots", kind, listings, left)
		}

		// They all go once a snapshot is certainly newer, although no pass remembers them all.
		want = append(want, publish(&api.PublishRequest{Labels: large}))
		for range 20 {
			c.retain(small)
		}
		slices.Sort(want)
		if left := slices.Sorted(maps.Keys(c.live())); !slices.Equal(left, want) {
			t.Fatalf("%s: %v are left, want %v", kind, left, want)
		}
	}
}
