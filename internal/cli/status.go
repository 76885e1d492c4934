package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, the shards, and what silent hosts keep pinned",
		Long: `Status ends with what needs attention: a node or shard that does not answer, a
replica that is not ready or is missing, a paused collector or a silent host. If
there is any, it exits with 1.`,
		Example: `  tidemark status
  tidemark status --json | jq -s '.[0].nodes'`,
		Args: cobra.NoArgs,
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, _ []string) error {
		status, err := r.Raw().GetStatus(ctx, &api.GetStatusRequest{})
		if err != nil {
			return err
		}
		r.row("repository " + status.Repository)
		troubles := append(r.nodeTable(status.Nodes), r.shardTable(status)...)
		troubles = append(troubles, missingCopies(status)...)
		r.mirrorTable(status)
		if err := r.object(status, nil); err != nil {
			return err
		}
		if len(status.Shards) > 0 && status.Shards[0].Error == "" && !slices.ContainsFunc(status.Shards, stoppedByRecord) {
			troubles = append(troubles, r.suspectTable(ctx, status.Shards[0].Collector))
		}
		if errors.Join(troubles...) == nil {
			troubles = append(troubles, r.checkAllShown(ctx, len(status.Shards)))
		}
		if err := errors.Join(troubles...); err != nil {
			return fmt.Errorf("this needs attention:\n%v", err)
		}
		r.row(styled{green, "\nAll is well."})
		return nil
	})
	root.AddCommand(cmd)
}

// checkAllShown returns an error unless the node that has answered knows of every shard.
func (r *remote) checkAllShown(ctx context.Context, shown int) error {
	if shown == 0 {
		return errors.New("the node that has answered does not know the shards yet; if that lasts, check that the nodes reach PostgreSQL's primary")
	}
	all, err := completeCount(ctx, r, shown)
	if err == nil && all > shown {
		return fmt.Errorf("the node that has answered knows %d of the %d shards; if that lasts, check that the nodes reach each other", shown, all)
	}
	return err
}

// stoppedByRecord reports whether a shard may refuse calls until an operator acts, so
// that status would only wait for it in vain.
func stoppedByRecord(shard *api.ShardStatus) bool {
	switch shard.Collector.GetOwnership().GetState() {
	case api.OwnershipState_OWNERSHIP_STATE_FOREIGN, api.OwnershipState_OWNERSHIP_STATE_STALE:
		return true
	}
	return shard.Collector.GetMode() == api.ShardMode_SHARD_MODE_STRANDED
}

func (r *remote) nodeTable(nodes []*api.NodeStatus) (troubles []error) {
	r.row("")
	r.heading("NODE", "ZONE", "DUTY", "VERSION", "REPLICAS READY", "LAG")
	for _, n := range nodes {
		zone := cmp.Or(n.Zone, "-")
		duty := cmp.Or(n.Duty, "in service")
		if n.Error != "" {
			r.row(n.Url, zone, duty, styled{red, "no answer"}, "-", "-")
			troubles = append(troubles, fmt.Errorf("node %s: %s", n.Url, n.Error))
			continue
		}
		troubles = append(troubles, problemsOf("node "+n.Url, n.Problems)...)
		var ready, lag int64
		for _, replica := range n.Replicas {
			lag = max(lag, replica.Lag)
			if replica.Ready {
				ready++
			} else {
				troubles = append(troubles, fmt.Errorf("shard %d on %s: %s", replica.Shard, n.Url, cmp.Or(replica.Why, "it is catching up")))
			}
		}
		replicas := styled{green, fmt.Sprintf("%d of %d", ready, len(n.Replicas))}
		if int(ready) < len(n.Replicas) {
			replicas.style = yellow
		}
		r.row(n.Url, zone, duty, n.Version, replicas, lag)
	}
	return troubles
}

func (r *remote) shardTable(status *api.GetStatusResponse) (troubles []error) {
	var pauses []string
	paused := map[string][]int{} // A salvage pauses all shards for one reason.
	r.row("")
	r.heading("SHARD", "LEADER", "SNAPSHOTS", "HOLDS", "LAYERS", "LIVE", "RECLAIMED", "BACKLOG", "OLDEST GARBAGE", "LOG LAG", "NEWEST BASE", "MODE")
	for id, s := range status.Shards {
		c := s.Collector
		if c == nil {
			r.row(id, styled{red, "no answer"}, "-", "-", "-", "-", "-", "-", "-", "-", "-", modeWithoutLeader(status, id))
			troubles = append(troubles, fmt.Errorf("shard %d: %s; %s", id, s.Error, adviceForSilentShard(status, id)))
			continue
		}
		troubles = append(troubles, problemsOf(fmt.Sprint("shard ", id), c.Problems)...)
		if c.Paused != "" {
			if paused[c.Paused] == nil {
				pauses = append(pauses, c.Paused)
			}
			paused[c.Paused] = append(paused[c.Paused], id)
		}
		oldest := time.Duration(c.OldestGarbageMs) * time.Millisecond
		log := c.Ownership.GetLog()
		lag := time.Duration(log.GetLagMs()) * time.Millisecond
		r.row(id, cmp.Or(s.Leader, "-"), c.Snapshots, c.Holds, c.Layers, byteCount(c.Bytes), byteCount(c.DeletedBytes), c.Proposed+c.Condemned, oldest,
			lag, newestBase(log), modeName(c.Mode))
	}
	for _, why := range pauses {
		others := ""
		if count := len(paused[why]) - 1; count > 0 {
			others = fmt.Sprintf(" (and on %d more)", count)
		}
		troubles = append(troubles, fmt.Errorf("shard %d: deletion is paused: %s%s", paused[why][0], why, others))
	}
	return troubles
}

func modeName(mode api.ShardMode) string {
	if mode == api.ShardMode_SHARD_MODE_UNSPECIFIED {
		return "-"
	}
	return strings.ToLower(strings.TrimPrefix(mode.String(), "SHARD_MODE_"))
}

// modeWithoutLeader says whether a shard that does not answer has a replica at the start gate.
func modeWithoutLeader(status *api.GetStatusResponse, id int) string {
	atGate := func(r *api.ReplicaStatus) bool { return int(r.Shard) == id && r.State == "waiting" }
	for _, n := range status.Nodes {
		if slices.ContainsFunc(n.Replicas, atGate) {
			return "gated"
		}
	}
	return "-"
}

func newestBase(log *api.LogStatus) string {
	if log.GetBaseUnixMs() == 0 {
		return "-"
	}
	return timeOf(log.BaseUnixMs)
}

// adviceForSilentShard says what to do about a shard that does not answer.
func adviceForSilentShard(status *api.GetStatusResponse, id int) string {
	var silent []string
	for _, n := range status.Nodes {
		if n.Error != "" {
			silent = append(silent, n.Url)
		}
	}
	const wait = "if that lasts for more than a few seconds, "
	effect := "calls for it wait, and the other shards go on"
	if id == 0 {
		effect = "calls for it wait, as do new hosts, names and fences, and the other shards go on"
	}
	switch leader := status.Shards[id].Leader; {
	case leader != "" && !slices.Contains(silent, leader):
		return effect + "; " + wait + "read the log of " + leader + ", which should lead it"
	case status.Copies == 0: // the engine keeps no replicas on the nodes
		return effect + "; " + wait + "check that the nodes reach PostgreSQL's primary"
	case len(silent) > 0:
		return effect + "; start or reconnect " + strings.Join(silent, " and ") + `, and if they are gone for good, follow "A majority is lost" in docs/how-to/operations.md`
	}
	return effect + "; " + wait + "see what its replicas wait for, above, and check that the nodes reach each other"
}

func problemsOf(owner string, problems []*api.Problem) (troubles []error) {
	for _, p := range problems {
		troubles = append(troubles, fmt.Errorf("%s: %s; %s", owner, p.What, p.Advice))
	}
	return troubles
}

// missingCopies reports the shards that have too few replicas. It reports nothing while a node does
// not answer, since that node may have them.
func missingCopies(status *api.GetStatusResponse) (troubles []error) {
	copies := map[uint32]uint32{}
	for _, n := range status.Nodes {
		if n.Error != "" {
			return nil
		}
		for _, replica := range n.Replicas {
			copies[replica.Shard]++
		}
	}
	for shard := range uint32(len(status.Shards)) {
		if copies[shard] < status.Copies {
			troubles = append(troubles, fmt.Errorf("shard %d has %d of its %d copies; start more nodes if there are too few", shard, copies[shard], status.Copies))
		}
	}
	return troubles
}

func (r *remote) suspectTable(ctx context.Context, firstShard *api.GetCollectorResponse) (trouble error) {
	patience := 10 * time.Second // The list needs the bucket, and status must not wait for the end of an outage.
	if firstShard.GetUnconfirmed() != "" {
		patience = 2 * time.Second
		if firstShard.Ownership.GetProblem() != nil {
			return fmt.Errorf("the silent hosts are unknown: %s", firstShard.Unconfirmed)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	silent, err := r.Raw().ListSuspects(ctx, &api.ListSuspectsRequest{})
	if err != nil {
		return fmt.Errorf("the silent hosts are unknown: %w", err)
	}
	if err := r.object(silent, nil); err != nil || silent.Count == 0 {
		return err
	}
	r.row("")
	r.heading("SILENT HOST", "HOLDER", "SUSPECT SINCE", "HOLDS", "PINNED")
	for _, s := range silent.Suspects {
		r.row(s.Holder.Host, s.Holder.Id, timeOf(s.Holder.SuspectSinceUnixMs), s.Holds, byteCount(s.PinnedBytes))
	}
	text := fmt.Sprintf("silent hosts: %d, and fencing them would free at least %s; %s", silent.Count, byteCount(silent.PinnedBytes), silent.Incomplete)
	return errors.New(strings.TrimSuffix(text, "; "))
}
