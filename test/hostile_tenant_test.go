package test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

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
}

// callsThatTakeAnID returns all the ways in which a tenant and its host can name a snapshot or a layer.
func (w *world) callsThatTakeAnID(t *tenant, m machine) map[string]func(id string) error {
	own := w.publishAs(t)
	gone := w.publishAs(t)
	w.check(t.sdk.DeleteSnapshot(w.ctx, gone.Id))
	user := t.sdk.Raw()
	calls := map[string]func(id string) error{
		"DeleteSnapshot": func(id string) error {
			return failure(user.DeleteSnapshot(w.ctx, &api.DeleteSnapshotRequest{Snapshot: id}))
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
