package retention

import (
	"testing"

	"github.com/tidemark/tidemark/api"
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
