package test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// startTenants starts a cluster whose retention passes run all the time.
func startTenants(t *testing.T, o local.Options) *local.Cluster {
	configure := o.Configure
	o.Configure = func(i int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.RetentionRest = 100 * time.Millisecond
		if configure != nil {
			configure(i, c)
		}
	}
	return localtest.Start(t, o)
}

func TestTenants(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{config.EngineRaft, config.EnginePostgres} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			cluster := startTenants(t, local.Options{Nodes: 3, Shards: 4, Engine: engine})
			for _, s := range []scenario{
				{"UsageFollowsALayer", usageFollowsALayer}, // first, because it wants an empty cluster
				{"NamespacesAreListed", namespacesAreListed},
				{"QuotasRefuse", quotasRefuse},
				{"HostsHaveLimits", hostsHaveLimits},
				{"QuotaCommands", quotaCommands},
				{"SnapshotsExpire", snapshotsExpire},
				{"RuleByLastOfALabel", ruleByLastOfALabel},
				{"RuleByAge", ruleByAge},
				{"NeverUnderARule", neverUnderARule},
				{"ExpiryAndSquash", expiryAndSquash},
				{"PruneBesideExpiries", pruneBesideExpiries},
				{"RetentionWaitsForTheCollector", retentionWaitsForTheCollector},
				{"RetentionWhileLeadersDie", retentionWhileLeadersDie},
				{"OvershootWhileLeadersDie", overshootWhileLeadersDie},
			} {
				t.Run(s.name, func(t *testing.T) { s.run(enter(t, cluster)) })
			}
		})
	}
}

func (w *world) usageOf(namespace string) *api.Usage {
	w.Helper()
	resp, err := w.sdk.Raw().GetNamespace(w.ctx, &api.GetNamespaceRequest{Namespace: namespace, Fresh: true})
	w.check(err)
	return resp.Namespace.Usage
}

func (w *world) wantUsage(namespace string, want *api.Usage) {
	w.Helper()
	if got := w.usageOf(namespace); !proto.Equal(got, want) {
		w.Fatalf("%s uses {%v}, want {%v}", namespace, got, want)
	}
}

func (w *world) setQuota(scope *api.QuotaScope, quota *api.Quota) {
	w.Helper()
	pending, err := w.sdk.SetQuota(w.ctx, scope, quota)
	w.check(err)
	w.expect(len(pending) == 0, pending)
}

func (w *world) draftIn(namespace, parent string, size int) (*client.Draft, error) {
	return w.host.AddLayersIn(w.ctx, namespace, parent, client.Bytes("disk", make([]byte, size)))
}

// trySave publishes one layer of a size, for which the snapshot's namespace pays.
func (w *world) trySave(parent string, size int, o client.PublishOptions) (saved, error) {
	draft, err := w.draftIn(o.Namespace, parent, size)
	if err != nil {
		return saved{}, err
	}
	snapshot, err := draft.PublishWith(w.ctx, o)
	return saved{snapshot, draft.Layers()}, errors.Join(err, draft.Release(w.ctx))
}

func (w *world) saveIn(namespace, parent string, size int) saved {
	w.Helper()
	s, err := w.trySave(parent, size, client.PublishOptions{Namespace: namespace})
	w.check(err)
	return s
}

func (w *world) liveBytes() (bytes int64) {
	for shard := range w.topology().Leaders {
		bytes += w.collector(shard).Bytes
	}
	return bytes
}

func usageFollowsALayer(w *world) {
	draft, err := w.draftIn("maker", "", 1000)
	w.check(err)
	w.wantUsage("maker", &api.Usage{OpenUploads: 1, OpenUploadBytes: 1000})
	w.expect(w.liveBytes() == 0, "bytes that were never uploaded in the cluster's total")

	// Neither a retry nor a second seal is charged again.
	_, err = w.sdk.Raw().AddLayers(w.ctx, draft.Request())
	w.check(errors.Join(err, draft.Seal(w.ctx)))
	snapshot, err := draft.Publish(w.ctx, "maker", nil)
	w.check(errors.Join(err, draft.Release(w.ctx)))
	template := saved{snapshot, draft.Layers()}
	w.name("maker/template:1", template)
	w.wantUsage("maker", &api.Usage{StoredBytes: 1000, Snapshots: 1, Names: 1})
	w.expect(w.liveBytes() == 1000, w.liveBytes())

	// Forks pay for their own layers, also on other shards.
	var forks []saved
	eventually(w, "a fork is on another shard", func() bool {
		forks = append(forks, w.saveIn("forker", template.Head, 10))
		return shardOf(forks[len(forks)-1].Id) != shardOf(template.Id)
	})
	w.wantUsage("forker", &api.Usage{StoredBytes: 10 * int64(len(forks)), Snapshots: int64(len(forks))})

	// The maker pays for as long as they keep its layer.
	w.cli(0, "snapshot", "delete", "--now", "maker/template:1", "--yes")
	w.wantUsage("maker", &api.Usage{StoredBytes: 1000})
	w.delete(forks...)
	w.waitUntilGone(template.layers...)
	w.wantUsage("maker", &api.Usage{})
	w.wantUsage("forker", &api.Usage{})

	// An abandoned upload goes on counting, since its URL still works.
	abandoned, err := w.draftIn("maker", "", 77)
	w.check(err)
	w.check(abandoned.Release(w.ctx))
	w.waitUntilGone(abandoned.Layers()...)
	w.wantUsage("maker", &api.Usage{OpenUploads: 1, OpenUploadBytes: 77})
	w.expect(w.metrics()["tidemark_reclaimed_bytes_total"] == float64(1000+10*len(forks)), w.metrics()["tidemark_reclaimed_bytes_total"])
	w.cli(0, "fsck")
}

func namespacesAreListed(w *world) {
	const count = 30
	for i := range count {
		w.saveIn(fmt.Sprintf("listed-%02d", i), "", i+1)
	}
	w.usageOf("")
	var names []string
	req := &api.ListNamespacesRequest{Prefix: "listed-", PageSize: 7}
	for more := true; more; more = req.PageToken != "" {
		page, err := w.sdk.Raw().ListNamespaces(w.ctx, req)
		w.check(err)
		for _, n := range page.Namespaces {
			w.expect(n.Name == fmt.Sprintf("listed-%02d", len(names)) && n.Usage.StoredBytes == int64(len(names)+1), n)
			names = append(names, n.Name)
		}
		req.PageToken = page.NextPageToken
	}
	w.expect(len(names) == count, names)
	w.wantText(w.cli(0, "namespace", "list", "listed-2"), "listed-29", "30 B")
	w.expect(w.jq(".[0].usage.snapshots", "namespace", "get", "listed-07") == "1", "another usage")

	metrics := w.metrics()
	w.expect(metrics["tidemark_namespaces"] >= count, metrics["tidemark_namespaces"])
	w.expect(metrics["tidemark_namespace_stored_bytes"] == count*(count+1)/2, metrics["tidemark_namespace_stored_bytes"])
}

func quotasRefuse(w *world) {
	const namespace = "small"
	w.setQuota(client.NamespaceScope(namespace), &api.Quota{Bytes: new(int64(30)), Snapshots: new(int64(2)), Names: new(int64(1))})
	first := w.saveIn(namespace, "", 10)
	second := w.saveIn(namespace, "", 10)
	w.name("small/a:1", first)
	_, err := w.sdk.SetName(w.ctx, "small/b:1", first.Id)
	w.wantError(err, api.QuotaExceeded)
	w.name("small/a:1", second) // moving a name needs no room

	tooLarge := &api.AddLayersRequest{Token: token(), Holder: w.host.ID(), Namespace: namespace, Layers: []*api.LayerSpec{client.Bytes("disk", make([]byte, 11)).Spec}}
	_, err = w.sdk.Raw().AddLayers(w.ctx, tooLarge)
	w.wantError(err, api.QuotaExceeded)
	w.wantText(err.Error(), `the namespace "small" has a limit of 30 B on bytes, and no room for 11 B more`)
	third, err := w.draftIn(namespace, "", 10)
	w.check(err)
	_, err = third.Publish(w.ctx, namespace, nil)
	w.wantError(err, api.QuotaExceeded)

	// Nothing that a running VM or a tidy tenant does is refused, even far above the limits.
	zero := new(int64(0))
	w.setQuota(client.NamespaceScope(namespace), &api.Quota{Bytes: zero, Snapshots: zero, Names: zero, OpenUploads: zero})
	w.restore(first)
	w.check(errors.Join(third.Seal(w.ctx), third.Release(w.ctx)))
	w.delete(first)
	w.cli(0, "name", "remove", "small/a:1")
	w.saveIn("another", second.Head, 1000)

	// A refusal is final for its token, and a new token finds the new limit.
	w.setQuota(client.NamespaceScope(namespace), &api.Quota{})
	_, err = w.sdk.Raw().AddLayers(w.ctx, tooLarge)
	w.wantError(err, api.QuotaExceeded)
	w.saveIn(namespace, "", 1000)
}

func hostsHaveLimits(w *world) {
	w.setQuota(client.HostScope("greedy"), &api.Quota{Holders: new(int64(2)), OpenUploads: new(int64(3))})
	agent := w.register("greedy", "1")
	cli := w.register("greedy/cli", "1")
	w.register("greedy", "1") // the same holder
	_, err := w.sdk.Register(w.ctx, "greedy/more", "1")
	w.wantError(err, api.QuotaExceeded)

	// Neither another namespace nor another holder, nor giving an upload up, makes more room.
	for i, host := range []*client.Host{agent, cli, agent} {
		draft, err := host.AddLayersIn(w.ctx, fmt.Sprint("victim", i), "", randomLayers(1)...)
		w.check(err)
		w.check(draft.Release(w.ctx))
		w.waitUntilGone(draft.Layers()...)
	}
	_, err = cli.AddLayers(w.ctx, "", randomLayers(1)...)
	w.wantError(err, api.QuotaExceeded)
	w.wantText(err.Error(), `the host "greedy"`, "open uploads")
	w.check(w.sdk.Fence(w.ctx, cli.ID(), "to make room"))
	_, err = w.sdk.Register(w.ctx, "greedy/more", "1")
	w.wantError(err, api.QuotaExceeded)
	w.publish("", 4)
}

func quotaCommands(w *world) {
	w.wantText(w.cli(0, "quota", "get", "--host-default"), "open-uploads", "20,000", "1,000")
	w.cli(0, "quota", "set", "--namespace-default", "--snapshots", "0")
	defer w.cli(0, "quota", "set", "--namespace-default", "--snapshots", "default")
	push := []string{"push", "--namespace", "commands", "disk=" + w.file([]byte("data"))}
	w.wantText(w.cli(4, push...), "quota_exceeded", "limit of 0 on snapshots")
	w.cli(0, "quota", "set", "--namespace", "commands", "--snapshots", "none")
	w.wantText(w.cli(0, "quota", "set", "--namespace", "commands", "--bytes", "1MiB"), "1.0 MiB", "this quota")
	w.cli(0, push...)
	w.expect(w.usageOf("commands").StoredBytes > 0, "a push that another namespace pays for")
	w.wantText(w.cli(2, "quota", "set", "--host", "a", "--names", "3"), "a host has no names")
	w.cli(2, "quota", "set", "--bytes", "1")
}

// overshootWhileLeadersDie has many writers fill a quota on all shards.
func overshootWhileLeadersDie(w *world) {
	const namespace, limit, writers = "crowded", 400, 16
	w.setQuota(client.NamespaceScope(namespace), &api.Quota{Snapshots: new(int64(limit))})
	var published, added atomic.Int64
	var group sync.WaitGroup
	ctx, fail := context.WithCancelCause(w.ctx)
	defer fail(nil)
	for range writers {
		group.Go(func() {
			for refusals := 0; refusals < 5 && ctx.Err() == nil; {
				switch _, err := w.trySave("", 10, client.PublishOptions{Namespace: namespace}); {
				case err == nil:
					published.Add(1)
				case errors.Is(err, api.QuotaExceeded):
					refusals++
				default:
					fail(err)
				}
				added.Add(1)
			}
		})
	}
	for shard, after := range []int64{limit / 4, limit / 2} {
		eventually(w, "the writers get on", func() bool { return added.Load() > after || ctx.Err() != nil })
		leader := w.leadingNode(shard)
		leader.Kill()
		w.restart(leader)
	}
	group.Wait()
	w.check(context.Cause(ctx))
	total := published.Load()
	w.Logf("%d snapshots were published under a limit of %d", total, limit)
	w.expect(total >= limit-writers && total <= limit+limit/10, fmt.Sprint(total, " snapshots"))
	eventually(w, "the usage is what was acknowledged", func() bool {
		return proto.Equal(w.usageOf(namespace), &api.Usage{Snapshots: total, StoredBytes: 10 * total})
	})
	w.cli(0, "fsck")
}

// TestQuotasWithoutShardZero stops shard 0 while shard 1 goes on.
func TestQuotasWithoutShardZero(t *testing.T) {
	t.Parallel()
	w := enter(t, startTenants(t, local.Options{Nodes: 5, Shards: 2, Secure: true}))
	w.setQuota(client.NamespaceScope("large"), &api.Quota{Bytes: new(int64(2000))})
	base := w.publishOnShard(1)
	w.stopOnlyShardZero()

	// A chain stays on its shard. Each of the two may add a twentieth of the limit by itself.
	head := w.saveIn("unlimited", base.Head, 100_000).Head
	head = w.saveIn("large", head, 100).Head
	spec := client.Bytes("disk", make([]byte, 1)).Spec
	more := &api.AddLayersRequest{Token: token(), Holder: w.host.ID(), Parent: head, Namespace: "large", Layers: []*api.LayerSpec{spec}}
	_, err := w.sdk.Raw().AddLayers(w.within(5*time.Second), more)
	w.expect(api.ReasonOf(err).Retryable(), err)
	w.restore(base)

	for _, node := range w.cluster.Nodes() {
		if !node.Running() {
			w.start(node)
		}
	}
	_, err = w.sdk.Raw().AddLayers(w.ctx, more)
	w.check(err)
	w.wantUsage("large", &api.Usage{StoredBytes: 100, Snapshots: 1, OpenUploads: 1, OpenUploadBytes: 1})
	w.wantUsage("unlimited", &api.Usage{StoredBytes: 100_000, Snapshots: 1})
}

func TestTenantsSeeAndSpendOnlyTheirOwn(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithGrants(t, 2))
	ada := w.newTenant()
	victim := w.newTenant()
	theirs := w.publishAs(victim)
	before := w.usageOf(victim.namespace)

	// A host under a grant names no namespace, and the grant's pays.
	own := w.publishAs(ada)
	_, host := w.schedule(ada, w.newMachine(), own)
	_, err := w.checkpoint(host, own.Head, client.PublishOptions{})
	w.check(err)
	w.expect(w.usageOf(ada.namespace).StoredBytes == 2*before.StoredBytes, w.usageOf(ada.namespace))
	w.wantUsage("default", &api.Usage{})
	w.wantErrors(api.NotGranted, map[string]error{
		"a host's layers": failure(host.AddLayersIn(w.ctx, victim.namespace, own.Head, randomLayers(1)...)),
		"a user's layers": failure(ada.host.AddLayersIn(w.ctx, victim.namespace, "", randomLayers(1)...)),
	})

	var listed []string
	for n, err := range ada.sdk.Namespaces(w.ctx, "") {
		w.check(err)
		listed = append(listed, n.Name)
	}
	w.expect(len(listed) == 1 && listed[0] == ada.namespace, listed)
	rule := &api.RetentionRule{KeepLast: 5}
	w.check(errors.Join(ada.sdk.SetRetention(w.ctx, ada.namespace, rule), failure(ada.sdk.SetExpiry(w.ctx, own.Id, time.Hour))))
	w.wantErrors(api.PermissionDenied, map[string]error{
		"another's usage":   failure(ada.sdk.Namespace(w.ctx, victim.namespace)),
		"another's rule":    ada.sdk.SetRetention(w.ctx, victim.namespace, rule),
		"another's dry run": failure(ada.sdk.PlanRetention(w.ctx, victim.namespace, rule)),
		"her own quota":     failure(ada.sdk.SetQuota(w.ctx, client.NamespaceScope(ada.namespace), nil)),
	})
	w.wantError(failure(ada.sdk.SetExpiry(w.ctx, theirs.Id, time.Millisecond)), api.NotFound)
	w.wantUsage(victim.namespace, before)
}
