package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

func TestTheNodesDefaultsAreSafe(t *testing.T) {
	t.Parallel()
	cluster := startTenants(t, local.Options{Nodes: 3, Shards: 2, Secure: true, Configure: func(_ int, c *config.Node) {
		c.Hosts.SuspectAfter = 15 * time.Second
	}})
	for _, s := range []scenario{
		{"ALiveHolderKeepsItsHolds", aLiveHolderKeepsItsHolds},
		{"LateTriesEndNoHolds", lateTriesEndNoHolds},
		{"ARackIsFencedWholeOrNotAtAll", aRackIsFencedWholeOrNotAtAll},
		{"AMergePassesAFullQuota", aMergePassesAFullQuota},
		{"EmptyVolumesUseNoQuota", emptyVolumesUseNoQuota},
		{"SettingsTakeNoPattern", settingsTakeNoPattern},
		{"ASchedulerIsNotShownAnEmptyHost", aSchedulerIsNotShownAnEmptyHost},
		{"AKeyDoesNotEscapeTheDefaultQuota", aKeyDoesNotEscapeTheDefaultQuota},
		{"ASecondNodeMayNotStop", aSecondNodeMayNotStop},
	} {
		t.Run(s.name, func(t *testing.T) { s.run(enter(t, cluster)) })
	}
}

func aLiveHolderKeepsItsHolds(w *world) {
	s := w.publish("", 1)
	host, die := w.keepAlive("alive")
	pin := func() string {
		hold, err := host.Pin(w.ctx, s.Id)
		w.check(err)
		return hold.ID()
	}
	kept := pin()
	w.wantText(w.cli(4, "release", kept), "holder_alive", "--even-if-alive")
	w.wantText(w.cli(4, "fence", host.ID(), "--reason", "a wrong ID", "--yes"), "holder_alive")

	w.cli(0, "release", "--even-if-alive", pin())
	w.cli(0, "release", "--holder", host.ID(), pin())
	ask(w, w.sdk.Raw().Release, &api.ReleaseRequest{Hold: pin()})
	left := w.holds(host)
	w.expect(len(left) == 1 && left[0] == kept, left)

	die()
	w.check(w.sdk.Fence(w.ctx, host.ID(), "powered off just now"))

	stolen, _ := w.keepAlive("stolen")
	w.cli(0, "fence", stolen.ID(), "--reason", "stolen", "--even-if-alive", "--yes")
	w.expect(w.holder("stolen").Fenced, "the override to be ignored")
}

func aMergePassesAFullQuota(w *world) {
	namespace := "n" + token()
	w.setQuota(client.NamespaceScope(namespace), &api.Quota{Bytes: new(int64(3000))})
	old := w.saveIn(namespace, "", 3000)
	merge := func(size int) (*client.Draft, error) {
		return w.host.Merging().AddLayersIn(w.ctx, namespace, "", client.Bytes("disk", make([]byte, size)))
	}
	w.leaveShardOf(old.Id) // Only shard 0 then knows that the quota is full.
	w.wantError(failure(w.draftIn(namespace, "", 1000)), api.QuotaExceeded)
	merged, err := merge(1000)
	w.check(err)
	w.wantError(failure(merge(2500)), api.QuotaExceeded)
	w.check(failure(merged.Publish(w.ctx, namespace, nil)))
	w.delete(old)
	eventually(w, "the namespace has room again", func() bool { return failure(w.draftIn(namespace, "", 1000)) == nil })
}

func emptyVolumesUseNoQuota(w *world) {
	const limit = 3
	w.setQuota(client.HostScope("shared"), &api.Quota{OpenUploads: new(int64(limit))})
	w.host = w.register("shared", "1")
	for range limit {
		draft, err := w.host.Begin(w.ctx)
		w.check(err)
		w.check(draft.Release(w.ctx))
	}
	eventually(w, "another tenant can upload", func() bool { return failure(w.draftIn("bystander", "", 10)) == nil })
}

func settingsTakeNoPattern(w *world) {
	quota := &api.Quota{Bytes: new(int64(1))}
	w.wantErrors(api.InvalidArgument, map[string]error{
		"a quota":        failure(w.sdk.SetQuota(w.ctx, client.NamespaceScope("team-*"), quota)),
		"a host's quota": failure(w.sdk.SetQuota(w.ctx, client.HostScope("web-*"), quota)),
		"a rule":         w.sdk.SetRetention(w.ctx, "team-*", &api.RetentionRule{OlderThanMs: 1000}),
		"a least trash":  w.sdk.SetTrash(w.ctx, "team-*", time.Hour),
	})
	w.setQuota(client.NamespaceScope("team-*"), &api.Quota{})
	w.check(w.sdk.SetRetention(w.ctx, "team-*", nil))
}

func aSchedulerIsNotShownAnEmptyHost(w *world) {
	w.register("web-17", "1")
	scheduler := w.newTenant().sdk.Raw()
	w.wantError(failure(scheduler.ListHolders(w.ctx, &api.ListHoldersRequest{Host: "web-17"})), api.PermissionDenied)
	w.expect(len(ask(w, scheduler.ListHolders, &api.ListHoldersRequest{Host: "laptop"}).Holders) == 1, "its own holder to be hidden")
	ask(w, scheduler.ListHolders, &api.ListHoldersRequest{Host: "not-registered-yet"})
}

func aKeyDoesNotEscapeTheDefaultQuota(w *world) {
	create := []string{"api-key", "create", "customer", "--write", "team-*"}
	w.cli(0, create...)
	w.cli(0, "quota", "set", "--namespace-default", "--bytes", "1GiB")
	w.wantText(w.cli(2, create...), "--many-quotas")
	w.cli(0, append(create, "--many-quotas")...)
	w.cli(0, append(create, "--sign-grants")...)
	w.cli(0, "api-key", "create", "customer", "--write", "team-a", "--read", "team-*")
}

func aSecondNodeMayNotStop(w *world) {
	nodes := w.cluster.Nodes()
	w.cli(0, "node", "may-stop", nodes[1].URL, "--wait", "1m")
	nodes[0].Kill()
	w.wantText(w.cli(1, "node", "may-stop", "--config", nodes[1].Config), "[0 1] would stop")
	w.restart(nodes[0])
	w.cli(0, "node", "may-stop", "--config", nodes[1].Config, "--wait", "1m")
}
