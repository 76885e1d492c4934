package hosts

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Fencer runs the fence agent for suspects, a few in each round, and fences those for which it
// reports success. Nothing is recorded before the agent runs, so after a failover the holder is
// still a suspect, and the agent is run again.
type Fencer struct {
	Detector *Detector
	Config   config.FenceAgent
	Node     string // this node's URL, for the record
	Agent    Agent
	Fence    func(context.Context, *api.FenceHostRequest) (*api.FenceHostResponse, error)
	// ConfirmGroup succeeds once shard 0 has written its head.
	ConfirmGroup func(context.Context, *api.ConfirmGroupRequest) (*api.ConfirmGroupResponse, error)
	// Revoked reports whether a credential or a root key is revoked. It is nil if the cluster has no credentials.
	Revoked func(id string) bool

	// These record the last round in which each suspect, and each machine, had a turn.
	turns        map[uint32]int
	machineTurns map[string]int
	round        int
}

// Run returns when ctx has ended.
func (f *Fencer) Run(ctx context.Context) {
	for rest := f.Detector.interval; clock.Sleep(ctx, rest); {
		ran, err := f.runRound(ctx)
		if err != nil && ctx.Err() == nil {
			f.Detector.log.Warn("looking for holders to fence failed, and will be repeated", "error", err)
		}
		rest = f.Detector.interval
		if ran > 0 {
			rest = f.Config.Rest
		}
	}
}

func (f *Fencer) runRound(ctx context.Context) (ran int, err error) {
	view := f.Detector.arbiter.Committed()
	due := slices.DeleteFunc(view.AllWatched(), func(h schema.Watched) bool { return h.SuspectSince == 0 || !f.due(h.Number) })
	machines := f.Detector.machinesOf(view, due)
	if view.Err() != nil {
		return 0, view.Err()
	}
	f.round++

	var agents sync.WaitGroup
	defer agents.Wait()
	for _, suspect := range f.queue(due, machines) {
		f.turns[suspect.Number] = f.round
		f.machineTurns[machines[suspect.Number]] = f.round
		h, err := f.confirmSuspect(ctx, suspect.Number)
		if err != nil {
			return ran, err
		}
		if h != nil && f.due(suspect.Number) {
			agents.Go(func() { f.fence(ctx, *h) })
			ran++
			if ran == f.Config.AtOnce {
				break
			}
		}
	}
	return ran, nil
}

// confirmSuspect returns a holder if the agent may be run for it now. It first proves that no recovery has deposed
// this group, to which the hosts that use its successor would be silent (G19).
func (f *Fencer) confirmSuspect(ctx context.Context, holder uint32) (*schema.Holder, error) {
	look := func() (*schema.Holder, error) {
		return arbiter.Decide(ctx, f.Detector.arbiter, arbiter.Background, func(tx *catalog.Tx) (*schema.Holder, error) {
			return f.fenceable(tx, holder), nil
		})
	}
	if h, err := look(); h == nil { // A suspect that is spared costs no write.
		return nil, err
	}
	if _, err := f.ConfirmGroup(ctx, &api.ConfirmGroupRequest{}); err != nil {
		return nil, err
	}
	return look()
}

// queue orders a round's suspects. Every machine has one suspect considered before any has a
// second, and those that have waited longest go first. So neither hosts for which the agent keeps
// failing, nor one that invents suspects, use up the rounds.
func (f *Fencer) queue(due []schema.Watched, machines map[uint32]string) []schema.Watched {
	turns := map[uint32]int{}
	machineTurns := map[string]int{}
	for _, h := range due { // holders that are no longer due are forgotten
		turns[h.Number] = f.turns[h.Number]
		machineTurns[machines[h.Number]] = f.machineTurns[machines[h.Number]]
	}
	f.turns = turns
	f.machineTurns = machineTurns

	slices.SortStableFunc(due, func(a, b schema.Watched) int { return cmp.Compare(turns[a.Number], turns[b.Number]) })
	place := map[uint32]int{} // each suspect's position among those of its own machine
	queued := map[string]int{}
	for _, h := range due {
		place[h.Number] = queued[machines[h.Number]]
		queued[machines[h.Number]]++
	}
	due = slices.DeleteFunc(due, func(h schema.Watched) bool { return place[h.Number] >= f.Config.AtOnce })
	slices.SortStableFunc(due, func(a, b schema.Watched) int {
		return cmp.Or(
			cmp.Compare(place[a.Number], place[b.Number]),
			cmp.Compare(machineTurns[machines[a.Number]], machineTurns[machines[b.Number]]),
		)
	})
	return due
}

// plainName matches what is safe in a path, in a URL and on a command line:
// words that start with a letter or a digit, with single slashes between them.
var plainName = regexp.MustCompile(`^[[:alnum:]][\w.:-]*(/[[:alnum:]][\w.:-]*)*$`)

// fenceable returns the holder if the agent may be run for it. A host chooses the
// end of its name, and one like "a/../b" could make an agent power off another.
func (f *Fencer) fenceable(tx *catalog.Tx, holder uint32) *schema.Holder {
	h, ok := registry.Fenceable(tx, holder, f.whyMayLive)
	if !ok {
		return nil
	}
	if !plainName.MatchString(h.Host) || !plainName.MatchString(h.BootID) {
		registry.NotFenced(tx, holder, "the agent was not run, because it could misread the host's name or boot ID; fence the holder by hand")
		return nil
	}
	return &h
}

// whyMayLive says why a suspect's silence is not enough to power its machine off, or returns "".
func (f *Fencer) whyMayLive(suspect schema.Holder) string {
	credential := suspect.Watch.Credential
	if why := f.whyRefused(credential); why != "" {
		return fmt.Sprintf("the credential %s of %v %s, so the host cannot be heard; renew it, or fence that holder by hand", credential.ID, suspect.ID, why)
	}
	if !f.due(suspect.ID.Number) {
		return fmt.Sprintf("the host's holder %v has not been silent for long enough", suspect.ID)
	}
	return ""
}

func (f *Fencer) due(holder uint32) bool { return f.Detector.silence(holder) > f.Config.After }

func (f *Fencer) fence(ctx context.Context, h schema.Holder) {
	silence := f.Detector.silence(h.ID.Number)
	log := f.Detector.log.With("holder", h.ID, "host", h.Host)
	log.Warn("running the fence agent")
	limited, cancel := context.WithTimeout(ctx, f.Config.Timeout)
	evidence, err := f.Agent(limited, Suspect{Holder: h.ID.String(), Host: h.Host, BootID: h.BootID, SilentMillis: silence.Milliseconds()})
	cancel()
	if err != nil {
		log.Warn("the fence agent failed, so the holder keeps its holds", "error", err)
		why := formatReason(fmt.Sprintf("the agent on %s failed: %v", f.Node, err))
		// If this is lost, the next round notes it again.
		_ = f.Detector.arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) { registry.NotFenced(tx, h.ID.Number, why) })
		return
	}
	// The host is off, whatever heartbeats were still on their way.
	reason := formatReason(fmt.Sprintf("after %v of silence, the agent on %s reported success: %s", silence.Round(time.Second), f.Node, evidence))
	if err := f.fenceBoot(ctx, h, reason); err != nil {
		log.Warn("the fence is not finished, and will be taken up again", "reason", reason, "error", err)
		return
	}
	log.Warn("fenced", "reason", reason)
}

// fenceBoot fences a holder, and the holders under the same host that share its boot, such as
// "web-17/cli". Those send no heartbeats, so nothing else would end their holds. They are fenced
// first, because after a failure the agent is run again only if the suspect itself is still
// unfenced.
func (f *Fencer) fenceBoot(ctx context.Context, h schema.Holder, reason string) error {
	view := f.Detector.arbiter.Committed()
	parts, _ := registry.Holders(view.View, []byte(view.State().Secret), h.Host+"/", ids.Holder{}, math.MaxInt) // this fails only for an invalid page start
	if view.Err() != nil {
		return view.Err()
	}
	parts = slices.DeleteFunc(parts, func(part schema.Holder) bool {
		return ids.BootOf(part.BootID) != ids.BootOf(h.BootID) || part.Fenced || part.Watched
	})
	var failed error
	for _, holder := range append(parts, h) {
		// An error may only mean that one shard is down, and the fence is recorded all the same.
		_, err := f.Fence(ctx, &api.FenceHostRequest{Holder: holder.ID.String(), Reason: reason, EvenIfAlive: true})
		failed = cmp.Or(failed, err)
	}
	return failed
}

// formatReason turns text into one line that is short enough to be the reason of a fence.
func formatReason(text string) string {
	const most = 1024
	text = strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r <= ' ' }), " ")
	return strings.ToValidUTF8(text[:min(len(text), most)], "")
}
