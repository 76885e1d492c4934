package test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// startWatched starts a cluster that soon suspects a silent host. Its full
// mark rests, so that it is never the first to propose a layer.
func startWatched(t *testing.T, shards int) *local.Cluster {
	return localtest.Start(t, local.Options{Nodes: 3, Shards: shards, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Testing.Filler = true
		c.Hosts.SuspectAfter = 2 * time.Second
		c.Collector.MarkRest = time.Hour
	}})
}

func TestInsight(t *testing.T) {
	t.Parallel()
	cluster := startWatched(t, 3)
	for _, s := range []scenario{
		{"WhyAcrossLinks", whyAcrossLinks},
		{"WhyIsBounded", whyIsBounded},
		{"SilentHost", silentHost},
		{"Metrics", metricsOfAlerts},
		{"RecordOutlivesItsLeader", recordOutlivesItsLeader},
	} {
		t.Run(s.name, func(t *testing.T) { s.run(enter(t, cluster)) })
	}
}

// forkAbroad forks a template until a fork is on another shard, and returns that one last.
func (w *world) forkAbroad(template saved) (forks []saved) {
	for len(forks) == 0 || shardOf(forks[len(forks)-1].Id) == shardOf(template.Id) {
		forks = append(forks, w.publish(template.Head, 2))
	}
	return forks
}

func whyAcrossLinks(w *world) {
	template := w.publish("", 2)
	stranger := w.publish("", 1)
	root := template.layers[0]
	forks := w.forkAbroad(template)
	abroad := forks[len(forks)-1]
	hold := w.pin(abroad.Id)
	w.pin(stranger.Id)
	kept := w.cli(0, "why", root.Id)
	for _, s := range append(forks, template) {
		w.wantText(kept, s.Id)
	}

	w.delete(append(forks, template)...)
	w.waitUntilGone(forks[0].layers...)
	kept = w.cli(0, "why", root.Id)
	w.wantText(kept, hold.ID(), abroad.Head, "host "+w.Name(), w.host.ID())
	if strings.Count(kept, "\n") != 1 {
		w.Fatalf("one hold keeps the root, but:\n%s", kept)
	}

	w.check(hold.Release(w.ctx))
	w.waitUntilGone(root)
	w.wantText(w.cli(0, "why", root.Id), "was deleted at 20", "its child "+template.Head)
	w.wantText(w.cli(0, "why", abroad.Head), "its last hold was released")
	w.wantText(w.cli(3, "why", ids.Layer{Serial: 1}.String()), "no such layer")
	w.wantText(w.cli(3, "why", template.Id), "deleted for good")
	w.wantText(w.cli(2, "why", hold.ID()), "not a layer ID")
}

// loadForks gives a parent forks of filler on a shard, each published only at its end.
func (w *world) loadForks(parent string, shard, forks, depth int) (first uint64) {
	req := &api.LoadFillerRequest{Token: token(), Shard: uint32(shard), Parent: parent}
	for i := range forks * depth {
		req.Layers = append(req.Layers, &api.Filler{Back: uint32(min(i%depth, 1)), Size: 4096, Sha256: make([]byte, sha256.Size), Publish: i%depth == depth-1})
	}
	return ask(w, w.sdk.Raw().LoadFiller, req).FirstSerial
}

func whyIsBounded(w *world) {
	template := w.publish("", 1)
	for shard := range 3 {
		w.loadForks(template.Head, shard, 20, 59)
	}
	w.delete(template)
	for _, limit := range []int32{100, 1000} {
		tree := ask(w, w.sdk.Raw().ExplainLayer, &api.ExplainLayerRequest{Layer: template.Head, Limit: limit})
		found := slices.ContainsFunc(tree.Relatives, func(r *api.Relative) bool { return len(r.Snapshots) > 0 })
		if n := len(tree.Relatives); !found || !tree.Relatives[0].More || n > int(limit+limit/10) {
			w.Fatalf("with limit %d: %d layers, a snapshot: %v, more: %v", limit, n, found, tree.Relatives[0].More)
		}
	}
	w.wantText(w.cli(0, "why", template.Head), "namespace filler", "There is more")
}

func sized(kib ...int) (sources []client.Source) {
	for _, n := range kib {
		sources = append(sources, client.Bytes("disk", make([]byte, n<<10)))
	}
	return sources
}

// fallSilent has a host send one heartbeat, and waits until it is a suspect.
func (w *world) fallSilent(name string) *client.Host {
	host := w.register(name, "boot")
	ask(w, w.sdk.Raw().Heartbeat, &api.HeartbeatRequest{Holder: host.ID()})
	eventually(w, name+" is a suspect", func() bool { return w.holder(name).Suspect })
	return host
}

// silentHost has layers of 1 KiB under a snapshot, 2 that a live host holds
// too, 4 that both silent hosts hold, and 8 and 16 of one each.
func silentHost(w *world) {
	ann := w.fallSilent("ann")
	bob := w.fallSilent("bob")
	base := w.add("", sized(1)...)
	_, err := base.Publish(w.ctx, w.namespace(), nil)
	w.check(errors.Join(err, base.Release(w.ctx)))
	shared := w.add(w.add(base.Layers()[0].Id, sized(2)...).Layers()[0].Id, sized(4)...)
	_, annErr := ann.AddLayers(w.ctx, shared.Layers()[0].Id, sized(8)...)
	bobs, bobErr := bob.AddLayers(w.ctx, shared.Layers()[0].Id, sized(16)...)
	w.check(errors.Join(annErr, bobErr, shared.Release(w.ctx)))

	w.waitForStatus(1, "ann", "12 KiB", bob.ID(), "20 KiB", "silent hosts: 2, and fencing them would free at least 28 KiB")
	eventually(w, "the metrics agree", func() bool { return w.metrics()["tidemark_suspect_pinned_bytes"] == 28<<10 })
	w.wantText(w.cli(0, "why", base.Layers()[0].Id), "host bob, "+bob.ID()+", suspect")

	for _, host := range []*client.Host{ann, bob} {
		ask(w, w.sdk.Raw().FenceHost, &api.FenceHostRequest{Holder: host.ID(), Reason: "powered off", EvenIfAlive: true})
	}
	w.waitUntilGone(shared.Layers()...)
	w.wantText(w.cli(0, "why", bobs.Layers()[0].Id), "a fence ended hold "+bobs.ID())
	w.wantText(w.cli(0, "audit"), bob.ID()+`  host "bob": "powered off"`, "deleted  "+shared.Layers()[0].Id)
	w.waitForStatus(0, "All is well.")
}

func TestStatusMissesADeadNodeOnPostgres(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 2, Shards: 2, Engine: config.EnginePostgres}))
	living := w.cluster.Nodes()[0]
	dead := w.cluster.Nodes()[1]
	w.wantText(w.cli(2, "node", "remove", "http://unknown"), "no dead node")
	dead.Kill()
	eventually(w, "its leases have run out", func() bool {
		return slices.Equal(ask(w, w.sdk.Raw().GetTopology, &api.GetTopologyRequest{}).Leaders, []string{living.URL, living.URL})
	})
	w.waitForStatus(1, dead.URL, "no answer")
	w.cli(0, "node", "remove", dead.URL)
	w.waitForStatus(0, "All is well.")
}

// An operator's script may remove a node before the database has noticed its death.
func TestRemoveANodeThatHasJustDiedOnPostgres(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 2, Shards: 2, Engine: config.EnginePostgres}))
	dying := w.cluster.Nodes()[1]
	w.waitForStatus(0, dying.URL, "All is well.")
	w.wantText(w.cli(2, "node", "remove", dying.URL), "no dead node")
	dying.Kill()
	w.cli(0, "node", "remove", dying.URL)
	w.waitForStatus(0, "All is well.")
}

// waitForStatus waits, because on a busy machine a part may not answer in time.
func (w *world) waitForStatus(code int, parts ...string) {
	w.Helper()
	eventually(w, fmt.Sprintf("status exits with %d and says %q", code, parts), func() bool {
		cmd := w.command(localtest.Binary(w), "status")
		out, _ := cmd.CombinedOutput()
		return cmd.ProcessState.ExitCode() == code && !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(string(out), part) })
	})
}

// metrics adds up each metric over its labels and the nodes.
func (w *world) metrics() map[string]float64 {
	sums := map[string]float64{}
	for _, node := range w.cluster.Nodes() {
		resp, err := http.Get(node.URL + "/metrics")
		w.check(err)
		text, err := io.ReadAll(resp.Body)
		w.check(errors.Join(err, resp.Body.Close()))
		for _, sample := range regexp.MustCompile(`(?m)^(\w+).* (\S+)$`).FindAllStringSubmatch(string(text), -1) {
			value, _ := strconv.ParseFloat(sample[2], 64)
			sums[sample[1]] += value
		}
	}
	return sums
}

// metricsOfAlerts also checks that the rules and the guide name real metrics.
func metricsOfAlerts(w *world) {
	mirror := &api.MirrorStatus{Name: "elsewhere", WholeUnixMs: time.Now().UnixMilli()} // Only a cluster with a mirror exports its metrics.
	ask(w, w.sdk.Raw().NoteMirror, &api.NoteMirrorRequest{Status: mirror})
	defer ask(w, w.sdk.Raw().NoteMirror, &api.NoteMirrorRequest{Status: mirror, Forget: true})
	s := w.publish("", 1)
	shard := uint32(shardOf(s.Id))
	ask(w, w.sdk.Raw().PauseCollector, &api.PauseCollectorRequest{Shard: shard, Reason: "a test"})
	var before int64
	for shard := range 3 {
		before += w.collector(shard).DeletedBytes
	}
	w.delete(s)
	var m map[string]float64
	eventually(w, "the garbage ages", func() bool {
		m = w.metrics()
		return m["tidemark_oldest_garbage_seconds"] > 0.3 && m["tidemark_collector_paused"] == 1 && m["tidemark_shard_leading"] == 3 && m["tidemark_replica_ready"] == 9
	})
	for _, path := range []string{"../deploy/alerts.yml", "../docs/how-to/monitoring.md"} {
		text, err := os.ReadFile(path)
		w.check(err)
		for _, name := range regexp.MustCompile(`tidemark_\w+`).FindAllString(string(text), -1) {
			if _, exported := m[name]; !exported {
				w.Errorf("%s names %s, which no node exports", path, name)
			}
		}
	}
	w.waitForStatus(1, "deletion is paused: a test")
	w.wantText(w.cli(0, "why", s.Head), "No snapshot or hold keeps")
	ask(w, w.sdk.Raw().ResumeCollector, &api.ResumeCollectorRequest{Shard: shard})
	eventually(w, "the bytes count as reclaimed", func() bool {
		m = w.metrics()
		return m["tidemark_oldest_garbage_seconds"] == 0 && m["tidemark_shard_leading"] == 3 &&
			m["tidemark_reclaimed_bytes_total"] >= float64(before+s.layers[0].Spec.Size)
	})
	w.wantText(w.cli(0, "why", s.Head), "snapshot "+s.Id+" was deleted")
}

// recordOutlivesItsLeader kills a shard's leader amid deletions and questions.
// Every answer must name the snapshot that stays, and the record must have
// every deletion exactly once.
func recordOutlivesItsLeader(w *world) {
	const shard, forks, depth = 0, 100, 5
	template := w.publish("", 1)
	first := w.loadForks(template.Head, shard, forks, depth)
	var want []string
	for i := range uint64(forks * depth) {
		want = append(want, ids.Layer{Shard: shard, Serial: first + i}.String())
	}
	ctx, stop := context.WithCancel(w.ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer stop()
	asking.Go(func() {
		for ctx.Err() == nil {
			tree, err := w.sdk.Raw().ExplainLayer(ctx, &api.ExplainLayerRequest{Layer: template.Head, Limit: 100})
			if ctx.Err() == nil && (err != nil || !strings.Contains(fmt.Sprint(tree.Relatives[0].Snapshots), template.Id)) {
				w.Errorf("%v keeps the template, but the answer is %v, %v", template.Id, tree, err)
				return
			}
		}
	})
	leader := w.leadingNode(shard)
	for fork := range uint64(forks) {
		if fork == forks/2 {
			leader.Kill()
		}
		snapshot := ids.Snapshot{Shard: shard, Serial: first + fork*depth + depth - 1}.String()
		w.check(w.sdk.DeleteSnapshot(w.ctx, snapshot))
		want = append(want, snapshot)
	}
	w.waitForStatus(1, "node "+leader.URL)
	eventually(w, "the forks are gone", func() bool {
		return len(ask(w, w.sdk.Raw().ExplainLayer, &api.ExplainLayerRequest{Layer: template.Head}).Relatives) == 1
	})
	record := w.cli(0, "audit")
	for _, id := range want {
		if n := strings.Count(record, "deleted  "+id); n != 1 {
			w.Fatalf("the record has %s %d times", id, n)
		}
	}
}
