package retention

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// push publishes a root on shard 0, as a writer that publishes only once.
func (c *testCluster) push() *api.Snapshot {
	c.pass(time.Second)
	return must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{BeganUnixMs: c.now, BeganConfirmed: true}))
}

func (c *testCluster) RefuseHolder(ctx context.Context, req *api.RefuseHolderRequest) (*api.RefuseHolderResponse, error) {
	return c.nodes[req.Shard].RefuseHolder(ctx, req)
}

// fence fences a holder, and ends its holds.
func (c *testCluster) fence(holder, reason string) {
	c.fenceWith(&api.FenceHostRequest{Holder: holder, Reason: reason})
}

func (c *testCluster) fenceWith(req *api.FenceHostRequest) {
	c.pass(time.Second)
	must(c.nodes[0].FenceHost(c.t.Context(), req))
	for _, n := range c.nodes {
		n.do(func(tx *catalog.Tx) { tx.Drain(1000) })
	}
}

// reboot fences a volume's holder as its own agent does after a reboot.
func (c *testCluster) reboot(v *agentVolume) {
	if v.name == "" {
		c.fence(v.holder, "the machine has rebooted, and is now holder "+c.holder)
	} else {
		c.fenceWith(&api.FenceHostRequest{Holder: v.holder, Rebooted: true})
	}
}

// wantLeftBy applies a rule, and wants exactly some snapshots to be left.
func (c *testCluster) wantLeftBy(rule *api.RetentionRule, want ...*api.Snapshot) {
	c.t.Helper()
	c.pass(time.Minute)
	c.setRule(rule)
	c.reportMoves()
	c.retain(DefaultSizes)
	var wantIDs []string
	for _, s := range want {
		wantIDs = append(wantIDs, s.Id)
	}
	slices.Sort(wantIDs)
	if left := slices.Sorted(maps.Keys(c.live())); !slices.Equal(left, wantIDs) {
		c.t.Fatalf("%v are left, want %v", left, wantIDs)
	}
}

// An agentVolume makes the requests of an agent's volume. With no name, they are those of the previous version.
type agentVolume struct {
	*oldAgent
	name        string
	began, step int64
}

// save publishes a checkpoint on the shard of the volume's base.
func (v *agentVolume) save() *api.Snapshot { return v.saveOn(v.c.nodeOf(v.base), false) }

func (v *agentVolume) saveOn(n *testNode, merged bool) *api.Snapshot {
	if v.name == "" {
		return v.checkpoint(n, merged)
	}
	v.step++
	return v.checkpointAs(n, merged, &api.PublishRequest{BeganUnixMs: v.began, BeganConfirmed: true, Writer: v.name, Step: v.step})
}

func (v *agentVolume) close() {
	v.c.pass(time.Second)
	must(v.c.nodeOf(v.baseBy).Release(v.c.t.Context(), &api.ReleaseRequest{Hold: v.baseBy}))
}

// A movedSandbox has a named snapshot to go back to. Host B has opened that, and has confirmed a checkpoint on shard 1.
type movedSandbox struct {
	*testCluster
	previousVersion bool
	first, x        *api.Snapshot
	b               *agentVolume
}

func moveSandbox(t *testing.T, previousVersion bool) *movedSandbox {
	return moveSandboxAmong(t, 2, previousVersion)
}

func moveSandboxAmong(t *testing.T, shards int, previousVersion bool) *movedSandbox {
	s := &movedSandbox{testCluster: newTestCluster(t, shards), previousVersion: previousVersion}
	s.first = s.push()
	must(s.nodes[0].SetName(t.Context(), &api.SetNameRequest{Token: s.token(0), Name: "sandbox:first", Snapshot: s.first.Id}))
	s.b = s.open("b", s.first)
	s.x = s.b.saveOn(s.nodes[1], false)
	return s
}

func (s *movedSandbox) open(host string, from *api.Snapshot) *agentVolume {
	v := &agentVolume{oldAgent: openWithOldAgent(s.testCluster, host, 0, from)}
	v.began = s.now
	if !s.previousVersion {
		v.name = s.token(0)
	}
	return v
}

// wantLast wants a rule that keeps the last n to leave exactly these, beside the snapshot that has a name.
func (s *movedSandbox) wantLast(n int32, want ...*api.Snapshot) {
	s.t.Helper()
	s.wantLeftBy(&api.RetentionRule{KeepLast: n}, append(want, s.first)...)
}

// squash replaces a snapshot by a copy on a shard.
func (s *movedSandbox) squash(original *api.Snapshot, to int) *api.Snapshot {
	copied := must(s.publish(s.nodes[to], "", 0, &api.PublishRequest{CopyOf: original.Id}))
	must(s.nodeOf(original.Id).DeleteSnapshot(s.t.Context(), &api.DeleteSnapshotRequest{Snapshot: original.Id, ReplacedBy: copied.Id}))
	return copied
}

func withBothAgents(t *testing.T, cases map[string]func(s *movedSandbox)) {
	for name, play := range cases {
		t.Run(name, func(t *testing.T) { play(moveSandbox(t, false)) })
		t.Run(name+"WithThePreviousVersion", func(t *testing.T) { play(moveSandbox(t, true)) })
	}
}

// A stale host opens the sandbox again, from the last checkpoint that it knows, while the new host has it
// open. The two writers overlap, so each keeps its own last checkpoints.
func TestAStaleHostThatOpensTheSandboxAgainDisplacesNothing(t *testing.T) {
	squashed := func(to int) func(*movedSandbox) {
		return func(s *movedSandbox) {
			copied := s.squash(s.x, to)
			a := s.open("a", s.first)
			y := a.save()
			s.wantLast(1, copied, y)
			s.b.close()
			s.wantLast(1, copied, y)
			a.close()
			s.wantLast(1, s.open("c", s.first).save())
		}
	}
	withBothAgents(t, map[string]func(*movedSandbox){
		"StaysOpen": func(s *movedSandbox) {
			a := s.open("a", s.first)
			a.save()
			s.wantLast(1, s.x, a.save())
		},
		"ClosesLaterAndIsFencedAfterThat": func(s *movedSandbox) {
			y := s.open("a", s.first).save()
			s.b.close()
			s.wantLast(1, s.x, y)
			s.fence(s.b.holder, "it is retired")
			s.wantLast(1, s.x, y)
		},
		"Reboots": func(s *movedSandbox) {
			a := s.open("a", s.first)
			y := a.save()
			s.reboot(s.b)
			s.wantLast(1, s.x, y)
			a.close()
			s.wantLast(1, s.open("b again", s.x).save())
		},
		"AForkHasPinnedIt": func(s *movedSandbox) {
			s.open("fork", s.x)
			s.open("b", s.x).close()
			s.wantLast(1, s.x, s.open("a", s.first).save())
		},
		"APush": func(s *movedSandbox) { s.wantLast(1, s.x, s.push()) },
		"EachKeepsTwo": func(s *movedSandbox) {
			second, third := s.b.save(), s.b.save()
			a := s.open("a", s.first)
			a.save()
			s.wantLast(2, second, third, a.save(), a.save())
		},
		"OneJobSquashesBoth": func(s *movedSandbox) {
			y := s.open("a", s.first).save()
			s.wantLast(1, s.squash(s.x, 0), s.squash(y, 1))
		},
		"ItsLaterCheckpointsAreDeleted": func(s *movedSandbox) {
			s.remove(s.b.save())
			s.remove(s.b.save())
			s.wantLast(1, s.x, s.open("a", s.first).save())
		},
		"ItsOwnHostHasForkedIt": func(s *movedSandbox) {
			s.open("b", s.x)
			second := s.b.save()
			a := s.open("a", s.first)
			s.wantLast(2, s.x, second, a.save(), a.save())
		},
		"SquashedOnItsShard":       squashed(1),
		"SquashedOntoAnotherShard": squashed(0),
		// Such an agent looks like a new writer if it has lost its hold, or uploads its whole chain again.
		"AnOldAgentBeginsAgainByItself": func(s *movedSandbox) {
			s.pass(time.Second)
			uploaded := must(s.publish(s.nodes[0], "", 0, &api.PublishRequest{}))
			s.wantLast(1, s.x, uploaded)
			a := s.open("a", s.first)
			a.close() // the hold is lost
			s.fence(s.holder, "it is stale")
			s.wantLast(1, s.x, a.checkpoint(s.nodes[0], false))
		},
	})
}

// Whichever way a single sandbox gets from one writer to the next, a rule that keeps the last snapshot ends with one.
func TestASandboxThatChangesWritersEndsWithOneSnapshot(t *testing.T) {
	withBothAgents(t, map[string]func(*movedSandbox){
		"ARollbackOnAnotherHost": func(s *movedSandbox) {
			s.b.close()
			s.wantLast(1, s.open("a", s.first).save())
		},
		"ARollbackWhoseReleaseIsLate": func(s *movedSandbox) {
			y := s.open("b", s.first).save()
			s.b.close()
			s.wantLast(1, y)
		},
		"ARollbackOnAnotherHostWhoseReleaseIsLate": func(s *movedSandbox) {
			a := s.open("a", s.first)
			s.b.close()
			y := a.save()
			s.wantLast(1, s.x, y) // the writers may have overlapped
			a.close()
			s.wantLast(1, s.open("a", y).save())
		},
		"ADeadHostIsFencedLater": func(s *movedSandbox) {
			y := s.open("a", s.first).save()
			s.wantLast(1, s.x, y)
			s.fence(s.b.holder, "it is dead")
			s.wantLast(1, y)
		},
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
	})
}

// An open writer keeps a snapshot only from being displaced. Its age counts from its publish all the same.
func TestAnOpenWriterChangesNoAge(t *testing.T) {
	s := moveSandbox(t, false)
	s.pass(2 * time.Hour)
	s.wantLeftBy(&api.RetentionRule{OlderThanMs: time.Hour.Milliseconds()}, s.first)
}

// One node's clock is wrong when a volume is closed. If it is slow, a writer that overlapped
// must still displace nothing. If it is fast, the checkpoint must not stay for as long as it is fast.
func TestOneWrongClockDoesNotDecideWhenAWriterClosed(t *testing.T) {
	const year = 365 * 24 * 3_600_000
	for _, skew := range []int64{-year, -60_000, year} {
		s := moveSandbox(t, false)
		y := s.open("a", s.first).save()
		s.nodes[1].skew = skew
		s.b.close()
		s.nodes[1].skew = 0
		s.wantLast(1, s.x, y)
		s.pass(window)
		s.wantLast(1, s.open("a", y).save())
	}
}

// The node has been slow for as long as it has led, so no caller has ever agreed with it.
func TestANodeThatHasAlwaysBeenSlowDoesNotDecideWhenAWriterClosed(t *testing.T) {
	s := moveSandbox(t, false)
	s.nodes[1].skew = -10 * 60_000
	s.now += 5000 // the horizon does not advance without a leader
	s.nodes[1].begin()
	y := s.open("a", s.first).save()
	s.b.close()
	s.wantLast(1, s.x, y)
	s.pass(window)
	s.wantLast(1, s.open("a", y).save())
}

// Nothing stays of a writer once its snapshots and its holds are gone, in whichever order they go.
func TestAWriterLeavesNoRows(t *testing.T) {
	for _, order := range []string{"close, delete", "delete, close", "delete, fence"} {
		s := moveSandbox(t, false)
		last := s.squash(s.b.save(), 0)
		for step := range strings.SplitSeq(order, ", ") {
			switch step {
			case "close":
				s.b.close()
			case "fence":
				s.fence(s.b.holder, "it is dead")
			default:
				for _, id := range []string{s.x.Id, last.Id} {
					must(s.nodeOf(id).DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: id}))
				}
			}
		}
		s.wantNoWriters("after " + order)
	}
}

// The new host has closed the sandbox before the stale one opens it, or is fenced afterwards, or closes it before the upgrade. The requests
// or the rows are then those of a rollback, or of a resume after the new host's death, and there its checkpoint must go.
func TestAStaleHostDisplacesNothingOfAWriterThatHasEnded(t *testing.T) {
	bug := knownbug.Open(t, "stale-host-opens-again")
	for _, end := range []string{"closed", "fenced", "closed under an earlier version"} {
		s := moveSandbox(t, false)
		if end == "closed" {
			s.b.close()
		}
		s.open("a", s.first).save()
		if end == "fenced" {
			s.fence(s.b.holder, "it is dead")
		}
		if end == "closed under an earlier version" {
			s.b.close()
			s.reportMoves()
			s.rewriteIn(9)
		}
		if !s.keepsLast(s.x) {
			bug.Errorf("the rule deleted the checkpoint of the new host, which was %s", end)
		}
	}
}

// A volume's chain moves to another shard, and the one that it has left takes it for closed. Its checkpoint
// there is still one of its last two, whichever shard is listed first, and also while the new one is down.
func TestAnOpenWriterKeepsItsCheckpointsOnTheShardThatItHasLeft(t *testing.T) {
	for to := range 2 {
		s := moveSandbox(t, false)
		from := s.nodes[1-to]
		before := s.b.saveOn(from, true)
		last := s.b.saveOn(s.nodes[to], true)
		a := s.open("a", s.first)
		stale := []*api.Snapshot{a.saveOn(from, true), a.saveOn(from, false)}
		s.pass(time.Minute)
		s.setRule(&api.RetentionRule{KeepLast: 2})
		s.around = func(n *testNode, name string, call func() error) error {
			if n != from && name == "ListShardSnapshots" {
				return errDown
			}
			return call()
		}
		_ = Apply(t.Context(), s, DefaultSizes, "default", s.now) // it reports the shard
		s.around = nil
		must(0, Apply(t.Context(), s, Sizes{Page: 1, Batch: 1, Memory: DefaultSizes.Memory}, "default", s.now))
		s.wantLast(2, append(stale, before, last)...)

		a.close()
		resumed := s.open("c", last)
		s.wantLast(2, resumed.save(), resumed.save())
	}
}

// Two volumes are open at once on one host. They overlap, so each keeps its own last checkpoint.
func TestTwoOpenVolumesOfOneHostEachKeepTheirLastCheckpoint(t *testing.T) {
	s := moveSandbox(t, false)
	s.wantLast(1, s.x, s.open("b", s.first).save())
}

// A shard that learns of a fence in a recovery does not know whether it was only a reboot, so it keeps the checkpoint.
func TestARecalledFenceDisplacesNothing(t *testing.T) {
	for n := range 2 {
		s := moveSandbox(t, false)
		x := s.b.saveOn(s.nodes[n], true)
		a := s.open("a", s.first)
		y := a.save()
		s.pass(time.Second)
		s.nodes[n].do(func(tx *catalog.Tx) {
			recovery.RecallFence(tx, must(ids.ParseHolder(s.b.holder)).Number)
			tx.Drain(1000)
		})
		s.wantLast(1, x, y)
		a.close()
		s.wantLast(1, s.open("c", s.first).save())
	}
}

// What an operator writes about a fence does not make it a reboot.
func TestAFenceIsNoRebootForItsReason(t *testing.T) {
	s := moveSandbox(t, false)
	y := s.open("a", s.first).save()
	s.fence(s.b.holder, "the machine has rebooted in a loop since Monday")
	s.wantLast(1, y)
}

// A node of the previous version delivers a fence without saying what it is for. It may be for a reboot.
func TestAFenceOfAnUnknownKindDisplacesNothing(t *testing.T) {
	s := moveSandbox(t, false)
	y := s.open("a", s.first).save()
	s.pass(time.Second)
	must(s.RefuseHolder(t.Context(), &api.RefuseHolderRequest{Shard: 1, Holder: must(ids.ParseHolder(s.b.holder)).Number}))
	s.nodes[1].do(func(tx *catalog.Tx) { tx.Drain(1000) })
	s.wantLast(1, s.x, y)
}

// An interruptedReader runs a function before the first read of a key.
type interruptedReader struct {
	engine.Reader
	key       schema.Key
	interrupt func()
}

func (r *interruptedReader) Get(key []byte) ([]byte, bool, error) {
	if interrupt := r.interrupt; interrupt != nil && slices.Equal(key, r.key) {
		r.interrupt = nil
		interrupt()
	}
	return r.Reader.Get(key)
}

// An interruptedNode is a node whose reads outside decisions are interrupted.
type interruptedNode struct {
	*testNode
	reader *interruptedReader
}

func (n interruptedNode) Committed() catalog.Committed {
	view := n.testNode.Committed()
	view.Reader = n.reader
	return view
}

// A volume is closed just when a listing has read its row, and is about to read its hold. That must not look like a fence.
func TestAWriterThatClosesDuringAListingKeepsItsCheckpoint(t *testing.T) {
	s := moveSandbox(t, false)
	y := s.open("a", s.first).save()
	n := s.nodes[1]
	reader := &interruptedReader{Reader: n.Committed().Reader, key: schema.HoldKey(must(ids.ParseHold(s.b.baseBy))), interrupt: s.b.close}
	n.Arbiter = interruptedNode{n, reader}
	s.wantLast(1, s.x, y)
	if reader.interrupt != nil {
		t.Error("nothing has read the hold")
	}
}

// moveSandboxBeforeUpgrade is moveSandbox, with the checkpoint and its hold in the rows of format 8.
func moveSandboxBeforeUpgrade(t *testing.T) *movedSandbox {
	s := moveSandbox(t, true)
	s.b.close()
	s.b = s.open("b", s.x)
	s.x = s.b.checkpointAs(s.nodes[1], false, &api.PublishRequest{BeganUnixMs: s.b.began})
	s.nodes[1].do(func(tx *catalog.Tx) {
		snapshot := must(tx.Snapshot(must(ids.ParseSnapshot(s.x.Id))))
		snapshot.Origin = schema.Origin{}
		tx.PutRow(schema.SnapshotKey(snapshot.ID.Serial), &snapshot)
		hold := schema.Hold{ID: must(ids.ParseHold(s.b.baseBy))}
		tx.Get(schema.HoldKey(hold.ID), &hold)
		hold.HasHome = false
		tx.PutRow(schema.HoldKey(hold.ID), &hold)
	})
	return s
}

// A volume has not made a checkpoint since the nodes were upgraded, so its last one names no writer. It is open all the same.
func TestAVolumeFromBeforeTheUpgradeKeepsItsCheckpoint(t *testing.T) {
	for _, end := range []string{"closes", "is fenced"} {
		s := moveSandboxBeforeUpgrade(t)
		b, x, n := s.b, s.x, s.nodes[1]
		a := s.open("a", s.first)
		y := a.saveOn(s.nodes[0], false)
		s.wantLast(1, x, y)
		if end == "closes" {
			b.close()
			s.wantLast(1, x, y)
			a.close()
			y = s.open("c", s.first).saveOn(s.nodes[0], false)
		} else {
			s.fence(b.holder, "it is dead")
		}
		s.wantLast(1, y)
		if writers := schema.WriterKey(0)[:1]; len(n.Committed().Keys(writers, writers.End(), 1)) > 0 {
			t.Errorf("after the volume %s, a writer's row is left", end)
		}
	}
}

// Such a checkpoint is squashed while its volume is open. The copy must stay in its place.
func TestACopyOfACheckpointFromBeforeTheUpgradeIsKeptToo(t *testing.T) {
	s := moveSandboxBeforeUpgrade(t)
	copied := s.squash(s.x, 0)
	s.open("a", s.first).save()
	if !s.keepsLast(copied) {
		t.Fatal("the rule deleted the copy of the new host's checkpoint")
	}
}
