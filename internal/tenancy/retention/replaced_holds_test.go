package retention

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// pinBase takes another hold on a volume's last layer, and returns it.
func (v *agentVolume) pinBase() string {
	pin := &api.PinRequest{Token: v.c.token(0), Holder: v.holder, Target: &api.PinRequest_Layer{Layer: v.base}}
	return must(v.c.nodeOf(v.base).Pin(v.c.t.Context(), pin)).Hold.Id
}

func (c *testCluster) release(hold string) {
	must(c.nodeOf(hold).Release(c.t.Context(), &api.ReleaseRequest{Hold: hold}))
}

// replaceHold does what an agent does if a shard has not confirmed a hold in time.
func (v *agentVolume) replaceHold() {
	doubtful := v.baseBy
	v.baseBy = v.pinBase()
	v.c.release(doubtful)
}

// An agent replaces a hold that is in doubt or has ended. That does not close its volume, and the release of the new hold does.
func TestAVolumeWhoseHoldIsReplacedStaysOpen(t *testing.T) {
	cases := map[string]func(*movedSandbox){}
	for name, play := range map[string]func(*movedSandbox){
		"Once":  func(s *movedSandbox) { s.b.replaceHold() },
		"Twice": func(s *movedSandbox) { s.b.replaceHold(); s.b.replaceHold() },
		"AfterAnOperatorHasReleasedIt": func(s *movedSandbox) {
			s.release(s.b.baseBy)
			s.reportMoves()
			s.b.baseBy = s.b.pinBase()
		},
		"AfterTheUpgradeAndAnOperatorsRelease": func(s *movedSandbox) {
			s.rewriteIn(s.formerFormat())
			s.release(s.b.baseBy)
			s.reportMoves()
			s.b.baseBy = s.b.pinBase()
		},
		"AndTheNewOneIsGivenUp": func(s *movedSandbox) { s.release(s.b.pinBase()) },
		"AmongManyForks": func(s *movedSandbox) {
			for range 300 {
				s.open("b", s.x)
			}
			s.b.replaceHold()
		},
		"BeforeASquash":     func(s *movedSandbox) { s.b.replaceHold(); s.x = s.squash(s.x, 0) },
		"AfterASquash":      func(s *movedSandbox) { s.x = s.squash(s.x, 0); s.b.replaceHold() },
		"AndItGoesOn":       func(s *movedSandbox) { s.b.replaceHold(); s.remove(s.b.saveOn(s.nodes[0], true)) },
		"AfterTheUpgrade":   func(s *movedSandbox) { s.rewriteIn(s.formerFormat()); s.b.replaceHold(); s.b.replaceHold() },
		"AndThenIsSquashed": func(s *movedSandbox) { s.rewriteIn(s.formerFormat()); s.b.replaceHold(); s.x = s.squash(s.x, 0) },
		"InTheMiddleOfACheckpoint": func(s *movedSandbox) {
			s.b.beforePublish = s.b.replaceHold
			s.remove(s.b.save())
		},
	} {
		cases[name] = func(s *movedSandbox) {
			play(s)
			s.wantKeptUntilOpenedAgain()
		}
	}
	withBothAgents(t, cases)
}

// takeAway releases a hold as the command release does.
func (c *testCluster) takeAway(hold string) {
	must(c.nodeOf(hold).Release(c.t.Context(), &api.ReleaseRequest{Hold: hold, ByOperator: true}))
}

// An operator releases an open volume's hold, and a stale host begins before the agent has noticed.
func TestAVolumeStaysOpenUntilItsAgentCanReplaceAHoldThatWasTakenAway(t *testing.T) {
	for name, prepare := range map[string]func(*movedSandbox){
		"Plain":           func(*movedSandbox) {},
		"Squashed":        func(s *movedSandbox) { s.x = s.squash(s.x, 0) },
		"Moved":           func(s *movedSandbox) { s.remove(s.b.saveOn(s.nodes[0], true)) },
		"AfterTheUpgrade": func(s *movedSandbox) { s.rewriteIn(9) },
	} {
		t.Run(name, func(t *testing.T) {
			s := moveSandbox(t, false)
			prepare(s)
			s.takeAway(s.b.baseBy)
			s.pass(4 * time.Minute)
			a := s.open("a", s.first)
			s.wantLast(1, s.x, a.save())
			a.close()
			s.pass(10 * time.Minute) // nobody pins it again, so its agent was dead
			s.wantLast(1, s.open("c", s.first).save())
		})
	}
}

// A script that names no writer ends its own holds with the same command. That is a close.
func TestAScriptsOwnReleaseIsAClose(t *testing.T) {
	s := moveSandbox(t, true)
	s.takeAway(s.b.baseBy)
	s.wantLast(1, s.push())
}

// Somebody else has ended an open volume's hold, and the shard cannot tell that from a close, or does not hear of the next hold.
func TestAVolumeStaysOpenWhoeverEndsItsHold(t *testing.T) {
	bug := knownbug.Open(t, "foreign-release-closes")
	for name, play := range map[string]func(*movedSandbox){
		"the release does not say that it is an operator's": func(s *movedSandbox) { s.release(s.b.baseBy) },
		"the agent is away for long":                        func(s *movedSandbox) { s.takeAway(s.b.baseBy); s.pass(time.Hour) },
		"the last checkpoint was deleted before the upgrade": func(s *movedSandbox) {
			s.remove(s.b.save())
			s.reportMoves()
			s.rewriteIn(9)
			s.takeAway(s.b.baseBy)
		},
		"the checkpoint is squashed, and the agent pins its layer again": func(s *movedSandbox) {
			s.x = s.squash(s.x, 0)
			s.takeAway(s.b.baseBy)
			s.reportMoves()
			s.b.baseBy = s.b.pinBase()
			s.pass(time.Hour)
		},
	} {
		s := moveSandbox(t, false)
		play(s)
		s.open("a", s.first).save()
		if !s.keepsLast(s.x) {
			bug.Errorf("%s: the rule deleted the open volume's checkpoint", name)
		}
	}
}

// formerFormat returns the row format of the version of the sandbox's agents, or the one before.
func (s *movedSandbox) formerFormat() int {
	if s.previousVersion {
		return 8
	}
	return 9
}

// wantKeptUntilOpenedAgain wants B's checkpoint to outlast a stale host's and B's own closing, but not a later opening.
func (s *movedSandbox) wantKeptUntilOpenedAgain() {
	s.t.Helper()
	a := s.open("a", s.first)
	y := a.save()
	s.wantLast(1, s.x, y)
	s.b.close()
	s.wantLast(1, s.x, y)
	a.close()
	c := s.open("c", s.first)
	z := c.save()
	s.wantLast(1, z)
	c.close()
	s.remove(z)
	s.wantNoWriters("at the end")
}
