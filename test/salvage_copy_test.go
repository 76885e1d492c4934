package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// The bucket is as a backup would be. It has two snapshots, and lacks those that have replaced them on the disk.
func TestASalvageOfDisksGivesUpNoLastSnapshotThatABackupHas(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	node := w.cluster.Nodes()[0]
	template := w.publish("", 1)
	box := w.newSandbox(template, 0)
	writer := w.openSandbox(w.host, box.Name, 0)
	old := writer.save(writer.opened)
	w.cli(0, "gc", "pause")
	taken := w.cli(0, "backup", "take")
	rollBack := localtest.KeepHead(w, w.cluster, 0)
	for _, newer := range []*api.Snapshot{writer.save(old.Head), w.publish("", 1).Snapshot} {
		w.loseTopLayer(newer)
	}
	w.cli(0, "rm", old.Id, template.Id, "--now", "--yes")
	node.Kill()
	rollBack()

	w.wantText(w.salvageAccount("--disk", node.Dir, "--yes", "--even-if-running"),
		"sandbox "+box.Name, "namespace "+w.namespace(), "--to", "nothing was changed")
	w.wantText(w.salvageAccount("--disk", node.Dir, "--give-up-older"), "goes on from")
	localtest.Salvage(w, w.cluster, "--to", taken, "--disk", node.Dir)
	w.expect(slices.Equal(w.sequencesOf(box), []uint64{1}), "the sandbox to lack the backup's checkpoint")
	w.wantStored(template)
	w.cli(0, "fsck")
}

func TestRestoringABackupKeepsTheRevocationsOnTheDisks(t *testing.T) {
	t.Parallel()
	enter(t, startClusterWithGrants(t, 1)).restoreBackupFromBeforeRevocation()
}

func TestRestoringABackupKeepsTheRevocationsOfPostgresNodes(t *testing.T) {
	t.Parallel()
	options := local.Options{Nodes: 1, Shards: 1, Secure: true, Engine: config.EnginePostgres}
	enter(t, localtest.Start(t, options)).restoreBackupFromBeforeRevocation()
}

func (w *world) restoreBackupFromBeforeRevocation() {
	node := w.cluster.Nodes()[0]
	thief := w.newTenant()
	taken := w.cli(0, "backup", "take")
	w.revokeID(thief.id)
	records := func() []string {
		found, err := filepath.Glob(objectPath(w.store, "tidemark/revoked/"+thief.id))
		w.check(err)
		return found
	}
	for _, n := range w.cluster.Nodes() {
		n.Kill()
	}
	w.expect(len(records()) == 1, "no record of the revocation")
	w.check(os.Remove(records()[0]))

	w.wantText(w.salvageAccount("--to", taken, "--yes", "--even-if-running"), thief.id, "--disk", "nothing was changed")
	if databases := w.cluster.Databases(); len(databases) > 0 {
		w.wantText(w.salvageAccount("--database", w.cluster.DatabaseURL(databases[0]), "--disk", node.Dir), "Shard 0 ")
	}
	localtest.Salvage(w, w.cluster, "--to", taken, "--disk", node.Dir)
	w.expect(len(records()) == 1, "the revocation to be undone")
}

// The bucket is as a backup from before the revocation would be, and every disk is lost.
func TestRestoringABackupWithNoDiskRevivesNoKey(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "backup-undoes-revocations")
	w := enter(t, startClusterWithGrants(t, 1))
	thief := w.newTenant()
	snapshot := w.publishAs(thief)
	w.cli(0, "backup", "take")
	w.revokeID(thief.id)
	for _, node := range w.cluster.Nodes() {
		node.Kill()
	}
	records, err := filepath.Glob(objectPath(w.store, "tidemark/revoked/"+thief.id))
	w.check(err)
	w.expect(len(records) == 1, "no record of the revocation")
	w.check(os.Remove(records[0]))

	localtest.Salvage(w, w.cluster)
	_, err = thief.sdk.Raw().GetSnapshot(w.ctx, &api.GetSnapshotRequest{Snapshot: snapshot.Id})
	if err == nil {
		bug.Fatalf("the revoked key reads %s again", snapshot.Id)
	}
	w.wantError(err, api.Unauthenticated)
}
