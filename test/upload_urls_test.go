package test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// A bareUpload is one layer that is added without the SDK's help.
type bareUpload struct {
	req   *api.AddLayersRequest
	data  []byte
	hold  string
	layer *api.Layer // with its latest URL
}

func (w *world) newBareUpload(namespace, parent string, size int) *bareUpload {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return &bareUpload{data: data, req: &api.AddLayersRequest{
		Token: token(), Holder: w.host.ID(), Namespace: namespace, Parent: parent, Presign: true,
		Layers: []*api.LayerSpec{client.Bytes("disk", data).Spec},
	}}
}

// signUpload sends the upload's request, or sends it again.
func (w *world) signUpload(u *bareUpload) {
	w.Helper()
	added := ask(w, w.sdk.Raw().AddLayers, proto.CloneOf(u.req))
	u.hold = added.Hold.Id
	u.layer = added.Layers[0]
}

func (w *world) putUpload(u *bareUpload) (status int) {
	w.Helper()
	status, _ = w.transfer(http.MethodPut, u.layer.Transfer, u.data)
	return status
}

// storeUpload asks for URLs until it has been quick enough to use one.
func (w *world) storeUpload(u *bareUpload) {
	w.Helper()
	eventually(w, "the layer is uploaded", func() bool {
		w.signUpload(u)
		return w.putUpload(u) == http.StatusOK
	})
}

// waitForURLsToExpire returns once the first URLs that a namespace with a quota has been given so far have expired.
func (w *world) waitForURLsToExpire(namespace string) {
	w.Helper()
	u := w.newBareUpload(namespace, "", 1)
	w.signUpload(u)
	ask(w, w.sdk.Raw().Release, &api.ReleaseRequest{Hold: u.hold})
	w.waitUntilGone(u.layer)
}

// A quota bounds what a tenant has in the bucket. So once a layer's room is given back, its URL must not store it again.
func TestATenantKeepsNoMoreInTheBucketThanItsQuota(t *testing.T) {
	t.Parallel()
	const size = 64
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 2}))
	w.setQuota(client.NamespaceScope("thief"), &api.Quota{Bytes: new(int64(1 << 20))})
	template := w.publishOnShard(0)
	var uploads []*bareUpload
	eventually(w, "there are sealed and open layers on both shards", func() bool {
		forwarded := true
		for _, seal := range []bool{true, false} {
			u := w.newBareUpload("thief", template.Head, size)
			w.storeUpload(u)
			if seal {
				ask(w, w.sdk.Raw().Seal, &api.SealRequest{Layer: u.layer.Id})
			}
			uploads = append(uploads, u)
			forwarded = forwarded && shardOf(u.layer.Id) == 1
		}
		return forwarded
	})
	for _, u := range uploads {
		ask(w, w.sdk.Raw().Release, &api.ReleaseRequest{Hold: u.hold})
	}
	// The newest URLs are tried first, because they have the most life left.
	for i := len(uploads) - 1; i >= 0; i-- {
		u := uploads[i]
		w.waitUntilGone(u.layer)
		if status := w.putUpload(u); status != http.StatusForbidden {
			t.Fatalf("the deleted layer %s was uploaded again, with the status %d", u.layer.Id, status)
		}
	}
	w.wantUsage("thief", &api.Usage{})
	w.cli(0, "fsck")
}

// A renewed URL lives for minutes. Its layer is charged for all that time, even under another leader, and delays no other.
func TestALayerOutlivesItsRenewedURL(t *testing.T) {
	t.Parallel()
	w := enter(t, startTenants(t, local.Options{Nodes: 3, Shards: 1}))
	w.setQuota(client.NamespaceDefaults(), &api.Quota{Bytes: new(int64(1000))})
	u := w.newBareUpload("thief", "", 100)
	w.signUpload(u)
	u.req.Hold = u.hold
	w.storeUpload(u)
	ask(w, w.sdk.Raw().Seal, &api.SealRequest{Layer: u.layer.Id})
	ask(w, w.sdk.Raw().Release, &api.ReleaseRequest{Hold: u.hold})
	leader := w.leadingNode(0)
	leader.Kill()
	w.restart(leader)

	w.waitForURLsToExpire("thief")
	w.expect(w.stored(u.layer), "a deleted layer whose URL still works")
	w.wantUsage("thief", &api.Usage{StoredBytes: 100})
	w.setQuota(client.NamespaceDefaults(), nil)
	w.waitUntilGone(u.layer)
}

// Short URLs must not fail an upload that begins late, even if the store refuses its parts before it has read them.
func TestAnUploadOutlivesItsFirstURLs(t *testing.T) {
	t.Parallel()
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 1}))
	w.setQuota(client.NamespaceScope("slow"), &api.Quota{Bytes: new(int64(1 << 30))})
	data := make([]byte, 40<<20)
	_, _ = rand.Read(data)
	inParts, err := client.SplitAbove(w.ctx, "disk", bytes.NewReader(data), int64(len(data)), 2<<20)
	w.check(err)
	var drafts []*client.Draft
	for _, source := range []client.Source{inParts, client.Bytes("disk", data)} {
		draft, err := w.host.AddLayersIn(w.ctx, "slow", "", source)
		w.check(err)
		drafts = append(drafts, draft)
	}
	w.waitForURLsToExpire("slow")
	for _, draft := range drafts {
		w.check(failure(draft.Publish(w.ctx, "slow", nil)))
	}
}

// A store looks at a URL's expiry only when the request begins. A tenant holds back the last byte of one.
func TestASlowUploadDoesNotStoreADeletedLayerAgain(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "slow-upload")
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 1}))
	w.setQuota(client.NamespaceScope("thief"), &api.Quota{Bytes: new(int64(1 << 20))})
	u := w.newBareUpload("thief", "", 1<<19)
	w.signUpload(u)
	body, feed := io.Pipe()
	req, err := http.NewRequestWithContext(w.ctx, http.MethodPut, u.layer.Transfer.Url, body)
	w.check(err)
	req.ContentLength = int64(len(u.data))
	for name, value := range u.layer.Transfer.Headers {
		req.Header.Set(name, value)
	}
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		resp, err := http.DefaultClient.Do(req)
		if err == nil {
			resp.Body.Close()
		}
	}()
	// The store may refuse the request at any point, and then the bug does not show.
	_, _ = feed.Write(u.data[:len(u.data)-1])
	ask(w, w.sdk.Raw().Release, &api.ReleaseRequest{Hold: u.hold})
	w.waitUntilGone(u.layer)
	_, _ = feed.Write(u.data[len(u.data)-1:])
	feed.Close()
	<-answered
	if w.stored(u.layer) && w.usageOf("thief").OpenUploadBytes == 0 {
		bug.Errorf("the bucket has a layer that is charged to nobody")
	}
}

// A stolen host declares layers until its tenant's quota is full, and gets lasting URLs for half of them.
// The harm ends when it is revoked and fenced.
func TestAStolenHostDoesNotKeepItsTenantsQuotaFull(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithGrants(t, 1)
	for limit, value := range map[string]string{"bytes": "100GiB", "open-uploads": "30"} {
		t.Run(limit, func(t *testing.T) {
			w := enter(t, cluster)
			victim := w.newTenant()
			stolen := w.newMachine()
			w.cli(0, "quota", "set", "--namespace", victim.namespace, "--"+limit, value)
			base := w.publishAs(victim)
			stolenHold, _ := w.schedule(victim, stolen, base)
			honestHold, host := w.schedule(victim, w.newMachine(), base)

			var declared []*api.Layer
			for size := int64(4 << 30); size > 0; {
				req := &api.AddLayersRequest{
					Token: token(), Holder: stolen.Host.ID(), CitedHolds: []string{stolenHold.ID()},
					Layers: []*api.LayerSpec{{Kind: "disk", Size: size, Sha256: strings.Repeat("0", 64)}},
				}
				added, err := stolen.sdk.Raw().AddLayers(w.ctx, req)
				if errors.Is(err, api.QuotaExceeded) {
					size /= 2
					continue
				}
				w.check(err)
				declared = append(declared, added.Layers...)
				if len(declared)%2 == 1 {
					req.Hold = added.Hold.Id
					req.Presign = true
					ask(w, stolen.sdk.Raw().AddLayers, req)
				}
			}
			// A thief gains nothing by fencing itself: only a layer that has no URL goes.
			w.check(stolen.sdk.Fence(w.ctx, stolen.Host.ID(), "to make room"))
			w.waitUntilGone(declared[1])
			first := ask(w, w.sdk.Raw().GetLayer, &api.GetLayerRequest{Layer: declared[0].Id}).Layer
			w.expect(first.State == api.LayerState_LAYER_STATE_OPEN, first)

			w.revoke(stolen.bearer)
			w.check(w.sdk.Fence(w.ctx, stolen.Host.ID(), "stolen"))
			w.waitUntilGone(declared...)

			w.wantUsage(victim.namespace, &api.Usage{StoredBytes: base.layers[0].Spec.Size, Snapshots: 1})
			w.check(failure(w.checkpoint(host, honestHold.Head(), client.PublishOptions{})))
			w.cli(0, "fsck")
		})
	}
}
