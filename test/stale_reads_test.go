package test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

// Nodes that cannot reach the bucket do not know whether a recovery has replaced them.
func TestNoReadPassesForCurrentWithoutTheLease(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 1, time.Hour))
	kept := w.publish("", 1)
	url, store := w.cluster.Nodes()[0].URL, w.cluster.Stores()[0]
	admin := api.NewAdminServiceClient(http.DefaultClient, url) // These clients do not retry.
	repository := api.NewRepositoryServiceClient(http.DefaultClient, url)
	tenants := api.NewTenantServiceClient(http.DefaultClient, url)
	sandboxes := api.NewSandboxServiceClient(http.DefaultClient, url)
	box := ask(w, w.sdk.Raw().CreateSandbox, &api.CreateSandboxRequest{Token: token(), Name: w.namespace() + "/box"}).Sandbox

	store.Stop()
	w.waitForStatus(1, "it answers no call")
	leader := api.NewPeerServiceClient(http.DefaultClient, w.leadingNode(0).URL)
	ctx, namespace, rule := w.ctx, w.namespace(), &api.RetentionRule{KeepLast: 1}
	for call, err := range map[string]error{
		"ListSuspects":    failure(admin.ListSuspects(ctx, &api.ListSuspectsRequest{})),
		"ListDeletions":   failure(admin.ListDeletions(ctx, &api.ListDeletionsRequest{})),
		"DryRunMark":      failure(admin.DryRunMark(ctx, &api.DryRunMarkRequest{})),
		"ReadLiveness":    failure(leader.ReadLiveness(ctx, &api.ReadLivenessRequest{Holder: 1})),
		"ListHolders":     failure(repository.ListHolders(ctx, &api.ListHoldersRequest{})),
		"ListHolds":       failure(repository.ListHolds(ctx, &api.ListHoldsRequest{Holder: w.host.ID()})),
		"GetLayer":        failure(repository.GetLayer(ctx, &api.GetLayerRequest{Layer: kept.Head})),
		"GetSnapshot":     failure(repository.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: kept.Id})),
		"ListSnapshots":   failure(repository.ListSnapshots(ctx, &api.ListSnapshotsRequest{Namespace: namespace})),
		"GetSandbox":      failure(sandboxes.GetSandbox(ctx, &api.GetSandboxRequest{Sandbox: box.Name})),
		"ListSandboxes":   failure(sandboxes.ListSandboxes(ctx, &api.ListSandboxesRequest{Namespace: namespace})),
		"ListCheckpoints": failure(sandboxes.ListCheckpoints(ctx, &api.ListCheckpointsRequest{Sandbox: box.Id})),
		"ListNamespaces":  failure(tenants.ListNamespaces(ctx, &api.ListNamespacesRequest{})),
		"GetNamespace":    failure(tenants.GetNamespace(ctx, &api.GetNamespaceRequest{Namespace: namespace})),
		"ListEvents":      failure(tenants.ListEvents(ctx, &api.ListEventsRequest{Namespace: namespace})),
		"PlanRetention":   failure(tenants.PlanRetention(ctx, &api.PlanRetentionRequest{Namespace: namespace, Rule: rule})),
		"PlanDeletion":    failure(tenants.PlanDeletion(ctx, &api.PlanDeletionRequest{Namespace: namespace, Everything: true})),
	} {
		if api.ReasonOf(err) != api.Unavailable {
			t.Errorf("%s got %v", call, err)
		}
	}
	if ask(w, w.sdk.Raw().GetCollector, &api.GetCollectorRequest{}).Unconfirmed == "" {
		t.Error("GetCollector does not say that it is unconfirmed")
	}
	w.wantText(w.cli(0, "why", kept.Id), "may be out of date")

	w.check(store.Start())
	ask(w, w.sdk.Raw().ListSuspects, &api.ListSuspectsRequest{})
	eventually(w, "the answers are confirmed again", func() bool {
		collector := ask(w, w.sdk.Raw().GetCollector, &api.GetCollectorRequest{})
		return collector.Unconfirmed == "" && !strings.Contains(w.cli(0, "why", kept.Id), "may be out of date")
	})
}
