package test

import (
	"encoding/base64"
	"flag"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

var tenantSnapshots = flag.Int("tenant-snapshots", 1001, "how many the largest namespace of TestDeletingATenant has")

func TestDeletingATenant(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Secure: true, Configure: func(_ int, c *config.Node) { c.CacheMiB = 32 }})
	t.Run("Plan", func(t *testing.T) { aPlanCountsWhatTheCollectorThenTakes(enter(t, cluster)) })
	t.Run("Command", func(t *testing.T) { aDeletionAsksAndLeavesWhatIsInUse(enter(t, cluster)) })
	t.Run("LateRequests", func(t *testing.T) { lateRequestsDeleteNothingNew(enter(t, cluster)) })
	t.Run("OtherTenants", func(t *testing.T) { aPageTokenGivesNoRights(enter(t, cluster)) })
	t.Run("Large", func(t *testing.T) { aDeletionTakesSeveralPages(enter(t, cluster)) })
}

func (w *world) wantFreed(namespace string, bytes int64, snapshots ...string) {
	w.Helper()
	plan := ask(w, w.sdk.Raw().PlanDeletion, &api.PlanDeletionRequest{Namespace: namespace, Snapshots: snapshots, Everything: snapshots == nil})
	if plan.FreedBytes != bytes {
		w.Fatalf("the plan is %v, want %d bytes", plan, bytes)
	}
}

func (w *world) sandboxFrom(namespace string, s saved) *api.Sandbox {
	w.Helper()
	box, err := w.sdk.CreateSandbox(w.ctx, namespace+"/b"+token(), client.SandboxOptions{Source: s.Id})
	w.check(err)
	return box
}

func aPlanCountsWhatTheCollectorThenTakes(w *world) {
	own, others := "n"+token(), "n"+token()
	template := w.saveIn(others, "", 1000)
	base := w.saveIn(own, template.Head, 100)
	left, right := w.saveIn(own, base.Head, 10), w.saveIn(own, base.Head, 1)
	w.wantFreed(own, 0, base.Id, template.Id)
	w.wantFreed(own, 10, base.Id, base.Id, left.Id)
	w.wantFreed(own, 111, template.Id, base.Id, left.Id, right.Id)

	hold := w.pin(left.Id)
	w.wantFreed(own, 1)
	w.check(hold.Release(w.ctx))

	eventually(w, "a sandbox keeps the base through a link", func() bool { return shardOf(w.sandboxFrom(own, base).Id) != shardOf(base.Id) })
	w.trash(right.Id, client.Deletion{TrashFor: time.Hour})
	w.wantFreed(own, 11, base.Id, left.Id, right.Id)
	w.wantFreed(own, 111)
	w.wantText(w.cli(0, "rm", "--dry-run", left.Id, base.Id), "2 snapshots would free 10 B in 1 layer")
	w.wantText(w.cli(0, "prune", "--namespace", own, "--keep-last", "0", "--dry-run", "--freed"), "freeing 10 B in 1 layer")
	w.wantText(w.cli(0, "namespace", "delete", own, "--dry-run"), "3 snapshots", "111 B in 3 layers")
	w.restore(left)

	w.cli(0, "namespace", "delete", own, "--now", "--yes")
	w.waitUntilGone(base.layers[0], left.layers[0], right.layers[0])
	w.restore(template)
}

func aDeletionAsksAndLeavesWhatIsInUse(w *world) {
	own := "n" + token()
	named, shared, neighbours := w.saveIn(own, "", 1), w.saveIn(own, "", 1), w.saveIn(own+"2", "", 1)
	w.check(w.sdk.MoveName(w.ctx, own+"/app:1", "", named.Id))
	w.check(w.sdk.MoveName(w.ctx, own+"2/app:1", "", shared.Id))
	idle, running := w.sandboxFrom(own, named), w.sandboxFrom(own, shared)
	w.openSandbox(w.host, running.Name, 0)

	w.wantText(w.cli(1, "namespace", "delete", own), "2 snapshots and 2 sandboxes", "nothing was changed")
	w.restore(named)
	w.wantText(w.cli(1, "namespace", "delete", own, "--yes"), "deleted 1 snapshot and 1 sandbox", "left "+running.Name, "left "+shared.Id)
	w.wantText(w.cli(1, "namespace", "delete", own, "--yes"), "deleted 0 snapshots and 0 sandboxes")
	w.wantError(failure(w.sdk.Resolve(w.ctx, own+"/app:1")), api.NotFound)
	w.wantError(failure(w.sdk.Sandbox(w.ctx, idle.Name)), api.NotFound)

	w.check(w.sdk.SetTrash(w.ctx, own, time.Hour))
	w.cli(1, "namespace", "delete", own, "--yes", "--now")
	w.cli(0, "undelete", named.Id, idle.Id)
	w.check(failure(w.sdk.Resolve(w.ctx, own+"/app:1")))
	w.check(failure(w.sdk.Sandbox(w.ctx, idle.Name)))
	running, err := w.sdk.Sandbox(w.ctx, running.Name)
	w.expect(running.GetWriter() == w.host.ID(), err)
	for _, s := range []saved{named, shared, neighbours} {
		w.restore(s)
	}
}

func lateRequestsDeleteNothingNew(w *world) {
	own := "n" + token()
	old := w.saveIn(own, "", 1)
	box := w.sandboxFrom(own, old)
	send := func(token string) *api.DeleteNamespaceResponse {
		return ask(w, w.sdk.Raw().DeleteNamespace, &api.DeleteNamespaceRequest{Namespace: own, PageToken: token})
	}
	sent := []string{""}
	page := send("")
	w.openSandbox(w.host, box.Name, 0)
	var left []*api.Leftover
	for page.NextPageToken != "" {
		sent = append(sent, page.NextPageToken)
		page = send(page.NextPageToken)
		left = append(left, page.Left...)
	}
	w.expect(len(left) == 1 && left[0].What == box.Id && left[0].Why == api.LeftChanged, left)
	w.wantError(failure(w.host.Pin(w.ctx, old.Id)), api.SnapshotDeleted)

	w.check(failure(w.sdk.Undelete(w.ctx, old.Id)))
	later := w.saveIn(own, "", 1)
	for _, token := range sent {
		send(token)
	}
	w.restore(old)
	w.restore(later)
	w.check(failure(w.sdk.Sandbox(w.ctx, box.Name)))
}

func aPageTokenGivesNoRights(w *world) {
	ada, bob := w.newTenant(), w.newTenant()
	s := w.publishAs(ada)
	box := w.sandboxFrom(ada.namespace, s)
	for _, page := range []*api.NamespaceDeletionPage{
		{Snapshots: []*api.Snapshot{{Id: s.Id}}},
		{Sandboxes: []*api.DeleteSandboxRequest{{Token: token(), Sandbox: box.Id, ExpectedGeneration: box.Generation}}},
	} {
		page.Namespace = bob.namespace
		encoded, err := proto.Marshal(page)
		w.check(err)
		req := &api.DeleteNamespaceRequest{Namespace: bob.namespace, PageToken: base64.RawURLEncoding.EncodeToString(encoded)}
		reply := ask(w, bob.sdk.Raw().DeleteNamespace, req)
		w.expect(len(reply.Left) == 0, reply)
	}
	w.restore(s)
	w.wantError(failure(bob.sdk.Raw().DeleteNamespace(w.ctx, &api.DeleteNamespaceRequest{Namespace: bob.namespace, PageToken: "nonsense"})), api.InvalidArgument)
	w.wantError(failure(w.sdk.DeleteNamespace(w.ctx, "", client.NamespaceDeletion{})), api.InvalidArgument)

	w.check(ada.sdk.MoveName(w.ctx, ada.namespace+"/app:1", "", s.Id))
	done, err := ada.sdk.DeleteNamespace(w.ctx, ada.namespace, client.NamespaceDeletion{})
	w.check(err)
	w.expect(proto.Equal(done, &api.DeleteNamespaceResponse{Snapshots: 1, Sandboxes: 1}), done)
}

func aDeletionTakesSeveralPages(w *world) {
	own := "n" + token()
	first := w.saveIn(own, "", 7)
	var publishes errgroup.Group
	publishes.SetLimit(256)
	for range *tenantSnapshots - 1 {
		publishes.Go(func() error {
			return failure(w.sdk.Raw().Publish(w.ctx, &api.PublishRequest{Token: token(), Holder: w.host.ID(), Head: first.Head, Namespace: own}))
		})
	}
	w.check(publishes.Wait())
	began := time.Now()
	w.wantFreed(own, 7)
	w.Logf("the plan took %v", time.Since(began))
	began = time.Now()
	w.wantText(w.cli(0, "namespace", "delete", own, "--yes", "--now"), "deleted "+humanize.Comma(int64(*tenantSnapshots))+" snapshots")
	w.Logf("the command took %v", time.Since(began))
	w.waitUntilGone(first.layers...)
}
