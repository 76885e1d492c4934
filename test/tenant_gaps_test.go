package test

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// A tenant seals a layer, releases it, waits for its deletion, and sends the same PUT again.
func TestATenantKeepsNoMoreInTheBucketThanItsQuota(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "S6")
	const quota, size, rounds = 1 << 20, 1 << 19, 20
	w := enter(t, startClusterWithGrants(t, 1))
	thief := w.newTenant()
	w.cli(0, "quota", "set", "--namespace", thief.namespace, "--bytes", "1MiB")
	rpc := thief.sdk.Raw()
	data := make([]byte, size)
	_, _ = rand.Read(data)
	sum := sha256.Sum256(data)

	var layers []*api.Layer
	for range rounds {
		added, err := rpc.AddLayers(w.ctx, &api.AddLayersRequest{
			Token: token(), Holder: thief.host.ID(), Presign: true,
			Layers: []*api.LayerSpec{{Kind: "disk", Size: size, Sha256: hex.EncodeToString(sum[:])}},
		})
		if errors.Is(err, api.QuotaExceeded) {
			break
		}
		w.check(err)
		layer := added.Layers[0]
		status, _ := w.transfer(http.MethodPut, layer.Transfer, data)
		w.expect(status == http.StatusOK, status)
		ask(w, rpc.Seal, &api.SealRequest{Layer: layer.Id, CitedHolds: []string{added.Hold.Id}})
		ask(w, rpc.Release, &api.ReleaseRequest{Hold: added.Hold.Id})
		w.waitUntilGone(layer)
		w.transfer(http.MethodPut, layer.Transfer, data)
		layers = append(layers, layer)
	}
	stored := 0
	for _, layer := range layers {
		if w.stored(layer) {
			stored += size
		}
	}
	usage := ask(w, w.sdk.Raw().GetNamespace, &api.GetNamespaceRequest{Namespace: thief.namespace, Fresh: true}).Namespace.Usage
	t.Logf("the bucket has %d bytes of the tenant's, whose usage is {%v}", stored, usage)
	if stored > quota+quota/10 {
		bug.Errorf("a tenant with a quota of %d bytes has %d bytes in the bucket, and is charged for %d", quota, stored, usage.StoredBytes+usage.OpenUploadBytes)
	}
}

// Another tenant has learnt a grant's token, and sends a pin of its own with it.
func TestAnotherTenantCannotUseUpAGrant(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "S8")
	w := enter(t, startClusterWithGrants(t, 1))
	victim, thief, host := w.newTenant(), w.newTenant(), w.newMachine()
	snapshot := w.publishAs(victim)
	for whose, pinned := range map[string]saved{"the victim's": snapshot, "its own": w.publishAs(thief)} {
		grant := w.grant(victim, host, snapshot.Id)
		parsed, err := client.ParseGrant(grant)
		w.check(err)
		// Any answer is fine.
		_, _ = thief.sdk.Raw().Pin(w.ctx, &api.PinRequest{Token: parsed.Token, Holder: thief.host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: pinned.Id}})

		if _, err := host.WithGrant(grant).Pin(w.ctx, snapshot.Id); err != nil {
			bug.Errorf("another tenant's pin of %s snapshot has made the host's grant useless: %v", whose, err)
		}
	}
}

// A stolen host declares layers until the tenant's quota is full, and is then revoked and fenced.
func TestAStolenHostDoesNotKeepItsTenantsQuotaFull(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "S19")
	w := enter(t, startClusterWithGrants(t, 1))
	victim, stolen, honest := w.newTenant(), w.newMachine(), w.newMachine()
	w.cli(0, "quota", "set", "--namespace", victim.namespace, "--bytes", "100GiB")
	base := w.publishAs(victim)
	stolenHold, _ := w.schedule(victim, stolen, base)
	honestHold, host := w.schedule(victim, honest, base)

	var declared []*api.Layer
	for size := int64(4 << 30); size > 0; {
		added, err := stolen.sdk.Raw().AddLayers(w.ctx, &api.AddLayersRequest{
			Token: token(), Holder: stolen.Host.ID(), CitedHolds: []string{stolenHold.ID()},
			Layers: []*api.LayerSpec{{Kind: "disk", Size: size, Sha256: strings.Repeat("0", 64)}},
		})
		if errors.Is(err, api.QuotaExceeded) {
			size /= 2
			continue
		}
		w.check(err)
		declared = append(declared, added.Layers...)
	}
	w.revoke(stolen.bearer)
	w.check(w.sdk.Fence(w.ctx, stolen.Host.ID(), "stolen"))
	w.waitUntilGone(declared...)

	var err error
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		if _, err = w.checkpoint(host, honestHold.Head(), client.PublishOptions{}); err == nil {
			return
		}
	}
	w.wantError(err, api.QuotaExceeded)
	bug.Errorf("the thief is revoked and fenced, and its %d layers are deleted, but a tenant that stores %d bytes cannot checkpoint: %v", len(declared), base.layers[0].Spec.Size, err)
}

// Another tenant's snapshot must get the same error as one that does not exist.
func TestATenantCannotTellWhichSnapshotsExist(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "S20")
	w := enter(t, startClusterWithGrants(t, 1))
	victim, thief := w.newTenant(), w.newTenant()
	foreign := w.publishAs(victim).Id
	next, err := ids.ParseSnapshot(foreign)
	w.check(err)
	next.Serial += 100
	unknown := next.String()
	rpc := thief.sdk.Raw()
	for name, call := range map[string]func(id string) error{
		"GetSnapshot": func(id string) error { return failure(rpc.GetSnapshot(w.ctx, &api.GetSnapshotRequest{Snapshot: id})) },
		"Pin":         func(id string) error { return failure(thief.host.Pin(w.ctx, id)) },
	} {
		if a, b := api.ReasonOf(call(foreign)), api.ReasonOf(call(unknown)); a != b {
			bug.Errorf("%s says %s of another tenant's snapshot, and %s of one that does not exist", name, a, b)
		}
	}
}
