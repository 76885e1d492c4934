package retention

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

// This file runs random sequences of all that makes, deletes and undeletes snapshots and sandboxes. After each step,
// every snapshot must be live, in the trash or gone just as a model says. The model follows the guides, and shares no code with the catalog.

type stage string

const (
	isLive    stage = "live"
	isTrashed stage = "in the trash"
	isGone    stage = "gone"
)

// A mortal is what snapshots and sandboxes have in common. A time of 0 is never.
type mortal struct {
	stage          stage
	expires, until int64
}

type modelSandbox struct {
	mortal
	id, name string
	head     *modelSnapshot
}

type modelSnapshot struct {
	mortal
	*api.Snapshot
	box        *modelSandbox
	wasInBox   bool // it is, or was, a checkpoint
	rescued    bool // it was undeleted while its sandbox was in the trash
	graceUntil int64
}

type lifeModel struct {
	*testCluster
	random    *rand.Rand
	rule      *api.RetentionRule
	boxes     []*modelSandbox
	snapshots []*modelSnapshot
	steps     []string
	counts    map[string]int
}

func (m *lifeModel) did(what string, args ...any) {
	m.counts[what]++
	m.steps = append(m.steps, fmt.Sprint(m.now, " ", what, " ", args))
}

func (m *lifeModel) fail(format string, args ...any) {
	m.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(m.steps, "\n"))
}

// span is 0 half of the time. Time passes in whole seconds, so no other span ends at the very time of a step.
func (m *lifeModel) span() time.Duration {
	if m.random.IntN(2) == 0 {
		return 0
	}
	return time.Duration(1+m.random.IntN(240))*time.Minute + 500*time.Millisecond
}

func (m *lifeModel) after(d time.Duration) int64 {
	if d == 0 {
		return 0
	}
	return m.now + d.Milliseconds()
}

func (m *lifeModel) hasPassed(at int64) bool { return at != 0 && at < m.now }

func (m *lifeModel) bury(x *mortal, stay time.Duration) {
	x.stage, x.until = isTrashed, m.after(stay)
	if stay == 0 {
		x.stage = isGone
	}
}

func (m *lifeModel) revive(x *mortal) {
	x.stage = isLive
	if m.hasPassed(x.expires) {
		x.expires = 0
	}
}

func (m *lifeModel) buryBox(box *modelSandbox, stay time.Duration) {
	m.bury(&box.mortal, stay)
	for _, s := range m.snapshots {
		if s.box != box || box.stage != isGone {
			continue
		}
		if s.stage == isLive && !s.rescued {
			s.stage = isGone
		}
		s.box = nil
	}
}

func choose[T any](m *lifeModel, all []*T, fits func(*T) bool, do func(*T)) {
	fitting := slices.DeleteFunc(slices.Clone(all), func(x *T) bool { return !fits(x) })
	if len(fitting) > 0 {
		do(fitting[m.random.IntN(len(fitting))])
	}
}

func (m *lifeModel) withSnapshot(in stage, do func(*modelSnapshot)) {
	choose(m, m.snapshots, func(s *modelSnapshot) bool { return s.stage == in }, do)
}

func (m *lifeModel) withBox(in stage, do func(*modelSandbox)) {
	choose(m, m.boxes, func(b *modelSandbox) bool { return b.stage == in }, do)
}

func (s *modelSnapshot) isHead() bool { return s.box != nil && s.box.head == s }

// goesWith returns the sandbox whose end is the snapshot's too.
func (s *modelSnapshot) goesWith() modelSandbox {
	if s.box == nil || s.rescued {
		return modelSandbox{}
	}
	return *s.box
}

func (s *modelSnapshot) mayReplace(doomed *modelSnapshot) bool {
	endsFirst := func(a, b int64) bool { return a != 0 && (b == 0 || a < b) }
	box, others := s.goesWith(), doomed.goesWith()
	boxEndsFirst := endsFirst(box.expires, doomed.expires) && endsFirst(box.expires, others.expires)
	return box.stage != isTrashed && !boxEndsFirst && !endsFirst(s.expires, doomed.expires)
}

func (m *lifeModel) spares(s *modelSnapshot) bool {
	boxIsTrashed := s.box != nil && s.box.stage == isTrashed
	return s.stage != isLive || s.isHead() || boxIsTrashed || m.now < s.graceUntil
}

// newerThan lists the live snapshots that come after one, newest first.
func (m *lifeModel) newerThan(s *modelSnapshot) (newer []*modelSnapshot) {
	for _, other := range slices.Backward(m.snapshots) {
		inOrder := s.box != nil && other.box == s.box || !s.wasInBox && !other.wasInBox
		if inOrder && other.stage == isLive && other.CreatedUnixMs > s.CreatedUnixMs {
			newer = append(newer, other)
		}
	}
	return newer
}

// due lists what a rule must delete. For prune, it also lists what that may delete in favour of snapshots with expiries.
func (m *lifeModel) due(rule *api.RetentionRule, pruning bool) (must, may []string) {
	for _, s := range m.snapshots {
		isOld := rule != nil && s.CreatedUnixMs < m.now-rule.OlderThanMs
		if m.spares(s) || !isOld || s.expires != 0 && !pruning {
			continue
		}
		newer := slices.DeleteFunc(m.newerThan(s), func(n *modelSnapshot) bool { return !n.mayReplace(s) })
		if len(newer) >= int(rule.KeepLast) {
			may = append(may, s.Id)
		}
		newer = slices.DeleteFunc(newer, func(n *modelSnapshot) bool { return n.expires != 0 })
		if len(newer) >= int(rule.KeepLast) {
			must = append(must, s.Id)
		}
	}
	return must, may
}

func (m *lifeModel) buryAll(doomed []string, stay time.Duration) {
	for _, s := range m.snapshots {
		if slices.Contains(doomed, s.Id) {
			m.bury(&s.mortal, stay)
		}
	}
}

func isSubset(some, all []string) bool {
	return !slices.ContainsFunc(some, func(id string) bool { return !slices.Contains(all, id) })
}

func (m *lifeModel) someRule() *api.RetentionRule {
	rule := &api.RetentionRule{KeepLast: m.random.Int32N(3), OlderThanMs: m.span().Milliseconds()}
	if rule.OlderThanMs == 0 {
		rule.KeepLast++
	}
	return rule
}

func (m *lifeModel) pushOne() {
	ttl := m.span()
	req := &api.PublishRequest{BeganUnixMs: m.now, BeganConfirmed: true, TtlMs: ttl.Milliseconds()}
	s := must(m.publish(m.nodes[m.random.IntN(len(m.nodes))], "", 0, req))
	m.snapshots = append(m.snapshots, &modelSnapshot{Snapshot: s, mortal: mortal{stage: isLive, expires: m.after(ttl)}})
	m.did("push", s.Id, ttl)
}

func (m *lifeModel) save(box *modelSandbox) {
	ttl := m.span()
	s := m.pushTo(box.id, ttl)
	box.head = &modelSnapshot{Snapshot: s, mortal: mortal{stage: isLive, expires: m.after(ttl)}, box: box, wasInBox: true}
	m.snapshots = append(m.snapshots, box.head)
	m.did("save", box.id, s.Id, ttl)
}

func (m *lifeModel) createBox() {
	ttl := m.span()
	box := &modelSandbox{name: fmt.Sprint("box", len(m.boxes)), mortal: mortal{stage: isLive, expires: m.after(ttl)}}
	box.id = must(m.create(box.name, ttl)).Id
	m.boxes = append(m.boxes, box)
	m.did("create", box.id, ttl)
}

func (m *lifeModel) createAgain(box *modelSandbox) {
	ttl := m.span()
	_, err := m.create(box.name, ttl)
	if isSame := box.head == nil && (ttl == 0) == (box.expires == 0); isSame != (err == nil) {
		m.fail("creating %s again gave %v", box.id, err)
	}
	if err == nil {
		box.expires = max(box.expires, m.after(ttl))
		m.did("create again", box.id, ttl)
	}
}

func (m *lifeModel) deleteBox(box *modelSandbox) {
	stay := max(m.span(), m.span())
	m.deleteSandbox(box.id, stay)
	m.buryBox(box, stay)
	m.did("delete sandbox", box.id, stay)
}

func (m *lifeModel) undeleteBox(box *modelSandbox) {
	m.undeleteSandbox(box.id)
	m.revive(&box.mortal)
	for _, s := range m.snapshots {
		if s.box == box {
			s.rescued, s.graceUntil = false, m.after(time.Hour)
		}
	}
	m.did("undelete sandbox", box.id)
}

func (m *lifeModel) deleteOne(s *modelSnapshot) {
	stay := max(m.span(), m.span())
	req := &api.DeleteSnapshotRequest{Snapshot: s.Id, TrashForMs: stay.Milliseconds(), Undeletions: &s.Undeletions}
	what := "delete"
	if m.random.IntN(2) == 0 {
		choose(m, m.snapshots, func(kept *modelSnapshot) bool { return kept != s && kept.stage != isGone }, func(kept *modelSnapshot) {
			req.InFavourOf = []string{kept.Id}
			what = "spare"
			if kept.stage == isLive && kept.mayReplace(s) {
				what = "delete in favour"
			}
		})
	}
	reply, err := m.DeleteSnapshot(m.t.Context(), req)
	if s.isHead() && api.ReasonOf(err) == api.SandboxHead {
		return
	}
	if err != nil || s.isHead() || reply.Spared != (what == "spare") {
		m.fail("{%v} gave {%v}, %v", req, reply, err)
	}
	if !reply.Spared {
		m.bury(&s.mortal, stay)
	}
	m.did(what, s.Id, req.InFavourOf, stay)
}

func (m *lifeModel) undeleteOne(s *modelSnapshot) {
	must(0, m.undelete(s.Snapshot))
	s.Undeletions++
	m.revive(&s.mortal)
	s.graceUntil = m.after(time.Hour)
	s.rescued = s.box != nil && s.box.stage == isTrashed
	m.did(map[bool]string{false: "undelete", true: "rescue"}[s.rescued], s.Id)
}

func (m *lifeModel) squashOne(s *modelSnapshot) {
	if s.box != nil {
		return
	}
	copied := *s
	copied.Snapshot = must(m.publish(m.nodes[m.random.IntN(len(m.nodes))], "", 0, &api.PublishRequest{CopyOf: s.Id}))
	must(m.DeleteSnapshot(m.t.Context(), &api.DeleteSnapshotRequest{Snapshot: s.Id, ReplacedBy: copied.Id, SameFiles: true, Undeletions: &s.Undeletions}))
	s.stage = isGone
	m.snapshots = append(m.snapshots, &copied)
	m.did("squash", s.Id, copied.Id)
}

func (m *lifeModel) pruneOnce() {
	rule := m.someRule()
	least, most := m.due(rule, true)
	planned := m.prune(&api.PruneRequest{Rule: rule, DryRun: true})[api.PruneDue]
	deleted := m.prune(&api.PruneRequest{Rule: rule})[api.PruneDeleted]
	if !slices.Equal(planned, deleted) || !isSubset(least, deleted) || !isSubset(deleted, most) {
		m.fail("prune {%v} planned %v and deleted %v; want at least %v and at most %v", rule, planned, deleted, least, most)
	}
	m.buryAll(deleted, api.DefaultTrash)
	if len(deleted) > 0 {
		m.did("prune", rule, deleted)
	}
}

func (m *lifeModel) retainOnce() {
	if m.rule == nil || m.random.IntN(4) == 0 {
		m.rule = m.someRule()
	}
	m.setRule(m.rule)
	due, _ := m.due(m.rule, false)
	for _, s := range m.snapshots {
		if !m.spares(s) && m.hasPassed(s.expires) {
			due = append(due, s.Id)
		}
	}
	var planned []string
	for _, s := range must(Plan(m.t.Context(), m, pruneSizes, &api.PlanRetentionRequest{}, m.scope())).Snapshots {
		planned = append(planned, s.Id)
	}
	if !isSubset(due, planned) || !isSubset(planned, due) {
		m.fail("the plan for {%v} has %v, want %v", m.rule, planned, due)
	}
	m.retain(pruneSizes)
	m.buryAll(due, 0)
	if len(due) > 0 {
		m.did("retain", m.rule, due)
	}
}

func (m *lifeModel) tidyOnce() {
	m.tidy()
	for _, box := range m.boxes {
		if box.stage == isLive && m.hasPassed(box.expires) || box.stage == isTrashed && m.hasPassed(box.until) {
			m.buryBox(box, 0)
			m.did("purge", box.id)
		}
	}
	for _, s := range m.snapshots {
		if s.stage == isTrashed && m.hasPassed(s.until) {
			s.stage = isGone
			m.did("empty", s.Id)
		}
	}
}

func (m *lifeModel) step() {
	save := func() { m.withBox(isLive, m.save) }
	deleteOne := func() { m.withSnapshot(isLive, m.deleteOne) }
	steps := []func(){
		m.pushOne, m.createBox, m.pruneOnce, m.retainOnce, m.tidyOnce, save, save, save, save, deleteOne, deleteOne,
		func() { m.withBox(isLive, m.createAgain) },
		func() { m.withBox(isLive, m.deleteBox) },
		func() { m.withBox(isTrashed, m.undeleteBox) },
		func() { m.withSnapshot(isTrashed, m.undeleteOne) },
		func() { m.withSnapshot(isLive, m.squashOne) },
		func() { m.pass(time.Duration(m.random.IntN(60)) * time.Minute) },
	}
	m.pass(time.Second)
	steps[m.random.IntN(len(steps))]()
}

func (m *lifeModel) check() {
	for _, s := range m.snapshots {
		reply, err := m.GetSnapshot(m.t.Context(), &api.GetSnapshotRequest{Snapshot: s.Id, OrTrashed: true})
		found := isLive
		switch {
		case err != nil:
			found = isGone
		case reply.Snapshot.Deleted:
			found = isTrashed
		case (reply.Snapshot.Sandbox != "") != (s.box != nil):
			m.fail("%s has the sandbox %q", s.Id, reply.Snapshot.Sandbox)
		}
		if found != s.stage {
			m.fail("%s is %s, and should be %s", s.Id, found, s.stage)
		}
	}
	m.snapshots = slices.DeleteFunc(m.snapshots, func(s *modelSnapshot) bool { return s.stage == isGone })
}

func TestSnapshotsLastAsLongAsAModelSays(t *testing.T) {
	counts := map[string]int{}
	for seed := range *seeds / 4 {
		m := &lifeModel{testCluster: newTestCluster(t, 2), random: rand.New(rand.NewPCG(seed, 9)), counts: counts}
		m.did("seed", seed)
		for range 200 {
			m.step()
			m.check()
		}
	}
	t.Log(counts)
	for _, rare := range []string{"create again", "rescue", "spare", "delete in favour", "squash", "prune", "retain", "purge", "empty"} {
		if counts[rare] == 0 {
			t.Errorf("no sequence had the step %q", rare)
		}
	}
}
