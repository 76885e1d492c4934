package test

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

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

func TestAFalseMergeGetsNoMoreThanTheQuota(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "false-merge-passes-the-quota")
	const quota, size = 1 << 20, 900 << 10
	w := enter(t, startClusterWithGrants(t, 1))
	tenant := w.newTenant()
	w.cli(0, "quota", "set", "--namespace", tenant.namespace, "--bytes", "1MiB")
	add := func(merge bool) error {
		return failure(tenant.sdk.Raw().AddLayers(w.ctx, &api.AddLayersRequest{
			Token: token(), Holder: tenant.host.ID(), Presign: true, Merge: merge,
			Layers: []*api.LayerSpec{{Kind: "disk", Size: size, Sha256: strings.Repeat("ab", sha256.Size)}},
		}))
	}
	w.check(add(false))
	w.wantError(add(false), api.QuotaExceeded)
	if add(true) == nil {
		bug.Errorf("a tenant with a quota of %d bytes may upload %d", quota, 2*size)
	}
}

// A grant's token is no secret. Another tenant that sends it first, in whatever call, takes nothing from
// the grant's host. The grant still makes only one hold, and a retry still needs no grant.
func TestAnotherTenantCannotUseUpAGrant(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithGrants(t, 1))
	victim := w.newTenant()
	thief := w.newTenant()
	host := w.newMachine()
	stolen := w.newMachine()
	laterLife, err := host.sdk.Register(w.ctx, host.Name, "2")
	w.check(err)
	snapshot := w.publishAs(victim)
	own := w.publishAs(thief)
	pin := func(token, snapshot string) {
		_, _ = thief.sdk.Raw().Pin(w.ctx, &api.PinRequest{Token: token, Holder: thief.host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: snapshot}})
	}
	// The thief may get any answer.
	for how, send := range map[string]func(token string){
		"a pin of the victim's snapshot": func(token string) { pin(token, snapshot.Id) },
		"a pin of its own":               func(token string) { pin(token, own.Id) },
		"a call with no holder": func(token string) {
			_, _ = thief.sdk.Raw().SetName(w.ctx, &api.SetNameRequest{Token: token, Name: thief.namespace + "/app:1", Snapshot: own.Id})
		},
		"a pin, and then a grant of its own": func(token string) {
			pin(token, own.Id)
			_, _ = stolen.WithGrant(w.grant(thief, stolen, own.Id, func(g *client.Grant) { g.Token = token })).Pin(w.ctx, "")
		},
	} {
		leakedGrant := func(snapshot string) string {
			leaked := token()
			send(leaked)
			return w.grant(victim, host, snapshot, func(g *client.Grant) { g.Token = leaked })
		}
		grant := leakedGrant(snapshot.Id)
		hold, err := host.WithGrant(grant).Pin(w.ctx, snapshot.Id)
		if err != nil {
			t.Errorf("after %s, the grant of a pin is useless: %v", how, err)
			continue
		}
		retry := proto.CloneOf(hold.Request())
		retry.Grant = ""
		again := ask(w, host.sdk.Raw().Pin, retry).Hold
		w.expect(again.Id == hold.ID() && again.Token == retry.Token, again)
		w.wantError(failure(laterLife.WithGrant(grant).Pin(w.ctx, "")), api.TokenMismatch)

		grant = leakedGrant("")
		if _, err := w.checkpoint(host.WithGrant(grant), "", client.PublishOptions{}); err != nil {
			t.Errorf("after %s, the grant of a new chain is useless: %v", how, err)
		}
		w.wantError(failure(laterLife.WithGrant(grant).AddLayers(w.ctx, "", randomLayers(1)...)), api.TokenMismatch)
	}
	w.cli(0, "fsck")
}

// A key with a pattern may make up namespaces. With a default of nothing, it can use only those that an admin has given room.
func TestAMadeUpNamespaceHasOnlyTheDefaultQuota(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithGrants(t, 1))
	team := w.newTenant("--write", "team-*")
	w.cli(0, "quota", "set", "--namespace-default", "--bytes", "0", "--snapshots", "0", "--names", "0", "--open-uploads", "0")
	w.cli(0, "quota", "set", "--namespace", "team-a", "--bytes", "1GiB", "--snapshots", "10", "--names", "10", "--open-uploads", "10")
	draft, err := team.host.AddLayersIn(w.ctx, "team-a", "", randomLayers(1)...)
	w.check(err)
	snapshot, err := draft.Publish(w.ctx, "team-a", nil)
	w.check(err)
	again := &api.PublishRequest{Token: token(), Holder: team.host.ID(), Head: snapshot.Head, Namespace: "team-b", CitedHolds: []string{draft.ID()}}
	w.wantErrors(api.QuotaExceeded, map[string]error{
		"a layer":    failure(team.host.AddLayersIn(w.ctx, "team-b", "", randomLayers(1)...)),
		"a snapshot": failure(team.sdk.Raw().Publish(w.ctx, again)),
		"a name":     failure(team.sdk.SetName(w.ctx, "team-b/app:1", snapshot.Id)),
	})
}

// A stolen host declares layers until its tenant's quota is full. The harm ends when it is revoked and fenced,
// in either order, but a thief gains no room by fencing itself.
func TestAStolenHostDoesNotKeepItsTenantsQuotaFull(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithGrants(t, 1)
	for _, c := range []struct {
		limit, value string
		fencesItself bool
	}{{"bytes", "100GiB", false}, {"open-uploads", "30", true}} {
		t.Run(c.limit, func(t *testing.T) {
			w := enter(t, cluster)
			victim := w.newTenant()
			stolen := w.newMachine()
			w.cli(0, "quota", "set", "--namespace", victim.namespace, "--"+c.limit, c.value)
			base := w.publishAs(victim)
			stolenHold, _ := w.schedule(victim, stolen, base)
			honestHold, host := w.schedule(victim, w.newMachine(), base)
			abandoned, err := host.AddLayers(w.ctx, honestHold.Head(), client.Bytes("disk", []byte("x")))
			w.check(err)
			w.check(abandoned.Release(w.ctx))
			w.waitUntilGone(abandoned.Layers()...)

			var declared []*api.Layer
			for size := int64(4 << 30); size > 0; {
				added, err := stolen.sdk.Raw().AddLayers(w.ctx, &api.AddLayersRequest{
					Token: token(), Holder: stolen.Host.ID(), CitedHolds: []string{stolenHold.ID()}, Presign: len(declared)%2 == 0,
					Layers: []*api.LayerSpec{{Kind: "disk", Size: size, Sha256: strings.Repeat("0", 64)}},
				})
				if errors.Is(err, api.QuotaExceeded) {
					size /= 2
					continue
				}
				w.check(err)
				declared = append(declared, added.Layers...)
			}
			if c.fencesItself {
				w.check(stolen.sdk.Fence(w.ctx, stolen.Host.ID(), "to make room"))
				w.waitUntilGone(declared...)
				usage := w.usageOf(victim.namespace)
				w.expect(usage.OpenUploads == int64(len(declared)+1), usage)
			}
			w.revoke(stolen.bearer)
			w.check(w.sdk.Fence(w.ctx, stolen.Host.ID(), "stolen"))
			w.waitUntilGone(declared...)

			// The honest host's abandoned upload goes on counting.
			want := &api.Usage{StoredBytes: base.layers[0].Spec.Size, Snapshots: 1, OpenUploads: 1, OpenUploadBytes: 1}
			eventually(w, "the thief's uploads are refunded", func() bool { return proto.Equal(w.usageOf(victim.namespace), want) })
			w.check(failure(w.checkpoint(host, honestHold.Head(), client.PublishOptions{})))
			w.cli(0, "fsck")
		})
	}
}

// Another tenant's snapshot or layer gets the same answer as an ID that names nothing, from every call that takes one.
func TestATenantCannotTellWhichSnapshotsExist(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithGrants(t, 1))
	victim := w.newTenant()
	live := w.publishAs(victim)
	deleted := w.publishAs(victim)
	w.check(victim.sdk.DeleteSnapshot(w.ctx, deleted.Id))
	snapshot, err := ids.ParseSnapshot(live.Id)
	w.check(err)
	layer, err := ids.ParseLayer(live.Head)
	w.check(err)
	snapshot.Serial += 1 << 20
	layer.Serial += 1 << 20

	for name, call := range w.callsThatTakeAnID(w.newTenant(), w.newMachine()) {
		// The answer may repeat the ID.
		answer := func(id string) string { return strings.ReplaceAll(fmt.Sprint(call(id)), id, "ID") }
		for foreign, unknown := range map[string]string{
			live.Id: snapshot.String(), deleted.Id: snapshot.String(), live.Head: layer.String(), deleted.Head: layer.String(),
		} {
			if a, b := answer(foreign), answer(unknown); a != b {
				t.Errorf("%s says %q of another tenant's %s, and %q of an ID that names nothing", name, a, foreign, b)
			}
		}
	}
	ask(w, victim.sdk.Raw().GetSnapshot, &api.GetSnapshotRequest{Snapshot: live.Id})
}

// callsThatTakeAnID returns all the ways in which a tenant and its host can name a snapshot or a layer.
func (w *world) callsThatTakeAnID(t *tenant, m machine) map[string]func(id string) error {
	own := w.publishAs(t)
	gone := w.publishAs(t)
	w.check(t.sdk.DeleteSnapshot(w.ctx, gone.Id))
	user := t.sdk.Raw()
	calls := map[string]func(id string) error{
		"DeleteSnapshot": func(id string) error {
			reply, err := user.DeleteSnapshot(w.ctx, &api.DeleteSnapshotRequest{Snapshot: id})
			return fmt.Errorf("reply: %v, error: %w", reply, err)
		},
		"replaced_by": func(id string) error {
			return failure(user.DeleteSnapshot(w.ctx, &api.DeleteSnapshotRequest{Snapshot: own.Id, ReplacedBy: id}))
		},
		"replaced_by, in a repeat": func(id string) error {
			reply, err := user.DeleteSnapshot(w.ctx, &api.DeleteSnapshotRequest{Snapshot: gone.Id, ReplacedBy: id})
			return fmt.Errorf("replaced by: %q, error: %w", reply.GetReplacedBy(), err)
		},
		"in_favour_of": func(id string) error {
			reply, err := user.DeleteSnapshot(w.ctx, &api.DeleteSnapshotRequest{Snapshot: own.Id, InFavourOf: []string{id}})
			return fmt.Errorf("spared: %t, error: %w", reply.GetSpared(), err)
		},
		"SetName": func(id string) error {
			return failure(user.SetName(w.ctx, &api.SetNameRequest{Token: token(), Name: t.namespace + "/app:1", Snapshot: id}))
		},
		"SetExpiry": func(id string) error {
			return failure(user.SetExpiry(w.ctx, &api.SetExpiryRequest{Token: token(), Snapshot: id, TtlMs: 1}))
		},
		"ListNames": func(id string) error { return failure(user.ListNames(w.ctx, &api.ListNamesRequest{Snapshot: id})) },
		"a grant": func(id string) error {
			grant, err := t.Sign(client.Grant{Host: m.Name, Snapshot: id})
			if err != nil {
				return err
			}
			return failure(m.WithGrant(grant).Pin(w.ctx, id))
		},
	}
	usersHold, err := t.host.Pin(w.ctx, own.Id)
	w.check(err)
	hostsHold, _ := w.schedule(t, m, own)
	for who, host := range map[string]*client.Host{"a user's ": t.host, "a host's ": m.Host} {
		rpc := host.Client().Raw()
		cited := []string{usersHold.ID()}
		if host == m.Host {
			cited = []string{hostsHold.ID()}
		}
		publish := func(req *api.PublishRequest) error {
			req.Token = token()
			req.Holder = host.ID()
			req.CitedHolds = cited
			return failure(rpc.Publish(w.ctx, req))
		}
		calls[who+"GetSnapshot"] = func(id string) error {
			return failure(rpc.GetSnapshot(w.ctx, &api.GetSnapshotRequest{Snapshot: id, CitedHolds: cited}))
		}
		calls[who+"GetLayer"] = func(id string) error {
			return failure(rpc.GetLayer(w.ctx, &api.GetLayerRequest{Layer: id, CitedHolds: cited}))
		}
		calls[who+"Seal"] = func(id string) error { return failure(rpc.Seal(w.ctx, &api.SealRequest{Layer: id, CitedHolds: cited})) }
		calls[who+"Pin"] = func(id string) error { return failure(host.Citing(cited...).PinAny(w.ctx, id)) }
		calls[who+"AddLayers"] = func(id string) error { return failure(host.Citing(cited...).AddLayers(w.ctx, id, randomLayers(1)...)) }
		calls[who+"Publish"] = func(id string) error { return publish(&api.PublishRequest{Head: id}) }
		calls[who+"follows"] = func(id string) error { return publish(&api.PublishRequest{Head: own.Head, Follows: id}) }
		calls[who+"copy_of"] = func(id string) error { return publish(&api.PublishRequest{Head: own.Head, CopyOf: id}) }
	}
	return calls
}
