package sim

import (
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// LostOpens have hosts with tickets open, save and close a sandbox, while its shards lose what they have not shipped.
// sandbox_tenures.go has their calls, and what each answer must be.
var LostOpens = Family{(*world).lostOpens, []path{heldEarlyOnLink, heldOnTentativeLink, earlyOpenLost, earlyHoldRestored}}

func (w *world) lostOpens() {
	w.chooseEngine(1)
	w.expectLosses()
	w.early.noOperator = true
	w.sandboxChecker = newSandboxChecker(w)
	m := &w.mix
	m.Template = false
	m.Shards = oneOf(w, 1, 2)
	m.Window = time.Hour
	m.Actions = w.rand.IntN(3)
	m.Weights = map[string]int{"failover": 1, "check": 1}
	m.Faults = oneOf(w, m.Faults, faults{Repeat: m.Faults.Repeat}, faults{})
	w.bootstrap()
	w.createContestedSandbox()

	for range 2 {
		w.client(w.upTo(m.Span/2), w.serveTenure)
		w.client(w.upTo(m.Span/2), w.loseOpens)
		w.work()
	}
	w.keepOneCluster()
	w.endEarlyOpens()
	w.endTenures()
	w.removeSandboxes()
	w.fenceUnknownHolds()
	w.resolveOpenCalls()
	w.empty()
}

func (w *world) createContestedSandbox() {
	for w.anySnapshot() == nil {
		w.saveOn(nil)
	}
	w.retryUntilAnswered(w.countAnchors())
	name := ids.SandboxName{Namespace: sandboxNamespace, Own: fmt.Sprint("box", w.rand.Uint32())}
	w.sandboxChecker.names = []ids.SandboxName{name}
	template := w.anySnapshot()
	ttl := oneOf(w, 0, 0, 1+w.upTo(w.mix.Span).Milliseconds())
	w.retryUntilAnswered(w.create(&api.CreateSandboxRequest{Name: name.String(), Source: template.name, TtlMs: ttl}))
	w.endLater(template)
}

// loseOpens has hosts open the sandbox just before a loss, and just after it.
func (w *world) loseOpens() {
	contend := func() {
		for range w.rand.IntN(3) {
			w.client(w.upTo(maxSlow), w.serveTenure)
		}
		for range w.rand.IntN(3) {
			w.client(w.upTo(maxSlow), w.serveEarlyOpen)
		}
	}
	for range 1 + w.rand.IntN(2) {
		contend()
		if w.chance(0.2) {
			w.forkLog()
			continue
		}
		losers := w.oneShardOrAll()
		w.sleep(w.upTo(maxSlow / 2))
		for _, c := range losers {
			w.stopShipping(c)
		}
		w.sleep(w.upTo(maxSlow))
		for _, c := range losers {
			w.regroup(c, nil)
		}
		w.sleep(w.upTo(2 * maxSlow))
	}
	contend()
}

// serveTenure opens the sandbox, works for a while, and perhaps closes it.
func (w *world) serveTenure() {
	seen := w.readAnySandbox()
	h := w.anyHolder()
	if seen == nil || h.ticket == nil {
		return
	}
	t := w.newTenure(h, seen)
	if !w.try(t.open()) || t.opened == nil {
		return
	}
	sequence := t.sequence
	for range w.rand.IntN(4) {
		w.sleep(oneOf(w, w.hop(), w.upTo(maxSlow), w.upTo(4*maxSlow)))
		if w.chance(0.6) {
			w.try(oneOf(w, t.confirm, t.confirm, t.open)())
		} else if w.saveCheckpoint(&t.opening, sequence, nil) != nil {
			w.deleteCheckpoint(&api.Sandbox{Id: seen.Id, Sequence: sequence})
			sequence++
		}
	}
	if w.chance(0.6) {
		w.try(t.close(false))
		w.try(t.release(false))
	}
}

// endTenures closes all that was ever opened, after which the sandbox must have no writer.
func (w *world) endTenures() {
	for _, t := range w.sandboxChecker.tenures {
		if !t.closing {
			w.retryUntilAnswered(t.open())
		}
		if t.opened == nil {
			continue
		}
		if !t.closing {
			w.retryUntilAnswered(t.confirm(), t.getHold())
		}
		if !t.closing || !t.placeSettled {
			w.retryUntilAnswered(t.close(true))
		}
		w.retryUntilAnswered(t.release(true))
	}
	w.retryUntilAnswered(w.findSandbox(w.sandboxChecker.names[0], func(box *api.Sandbox) {
		if box.Writer != "" {
			w.breach("leak: every open is closed, and generation %d still has %s", box.Generation, box.Id)
		}
	}))
}

// settleTenures is settleAll for a holder's opens and closes.
func (w *world) settleTenures(h *holder) bool {
	if w.sandboxChecker == nil {
		return true
	}
	for _, t := range w.sandboxChecker.tenures {
		if t.holder != h || t.opened == nil {
			continue
		}
		for _, call := range t.unsettled() {
			if w.once(call).Retryable() {
				return false
			}
		}
	}
	return w.settleEarlyOpens(h)
}
