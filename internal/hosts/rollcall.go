package hosts

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// A rollCall asks every agent to check its holds, before deletion resumes after a recovery. A
// heartbeat that reports no risk proves nothing by itself, since its agent may have looked too early.
// The roll call is kept only in memory, so the next leader begins another.
type rollCall struct {
	versions []uint64       // of the shards' recoveries, which had ended when it began
	number   uint64         // random; 0 before the first
	safe     map[agent]bool // the agents whose last heartbeat has answered it, and reported no risk
}

// Two agents on one machine have one holder if they have one name, and neither can answer for the other.
type agent struct {
	holder uint32
	sender uint64
}

// UncheckedHosts begins a roll call for these versions of the shards' recoveries, unless that has been
// done. It names the hosts whose agents have yet to find all their volumes safe, or returns "".
func (w *Detector) UncheckedHosts(versions []uint64) (string, error) {
	view := w.arbiter.Committed()
	holders := view.HoldersIn(schema.TableAgent, 0, math.MaxInt)
	w.mu.Lock()
	if !slices.Equal(versions, w.roll.versions) {
		w.roll = rollCall{versions: versions, number: rand.Uint64N(math.MaxInt64) + 1, safe: map[agent]bool{}}
	}
	safe := maps.Clone(w.roll.safe)
	w.mu.Unlock()
	var hosts []string
	for _, h := range inspect.HoldersByNumber(view.View, holders) {
		senders := view.Agents(h.ID.Number)
		all := len(senders)
		unchecked := len(slices.DeleteFunc(senders, func(sender uint64) bool { return safe[agent{h.ID.Number, sender}] }))
		switch host := cmp.Or(h.Host, "a forgotten host"); {
		case unchecked == 0 || h.Fenced: // an earlier version leaves the row of an agent that it fences
		case unchecked == all: // the host may have a later holder too
			hosts = append(hosts, fmt.Sprintf("%q (holder %s)", host, h.ID))
		default:
			hosts = append(hosts, fmt.Sprintf("%q (%d of its %d agents)", host, unchecked, all))
		}
	}
	return nameSome(hosts), view.Err()
}

// takeRollCall notes a heartbeat's answer, and returns the number of the present roll call.
func (w *Detector) takeRollCall(holder uint32, req *api.HeartbeatRequest) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if req.Agent && w.roll.number != 0 {
		w.roll.safe[agent{holder, req.Sender}] = req.RollCall == w.roll.number && !slices.Contains(req.Problems, atRiskKind)
	}
	return w.roll.number
}
