package test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/storetap"
)

// A quota limits how much a tenant stores, and not how soon its uploads reach the store. Here a slow link
// ends at a proxy that buffers each request.
func TestAQuotaAsksNoHasteOfAnUpload(t *testing.T) {
	t.Parallel()
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method == http.MethodPut && storetap.Presigned(r) {
			time.Sleep(8 * time.Second)
		}
		store.ServeHTTP(reply, r)
	}}
	t.Cleanup(tap.Close)
	cluster := startTenants(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front})
	source := client.Bytes("disk", make([]byte, 1000))
	quota := &api.Quota{Bytes: new(int64(1500))}

	t.Run("a program that never renews its URL", func(t *testing.T) {
		t.Parallel()
		w := enter(t, cluster)
		w.setQuota(client.NamespaceScope("bare"), quota)
		added := ask(w, w.sdk.Raw().AddLayers, &api.AddLayersRequest{
			Token: token(), Holder: w.host.ID(), Namespace: "bare", Presign: true, Layers: []*api.LayerSpec{source.Spec},
		})
		status, _ := w.transfer(http.MethodPut, added.Layers[0].Transfer, make([]byte, 1000))
		w.expect(status == http.StatusOK, status)
	})
	t.Run("a deletion makes room for the next", func(t *testing.T) {
		t.Parallel()
		w := enter(t, cluster)
		w.setQuota(client.NamespaceScope("full"), quota)
		draft, err := w.host.AddLayersIn(w.ctx, "full", "", source)
		w.check(err)
		snapshot, err := draft.Publish(w.ctx, "full", nil)
		w.check(err)
		w.check(draft.Release(w.ctx))
		ask(w, w.sdk.Raw().DeleteSnapshot, &api.DeleteSnapshotRequest{Snapshot: snapshot.Id})
		eventually(w, "the tenant has room again", func() bool {
			time.Sleep(200 * time.Millisecond)
			_, err = w.host.AddLayersIn(w.ctx, "full", "", source)
			return !errors.Is(err, api.QuotaExceeded)
		})
		w.check(err)
	})
}

// The store's replies may get their date from a proxy, whose clock is not the one that checks URLs.
func TestAProxysClockStopsNoUploadUnderAQuota(t *testing.T) {
	t.Parallel()
	tap := &storetap.Tap{Reply: func(reply *http.Response) {
		reply.Header.Set("Date", time.Now().Add(-6*time.Minute).UTC().Format(http.TimeFormat))
	}}
	t.Cleanup(tap.Close)
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front}))
	w.setQuota(client.NamespaceScope("limited"), &api.Quota{Bytes: new(int64(1 << 20))})
	for _, namespace := range []string{"unlimited", "limited"} {
		draft, err := w.host.AddLayersIn(w.ctx, namespace, "", client.Bytes("disk", []byte("data")))
		w.check(err)
		if _, err := draft.Publish(w.ctx, namespace, nil); err != nil {
			t.Errorf("in the namespace %s: %v", namespace, err)
		}
	}
}
