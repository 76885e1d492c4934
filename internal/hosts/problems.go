package hosts

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
)

// agentKinds are the kinds of problem that an agent can report. Any other counts as otherKind,
// because a kind becomes the label of a metric, and a host may be newer than this node or hostile.
var agentKinds = []string{
	"agent_cache_unwritable", "agent_cannot_listen", "agent_cannot_serve_peers", "agent_cannot_start", "agent_disk_low",
	"agent_earlier_life_unfenced", "agent_fuse_timeout", "agent_grant_lapsing", "agent_volume_failed",
	"agent_indexes_full", "agent_writes_unchecked", "agent_volume_at_risk", "agent_store_failing",
}

const (
	otherKind = "agent_other"
	// namedHosts is how many hosts a problem names.
	namedHosts = 5
)

// noteProblems records the problems that a heartbeat has reported. The caller holds w.mu.
func (w *Detector) noteProblems(holder uint32, reported []string) {
	var kinds []string
	for _, kind := range reported {
		if !slices.Contains(agentKinds, kind) {
			kind = otherKind
		}
		if !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
		}
	}
	if kinds == nil {
		delete(w.problems, holder)
		return
	}
	w.problems[holder] = kinds
}

// forgetOldProblems drops the reports of holders that are fenced, or silent and so suspects. The caller holds w.mu.
func (w *Detector) forgetOldProblems(now time.Duration) {
	for holder := range w.problems {
		heard, isWatched := w.heard[holder]
		if !isWatched || now-heard > missedBeats*w.interval {
			delete(w.problems, holder)
		}
	}
}

// Problems returns one problem for each kind that any host's agent reports, and one for credentials that end soon.
func (w *Detector) Problems() []*api.Problem {
	hostsOf := w.hostsByKind()
	problems := w.credentialProblems()
	for _, kind := range slices.Sorted(maps.Keys(hostsOf)) {
		problems = append(problems, &api.Problem{
			Kind:   kind,
			What:   fmt.Sprintf("%s is reported by the agent on %s", kind, nameSome(hostsOf[kind])),
			Advice: "Run `tidemark agent status` there, which says what to do.",
		})
	}
	return problems
}

func nameSome(hosts []string) string {
	slices.Sort(hosts)
	names := strings.Join(hosts[:min(len(hosts), namedHosts)], ", ")
	if len(hosts) > namedHosts {
		names += fmt.Sprintf(" and %d more", len(hosts)-namedHosts)
	}
	return names
}

func (w *Detector) hostsByKind() map[string][]string {
	w.mu.Lock()
	defer w.mu.Unlock()
	hostsOf := map[string][]string{}
	for holder, kinds := range w.problems {
		// A new holder's name is not known until the next check. Hosts choose their names, so those
		// are quoted.
		name := strconv.Quote(cmp.Or(w.machines[holder], "a new host"))
		for _, kind := range kinds {
			hostsOf[kind] = append(hostsOf[kind], name)
		}
	}
	return hostsOf
}
