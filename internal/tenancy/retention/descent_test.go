package retention

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

var (
	namedAgents = []agent{sendsMarks, namesWriter}
	allAgents   = []agent{sendsMarks, namesWriter, saysNothing}
)

// rewrite changes a snapshot's row, to make it that of an earlier format.
func (c *testCluster) rewrite(s *api.Snapshot, change func(*schema.Snapshot)) {
	c.nodeOf(s.Id).do(func(tx *catalog.Tx) {
		row := must(tx.Snapshot(must(ids.ParseSnapshot(s.Id))))
		row.Marks = nil
		change(&row)
		tx.PutSnapshotRow(&row)
	})
}

// A stale host opens the sandbox again, from the last checkpoint that it knows. Whatever becomes
// of the rightful host's volume, before that or afterwards, its last checkpoint stays.
func TestAStaleHostThatOpensTheSandboxAgainDisplacesNothing(t *testing.T) {
	stillHeld := map[string]func(*movedSandbox){
		"StaysOpen":                func(*movedSandbox) {},
		"AForkHasPinnedIt":         func(s *movedSandbox) { s.open("fork", s.x); s.open("b", s.x).close() },
		"ItsHoldIsReplaced":        func(s *movedSandbox) { s.b.close(); s.pass(time.Hour); s.b.pinBase() },
		"SquashedOnItsShard":       func(s *movedSandbox) { s.x = s.squash(s.x, 1) },
		"SquashedOntoAnotherShard": func(s *movedSandbox) { s.x = s.squash(s.squash(s.x, 2), 0) },
		"ItIsOfFormat8":            func(s *movedSandbox) { s.rewrite(s.x, func(row *schema.Snapshot) { row.Origin = schema.Origin{} }) },
		"ItIsOfFormat10":           func(s *movedSandbox) { s.rewrite(s.x, func(*schema.Snapshot) {}) },
	}
	notHeld := map[string]func(*movedSandbox){
		"ItsHoldIsReleased":             func(s *movedSandbox) { s.b.close(); s.pass(30 * 24 * time.Hour) },
		"IsFenced":                      func(s *movedSandbox) { s.fence(s.b.holder, false) },
		"Reboots":                       func(s *movedSandbox) { s.fence(s.b.holder, true) },
		"SquashedAndReleased":           func(s *movedSandbox) { s.x = s.squash(s.x, 0); s.b.close() },
		"ItsLaterCheckpointsAreDeleted": func(s *movedSandbox) { s.remove(s.b.save()); s.remove(s.b.saveOn(s.nodes[2], true)) },
	}
	for _, c := range []struct {
		agents []agent
		events map[string]func(*movedSandbox)
	}{{allAgents, stillHeld}, {namedAgents, notHeld}} {
		for name, event := range c.events {
			withAgents(t, c.agents, map[string]func(*movedSandbox){
				name + "Before": func(s *movedSandbox) {
					event(s)
					a := s.open("a", s.first)
					a.save()
					s.wantLast(1, s.x, a.save(), s.open("b again", s.first).save(), s.push())
				},
				name + "Afterwards": func(s *movedSandbox) {
					y := s.open("a", s.first).saveOn(s.nodes[2], false)
					event(s)
					s.wantLast(1, s.x, y)
				},
			})
		}
	}
}

func TestVolumesOfOneHostEachKeepTheirLastCheckpoints(t *testing.T) {
	withAgents(t, namedAgents, map[string]func(*movedSandbox){"Two": func(s *movedSandbox) {
		second, third := s.b.save(), s.b.save()
		a := s.open("b", s.first)
		a.save()
		s.wantLast(2, second, third, a.save(), a.save())
	}})
}

// However a sandbox gets from its last checkpoint to the next writer, a rule leaves only as many as it keeps.
func TestASandboxThatChangesWritersEndsWithOneSnapshot(t *testing.T) {
	withAgents(t, allAgents, map[string]func(*movedSandbox){
		"AResumeFromTheLastCheckpoint": func(s *movedSandbox) {
			a := s.open("a", s.b.save())
			a.save()
			s.wantLast(2, a.save(), a.save())
		},
		"AResumeThatMergesOntoAnotherShard": func(s *movedSandbox) {
			a := s.open("a", s.x)
			a.saveOn(s.nodes[1], true)
			a.saveOn(s.nodes[0], true)
			s.wantLast(1, s.squash(a.save(), 1))
		},
		"AResumeFromACopy": func(s *movedSandbox) { s.wantLast(1, s.open("a", s.squash(s.b.save(), 2)).save()) },
		"ASquashAfterTheResume": func(s *movedSandbox) {
			y := s.open("a", s.x).save()
			s.squash(s.squash(s.x, 2), 0)
			s.wantLast(1, y)
		},
		"AResumeFromFormat8": func(s *movedSandbox) {
			s.rewrite(s.x, func(row *schema.Snapshot) { row.Origin = schema.Origin{} })
			s.wantLast(1, s.open("a", s.x).save())
		},
		"TheCheckpointsBetweenAreDeleted": func(s *movedSandbox) {
			last := s.open("a", s.x).save()
			for range policy.MostMarks - 1 {
				between := last
				last = s.open("a", between).save()
				s.remove(between)
			}
			s.wantLast(1, last)
		},
		"AHundredMovesBeforeThePass": func(s *movedSandbox) {
			all := []*api.Snapshot{s.x}
			for i := range 100 { // the newest are listed first
				all = append(all, s.open(fmt.Sprint("host ", i), all[i]).saveOn(s.nodes[2-i/34], i%5 == 0))
			}
			s.setRule(&api.RetentionRule{KeepLast: 10})
			s.retain(Sizes{Page: 10, Batch: 4, Memory: 320_000}) // so that some are deleted before their ancestors are listed
			s.wantLeft(append(all[91:], s.first)...)
		},
	})
}

func TestAResumeDisplacesItsAncestorsAlthoughItsSnapshotHasGone(t *testing.T) {
	s := moveSandbox(t, sendsMarks)
	opened := s.b.saveOn(s.nodes[2], true)
	a := s.open("a", opened)
	s.remove(opened)
	s.nodes[0].Peers = cutOff{s.testCluster}
	y := a.saveOn(s.nodes[0], true)
	s.nodes[0].Peers = s.testCluster
	s.wantLast(1, y)
}

func TestAForkDisplacesNothingOfItsOriginal(t *testing.T) {
	withAgents(t, namedAgents, map[string]func(*movedSandbox){"": func(s *movedSandbox) {
		fork := s.open("b", s.x)
		fork.fork = true
		s.b.close()
		fork.save()
		s.wantLast(1, s.x, s.open("a", fork.save()).save())
	}})
	s := moveSandbox(t, namesWriter)
	fork := s.open("b", s.x)
	fork.began = policy.LongAgo
	s.wantLast(1, s.x, fork.save())
}

func (c *testCluster) scope() Scope {
	return Scope{Shards: len(c.nodes), Now: c.now, Until: time.Now().Add(time.Hour)}
}

// A rollback looks like a stale host, so the branch that it leaves goes only by its age, and only if the rule says so.
func TestARollbackLeavesABranchUntilItIsOldEnough(t *testing.T) {
	cases := map[string]func(*movedSandbox){}
	for name, rollBack := range map[string]func(*movedSandbox) *testVolume{
		"OnAnotherHost":         func(s *movedSandbox) *testVolume { s.b.close(); return s.open("a", s.first) },
		"WithALateRelease":      func(s *movedSandbox) *testVolume { defer s.b.close(); return s.open("b", s.first) },
		"ElsewhereAndLate":      func(s *movedSandbox) *testVolume { defer s.b.close(); return s.open("a", s.first) },
		"BeforeTheHostIsFenced": func(s *movedSandbox) *testVolume { defer s.fence(s.b.holder, false); return s.open("a", s.first) },
	} {
		cases[name] = func(s *movedSandbox) {
			s.pass(time.Hour)
			tip := s.b.save()
			a := rollBack(s)
			y := a.save()
			rule := &api.RetentionRule{KeepLast: 2, AbandonedAfterMs: time.Hour.Milliseconds()}
			s.wantLeftBy(rule, s.first, s.x, tip, y)
			s.pass(time.Hour)
			s.wantLast(2, s.x, tip, y)
			plan := must(Plan(s.t.Context(), s, DefaultSizes, &api.PlanRetentionRequest{}, s.scope()))
			if plan.Abandoned != 2 || plan.AbandonedSnapshots[0].Id != tip.Id || plan.AbandonedSnapshots[1].Id != s.x.Id {
				s.t.Fatalf("the plan is %v", plan)
			}
			s.pass(time.Hour)
			s.wantLeftBy(rule, s.first, y)
		}
	}
	withAgents(t, namedAgents, cases)
}

func TestNoBranchCountsAsAbandonedWhileItsLastSnapshotMayBeUnlisted(t *testing.T) {
	s := moveSandbox(t, sendsMarks)
	s.pass(2 * time.Hour)
	y := s.open("a", s.first).save()
	tip := s.b.saveOn(s.nodes[2], false)
	s.setRule(&api.RetentionRule{KeepLast: 2, AbandonedAfterMs: time.Hour.Milliseconds()})
	s.around = func(to *testNode, _ string, call func() error) error {
		if to == s.nodes[2] {
			return errDown
		}
		return call()
	}
	if Apply(t.Context(), s, DefaultSizes, "default", s.now) == nil {
		t.Fatal("the pass has not noticed the shard")
	}
	s.wantLeft(s.first, s.x, tip, y)
}

// Labels are what tells sandboxes apart, so a rule counts across them only if it says so.
func TestARuleThatNamesNoLabelKeepsEachSandboxsLastSnapshot(t *testing.T) {
	c := newTestCluster(t, 2)
	of := func(sandbox string) map[string]string { return map[string]string{"tenant": "t", "sandbox": sandbox} }
	c.pushWith(of("a"))
	a, b := c.pushWith(of("a")), c.pushWith(of("b"))
	v := c.openWith(sendsMarks, "host", 0, b)
	v.labels = of("c, at its first turn")
	v.save()
	v.labels = of("c, at its second turn")
	last := v.save()
	c.wantLeftBy(&api.RetentionRule{KeepLast: 1}, a, b, last)
	c.wantLeftBy(&api.RetentionRule{KeepLast: 2, Labels: map[string]string{"tenant": "t"}}, b, last)
	c.wantLeftBy(&api.RetentionRule{KeepLast: 1, AcrossLabels: true}, last, c.pushWith(of("d")))
}

func TestMarksThatNoPinReturnedAreRefused(t *testing.T) {
	c := newTestCluster(t, 1)
	good := []*api.Mark{{Writer: "ab", Step: 1}}
	for _, req := range []*api.PublishRequest{
		{Marks: []*api.Mark{{Writer: "a volume", Step: 1}}},
		{Marks: []*api.Mark{{Writer: "ab", Step: -1}}},
		{Marks: []*api.Mark{nil}},
		{Marks: slices.Repeat(good, policy.MostMarks+2)},
		{Marks: good, Fork: true},
	} {
		if _, err := c.publish(c.nodes[0], "", 0, req); api.ReasonOf(err) != api.InvalidArgument {
			t.Errorf("%v is answered with %v", req.Marks, err)
		}
	}
}
