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
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// agentKinds are the kinds of problem that an agent can report. Any other counts as otherKind,
// because a kind becomes the label of a metric, and a host may be newer than this node or hostile.
var agentKinds = []string{
	"agent_cache_unwritable", "agent_cannot_start", "agent_disk_low",
	"agent_earlier_life_unfenced", "agent_fuse_timeout", "agent_grant_lapsing", "agent_volume_failed",
	"agent_indexes_full", "agent_writes_unchecked", atRiskKind,
}

const (
	otherKind  = "agent_other"
	atRiskKind = "agent_volume_at_risk"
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

// Problems returns one problem for each kind that any host's agent reports.
func (w *Detector) Problems() []*api.Problem {
	hostsOf := w.hostsByKind()
	delete(hostsOf, atRiskKind)
	if hosts, _ := w.hostsAtRisk(); len(hosts) > 0 { // A failed read is reported as the shard's own problem.
		hostsOf[atRiskKind] = hosts
	}
	var problems []*api.Problem
	for _, kind := range slices.Sorted(maps.Keys(hostsOf)) {
		problems = append(problems, &api.Problem{
			Kind:   kind,
			What:   fmt.Sprintf("%s is reported by the agent on %s", kind, nameSome(hostsOf[kind])),
			Advice: "Run `tidemark agent status` there, which says what to do.",
		})
	}
	return problems
}

// VolumesAtRisk names the hosts whose agents report volumes that deletion could destroy. It returns "" if there is none.
// Unlike the other reports, those are stored, so that neither a failover nor an agent's silence lets deletion resume.
func (w *Detector) VolumesAtRisk() (string, error) {
	hosts, err := w.hostsAtRisk()
	return nameSome(hosts), err
}

func (w *Detector) hostsAtRisk() (hosts []string, _ error) {
	view := w.arbiter.Committed()
	atRisk := slices.DeleteFunc(view.AllWatched(), func(h schema.Watched) bool { return !h.AtRisk })
	for _, machine := range w.machinesOf(view, atRisk) {
		hosts = append(hosts, strconv.Quote(cmp.Or(machine, "a forgotten host")))
	}
	return hosts, view.Err()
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
