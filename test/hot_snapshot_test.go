package test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestAnotherShardGrantsAPinUntilItsSnapshotIsDeleted(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 2, time.Hour))
	snapshots := w.publishOnEveryShard()
	hot := snapshots[1]
	pin := func(token ids.Token, snapshot string) (*api.PinResponse, error) {
		return w.sdk.Raw().Pin(w.ctx, &api.PinRequest{Token: token.String(), Holder: w.host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: snapshot}})
	}
	release := func(r *api.PinResponse) { ask(w, w.sdk.Raw().Release, &api.ReleaseRequest{Hold: r.Hold.Id}) }

	t.Log("It answers as the snapshot's own shard does.")
	usual, err := pin(ids.NewToken(), hot.Id)
	w.check(err)
	release(usual)
	token := ids.NewToken().For(0)
	borrowed, err := pin(token, hot.Id)
	w.check(err)
	w.expect(shardOf(borrowed.Hold.Id) == 0 && borrowed.Hold.Layer == hot.Head, borrowed.Hold)
	described := func(r *api.PinResponse) proto.Message { return &api.PinResponse{Chain: r.Chain, Marks: r.Marks} }
	w.expect(proto.Equal(described(borrowed), described(usual)), borrowed)
	w.wantError(failure(pin(token, snapshots[0].Id)), api.TokenMismatch)
	never := ids.Snapshot{Shard: 1, Serial: 1 << 50}
	w.wantError(failure(pin(ids.NewToken().For(0), never.String())), api.NotFound)

	t.Log("A deletion refuses the next pin, although the link is there, and ends no hold.")
	w.delete(snapshots...)
	w.wantError(failure(pin(ids.NewToken().For(0), hot.Id)), api.SnapshotDeleted)
	again, err := pin(token, hot.Id)
	w.check(err)
	w.expect(again.Hold.Id == borrowed.Hold.Id && proto.Equal(described(again), described(usual)), again)
	w.waitUntilGone(snapshots[0].layers...)
	w.wantStored(hot)
	w.cli(0, "fsck")

	release(borrowed)
	again, err = pin(token, hot.Id)
	w.check(err)
	w.expect(again.Hold.Released && again.Hold.Layer == hot.Head, again)
	w.waitUntilEmpty()
}

func TestNoLeaseOutlastsTheDeletionOfItsSnapshot(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 2, time.Hour))
	snapshots := w.publishOnEveryShard()
	hot := &api.PinRequest_Snapshot{Snapshot: snapshots[1].Id}
	pin := func() error {
		pinned, err := w.sdk.Raw().Pin(w.ctx, &api.PinRequest{Token: ids.NewToken().For(0).String(), Holder: w.host.ID(), Target: hot})
		if err == nil {
			_, err = w.sdk.Raw().Release(w.ctx, &api.ReleaseRequest{Hold: pinned.Hold.Id})
		}
		return err
	}
	for range 20 { // That makes it popular.
		w.check(pin())
	}
	// A crowd keeps the lease renewed, and must not keep the snapshot from being deleted.
	crowd := make(chan error, 1)
	go func() {
		err := pin()
		for err == nil {
			err = pin()
		}
		crowd <- err
	}()
	w.delete(snapshots[1])
	w.wantError(pin(), api.SnapshotDeleted)
	w.wantError(failure(w.sdk.CreateSandbox(w.ctx, "late/fork", client.SandboxOptions{Source: hot.Snapshot})), api.SnapshotDeleted)
	w.wantError(<-crowd, api.SnapshotDeleted)
}

func TestASchedulersGrantsSpreadAHotSnapshot(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithSandboxes(t, config.EngineRaft, true))
	owner, stranger, m := w.newTenant(), w.newTenant(), w.newMachine()
	hot := w.filledSandbox(owner).Head
	elsewhere := func() (token string) {
		eventually(w, "a token names another shard", func() bool {
			for range 200 {
				token = owner.sdk.TokenToGrant(w.ctx, hot)
			}
			shard, named := ids.ShardOfToken(token)
			return named && int(shard) != shardOf(hot)
		})
		return token
	}
	if _, named := ids.ShardOfToken(owner.sdk.TokenToGrant(w.ctx, hot)); named {
		t.Error("the first grant names a shard")
	}
	sign := func(signer *tenant) string {
		grant, err := signer.Sign(client.Grant{Host: m.Name, Snapshot: hot, Namespace: signer.namespace, Deadline: time.Now().Add(time.Hour), Token: elsewhere()})
		w.check(err)
		return grant
	}

	w.wantError(failure(m.WithGrant(sign(stranger)).Pin(w.ctx, "")), api.NotGranted)
	target := &api.PinRequest_Snapshot{Snapshot: hot}
	w.wantError(failure(m.sdk.Raw().Pin(w.ctx, &api.PinRequest{Token: elsewhere(), Holder: m.Host.ID(), Target: target})), api.NotGranted)
	w.wantError(failure(stranger.sdk.Raw().Pin(w.ctx, &api.PinRequest{Token: elsewhere(), Holder: stranger.host.ID(), Target: target})), api.NotFound)

	grant := sign(owner)
	hold, err := m.WithGrant(grant).Pin(w.ctx, "")
	w.check(err)
	w.expect(shardOf(hold.ID()) != shardOf(hot), hold.ID())
	w.check(readAll(w.ctx, hold))
	draft, err := m.Citing(hold.ID()).AddLayers(w.ctx, hold.Head(), randomLayers(1)...)
	w.check(err)
	w.check(failure(draft.Publish(w.ctx, owner.namespace, nil)))
	w.check(draft.Release(w.ctx))
	w.check(hold.Release(w.ctx))
	w.wantError(failure(m.WithGrant(grant).Pin(w.ctx, "")), client.ErrGrantUsed)
}
