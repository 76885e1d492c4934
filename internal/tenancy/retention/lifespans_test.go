package retention

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

const day = 24 * time.Hour

func (c *testCluster) create(name string, ttl time.Duration) (*api.Sandbox, error) {
	create := &api.CreateSandboxRequest{Token: c.token(0), Name: "default/" + name, TtlMs: ttl.Milliseconds()}
	anchors := must(c.CountAnchors(c.t.Context(), nil)).Shards
	anchor := must(ids.ParseSandboxName(create.Name)).Anchor(int(anchors))
	reply, err := c.PlaceSandbox(c.t.Context(), &api.PlaceSandboxRequest{Shard: uint32(anchor), Request: create, Anchors: anchors})
	return reply.GetSandbox(), err
}

func (c *testCluster) sandbox(id string) *api.Sandbox {
	return must(c.nodeOf(id).GetSandbox(c.t.Context(), &api.GetSandboxRequest{Sandbox: id})).Sandbox
}

// pushTo adds a checkpoint to a sandbox that has no writer.
func (c *testCluster) pushTo(box string, ttl time.Duration) *api.Snapshot {
	c.pass(time.Second)
	return must(c.publish(c.nodeOf(box), "", 0, &api.PublishRequest{
		BeganUnixMs: c.now, BeganConfirmed: true, TtlMs: ttl.Milliseconds(),
		Checkpoint: &api.SandboxCheckpoint{Sandbox: box, ExpectedSequence: c.sandbox(box).Sequence},
	}))
}

func (c *testCluster) deleteSandbox(id string, stay time.Duration) {
	box := c.sandbox(id)
	must(c.nodeOf(id).DeleteSandbox(c.t.Context(), &api.DeleteSandboxRequest{
		Token: c.token(0), Sandbox: id, ExpectedGeneration: box.Generation, ExpectedSequence: box.Sequence, TrashForMs: stay.Milliseconds(),
		Undeletions: box.Undeletions,
	}))
}

func (c *testCluster) undeleteSandbox(id string) {
	req := &api.UndeleteSandboxRequest{Token: c.token(0), Sandbox: id, ExpectedGeneration: c.sandbox(id).Generation}
	must(c.nodeOf(id).UndeleteSandbox(c.t.Context(), req))
}

func (c *testCluster) trash(s *api.Snapshot, stay time.Duration) {
	must(c.DeleteSnapshot(c.t.Context(), &api.DeleteSnapshotRequest{Snapshot: s.Id, TrashForMs: stay.Milliseconds()}))
}

func (c *testCluster) undelete(s *api.Snapshot) error {
	_, err := c.nodeOf(s.Id).UndeleteSnapshot(c.t.Context(), &api.UndeleteSnapshotRequest{Snapshot: s.Id, Undeletions: s.Undeletions})
	return err
}

// tidy does the shards' background work on sandboxes, the trash and tombstones.
func (c *testCluster) tidy() {
	const all = 1000
	for _, n := range c.nodes {
		for _, due := range sandbox.ListDue(n.Committed().View, sandbox.Due{}, c.now, all) {
			for more := true; more; {
				n.do(func(tx *catalog.Tx) { more = must(sandbox.Tidy(tx, due.Serial, c.now)) })
			}
		}
		n.do(func(tx *catalog.Tx) {
			for _, serial := range catalog.DueTrash(&tx.View, c.now, all) {
				tx.DropTrashed(serial)
			}
			expiry.ForgetTombstones(tx, all, 0)
		})
	}
}

func TestARepeatedCreationMakesTheSandboxLastAsAsked(t *testing.T) {
	for _, ttl := range []time.Duration{time.Hour, 7 * day} {
		c := newTestCluster(t, 1)
		first := must(c.create("box", time.Hour))
		c.pass(59 * time.Minute)
		must(c.create("box", ttl))
		must(c.create("box", time.Second))
		late := &api.SetSandboxExpiryRequest{Token: c.token(0), Sandbox: first.Id, ExpectedExpiryVersion: first.ExpiryVersion, TtlMs: 1}
		if _, err := c.nodes[0].SetSandboxExpiry(t.Context(), late); err == nil {
			t.Error("a request from before the creation has shortened the life")
		}
		saved := c.pushTo(first.Id, 0)
		c.pass(ttl - time.Minute)
		c.tidy()
		c.wantLeft(saved)
		c.pass(time.Minute)
		c.tidy()
		c.wantLeft()
	}
}

func TestAnUndeletedCheckpointDisplacesNothingOutsideItsSandbox(t *testing.T) {
	for _, sandboxIs := range []string{"UndeletedLater", "PurgedLater", "PurgedBefore"} {
		t.Run(sandboxIs, func(t *testing.T) {
			c := newTestCluster(t, 1)
			only := c.push()
			box := must(c.create("box", 0)).Id
			first, head := c.pushTo(box, 0), c.pushTo(box, 0)
			c.trash(first, 7*day)
			c.deleteSandbox(box, time.Hour)
			if sandboxIs == "PurgedBefore" {
				c.pass(day)
				c.tidy()
			}
			must(0, c.undelete(first))
			rule := &api.RetentionRule{KeepLast: 1}
			if sandboxIs == "UndeletedLater" {
				c.undeleteSandbox(box)
				c.wantLeftBy(rule, only, first, head)
				if c.live()[first.Id].Checkpoint.Sequence != 1 {
					t.Error("the checkpoint has left its sandbox")
				}
				return
			}
			c.pass(day)
			c.tidy()
			c.wantLeftBy(rule, only, first)
			c.wantLeftBy(rule, c.push(), first)
		})
	}
}

func TestANamedCheckpointThatOutlivesItsSandboxDisplacesNothing(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	only := c.push()
	box := must(c.create("box", 0)).Id
	named := c.pushTo(box, 0)
	must(n.SetName(t.Context(), &api.SetNameRequest{Token: c.token(0), Name: "app:1", Snapshot: named.Id}))
	c.deleteSandbox(box, 0)
	must(n.Jobs().SetExpiry(t.Context(), &api.SetExpiryRequest{Token: n.begun(c.token(0)), Snapshot: named.Id}))
	c.wantLeftBy(&api.RetentionRule{KeepLast: 1}, only, named)
}

func TestNothingGoesInFavourOfACheckpointWhoseSandboxGoesFirst(t *testing.T) {
	c := newTestCluster(t, 2)
	isSpared := func(doomed, kept *api.Snapshot) bool {
		return must(c.DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: doomed.Id, InFavourOf: []string{kept.Id}})).Spared
	}
	lasting := c.push()
	expiring, trashed := must(c.create("expiring", day)), must(c.create("trashed", 0))
	earlier, later, inTrash := c.pushTo(expiring.Id, 0), c.pushTo(expiring.Id, 0), c.pushTo(trashed.Id, 0)
	c.deleteSandbox(trashed.Id, day)
	if !isSpared(lasting, later) || !isSpared(lasting, inTrash) {
		t.Error("a lasting snapshot was deleted")
	}
	if isSpared(earlier, later) {
		t.Error("the checkpoints of one sandbox do not displace each other")
	}
	checked := must(c.GetSnapshot(t.Context(), &api.GetSnapshotRequest{Snapshot: later.Id, OnlyIfIntact: true})).Snapshot
	if checked.SandboxExpiresUnixMs != expiring.ExpiresUnixMs {
		t.Errorf("the check does not show the sandbox's expiry: %v", checked)
	}
	if _, err := c.GetSnapshot(t.Context(), &api.GetSnapshotRequest{Snapshot: inTrash.Id, OnlyIfIntact: true}); api.ReasonOf(err) != api.SnapshotDeleted {
		t.Errorf("the check of a deleted sandbox's checkpoint gave %v", err)
	}
}

func TestASandboxComesBackWithAllItsCheckpoints(t *testing.T) {
	c := newTestCluster(t, 1)
	box := must(c.create("box", 0)).Id
	all := []*api.Snapshot{c.pushTo(box, 0), c.pushTo(box, time.Hour), c.pushTo(box, 0)}
	c.deleteSandbox(box, 7*day)
	rule := &api.RetentionRule{OlderThanMs: 1000}
	wantAll := func() {
		t.Helper()
		c.prune(&api.PruneRequest{Rule: rule})
		must(c.DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: all[0].Id, Pruning: true}))
		c.wantLeftBy(rule, all...)
	}
	c.pass(day)
	wantAll()
	c.undeleteSandbox(box)
	c.pass(50 * time.Minute)
	wantAll()
	c.pass(10 * time.Minute)
	c.wantLeftBy(rule, all[2])
}

// The answer must never be that somebody else has deleted the original, for the squash would then delete its copy.
func TestTheLateRepeatOfASquashKeepsItsCopy(t *testing.T) {
	for _, format := range []int{11, 12} {
		c := newTestCluster(t, 1)
		original := c.push()
		copied := must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{CopyOf: original.Id}))
		req := &api.DeleteSnapshotRequest{Snapshot: original.Id, ReplacedBy: copied.Id, TrashForMs: (7 * day).Milliseconds()}
		if format == 11 { // Its row in the trash was that of a plain deletion.
			c.trash(original, 7*day)
		}
		must(c.DeleteSnapshot(t.Context(), req))
		c.pass(day)
		c.tidy()
		reply := must(c.DeleteSnapshot(t.Context(), req))
		if reply.Unknown != (format == 11) || (reply.ReplacedBy == copied.Id) != (format == 12) {
			t.Errorf("with a row of format %d, the repeat got {%v}", format, reply)
		}
		must(0, c.undelete(original))
		if again := must(c.DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: original.Id, Undeletions: new(uint64(1))})); again.ReplacedBy != "" {
			t.Errorf("a plain deletion after an undeletion got {%v}", again)
		}
	}
}

func TestAPauseDoesNotUseUpANewRulesTrial(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	last := c.push()
	setRule := func() {
		must(n.Jobs().SetRetention(t.Context(), &api.SetRetentionRequest{Token: n.begun(c.token(0)), Rule: &api.RetentionRule{KeepLast: 1}}))
		n.report()
	}
	deletesToTrash := func() bool {
		older := last
		last = c.push()
		c.retain(DefaultSizes)
		c.wantLeft(last)
		return c.isInTrash(older)
	}
	pause := func() {
		n.do(func(tx *catalog.Tx) { recovery.PauseForOperator(tx, "maintenance") })
		c.pass(time.Hour)
		n.do(recovery.Resume)
	}
	setRule()
	for _, when := range []string{"before", "just after"} {
		pause()
		if !deletesToTrash() {
			t.Errorf("a pause %s the rule's first deletion has used up its trial", when)
		}
	}
	for range 30 {
		c.pass(time.Minute)
		deletesToTrash()
	}
	pause()
	if deletesToTrash() {
		t.Error("an old rule is on trial again")
	}
	setRule()
	if !deletesToTrash() {
		t.Error("the next rule has no trial")
	}
}

func TestABranchThatSavesWithExpiriesIsNotAbandoned(t *testing.T) {
	for _, reopens := range []int{0, 12} { // A snapshot has the marks of only eight writers.
		c := newTestCluster(t, 1)
		base := c.push()
		vm := c.openWith(sendsMarks, "a", 0, base)
		lasting := vm.save()
		experiment := c.openWith(sendsMarks, "b", 0, base).save()
		want := []*api.Snapshot{base, lasting}
		saveExpiring := func() *api.Snapshot {
			vm.ttl = 30 * day
			s := vm.save()
			want = append(want, s)
			return s
		}
		for range reopens {
			vm = c.openWith(sendsMarks, "a", 0, saveExpiring())
		}
		c.pass(8 * day)
		saveExpiring()
		rule := &api.RetentionRule{KeepLast: 100, AbandonedAfterMs: (7 * day).Milliseconds()}
		c.prune(&api.PruneRequest{Rule: rule})
		c.wantLeftBy(rule, append(want, experiment)...)
		newest := c.openWith(sendsMarks, "b", 0, base).save()
		c.wantLeftBy(rule, append(want, newest)...)
	}
}

func TestARuleKeepsAsManyGoodSnapshotsAsItSays(t *testing.T) {
	c := newTestCluster(t, 1)
	bucket := &readStore{}
	c.nodes[0].Store = bucket
	all := []*api.Snapshot{c.push(), c.push(), c.push(), c.push()}
	c.wantLeftBy(&api.RetentionRule{KeepLast: 3}, all[1:]...)
	bucket.damaged = all[3].Head
	all = append(all, c.push())
	if err := c.worker(c.nodes[0], DefaultSizes).ApplyRules(t.Context()); err == nil {
		t.Error("the pass did not report the damage")
	}
	c.wantLeft(all[1:]...)
}

func TestDryRunsLeaveOutWhatWasJustUndeleted(t *testing.T) {
	c := newTestCluster(t, 1)
	older, _ := c.push(), c.push()
	c.trash(older, day)
	must(0, c.undelete(older))
	rule := &api.RetentionRule{KeepLast: 1}
	for want := range 2 {
		pruned := c.prune(&api.PruneRequest{Rule: rule, DryRun: true})[api.PruneDue]
		planned := must(Plan(t.Context(), c, DefaultSizes, &api.PlanRetentionRequest{Rule: rule}, c.scope())).Snapshots
		if len(pruned) != want || len(planned) != want {
			t.Errorf("after %d hours, prune would delete %v, and the rule %v", want, pruned, planned)
		}
		c.pass(time.Hour)
	}
}

func TestASnapshotThatLacksALayerIsNotUndeleted(t *testing.T) {
	c := newTestCluster(t, 1)
	s := c.push()
	c.trash(s, day)
	head := must(ids.ParseLayer(s.Head))
	c.nodes[0].do(func(tx *catalog.Tx) { recovery.NoteMissingAtSalvage(tx, head, schema.Finding{}) })
	if err := c.undelete(s); err == nil || !c.isInTrash(s) {
		t.Errorf("the undeletion gave %v", err)
	}
	c.nodes[0].do(func(tx *catalog.Tx) { tx.UnmarkMissing(head) })
	must(0, c.undelete(s))
}
