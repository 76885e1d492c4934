package test

import (
	"context"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

func orphans(w *world) {
	s3, err := minio.NewCore(strings.TrimPrefix(w.store.URL, "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(w.store.AccessKey, w.store.SecretKey, ""), Region: "us-east-1",
	})
	w.check(err)
	data := []byte("late")
	live := w.add("", client.Bytes("disk", data))
	dead := w.add("", client.Bytes("disk", data))
	late := dead.Layers()[0]
	w.check(dead.Release(w.ctx))
	w.waitUntilGone(late)

	id, err := ids.ParseLayer(late.Id)
	w.check(err)
	foreign := []string{"backups/" + late.Id, ids.Repository("other").Key(id), late.Key + ".copy", late.Key + ".1", late.Key + ".000",
		strings.TrimSuffix(late.Key, late.Id) + "notes.txt"}
	for _, key := range foreign {
		_, err := s3.Client.PutObject(w.ctx, w.store.Bucket, key, strings.NewReader("mine"), 4, minio.PutObjectOptions{})
		w.check(err)
	}
	// The second orphan is found by a pass that began after all of that was there.
	for range 2 {
		status, reply := w.transfer(http.MethodPut, late.Transfer, data)
		w.expect(status == http.StatusOK, string(reply))
		w.waitUntilGone(late)
	}
	for _, key := range foreign {
		w.expect(w.stored(&api.Layer{Key: key}), key+" to be deleted")
	}
	w.check(live.Seal(w.ctx))
}

func pauseAndDryRun(w *world) {
	snapshots := w.publishOnEveryShard()
	for shard, s := range snapshots {
		snapshots[shard] = w.publish(s.Head, 2)
		snapshots[shard].layers = append(s.layers, snapshots[shard].layers...)
		w.delete(s)
	}
	eventually(w, "there is no garbage", func() bool {
		return w.jq(`map(.garbageLayers | tonumber) | add`, "gc", "dry-run") == "0"
	})

	w.cli(0, "gc", "pause", "--reason", "an audit")
	w.delete(snapshots...)
	w.expect(w.jq(`map(.paused) | unique | join("|")`, "gc", "status") == "an audit", w.cli(0, "gc", "status"))
	for range 2 { // the first run changes nothing
		w.expect(w.jq(`map(.garbageLayers) | unique | join("|")`, "gc", "dry-run") == "3", w.cli(0, "gc", "dry-run"))
	}
	w.restore(w.publish("", 1))
	time.Sleep(time.Second) // many times what a running collector needs
	for _, s := range snapshots {
		for _, l := range s.layers {
			w.expect(w.stored(l), l.Id+" to be deleted during the pause")
		}
	}
	w.cli(0, "gc", "resume")
	for _, s := range snapshots {
		w.waitUntilGone(s.layers...)
	}
}

func fsckFindsALoss(w *world) {
	victim := w.publish("", 2)
	shard := shardOf(victim.Id)
	lost := victim.layers[0]
	garbage := w.publish(victim.Head, 1)
	w.cli(0, "fsck")
	w.check(os.Remove(objectPath(w.store, lost.Key)))

	out := w.cli(5, "fsck")
	w.expect(strings.Contains(out, lost.Id), out)
	alarm := w.collector(shard).Paused
	w.expect(strings.Contains(alarm, "alarm") && strings.Contains(alarm, lost.Id), alarm)
	hold := w.pin(victim.Id)
	w.wantError(readAll(w.ctx, hold), client.ErrMissing)
	w.check(hold.Release(w.ctx))
	w.delete(garbage, victim)
	time.Sleep(time.Second) // many times what a running collector needs
	w.expect(w.stored(garbage.layers[0]), "a deletion after the alarm")

	// A listing that is under way may raise the alarm again before the layer is condemned.
	eventually(w, "the damaged chain is reclaimed", func() bool {
		w.cli(0, "gc", "resume", "--alarm")
		return ask(w, w.sdk.Raw().GetLayer, &api.GetLayerRequest{Layer: lost.Id}).Layer.State == api.LayerState_LAYER_STATE_DELETED
	})
	w.cli(0, "fsck")
}

func storeOutage(w *world) {
	kept := w.publish("", 1)
	garbage := w.publish("", 3)
	uploaded := w.add(kept.Head, randomLayers(1)...)
	w.check(uploaded.Upload(w.ctx))
	last := w.pin(garbage.Id)
	w.delete(garbage)
	store := w.cluster.Stores()[0]
	store.Kill()

	// What needs only the catalog goes on, and the rest can be retried.
	hold := w.pin(kept.Id)
	pending := w.add(kept.Head, randomLayers(1)...)
	deleted := w.collector(shardOf(garbage.Id)).DeletedLayers
	w.check(last.Release(w.ctx))
	w.wantError(readAll(w.within(time.Second), hold), api.Unavailable)
	w.wantError(pending.Upload(w.within(time.Second)), api.Unavailable)
	_, err := uploaded.Publish(w.within(time.Second), "", nil)
	w.wantError(err, api.Unavailable)
	w.wantError(err, context.DeadlineExceeded)
	_, err = api.NewRepositoryServiceClient(http.DefaultClient, w.cluster.Nodes()[0].URL).Publish(w.ctx, uploaded.PublishRequest())
	reason, _ := api.StatedReason(err)
	w.expect(reason == api.Unavailable, err)

	// Nothing counts as deleted until the store has said so.
	eventually(w, "the whole chain is condemned", func() bool { return int(w.collector(shardOf(garbage.Id)).Condemned) >= len(garbage.layers) })
	w.waitForMarks()
	status := w.collector(shardOf(garbage.Id))
	w.expect(int(status.Condemned) >= len(garbage.layers) && status.DeletedLayers == deleted, "a step without the store")
	// Nor is a caller told of a condemnation, or of a deletion, that could still be undone.
	_, err = w.sdk.Raw().GetLayer(w.within(time.Second), &api.GetLayerRequest{Layer: garbage.Head})
	w.wantError(err, api.Unavailable)
	w.wantError(w.sdk.DeleteSnapshot(w.within(time.Second), kept.Id), api.Unavailable)

	w.restart(store)
	for _, draft := range []*client.Draft{uploaded, pending} {
		snapshot, err := draft.Publish(w.ctx, "", nil) // for the first, under the token that failed
		w.check(err)
		w.restore(saved{snapshot, draft.Layers()})
	}
	w.check(readAll(w.ctx, hold))
	w.waitUntilGone(garbage.layers...)
	w.expect(w.jq(`map(.paused) | add`, "gc", "status") == "", "an alarm")
}
