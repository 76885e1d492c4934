// Package hosts listens for heartbeats on the leader of shard 0, marks silent
// holders as suspects, and runs the fence agent for them. Silence alone never
// ends a hold (I9).
//
// When a holder was last heard is kept only in memory, on the monotonic clock.
// Silence counts only while this node could have heard: not before its epoch,
// not across a pause, and not while most of the fleet is silent too.
package hosts

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/doubt"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// missedBeats is how many heartbeats a holder misses before it is a suspect.
	missedBeats = 6
	// batch is how many suspects one decision marks.
	batch = 128
)

// A Detector is the failure detector for hosts. It lives for one epoch of shard 0.
type Detector struct {
	arbiter  arbiter.Arbiter
	clock    clock.Clock
	log      *slog.Logger
	interval time.Duration // the time between heartbeats, and between checks
	began    time.Duration

	waitAfterSalvage time.Duration
	firstRollCall    func() time.Duration // when TimeForLostHosts was first called

	beatsStored time.Duration // when storeBeats last wrote all holders' numbers

	mu          sync.Mutex
	heard       map[uint32]time.Duration
	beats       map[uint32]uint64 // the highest number that each holder's heartbeats have carried
	lastChecked time.Duration     // when the last check proved that this node leads
	lastDeaf    time.Duration     // the last time at which this node may have been unable to hear heartbeats
	lastStalled time.Duration     // the last time at which that was because this node had stood still
	questions   map[uint32]question

	// problems has the kinds that each holder gave in its last heartbeat, if it gave any.
	problems map[uint32][]string
	// mustRenew names the hosts whose certificates end soon.
	mustRenew string

	// The machine of each holder that was watched at the last check. The map is replaced, never
	// changed.
	machines map[uint32]string
}

// New returns a Detector. It counts every holder's silence from now.
func New(a arbiter.Arbiter, c clock.Clock, hosts config.Hosts, log *slog.Logger) *Detector {
	now := c.Monotonic()
	return &Detector{
		arbiter: a, clock: c, log: log, interval: hosts.SuspectAfter / missedBeats,
		began: now, heard: map[uint32]time.Duration{}, lastChecked: now, lastDeaf: now,
		waitAfterSalvage: cmp.Or(hosts.WaitAfterSalvage, config.DefaultWaitAfterSalvage), firstRollCall: sync.OnceValue(c.Monotonic),
		problems: map[uint32][]string{}, questions: map[uint32]question{}, beats: map[uint32]uint64{}, beatsStored: now,
	}
}

// Heartbeat records a heartbeat. In the usual case, when the holder is already watched and is not a
// suspect, it commits nothing.
func (w *Detector) Heartbeat(ctx context.Context, req *api.HeartbeatRequest) (*api.HeartbeatResponse, error) {
	holder, err := ids.ParseHolder(req.Holder)
	if err != nil {
		return nil, api.Errorf(api.InvalidArgument, "holder: %v", err)
	}
	credential, err := credentialIn(req)
	if err != nil {
		return nil, err
	}
	reply := &api.HeartbeatResponse{IntervalMs: w.interval.Milliseconds()}
	if req.Leaving {
		return arbiter.Decide(ctx, w.arbiter, arbiter.Grant, func(tx *catalog.Tx) (*api.HeartbeatResponse, error) {
			row, _ := tx.Watched(holder.Number)
			if req.Beat < max(row.Beat, w.Beat(holder.Number)) { // It is late, and the host has come back.
				return reply, nil
			}
			return reply, registry.Leave(tx, holder)
		})
	}
	view := w.arbiter.Committed()
	if row, watched := view.Watched(holder.Number); watched && view.KnowsAs([]byte(view.State().Secret), holder) {
		// A node that may no longer be the leader must not accept heartbeats that the real leader
		// needs. So it goes through the arbiter, which will tell it if it has been replaced.
		isRenewed := credential.ID != "" && credential != row.Credential
		needsTicket := req.Agent && !doubt.ExpectsTicket(view.View, holder.Number)
		isNews := row.SuspectSince != 0 || row.Salvaged || isRenewed || needsTicket
		if leads := w.hear(holder.Number, req); leads && !isNews {
			return reply, nil
		}
	}
	return arbiter.Decide(ctx, w.arbiter, arbiter.Grant, func(tx *catalog.Tx) (*api.HeartbeatResponse, error) {
		tx.AllowEarly()
		err := registry.Heard(tx, holder)
		if err == nil && req.Agent {
			doubt.ExpectTicket(tx, holder.Number)
		}
		if err == nil {
			registry.NoteCredential(tx, holder.Number, credential)
			w.hear(holder.Number, req)
		}
		return reply, err
	})
}

func (w *Detector) hear(holder uint32, req *api.HeartbeatRequest) (leads bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.clock.Monotonic()
	w.heard[holder] = now
	w.beats[holder] = max(w.beats[holder], req.Beat)
	w.noteProblems(holder, req.Problems)
	return !w.stalled(now)
}

func (w *Detector) stalled(now time.Duration) bool { return now-w.lastChecked > 2*w.interval }

// Unheard returns how long this node has gone without a heartbeat from a holder. If it has had none
// at all, everHeard is false, and the time is that since its epoch began.
func (w *Detector) Unheard(holder uint32) (unheard time.Duration, everHeard bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	last := max(w.heard[holder], w.began)
	return w.clock.Monotonic() - last, last > w.began
}

// silence returns the part of Unheard during which this node was certainly able to hear heartbeats.
func (w *Detector) silence(holder uint32) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.clock.Monotonic()
	if w.stalled(now) {
		return 0
	}
	return now - max(w.heard[holder], w.lastDeaf)
}

// Tasks returns the work of marking suspects.
func (w *Detector) Tasks() []task.Task { return []task.Task{{Name: "mark suspects", Step: w.look}} }

func (w *Detector) look(ctx context.Context) (time.Duration, error) {
	if err := w.arbiter.Do(ctx, arbiter.Background, func(*catalog.Tx) {}); err != nil {
		return 0, err
	}
	view := w.arbiter.Committed()
	all := view.AllWatched()
	machines := w.machinesOf(view, all)
	if view.Err() != nil {
		return 0, view.Err()
	}
	trusted := w.review(all, machines)
	w.noteEndingCredentials(all, machines)
	if err := w.storeBeats(ctx, all); err != nil {
		return 0, err
	}
	silent := func(holder uint32) bool { return w.silence(holder) > missedBeats*w.interval }
	for some := range slices.Chunk(slices.DeleteFunc(trusted, func(h uint32) bool { return !silent(h) }), batch) {
		if err := w.arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) {
			for _, holder := range some {
				if silent(holder) {
					registry.Suspect(tx, holder)
				}
			}
		}); err != nil {
			return 0, err
		}
		w.log.Warn("holders have stopped sending heartbeats; see tidemark holders --suspects", "count", len(some))
	}
	return w.interval, nil
}

// machinesOf returns each holder's machine, which is its host's name up to the first slash. One
// credential can register any number of holders, but they all have the same machine. So votes and
// turns are counted per machine, not per holder.
func (w *Detector) machinesOf(view catalog.Committed, all []schema.Watched) map[uint32]string {
	w.mu.Lock()
	known := w.machines
	w.mu.Unlock()
	machines := make(map[uint32]string, len(all))
	var unknown []uint32
	for _, h := range all {
		if machine, found := known[h.Number]; found {
			machines[h.Number] = machine
		} else {
			unknown = append(unknown, h.Number)
		}
	}
	for _, h := range inspect.HoldersByNumber(view.View, unknown) {
		machines[h.ID.Number], _, _ = strings.Cut(h.Host, "/")
	}
	return machines
}

// review decides whether this node has been able to hear heartbeats since its last check, and
// returns the holders that are not suspects yet.
func (w *Detector) review(all []schema.Watched, machines map[uint32]string) (trusted []uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.clock.Monotonic()
	late := 0
	heard := make(map[uint32]time.Duration, len(all)) // rebuilt, to drop fenced holders
	for holder, at := range w.heard {
		if at >= w.lastChecked { // it may have registered after the list was read
			heard[holder] = at
		}
	}
	holdersOf := map[string]int{}
	lateOf := map[string]int{}
	for _, h := range all {
		heard[h.Number] = max(w.heard[h.Number], w.began)
		if h.SuspectSince != 0 {
			continue
		}
		trusted = append(trusted, h.Number)
		if h.Salvaged { // Its silence says nothing of the network.
			continue
		}
		holdersOf[machines[h.Number]]++
		if now-heard[h.Number] > missedBeats/2*w.interval {
			late++
			lateOf[machines[h.Number]]++
		}
	}
	// Each machine has one vote, which its holders share.
	silentVotes := 0.0
	for machine, n := range lateOf {
		silentVotes += float64(n) / float64(holdersOf[machine])
	}
	outage := late > 1 && 2*silentVotes > float64(len(holdersOf))
	if outage {
		w.log.Warn("most holders are silent, which is more likely our fault than theirs; nobody is suspected or fenced meanwhile", "silent", late, "of", len(trusted))
	}
	if outage || w.stalled(now) {
		w.lastDeaf = now
	}
	if w.stalled(now) {
		w.lastStalled = now
	}
	w.heard = heard
	maps.DeleteFunc(w.beats, func(holder uint32, _ uint64) bool {
		_, isWatched := heard[holder]
		return !isWatched
	})
	w.lastChecked = now
	w.machines = machines
	w.forgetOldProblems(now)
	w.forgetOldQuestions(now)
	return trusted
}
