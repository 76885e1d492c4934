package retention

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

func (c *testCluster) remove(s *api.Snapshot) {
	must(c.nodeOf(s.Id).DeleteSnapshot(c.t.Context(), &api.DeleteSnapshotRequest{Snapshot: s.Id}))
}

func (c *testCluster) reportMoves() {
	for _, n := range c.nodes {
		must(n.MoveReports().Step(c.t.Context()))
	}
}

// wantNoWriters wants no shard to have a row about a writer.
func (c *testCluster) wantNoWriters(when string) {
	c.t.Helper()
	c.reportMoves()
	for _, n := range c.nodes {
		for _, table := range []schema.Key{schema.WriterKey(0)[:1], schema.WritersHoldKey(0)[:1], schema.MoveKey(0)[:1], schema.Closing{}.Key()[:1]} {
			if left := n.Committed().Keys(table, table.End(), 1); len(left) > 0 {
				c.t.Errorf("%s, shard %d has the row %q", when, n.ID, left[0])
			}
		}
	}
}

// A volume's chain moves to another shard, where its only checkpoint is then deleted. The volume is still open, so
// its checkpoint on the shard that it has left must stay, although no listing shows where the volume has gone.
func TestAnOpenWriterKeepsItsCheckpointIfItHasNoneOnItsNewShard(t *testing.T) {
	move := func(merged bool) func(*movedSandbox) {
		return func(s *movedSandbox) {
			s.remove(s.b.saveOn(s.nodes[0], merged))
			a := s.open("a", s.first)
			y := a.save()
			s.wantLast(1, s.x, y)
			s.b.close()
			s.wantLast(1, s.x, y)
			a.close()
			s.wantLast(1, s.open("c", s.first).save())
		}
	}
	withBothAgents(t, map[string]func(*movedSandbox){"ByAMerge": move(true), "ByALink": move(false)})

	s := moveSandboxAmong(t, 3, false) // the shard in between forgets the volume
	s.remove(s.b.saveOn(s.nodes[0], true))
	s.remove(s.b.saveOn(s.nodes[2], true))
	s.wantLast(1, s.x)
	s.wantLast(1, s.x, s.open("a", s.first).save())
}

// resume is what an operator does after forceStart.
func (n *testNode) resume() {
	n.do(func(tx *catalog.Tx) {
		must(0, recovery.End(tx, false))
		recovery.Resume(tx)
	})
}

// A forced start loses a volume's checkpoint, and the release of the hold on the one before arrives afterwards.
func TestAVolumeStaysOpenIfAReleaseOutlivesTheCheckpointThatAllowedIt(t *testing.T) {
	s := moveSandbox(t, false)
	lossy := s.nodes[1]
	old, held := lossy.rows.Copy(), s.b.baseBy
	s.b.saveOn(lossy, false)
	lossy.forceStart(old, 1)
	s.release(held)
	s.pass(2 * window)
	s.open("a", s.first).saveOn(s.nodes[0], false)
	s.pass(time.Minute)
	lossy.resume()
	if !s.keepsLast(s.x) {
		t.Errorf("the rule deleted the last checkpoint that the open volume had left")
	}
}

// Whichever shard has gone back in time, it may have lost the checkpoint that allowed a release.
// So the volume counts as open until the resume, and as closed from then on.
func TestAReleaseBeforeTheResumeIsACloseAsOfTheResume(t *testing.T) {
	for name, c := range map[string]struct{ shards, held, lossy int }{
		"OnTheSameShard": {2, 1, 1},
		"OnTheOnlyShard": {1, 0, 0},
		"OnAnotherShard": {3, 1, 2},
	} {
		for _, previousVersion := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/previousVersion=", previousVersion), func(t *testing.T) {
				s := &movedSandbox{testCluster: newTestCluster(t, c.shards), previousVersion: previousVersion}
				s.first = s.push()
				must(s.nodes[0].SetName(t.Context(), &api.SetNameRequest{Token: s.token(0), Name: "sandbox:first", Snapshot: s.first.Id}))
				s.b = s.open("b", s.first)
				s.x = s.b.saveOn(s.nodes[c.held], false)
				s.reportMoves()

				// The lost checkpoint has left no trace on any shard, so it need not be made.
				lossy := s.nodes[c.lossy]
				lossy.forceStart(lossy.rows, 1)
				s.release(s.b.baseBy)
				s.reportMoves()
				s.pass(2 * window)
				a := s.open("a", s.first)
				y := a.saveOn(s.nodes[0], false)
				listed := must(s.ListShardSnapshots(t.Context(), &api.ListShardSnapshotsRequest{Shard: uint32(c.held), Request: &api.ListSnapshotsRequest{KnowsWriters: true}}))
				if !slices.ContainsFunc(listed.Snapshots, func(x *api.Snapshot) bool { return x.Id == s.x.Id && x.WriterOpen }) {
					t.Error("before the resume, prune is told that the volume is closed")
				}
				s.pass(time.Minute)
				lossy.resume()
				if !s.keepsLast(s.x) {
					t.Fatal("the rule deleted the last checkpoint that the open volume had left")
				}
				s.wantLast(1, s.x, y)

				a.close()
				later := s.open("c", s.first)
				z := later.saveOn(s.nodes[0], false)
				s.wantLast(1, z)
				later.close()
				s.remove(z)
				s.wantNoWriters("at the end")
			})
		}
	}
}

// A forced start loses a volume's move, so no shard has its hold. It counts as open until an operator has resumed that shard.
func TestAVolumeStaysOpenWhileAShardMayHaveLostIt(t *testing.T) {
	for _, previousVersion := range []bool{false, true} {
		s := moveSandboxAmong(t, 3, previousVersion)
		lossy := s.nodes[2]
		old := lossy.rows.Copy()
		s.b.saveOn(lossy, true)
		s.reportMoves()
		lossy.forceStart(old, 1)
		s.listWriters()
		a := s.open("a", s.first)
		y := a.saveOn(s.nodes[1], false)
		s.wantLast(1, s.x, y)
		lossy.resume()
		s.wantLast(1, s.x, y)
		a.close()
		s.wantLast(1, s.open("c", s.first).save())
	}
}

// The same holds if its checkpoint on the new shard stays, but is outside the rule by its expiry or its labels.
func TestAnOpenWriterKeepsItsCheckpointIfItsNextIsOutsideTheRule(t *testing.T) {
	sandbox := map[string]string{"sandbox": "17"}
	for _, outside := range []*api.PublishRequest{{Labels: sandbox, TtlMs: window.Milliseconds()}, {}} {
		s := moveSandbox(t, false)
		save := func(v *agentVolume, n int, req *api.PublishRequest) *api.Snapshot {
			v.step++
			req.BeganUnixMs, req.BeganConfirmed, req.Writer, req.Step = v.began, true, v.name, v.step
			return v.checkpointAs(s.nodes[n], false, req)
		}
		last, next := save(s.b, 1, &api.PublishRequest{Labels: sandbox}), save(s.b, 0, outside)
		y := save(s.open("a", s.first), 0, &api.PublishRequest{Labels: sandbox})
		s.wantLeftBy(&api.RetentionRule{KeepLast: 1, PerLabel: "sandbox"}, s.first, s.x, last, next, y)
	}
}

// The same happens while the two shards cannot reach each other. Until they can, the volume is not taken for closed.
func TestAnOpenWriterKeepsItsCheckpointOnAShardThatMissedItsMove(t *testing.T) {
	s := moveSandbox(t, false)
	s.nodes[0].Peers, s.nodes[1].Peers = cutOff{s.testCluster}, cutOff{s.testCluster}
	s.remove(s.b.saveOn(s.nodes[0], true))
	y := s.open("a", s.first).saveOn(s.nodes[1], false)
	s.wantLast(1, s.x, y)
	for _, n := range slices.Backward(s.nodes) {
		n.Peers = s.testCluster
		s.wantLast(1, s.x, y)
	}
	if left := s.nodes[0].Committed().UnreportedMoves(1); len(left) > 0 {
		t.Errorf("the moves %v are left", left)
	}
}

// upgradeAgent has a volume of the previous version adopted by this one.
func (v *agentVolume) upgradeAgent() {
	v.c.pass(time.Second)
	v.name, v.began, v.step = v.c.token(0), v.c.now, 10
}

// A volume releases a checkpoint's hold because it has gone on, and somebody deletes its later checkpoints. The release
// must not be taken for a close. So the checkpoint stays, also after a late close, and goes once the sandbox is opened again.
func TestAVolumeWhoseLaterCheckpointsAreDeletedKeepsAnEarlierOne(t *testing.T) {
	moveUnreported := func(s *movedSandbox) {
		s.nodes[2].Peers = cutOff{s.testCluster}
		s.remove(s.b.saveOn(s.nodes[2], true))
	}
	goOn := func(s *movedSandbox, to int) { s.remove(s.b.saveOn(s.nodes[to], true)) }
	for name, c := range map[string]struct {
		previousVersion bool
		play            func(*movedSandbox)
	}{
		"ItsMoveIsReportedInTheMiddleOfThePass": {false, func(s *movedSandbox) {
			moveUnreported(s)
			must(s.publish(s.nodes[2], "", 0, &api.PublishRequest{BeganUnixMs: s.now, TtlMs: time.Second.Milliseconds()})) // so that the shard is listed
			s.around = func(n *testNode, name string, call func() error) error {
				if n.ID == 2 && name == "ListShardSnapshots" {
					n.Peers = s.testCluster
				}
				return call()
			}
		}},
		"ItIsSquashedBeforeTheMoveIsReported": {false, func(s *movedSandbox) {
			moveUnreported(s)
			s.x = s.squash(s.x, 0)
			s.reportMoves()
			s.nodes[2].Peers = s.testCluster
		}},
		"AShardWithACopyAsksBeforeTheMoveIsReported": {false, func(s *movedSandbox) {
			original := s.x
			s.x = must(s.publish(s.nodes[0], "", 0, &api.PublishRequest{CopyOf: original.Id}))
			defer s.remove(original)
			moveUnreported(s)
			must(s.ListShardSnapshots(t.Context(), &api.ListShardSnapshotsRequest{Request: &api.ListSnapshotsRequest{KnowsWriters: true}}))
			s.nodes[2].Peers = s.testCluster
		}},
		"ItsNextPublishFollowsNothing": {false, func(s *movedSandbox) {
			s.b.base = ""
			s.remove(s.b.saveOn(s.nodes[2], true))
		}},
		"ItIsOfFormat9":               {false, func(s *movedSandbox) { s.rewriteIn(9); goOn(s, 0) }},
		"ItIsOfFormat9AndDoesNotMove": {false, func(s *movedSandbox) { s.rewriteIn(9); s.remove(s.b.save()) }},
		"ItIsOfFormat8":               {true, func(s *movedSandbox) { s.rewriteIn(8); goOn(s, 0) }},
		"ItIsOfFormat8AndDoesNotMove": {true, func(s *movedSandbox) { s.rewriteIn(8); s.remove(s.b.save()) }},
		"ItIsOfFormat8AndItsMoveIsNotReported": {true, func(s *movedSandbox) {
			s.rewriteIn(8)
			moveUnreported(s)
			s.nodes[2].Peers = s.testCluster
		}},
		"ItIsOfFormat8AndItsAgentIsUpgradedLater": {true, func(s *movedSandbox) {
			s.rewriteIn(8)
			goOn(s, 0)
			s.b.upgradeAgent()
			goOn(s, 2)
		}},
		"ItsAgentIsUpgraded":                {true, func(s *movedSandbox) { s.b.upgradeAgent(); s.remove(s.b.save()) }},
		"ItsAgentIsUpgradedAndItIsSquashed": {true, func(s *movedSandbox) { s.b.upgradeAgent(); goOn(s, 2); s.x = s.squash(s.x, 0) }},
		"ItIsSquashedAndItsAgentIsUpgraded": {true, func(s *movedSandbox) { s.x = s.squash(s.x, 0); s.b.upgradeAgent(); goOn(s, 2) }},
		"AnAgentOfThePreviousVersionHasForkedIt": {true, func(s *movedSandbox) {
			fork := s.open("b", s.x)
			s.remove(s.b.save())
			fork.close()
		}},
		"ItsForksHavePublishedToo": {true, func(s *movedSandbox) {
			for range 2 * 64 {
				fork := s.open("b", s.x)
				s.remove(fork.save())
				fork.close()
			}
			fork := s.open("b", s.x)
			goOn(s, 2)
			fork.close()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := moveSandboxAmong(t, 3, c.previousVersion)
			c.play(s)
			a := s.open("a", s.first)
			y := a.save()
			if !s.keepsLast(s.x) {
				t.Fatal("the rule deleted the last checkpoint that is left of an open volume")
			}
			s.b.close()
			s.wantLast(1, s.x, y)
			a.close()
			last := s.open("c", s.first)
			z := last.save()
			s.wantLast(1, z)
			last.close()
			s.remove(z)
			s.wantNoWriters("at the end")
		})
	}
}

// An upgraded agent names the volume that it adopts. The checkpoint before that is still one of the open volume's last two.
func TestAVolumeKeepsItsLastCheckpointsWhenItsAgentIsUpgraded(t *testing.T) {
	s := moveSandbox(t, true)
	s.b.upgradeAgent()
	last := s.b.save()
	a := s.open("a", s.first)
	stale := []*api.Snapshot{a.save(), a.save()}
	s.wantLast(2, append(stale, s.x, last)...)
	s.fence(s.b.holder, "it is dead")
	s.wantLast(2, stale...)
}

// A shard with a copy asks all shards about a volume, which moves from one that is yet to be asked to one that has answered.
func TestAVolumeThatMovesWhileItIsLookedForStaysOpen(t *testing.T) {
	s := moveSandboxAmong(t, 3, false)
	copied := s.squash(s.x, 0)
	s.remove(s.b.saveOn(s.nodes[2], true))
	interrupted := &interruptedPeers{testCluster: s.testCluster, before: 2, interrupt: func() { s.remove(s.b.saveOn(s.nodes[1], true)) }}
	s.nodes[0].Peers = interrupted
	must(s.ListShardSnapshots(t.Context(), &api.ListShardSnapshotsRequest{Request: &api.ListSnapshotsRequest{KnowsWriters: true}}))
	if interrupted.interrupt != nil {
		t.Fatal("the shard was not asked")
	}
	s.wantLast(1, copied, s.open("a", s.first).save())
}

// However often it does so, it is not taken for a writer that all shards have forgotten.
func TestAVolumeThatKeepsMovingWhileItIsLookedForStaysOpen(t *testing.T) {
	for _, moves := range []int{3, 5, 20} {
		s := moveSandboxAmong(t, 3, false)
		s.x = s.squash(s.x, 0)
		s.remove(s.b.saveOn(s.nodes[2], true))
		s.listWhileItEvades(0, moves)
		s.wantKeptUntilOpenedAgain()
	}
}

// listWhileItEvades lists a shard. Up to a number of times, B's volume leaves a shard just before that one asks it.
func (s *movedSandbox) listWhileItEvades(shard uint32, moves int) {
	peers := &evadedPeers{movedSandbox: s, listed: s.nodes[shard], moves: moves}
	s.nodes[shard].Peers = peers
	must(s.ListShardSnapshots(s.t.Context(), &api.ListShardSnapshotsRequest{Shard: shard, Request: &api.ListSnapshotsRequest{KnowsWriters: true}}))
	s.nodes[shard].Peers = s.testCluster
	if peers.moves > moves-2 {
		s.t.Fatal("the volume has not moved twice")
	}
}

type evadedPeers struct {
	*movedSandbox
	listed *testNode
	moves  int
}

// evade moves the volume between the two shards that are not listed.
func (p *evadedPeers) evade(asked *testNode) {
	if p.moves == 0 || asked != p.nodeOf(p.b.base) {
		return
	}
	p.moves--
	other := slices.IndexFunc(p.nodes, func(n *testNode) bool { return n != asked && n != p.listed })
	p.remove(p.b.saveOn(p.nodes[other], true))
}

func (p *evadedPeers) LookUpAge(ctx context.Context, req *api.LookUpAgeRequest) (*api.Snapshot, error) {
	p.evade(p.nodeOf(req.Id))
	return p.testCluster.LookUpAge(ctx, req)
}

func (p *evadedPeers) SearchHolds(ctx context.Context, req *api.SearchHoldsRequest) (*api.SearchHoldsResponse, error) {
	if len(req.Traces) > 0 {
		p.evade(p.nodes[req.Shard])
	}
	return p.testCluster.SearchHolds(ctx, req)
}

// interruptedPeers runs a function before the first question to a shard.
type interruptedPeers struct {
	*testCluster
	before    ids.Shard
	interrupt func()
}

func (p *interruptedPeers) LookUpAge(ctx context.Context, req *api.LookUpAgeRequest) (*api.Snapshot, error) {
	if interrupt := p.interrupt; interrupt != nil && p.nodeOf(req.Id).ID == p.before {
		p.interrupt = nil
		interrupt()
	}
	return p.testCluster.LookUpAge(ctx, req)
}

// cutOff is the peers of a shard that can neither ask nor tell the others about writers.
type cutOff struct{ *testCluster }

func (cutOff) LookUpAge(context.Context, *api.LookUpAgeRequest) (*api.Snapshot, error) {
	return nil, errDown
}

func (cutOff) SearchHolds(context.Context, *api.SearchHoldsRequest) (*api.SearchHoldsResponse, error) {
	return nil, errDown
}

func (cutOff) ListMoves(context.Context, *api.ListMovesRequest) (*api.ListMovesResponse, error) {
	return nil, errDown
}

func (cutOff) ReportMoves(context.Context, *api.ReportMovesRequest) (*api.ReportMovesResponse, error) {
	return nil, errDown
}

// A volume's last checkpoint is on another shard than its hold, and that shard forgets the volume as soon as it
// ends. The checkpoint goes or stays as it would have there, however late the first listing comes.
func TestAShardWithACopyLearnsHowItsWriterEnded(t *testing.T) {
	for name, leave := range map[string]func(*movedSandbox) *api.Snapshot{
		"Squashed":             func(s *movedSandbox) *api.Snapshot { return s.squash(s.x, 0) },
		"SquashedAfterFormat8": func(s *movedSandbox) *api.Snapshot { s.rewriteIn(8); return s.squash(s.x, 0) },
		"SquashedAfterFormat9": func(s *movedSandbox) *api.Snapshot { s.rewriteIn(9); return s.squash(s.x, 0) },
		"Moved":                func(s *movedSandbox) *api.Snapshot { s.remove(s.b.saveOn(s.nodes[0], true)); return s.x },
	} {
		t.Run(name+"AndFenced", func(t *testing.T) {
			s := moveSandbox(t, false)
			leave(s)
			y := s.open("a", s.first).save()
			s.fence(s.b.holder, "it is dead")
			s.wantLast(1, y)
		})
		t.Run(name+"AndRolledBack", func(t *testing.T) {
			s := moveSandbox(t, false)
			leave(s)
			s.b.close()
			s.wantLast(1, s.open("a", s.first).save())
		})
		t.Run(name+"AndClosedLater", func(t *testing.T) {
			s := moveSandbox(t, false)
			x := leave(s)
			y := s.open("a", s.first).save()
			s.b.close()
			s.fence(s.b.holder, "it is retired")
			s.wantLast(1, x, y)
		})
	}
}

// A squash brings a checkpoint back to the shard that its writer has left, from one that knows of no later move.
func TestACopyDoesNotCloseAWriterThatHasMovedOn(t *testing.T) {
	s := moveSandboxAmong(t, 3, false)
	copied := s.squash(s.x, 0)
	s.remove(s.b.saveOn(s.nodes[2], true))
	copied = s.squash(copied, 1)
	s.wantLast(1, copied, s.open("a", s.first).save())
}

// The shard of a copy last heard of the volume at an earlier checkpoint. A host that begins from that one does not resume the volume.
func TestAnEarlierCheckpointDoesNotPassForTheLastOnAnotherShard(t *testing.T) {
	s := moveSandbox(t, false)
	must(s.publish(s.nodes[0], "", 0, &api.PublishRequest{CopyOf: s.x.Id}))
	before, last := s.b.save(), s.squash(s.b.save(), 0)
	a := s.open("a", s.x)
	s.wantLast(2, before, last, a.save(), a.save())
}

// The checkpoint from which a sandbox was resumed goes, even if the new chain has left its shard before the first pass.
func TestAResumeCountsOnEveryShardThatItsChainMovesTo(t *testing.T) {
	withBothAgents(t, map[string]func(*movedSandbox){"ByALink": func(s *movedSandbox) {
		a := s.open("a", s.x)
		a.save()
		s.wantLast(1, a.saveOn(s.nodes[0], false))
	}})
}

// Squashes make two shards each believe that a writer is open on the other. That must not keep its checkpoints for ever.
func TestShardsDoNotKeepAWriterOpenForEachOther(t *testing.T) {
	s := moveSandboxAmong(t, 3, false)
	onFirst := s.squash(s.x, 0)
	s.squash(s.b.saveOn(s.nodes[2], true), 1)
	s.b.close()
	s.squash(onFirst, 2)
	s.pass(time.Minute)
	s.setRule(&api.RetentionRule{KeepLast: 3})
	s.retain(DefaultSizes)
	s.wantLast(1, s.open("a", s.first).save())
}

// A sandbox moves a hundred times, in every way, and ends with one snapshot. Nothing stays of its writers.
func TestASandboxThatMovesAHundredTimesEndsWithOneSnapshot(t *testing.T) {
	play := func(passEvery int) func(*movedSandbox) {
		return func(s *movedSandbox) {
			v, last := s.b, s.x
			for move := 1; move <= 100; move++ {
				if move%7 == 0 {
					last = s.squash(last, move%2)
				}
				switch move % 4 {
				case 0:
					s.fence(v.holder, "it is dead")
				case 1:
					s.reboot(v)
				default:
					v.close()
				}
				if move%9 == 0 { // a rollback
					last = s.first
				}
				v = s.open(fmt.Sprint("host ", move), last)
				for step := range 1 + move%3 {
					last = v.saveOn(s.nodes[(move/5+step/2)%2], move%5 == step)
				}
				if move%passEvery == 0 {
					s.wantLast(1, last)
				}
			}
			v.close()
			s.remove(last)
			s.wantNoWriters("at the end")
		}
	}
	withBothAgents(t, map[string]func(*movedSandbox){"WithPassesBetween": play(10), "WithOnePass": play(100)})
}

// A host that opens an earlier checkpoint of an open volume does not resume that volume, and displaces not even that checkpoint.
func TestAHostThatOpensAnEarlierCheckpointDisplacesNothing(t *testing.T) {
	withBothAgents(t, map[string]func(*movedSandbox){
		"AndTheVolumeIsClosedLater": func(s *movedSandbox) {
			last := s.b.save()
			a := s.open("a", s.x)
			kept := []*api.Snapshot{s.x, last, a.save(), a.save()}
			s.wantLast(2, kept...)
			s.b.close()
			s.wantLast(2, kept...)
		},
		"ThatIsSquashed": func(s *movedSandbox) {
			last := s.b.save()
			copied := s.squash(s.x, 0)
			a := s.open("a", copied)
			s.wantLast(2, copied, last, a.save(), a.save())
		},
		"WhoseSuccessorIsDeleted": func(s *movedSandbox) {
			s.remove(s.b.save())
			s.wantLast(1, s.x, s.open("a", s.x).save())
		},
		"WhileTheVolumesShardCannotBeAsked": func(s *movedSandbox) {
			s.remove(s.b.saveOn(s.nodes[0], true))
			y := s.open("a", s.x).save()
			s.nodes[1].Peers = cutOff{s.testCluster}
			s.wantLast(1, s.x, y)
		},
	})
}

// A host that opens a copy of the last checkpoint resumes the volume, however often that has been squashed.
func TestAHostThatOpensACopyOfTheLastCheckpointDisplacesIt(t *testing.T) {
	withBothAgents(t, map[string]func(*movedSandbox){
		"OnItsShard":     func(s *movedSandbox) { s.wantLast(1, s.open("a", s.squash(s.x, 1)).save()) },
		"OnAnotherShard": func(s *movedSandbox) { s.wantLast(1, s.open("a", s.squash(s.x, 0)).save()) },
		"OfACopy":        func(s *movedSandbox) { s.wantLast(1, s.open("a", s.squash(s.squash(s.x, 0), 1)).save()) },
	})
}

// A volume moves to a shard that goes down before it has reported its first snapshot of the namespace, so a pass does not even miss it.
func TestAnOpenWriterKeepsItsCheckpointsWhileAShardThatIsNotListedIsDown(t *testing.T) {
	s := moveSandboxAmong(t, 3, false)
	s.setRule(&api.RetentionRule{KeepLast: 2})
	s.b.saveOn(s.nodes[2], true)
	a := s.open("a", s.first)
	a.save()
	a.save()
	s.pass(time.Minute)
	s.nodes[0].Peers, s.nodes[1].Peers = cutOff{s.testCluster}, cutOff{s.testCluster}
	must(0, Apply(t.Context(), s, DefaultSizes, "default", s.now))
	if _, kept := s.live()[s.x.Id]; !kept {
		t.Fatal("the rule deleted the open volume's second newest checkpoint")
	}
}

// With no recovery, a volume is closed as of its release, whichever other holds end before the other shards have answered.
func TestAnotherHoldsEndPostponesNoClose(t *testing.T) {
	s := moveSandbox(t, false)
	other := s.open("other", s.first)
	deleted := other.save()
	pin := s.open("reader", deleted).pinBase()
	s.remove(deleted)
	other.close()
	s.reportMoves()
	s.b.close()
	s.pass(time.Minute)
	a := s.open("a", s.first)
	s.pass(time.Minute)
	s.release(pin)
	s.reportMoves()
	s.wantLast(1, a.save())
}
