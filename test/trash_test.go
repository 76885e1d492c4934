package test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

func TestTrash(t *testing.T) {
	t.Parallel()
	cluster := startTenants(t, local.Options{Nodes: 3, Shards: 3, Secure: true})
	for _, s := range []scenario{
		{"AMistakenRmIsUndone", aMistakenRmIsUndone},
		{"LateRequestsUndoNothing", lateRequestsUndoNothing},
		{"ARefusedPurgeLeavesItAlone", aRefusedPurgeLeavesTheTrashAlone},
		{"APurgeNeedsItsSuccessor", aPurgeFromTheTrashNeedsItsSuccessor},
		{"APurgeNoticesAMovedName", aPurgeFromTheTrashNoticesAMovedName},
		{"AStayEnds", aStayEnds},
		{"ItOutlastsAFullQuota", theTrashOutlastsAFullQuota},
		{"OnlyAnAdminShortensTheLeastTime", onlyAnAdminShortensTheLeastTime},
		{"RetentionSparesWhatWasUndeleted", retentionSparesWhatWasUndeleted},
		{"AnUndeletionSetsOnlyItsCallersFormerNames", anUndeletionSetsOnlyItsCallersFormerNames},
		{"ItIsATenantsOwn", theTrashIsATenantsOwn},
	} {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			s.run(enter(t, cluster))
		})
	}
}

func (w *world) trashOf(namespace string) (ids []string) {
	w.Helper()
	for s, err := range w.sdk.Find(w.ctx, client.Query{Namespace: namespace, Trashed: true}) {
		w.check(err)
		ids = append(ids, s.Id)
	}
	return ids
}

func (w *world) trash(id string, how client.Deletion) time.Time {
	w.Helper()
	until, err := w.sdk.Delete(w.ctx, id, how)
	w.check(err)
	return until
}

// leaveShardOf goes on with a holder whose new chains begin on another shard.
func (w *world) leaveShardOf(id string) {
	for shardOf(w.host.ID()) == shardOf(id) {
		w.host = w.register("host"+token(), "1")
	}
}

func aMistakenRmIsUndone(w *world) {
	namespace := "n" + token()
	name := namespace + "/image:1"
	id := w.cli(0, "push", "--namespace", namespace, "--label", "owner=ada", "disk="+w.file([]byte("the only copy")))
	w.check(w.sdk.MoveName(w.ctx, name, "", id))
	_, chain, err := w.sdk.Snapshot(w.ctx, id)
	w.check(err)

	w.wantText(w.cli(0, "rm", "--yes", name), "in the trash until")
	w.wantError(failure(w.host.Pin(w.ctx, id)), api.SnapshotDeleted)
	w.wantError(failure(w.sdk.Resolve(w.ctx, name)), api.NotFound)
	w.expect(w.cli(0, "ls", "--json", "--namespace", namespace) == "", "a deleted snapshot to be listed")
	w.wantText(w.cli(0, "ls", "--deleted", "--namespace", namespace, "--label", "owner=ada"), id, name)
	w.expect(w.cli(0, "ls", "--deleted", "--json", "--namespace", namespace, "--label", "owner=bob") == "", "a label to be ignored")
	w.wantText(w.cli(0, "why", id), "trash", id)
	w.cli(0, "fsck")

	w.wantText(w.cli(0, "undelete", name), id)
	w.wantFiles(name, map[string][]byte{"disk": []byte("the only copy")})
	w.wantText(w.cli(0, "why", "--json", id), `"owner"`, `"ada"`)
	w.wantText(w.cli(0, "ls", "--namespace", namespace, "--label", "owner=ada"), id)

	w.cli(0, "rm", "--yes", name+"@1")
	w.cli(0, "rm", "--yes", "--now", id+"@1")
	w.waitUntilGone(chain...)
	w.wantText(w.cli(3, "undelete", id), "not in the trash")
}

func lateRequestsUndoNothing(w *world) {
	s := w.publish("", 2)
	raw := w.sdk.Raw()
	deletion := &api.DeleteSnapshotRequest{Snapshot: s.Id, TrashForMs: time.Hour.Milliseconds(), Undeletions: new(uint64(0))}
	undeletion := &api.UndeleteSnapshotRequest{Snapshot: s.Id}
	purge := &api.DeleteSnapshotRequest{Snapshot: s.Id, TrashMode: api.TrashMode_TRASH_MODE_PURGE, Undeletions: new(uint64(0))}
	bare := &api.DeleteSnapshotRequest{Snapshot: s.Id}

	until := ask(w, raw.DeleteSnapshot, deletion).TrashedUntilUnixMs
	w.expect(ask(w, raw.DeleteSnapshot, bare).TrashedUntilUnixMs == until, "a second deletion to change the stay")
	ask(w, raw.UndeleteSnapshot, undeletion)
	ask(w, raw.UndeleteSnapshot, undeletion)
	for _, late := range []*api.DeleteSnapshotRequest{deletion, purge, bare} {
		w.wantError(failure(raw.DeleteSnapshot(w.ctx, late)), api.SnapshotUndeleted)
	}
	w.restore(s)

	w.trash(s.Id, client.Deletion{TrashFor: time.Hour, Undeletions: new(uint64(1))})
	w.wantError(failure(raw.UndeleteSnapshot(w.ctx, undeletion)), api.SnapshotUndeleted)
	w.wantError(failure(raw.DeleteSnapshot(w.ctx, purge)), api.SnapshotUndeleted)
	w.expect(slices.Equal(w.trashOf(s.Namespace), []string{s.Id}), "the snapshot to have left the trash")

	for _, bad := range []*api.DeleteSnapshotRequest{
		{TrashForMs: -1}, {TrashForMs: 1 << 62}, {TrashMode: 9}, {TrashMode: api.TrashMode_TRASH_MODE_PURGE, TrashForMs: 1}, {Names: []string{""}},
	} {
		bad.Snapshot = s.Id
		w.wantError(failure(raw.DeleteSnapshot(w.ctx, bad)), api.InvalidArgument)
	}
}

func aStayEnds(w *world) {
	s := w.publish("", 2)
	until := w.trash(s.Id, client.Deletion{TrashFor: 3 * time.Second})
	eventually(w, "the trash is empty", func() bool { return len(w.trashOf(s.Namespace)) == 0 })
	w.expect(time.Now().After(until), "the stay to end early")
	w.waitUntilGone(s.layers...)
}

func theTrashOutlastsAFullQuota(w *world) {
	for _, quota := range []*api.Quota{{Bytes: new(int64(2500))}, {Snapshots: new(int64(2))}} {
		namespace := "n" + token()
		save := func() error { return failure(w.trySave("", 1000, client.PublishOptions{Namespace: namespace})) }
		w.setQuota(client.NamespaceScope(namespace), quota)
		byCommand := w.saveIn(namespace, "", 1000)
		w.leaveShardOf(byCommand.Id)
		byProgram := w.saveIn(namespace, "", 1000)
		w.cli(0, "rm", "--yes", byCommand.Id)
		w.trash(byProgram.Id, client.Deletion{TrashFor: time.Hour, Mode: api.TrashMode_TRASH_MODE_WHILE_ROOM})
		w.wantUsage(namespace, &api.Usage{StoredBytes: 2000, Snapshots: 2})

		refusal := save()
		w.wantError(refusal, api.QuotaExceeded)
		w.wantText(refusal.Error(), "rm --now")
		w.expect(len(w.trashOf(namespace)) == 2, fmt.Sprint("the trash to have ", w.trashOf(namespace)))

		w.cli(0, "rm", "--yes", "--now", byProgram.Id)
		eventually(w, "the emptied trash has given room", func() bool { return save() == nil })
		w.check(failure(w.sdk.Undelete(w.ctx, byCommand.Id)))
	}
}

func onlyAnAdminShortensTheLeastTime(w *world) {
	ada := w.newTenant()
	s := w.saveIn(ada.namespace, "", 1000)
	w.check(ada.sdk.SetTrash(w.ctx, ada.namespace, 24*time.Hour))
	w.wantError(ada.sdk.SetTrash(w.ctx, ada.namespace, time.Hour), api.PermissionDenied)
	w.wantText(w.cli(0, "namespace", "get", ada.namespace), "trash for")

	w.check(failure(ada.sdk.Delete(w.ctx, s.Id, client.Deletion{Mode: api.TrashMode_TRASH_MODE_WHILE_ROOM})))
	until, err := ada.sdk.Delete(w.ctx, s.Id, client.Deletion{Mode: api.TrashMode_TRASH_MODE_PURGE})
	w.check(err)
	w.expect(time.Until(until) > 23*time.Hour, "a purge to pass over the least time")
	w.setQuota(client.NamespaceScope(ada.namespace), &api.Quota{Bytes: new(int64(1000))})
	w.wantError(failure(w.draftIn(ada.namespace, "", 1000)), api.QuotaExceeded)
	w.expect(len(w.trashOf(ada.namespace)) == 1, "a quota to pass over the least time")

	w.cli(0, "namespace", "set", ada.namespace, "--trash", "0")
	w.cli(0, "rm", "--now", "--yes", s.Id)
	w.waitUntilGone(s.layers...)
}

func retentionSparesWhatWasUndeleted(w *world) {
	namespace := "n" + token()
	w.check(w.sdk.SetTrash(w.ctx, namespace, time.Hour))
	old := w.saveIn(namespace, "", 10)
	expiring, err := w.trySave("", 10, client.PublishOptions{Namespace: namespace, TTL: time.Second})
	w.check(err)
	w.check(w.sdk.SetRetention(w.ctx, namespace, &api.RetentionRule{OlderThanMs: 1000}))
	eventually(w, "the rule and the expiry have filled the trash", func() bool { return len(w.trashOf(namespace)) == 2 })
	w.cli(0, "undelete", old.Id, expiring.Id)

	later := w.saveIn(namespace, "", 10)
	eventually(w, "the rule has run again", func() bool { return slices.Contains(w.trashOf(namespace), later.Id) })
	for _, s := range []saved{old, expiring} {
		found, _, err := w.sdk.Snapshot(w.ctx, s.Id)
		w.check(err)
		w.expect(found.ExpiresUnixMs == 0, "an expiry that has passed to come back")
	}
}

func theTrashIsATenantsOwn(w *world) {
	ada := w.newTenant()
	reader := w.newTenant("--read", ada.namespace)
	stranger := w.newTenant()
	s := w.saveIn(ada.namespace, "", 10)
	names := []string{ada.namespace + "/image:1", "secret/image:" + token()}
	for _, name := range names {
		w.check(w.sdk.MoveName(w.ctx, name, "", s.Id))
	}
	w.wantError(failure(ada.sdk.Delete(w.ctx, s.Id, client.Deletion{Names: names})), api.PermissionDenied)
	w.trash(s.Id, client.Deletion{TrashFor: time.Hour, Names: names})

	undeletion := &api.UndeleteSnapshotRequest{Snapshot: s.Id}
	listing := &api.ListSnapshotsRequest{Namespace: ada.namespace, Trashed: true}
	w.wantError(failure(stranger.sdk.Raw().UndeleteSnapshot(w.ctx, undeletion)), api.NotFound)
	w.wantError(failure(stranger.sdk.Undelete(w.ctx, s.Id)), api.NotFound)
	w.wantError(failure(stranger.sdk.Raw().ListSnapshots(w.ctx, listing)), api.PermissionDenied)
	w.wantError(failure(reader.sdk.Raw().UndeleteSnapshot(w.ctx, undeletion)), api.PermissionDenied)
	w.wantError(reader.sdk.SetTrash(w.ctx, ada.namespace, time.Hour), api.PermissionDenied)

	listed := ask(w, ada.sdk.Raw().ListSnapshots, listing).Snapshots[0]
	back, err := ada.sdk.Undelete(w.ctx, s.Id)
	w.check(err)
	for _, shown := range []*api.Snapshot{listed, back} {
		w.expect(slices.Equal(shown.FormerNames, names[:1]), fmt.Sprint("the former names ", shown.FormerNames))
	}

	w.check(failure(w.sdk.Resolve(w.ctx, names[0])))
	w.wantError(failure(w.sdk.Resolve(w.ctx, names[1])), api.NotFound)
	w.check(w.sdk.MoveName(w.ctx, names[0], s.Id, ""))

	deleters := func() (names []string) {
		for _, d := range ask(w, w.sdk.Raw().ListDeletions, &api.ListDeletionsRequest{Shard: uint32(shardOf(s.Id)), PageSize: 1000}).Deletions {
			if d.Id == s.Id {
				names = append(names, d.By.GetName())
			}
		}
		return names
	}
	first := deleters()
	w.expect(len(first) == 1 && first[0] != "ada", fmt.Sprint("the audit log to name ", first))
	w.check(failure(ada.sdk.Delete(w.ctx, s.Id, client.Deletion{Undeletions: new(uint64(1))})))
	w.expect(slices.Equal(deleters(), append(first, "ada")), fmt.Sprint("the audit log to name ", deleters()))
}

func anUndeletionSetsOnlyItsCallersFormerNames(w *world) {
	ada := w.newTenant()
	s := w.saveIn(ada.namespace, "", 10)
	other := w.saveIn(ada.namespace, "", 10)
	own, taken, invented, foreign := ada.namespace+"/own:1", ada.namespace+"/taken:1", ada.namespace+"/invented:1", "secret/image:"+token()
	names := []string{foreign, taken, own}
	for _, name := range names {
		w.check(w.sdk.MoveName(w.ctx, name, "", s.Id))
	}
	w.trash(s.Id, client.Deletion{TrashFor: time.Hour, Names: names})
	w.check(w.sdk.MoveName(w.ctx, taken, "", other.Id))
	ask(w, ada.sdk.Raw().UndeleteSnapshot, &api.UndeleteSnapshotRequest{Snapshot: s.Id, Names: append(names, invented)})
	for name, want := range map[string]string{own: s.Id, taken: other.Id, invented: "", foreign: ""} {
		got, _ := w.sdk.Resolve(w.ctx, name)
		w.expect(got == want, fmt.Sprintf("%s to point to %q", name, got))
	}
}

func TestTheTrashOutlastsAFullBucketAndCanBeEmptied(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	live := w.publish("", 1)
	mistake := w.publish("", 1)
	large := w.saveIn(w.namespace(), "", 4<<20)
	w.cli(0, "rm", "--yes", mistake.Id)
	eventually(w, "the ballast is there", func() bool { return failure(os.Stat(objectPath(w.store, "tidemark/ballast/whole"))) == nil })

	w.fillBucket()
	node := w.cluster.Nodes()[0]
	node.Stop()
	w.restart(node) // Its probe finds the bucket full.
	w.waitForStatus(1, "is full")
	w.cli(0, "rm", "--yes", large.Id)
	for range 200 { // The log grows meanwhile, into the room of the ballast.
		w.check(w.pin(live.Id).Release(w.ctx))
	}
	w.waitForMarks()
	w.expect(w.stored(large.layers[0]), "a full bucket to empty the trash")

	w.cli(0, "rm", "--yes", "--now", large.Id)
	w.waitUntilGone(large.layers...)
	w.cli(0, "undelete", mistake.Id)
	w.restore(mistake)
}

// The trash outlasts a snapshot's tombstone, from which a node otherwise learns whose the snapshot is.
func TestAUserUndeletesAfterTheTokenWindow(t *testing.T) {
	t.Parallel()
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 1, Secure: true, Configure: func(_ int, c *config.Node) {
		c.Collector.TokenWindow = 10 * time.Second
		c.Collector.KeepDeletions = 0
	}}))
	ada := w.newTenant()
	s := w.saveIn(ada.namespace, "", 10)
	forgotten := w.saveIn(ada.namespace, "", 10)
	w.trash(s.Id, client.Deletion{TrashFor: time.Hour})
	w.delete(forgotten)
	eventually(w, "the tombstones are forgotten", func() bool { return errors.Is(failure(w.sdk.Undelete(w.ctx, forgotten.Id)), api.NotFound) })
	w.check(failure(ada.sdk.Undelete(w.ctx, s.Id)))
	w.restore(s)
	w.cli(0, "fsck")
}
