package retention

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// rewriteIn leaves the rows as nodes of format 8 or 9 would have written them.
func (s *movedSandbox) rewriteIn(format int) {
	for _, n := range s.nodes {
		snapshots, _ := names.FindSnapshots(n.Committed().View, names.Query{Namespace: tenants.DefaultNamespace, Limit: 1000})
		n.do(func(tx *catalog.Tx) {
			for _, table := range []schema.Key{schema.WriterKey(0)[:1], schema.WritersHoldKey(0)[:1], schema.LastCloseKey(0)[:1]} {
				for _, key := range tx.Keys(table, table.End(), 1000) {
					tx.DeleteRow(key)
				}
			}
			for _, snapshot := range snapshots {
				tx.PutKey(schema.HeadKey(snapshot.Head.Serial, snapshot.ID.Serial))
				if format == 8 {
					snapshot.Origin = schema.Origin{}
					tx.PutRow(schema.SnapshotKey(snapshot.ID.Serial), &snapshot)
				}
			}
			for _, hold := range tx.Holds(must(ids.ParseHolder(s.b.holder)).Number, 0, 1000) {
				hold.HasHome = format > 8
				tx.PutRow(schema.HoldKey(hold.ID), &hold)
			}
		})
	}
}

// A volume has made no checkpoint since the nodes were upgraded, so no shard has a row for it. It keeps
// its last checkpoints from a stale host all the same, or their copies, and they go once it has ended.
func TestAVolumeOfAnEarlierFormatKeepsItsLastCheckpoints(t *testing.T) {
	const notSquashed = -1
	for _, format := range []int{8, 9} {
		for _, squashTo := range []int{notSquashed, 0, 1} {
			t.Run(fmt.Sprintf("Format%dSquashedTo%d", format, squashTo), func(t *testing.T) {
				s := moveSandbox(t, format == 8)
				last := s.b.save()
				s.rewriteIn(format)
				if squashTo != notSquashed {
					last = s.squash(last, squashTo)
				}
				a := s.open("a", s.first)
				kept := []*api.Snapshot{s.x, last, a.save(), a.save()}
				s.wantLast(2, kept...)
				s.b.close()
				s.wantLast(2, kept...)
				a.close()
				c := s.open("c", s.first)
				last = c.save()
				s.wantLast(1, last)
				c.close()
				s.remove(last)
				s.wantNoWriters("at the end")
			})
		}
	}
}

// Only its last checkpoint shows that such a volume is open. The one before must stay while the last one's shard is down.
func TestAVolumeOfAnEarlierFormatKeepsItsCheckpointsWhileAShardIsDown(t *testing.T) {
	for _, format := range []int{8, 9} {
		s := moveSandbox(t, format == 8)
		last := s.b.saveOn(s.nodes[0], true)
		s.rewriteIn(format)
		a := s.open("a", s.first)
		kept := []*api.Snapshot{s.x, last, a.saveOn(s.nodes[1], true), a.save()}
		s.pass(time.Minute)
		s.setRule(&api.RetentionRule{KeepLast: 2})
		s.around = func(n *testNode, name string, call func() error) error {
			if n.ID == 0 && name == "ListShardSnapshots" {
				return errDown
			}
			return call()
		}
		_ = Apply(t.Context(), s, DefaultSizes, "default", s.now) // it reports the shard
		s.around = nil
		s.wantLast(2, kept...)
	}
}

// Such a volume goes on, or is resumed elsewhere, or its host is fenced. The sandbox ends with one snapshot.
func TestASandboxOfAnEarlierFormatEndsWithOneSnapshot(t *testing.T) {
	for name, goOn := range map[string]func(s *movedSandbox, last *api.Snapshot) *api.Snapshot{
		"GoesOn":    func(s *movedSandbox, _ *api.Snapshot) *api.Snapshot { return s.b.save() },
		"IsResumed": func(s *movedSandbox, last *api.Snapshot) *api.Snapshot { return s.open("a", last).save() },
		"IsFenced": func(s *movedSandbox, _ *api.Snapshot) *api.Snapshot {
			y := s.open("a", s.first).save()
			s.fence(s.b.holder, "it is dead")
			return y
		},
	} {
		for _, format := range []int{8, 9} {
			t.Run(fmt.Sprint(name, "AfterFormat", format), func(t *testing.T) {
				s := moveSandbox(t, format == 8)
				last := s.b.save()
				s.rewriteIn(format)
				if format == 8 { // the agent is upgraded too, and adopts the volume
					s.b.name = "adopted"
					s.b.began = s.now
				}
				s.wantLast(1, goOn(s, last))
			})
		}
	}
}

// A checkpoint was squashed before the upgrade, so it does not say whether its volume is open. The copy stays for a while, even if that is closed.
func TestACopyFromBeforeTheUpgradeIsKeptForAWhile(t *testing.T) {
	for _, format := range []int{8, 9} {
		s := moveSandbox(t, format == 8)
		s.pass(window)
		copied := s.squash(s.x, 0)
		s.fence(s.holder, "its squash is done")
		s.b.close()
		s.reportMoves()
		s.rewriteIn(format)
		y := s.open("a", s.first).save()
		s.wantLast(1, copied, y)
		s.pass(upgradeGrace + window)
		s.wantLast(1, y)
	}
}

// previousNodes answers as nodes of the previous version do, which know nothing about writers' endings.
type previousNodes struct{ *testCluster }

func (p previousNodes) LookUpAge(ctx context.Context, req *api.LookUpAgeRequest) (*api.Snapshot, error) {
	reply, err := p.testCluster.LookUpAge(ctx, req)
	if err == nil {
		reply.WriterOpen, reply.WriterClosedUnixMs = false, 0
		reply.WriterHolder, reply.WriterBase, reply.WriterHead = "", "", ""
	}
	return reply, err
}

// The same goes for a copy that was made during the upgrade, from a shard whose turn had not come.
func TestACopyFromAShardOfThePreviousVersionIsKeptForAWhile(t *testing.T) {
	for _, format := range []int{8, 9} {
		s := moveSandbox(t, format == 8)
		s.rewriteIn(format)
		s.pass(window)
		s.nodes[0].Peers = previousNodes{s.testCluster}
		copied := s.squash(s.x, 0)
		s.nodes[0].Peers = s.testCluster
		s.fence(s.holder, "its squash is done")
		y := s.open("a", s.first).save()
		s.wantLast(1, copied, y)
		s.fence(s.b.holder, "it is dead")
		s.pass(upgradeGrace + window)
		s.wantLast(1, y)
	}
}

// releaseUploadOf ends the hold under which a squash has uploaded a copy.
func (c *testCluster) releaseUploadOf(copied *api.Snapshot) {
	hold, _ := policy.UploadHold(c.nodeOf(copied.Id).Committed().View, must(ids.ParseHolder(c.holder)).Number, must(ids.ParseLayer(copied.Head)))
	c.release(hold.ID.String())
}

// The squash's release of the copy says nothing about the volume.
func TestASquashDuringTheUpgradeClosesNoVolume(t *testing.T) {
	for _, format := range []int{8, 9} {
		s := moveSandbox(t, format == 8)
		s.rewriteIn(format)
		s.pass(time.Minute)
		s.nodes[0].Peers = previousNodes{s.testCluster}
		copied := s.squash(s.x, 0)
		s.nodes[0].Peers = s.testCluster
		s.releaseUploadOf(copied)
		s.wantLast(1, copied, s.open("a", s.first).save())
	}
}

// The volume is still open when that while is over. The copy's date leads to its hold.
func TestACopyFromBeforeTheUpgradeIsKeptWhileItsVolumeIsOpen(t *testing.T) {
	squashLongAgo := func(s *movedSandbox) {
		s.pass(time.Minute)
		s.x = s.squash(s.x, 0)
		s.releaseUploadOf(s.x)
		s.rewriteIn(s.formerFormat())
		s.pass(upgradeGrace + window)
	}
	withBothAgents(t, map[string]func(*movedSandbox){
		"StaysOpen": func(s *movedSandbox) { squashLongAgo(s); s.wantKeptUntilOpenedAgain() },
		"GoesOnAfterAPass": func(s *movedSandbox) {
			squashLongAgo(s)
			s.listWriters()
			s.remove(s.b.save())
			s.wantKeptUntilOpenedAgain()
		},
		"ClosesBeforeAPass": func(s *movedSandbox) { squashLongAgo(s); s.wantKeptAfterALateEnd((*agentVolume).close) },
		"IsFenced": func(s *movedSandbox) {
			squashLongAgo(s)
			y := s.open("a", s.first).save()
			s.wantLast(1, s.x, y)
			s.fence(s.b.holder, "it is dead")
			s.wantLast(1, y)
		},
	})
}

// listWriters lists every shard as a pass does.
func (c *testCluster) listWriters() {
	for _, n := range c.nodes {
		must(c.ListShardSnapshots(c.t.Context(), &api.ListShardSnapshotsRequest{Shard: uint32(n.ID), Request: &api.ListSnapshotsRequest{KnowsWriters: true}}))
	}
}

// A volume had released a checkpoint's hold before the upgrade, and its later ones are deleted or outside the rule.
func TestAnEarlierCheckpointFromBeforeTheUpgradeIsKeptWhileItsVolumeIsOpen(t *testing.T) {
	cases := map[string]func(*movedSandbox){}
	for name, play := range map[string]func(s *movedSandbox, next *api.Snapshot, upgrade func()){
		"TheNextIsDeletedBefore": func(s *movedSandbox, next *api.Snapshot, upgrade func()) { s.remove(next); upgrade() },
		"TheNextIsDeletedAfter":  func(s *movedSandbox, next *api.Snapshot, upgrade func()) { upgrade(); s.remove(next) },
		"TheNextIsDeletedAfterAPass": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			upgrade()
			s.listWriters()
			s.remove(next)
		},
		"ItGoesOnBeforeAPass": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			s.remove(next)
			upgrade()
			s.remove(s.b.saveOn(s.nodes[2], true))
		},
		"ItGoesOnAfterAPass": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			s.remove(next)
			upgrade()
			s.listWriters()
			s.remove(s.b.save())
			s.remove(s.b.saveOn(s.nodes[2], true))
			s.remove(s.b.saveOn(s.nodes[1], false))
		},
		"ItsHoldIsReplaced": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			s.remove(next)
			s.b.replaceHold()
			upgrade()
			s.listWriters()
			s.b.replaceHold()
		},
		"ItIsSquashed": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			s.remove(next)
			upgrade()
			s.x = s.squash(s.x, 2)
		},
		"ItIsSquashedAndGoesOn": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			s.remove(next)
			upgrade()
			s.x = s.squash(s.x, 2)
			s.remove(s.b.save())
		},
		"ItsHostHasManyLikeIt": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			s.remove(next)
			var others []*agentVolume
			for range 70 {
				others = append(others, s.open("b", s.first))
				s.remove(others[len(others)-1].saveOn(s.nodes[2], true))
			}
			upgrade()
			s.listWriters()
			for _, other := range others {
				other.close()
			}
		},
		"ItsShardIsCutOffAtFirst": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			s.remove(next)
			upgrade()
			s.nodes[1].Peers = cutOff{s.testCluster}
			stale := s.open("stale", s.first)
			y := stale.save()
			s.wantLast(1, s.x, y)
			stale.close()
			s.nodes[1].Peers = s.testCluster
		},
	} {
		for shard := range 2 {
			cases[fmt.Sprint(name, "OnShard", shard)] = func(s *movedSandbox) {
				play(s, s.b.saveOn(s.nodes[shard], true), func() { s.reportMoves(); s.rewriteIn(s.formerFormat()) })
				s.wantKeptUntilOpenedAgain()
			}
		}
	}
	for name, play := range cases {
		t.Run(name+"InFormat8", func(t *testing.T) { play(moveSandboxAmong(t, 3, true)) })
		t.Run(name+"InFormat9", func(t *testing.T) { play(moveSandboxAmong(t, 3, false)) })
	}
}

// The volume's next checkpoint has other labels, so it is the chain that leads to it, if the writer has no name.
func TestAnEarlierCheckpointFromBeforeTheUpgradeIsKeptIfItsNextHasOtherLabels(t *testing.T) {
	s := moveSandbox(t, true)
	next := s.b.checkpointAs(s.nodes[0], false, &api.PublishRequest{Namespace: "debugging"})
	s.reportMoves()
	s.rewriteIn(8)
	y := s.open("a", s.first).save()
	s.keepsLast(y)
	if _, kept := s.live()[s.x.Id]; !kept {
		t.Fatalf("the rule deleted the checkpoint before %s", next.Id)
	}
}

// Such a checkpoint goes if its volume was closed, whatever else its host runs, and once the host is fenced.
func TestAnEarlierCheckpointFromBeforeTheUpgradeIsNotKeptForEver(t *testing.T) {
	withBothAgents(t, map[string]func(*movedSandbox){
		"ItsHostRunsAnotherSandbox": func(s *movedSandbox) {
			s.b.close()
			s.open("b", s.first).checkpointAs(s.nodes[0], false, &api.PublishRequest{Namespace: "other"})
			s.reportMoves()
			s.rewriteIn(s.formerFormat())
			s.open("a", s.first).save()
			if s.keepsLast(s.x) {
				s.t.Fatal("the closed volume's checkpoint stays")
			}
		},
		"ItsHostIsFenced": func(s *movedSandbox) {
			s.remove(s.b.saveOn(s.nodes[0], true))
			s.reportMoves()
			s.rewriteIn(s.formerFormat())
			y := s.open("a", s.first).save()
			s.wantLast(1, s.x, y)
			s.fence(s.b.holder, "it is dead")
			s.wantLast(1, y)
		},
	})
}

// wantKeptAfterALateEnd ends B's volume after a stale host has begun, with no pass between. Its checkpoint must stay until the next opening.
func (s *movedSandbox) wantKeptAfterALateEnd(end func(*agentVolume)) {
	s.t.Helper()
	a := s.open("a", s.first)
	y := a.save()
	end(s.b)
	s.reportMoves()
	s.wantLast(1, s.x, y)
	a.close()
	s.wantLast(1, s.open("c", s.first).save())
}

// The volume ends after a stale host has begun, and before any listing has looked for it.
func TestAnEarlierCheckpointFromBeforeTheUpgradeIsKeptIfItsVolumeClosesBeforeAPass(t *testing.T) {
	cases := map[string]func(*movedSandbox){}
	for name, play := range map[string]func(s *movedSandbox, next *api.Snapshot, upgrade func()){
		"ItCloses": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			s.remove(next)
			upgrade()
			s.wantKeptAfterALateEnd((*agentVolume).close)
		},
		"ItsHostReboots": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			s.remove(next)
			upgrade()
			s.wantKeptAfterALateEnd(s.reboot)
		},
		"TheNextIsDeletedAfterTheClose": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			upgrade()
			s.wantKeptAfterALateEnd(func(v *agentVolume) { v.close(); s.remove(next) })
		},
		"ItGoesOnFirst": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			s.remove(next)
			upgrade()
			s.remove(s.b.save())
			s.remove(s.b.saveOn(s.nodes[1], true))
			s.wantKeptAfterALateEnd((*agentVolume).close)
		},
		"ItsHoldIsReplacedFirst": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			s.remove(next)
			upgrade()
			s.b.replaceHold()
			s.wantKeptAfterALateEnd((*agentVolume).close)
		},
		"ItIsSquashedAfterTheClose": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			s.remove(next)
			upgrade()
			s.wantKeptAfterALateEnd(func(v *agentVolume) { v.close(); s.x = s.squash(s.x, 0) })
		},
		"ButNotIfItClosesBeforeTheOtherBegins": func(s *movedSandbox, next *api.Snapshot, upgrade func()) {
			s.remove(next)
			upgrade()
			s.b.close()
			s.wantLast(1, s.open("a", s.first).save())
		},
	} {
		for shard := range 2 {
			cases[fmt.Sprint(name, "OnShard", shard)] = func(s *movedSandbox) {
				play(s, s.b.saveOn(s.nodes[shard], true), func() { s.reportMoves(); s.rewriteIn(s.formerFormat()) })
			}
		}
	}
	withBothAgents(t, cases)
}

// The volume keeps moving from a shard that the search is about to ask to one that has answered.
func TestAVolumeThatKeepsMovingWhileItIsSearchedForStaysOpen(t *testing.T) {
	for _, moves := range []int{2, 3, 20} {
		s := moveSandboxAmong(t, 3, false)
		s.remove(s.b.saveOn(s.nodes[2], true))
		s.reportMoves()
		s.rewriteIn(9)
		s.listWhileItEvades(1, moves)
		s.wantKeptUntilOpenedAgain()
	}
}

// The search finds only a hold, which the host's other checkpoints keep track of too. The volume then goes on under its own name.
func TestACopyFromBeforeTheUpgradeIsKeptOnceItsStandInHasEnded(t *testing.T) {
	s := moveSandboxAmong(t, 3, false)
	other := s.open("b", s.first)
	request := &api.PublishRequest{Namespace: "other", BeganUnixMs: other.began, BeganConfirmed: true, Writer: other.name, Step: 1}
	other.checkpointAs(s.nodes[1], false, request)
	other.close()
	s.remove(s.b.saveOn(s.nodes[1], true))
	s.reportMoves()
	s.rewriteIn(9)
	listing := &api.ListSnapshotsRequest{Namespace: "other", KnowsWriters: true}
	must(s.ListShardSnapshots(t.Context(), &api.ListShardSnapshotsRequest{Shard: 1, Request: listing}))
	copied := s.squash(s.x, 2)
	s.remove(s.b.save())
	s.open("a", s.first).save()
	if !s.keepsLast(copied) {
		t.Fatal("the rule deleted the copy of the open volume's checkpoint")
	}
}
