package test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

const backupID = "20270101T000000.000Z"

func (w *world) backUp(shard uint32) error {
	_, err := w.sdk.Raw().BackUpShard(w.ctx, &api.BackUpShardRequest{Shard: shard, Backup: backupID})
	return err
}

// publishOn publishes a root, or a child of a popular parent, until it lands on a shard.
func (w *world) publishOn(shard int, parent string) (s saved) {
	w.Helper()
	eventually(w, "a snapshot lands on the shard", func() bool {
		s = w.publish(parent, 2)
		if shardOf(s.Id) != shard {
			w.delete(s)
		}
		return shardOf(s.Id) == shard
	})
	return s
}

// popularOn returns a root and enough children that its next ones are shared out.
func (w *world) popularOn(shard int) []saved {
	family := []saved{w.publishOn(shard, "")}
	for range 8 {
		family = append(family, w.publish(family[0].Head, 1))
	}
	return family
}

func (w *world) name(name string, s saved) {
	w.Helper()
	_, err := w.sdk.SetName(w.ctx, name, s.Id)
	w.check(err)
}

// restoreFrom kills every node, and starts a cluster at the same URLs from a backup.
func (w *world) restoreFrom(id string) {
	w.Helper()
	nodes := w.cluster.Nodes()
	for _, node := range nodes {
		node.Kill()
		w.check(os.RemoveAll(node.Dir))
	}
	if databases := w.cluster.Databases(); len(databases) > 0 {
		db, err := pgx.Connect(w.ctx, w.cluster.DatabaseURL(databases[0]))
		w.check(err)
		_, err = db.Exec(w.ctx, "DROP SCHEMA tidemark CASCADE")
		w.check(errors.Join(err, db.Close(w.ctx)))
	}
	w.cli(0, "backup", "restore", id, "--config", nodes[0].Config, "--yes", "--even-if-running") // the check would only take time
	for _, node := range nodes {
		w.check(node.Start())
	}
	for _, node := range nodes {
		w.check(node.Ready(w.within(timeout)))
	}
}

func (w *world) wantStored(snapshots ...saved) {
	w.Helper()
	for _, s := range snapshots {
		if i := slices.IndexFunc(s.layers, func(l *api.Layer) bool { return !w.stored(l) }); i >= 0 {
			w.Fatalf("%s of %s is gone", s.layers[i].Id, s.Id)
		}
	}
}

// A skew is what happens while shard 1, then 2 and then 0 are backed up, and after.
type skew struct {
	*world
	family1, family2 []saved // popular on those shards
	early            saved   // its link and its link's hold are both in the backup
	late             saved   // its link is, and the hold is not
	unstamped        saved   // named after its shard was copied
	held             saved   // deleted before the backup, and held
	emptied          saved   // in the backup, and its bytes were deleted since
	unknown, orphan  saved   // a root that is in no backup, and its child that is
	after            saved
	zombie, newcomer *client.Host // fenced during the backup, and registered after it
}

func (s *skew) happen() {
	s.family1, s.family2 = s.popularOn(1), s.popularOn(2)
	s.early = s.publishOn(0, s.family2[0].Head)
	s.unstamped, s.held, s.emptied = s.publishOn(1, ""), s.publishOn(1, ""), s.publishOn(2, s.family1[0].Head)
	s.pin(s.held.Id)
	s.delete(s.held)
	s.name("emptied:name", s.emptied)
	s.zombie = s.register("zombie", "first")
	_, err := s.zombie.Pin(s.ctx, s.unstamped.Id)
	s.check(err)
	// The holds of the links that publishOn made in vain must not be in the backup.
	eventually(s, "two links are left", func() bool {
		return s.collector(0).Links == 1 && s.collector(1).Links == 0 && s.collector(2).Links == 1
	})

	s.wantError(s.backUp(0), api.InvalidArgument)
	s.check(s.backUp(1))
	s.late = s.publishOn(0, s.family1[0].Head)
	s.publishOn(1, s.family2[0].Head) // leaves a hold on shard 2 for a link that is in no backup
	s.unknown = s.popularOn(1)[0]
	s.orphan = s.publishOn(2, s.unknown.Head)
	s.name("unstamped:name", s.unstamped)
	s.name("unknown:name", s.unknown)
	s.check(s.sdk.Fence(s.ctx, s.zombie.ID(), "off"))
	s.check(s.backUp(2))
	s.check(s.backUp(0))

	s.newcomer, s.after = s.register("newcomer", "first"), s.publish("", 1)
	s.cli(0, "snapshot", "delete", "--now", "emptied:name", "--yes")
	s.waitUntilGone(s.emptied.layers...)
}

func TestRestoreOfShardsFromDifferentMoments(t *testing.T) {
	t.Parallel()
	s := &skew{world: enter(t, startCluster(t, 3, 3, time.Hour))}
	s.happen()
	s.restoreFrom(backupID)

	// Until it has settled it grants nothing, and cannot be made to delete.
	once := api.NewRepositoryServiceClient(http.DefaultClient, s.cluster.Nodes()[0].URL)
	eventually(t, "a pin is told why it must wait", func() bool {
		holder := s.register(t.Name(), "first").ID()
		_, err := once.Pin(s.ctx, &api.PinRequest{Token: token(), Holder: holder, Target: &api.PinRequest_Snapshot{Snapshot: s.early.Id}})
		if err == nil {
			t.Fatal("it was granted")
		}
		return strings.Contains(err.Error(), "is settling")
	})
	adminOnce := api.NewAdminServiceClient(http.DefaultClient, s.cluster.Nodes()[0].URL)
	eventually(t, "a resume is told why it must wait", func() bool {
		_, err := adminOnce.ResumeCollector(s.ctx, &api.ResumeCollectorRequest{Restored: true})
		if api.ReasonOf(err) != api.Unavailable {
			t.Fatalf("resuming gave %v", err)
		}
		return strings.Contains(err.Error(), "is settling")
	})
	s.wantText(s.cli(5, "fsck"), s.emptied.Head, s.unknown.Head)
	s.wantText(s.cli(2, "gc", "resume", "--restored", "--yes"), "accept-loss")
	s.cli(0, "gc", "accept-loss", "--yes")
	s.cli(0, "fsck")
	s.wantText(s.cli(2, "gc", "resume"), "--restored")

	// No later host may pass for the newcomer.
	old := s.host
	other := s.register("other", "first")
	s.host = s.register(t.Name(), "first")
	if other.ID() == s.newcomer.ID() {
		t.Fatal("two hosts have the same ID")
	}
	for _, host := range []*client.Host{old, s.newcomer} {
		_, err := host.Pin(s.ctx, s.early.Id)
		s.wantError(err, api.NotFound)
	}
	for snapshot, want := range map[string]error{
		s.emptied.Id: api.SnapshotDeleted, s.orphan.Id: api.SnapshotDeleted, s.unknown.Id: api.NotFound,
		s.after.Id: api.NotFound, "emptied:name": api.NotFound, "unknown:name": api.NotFound,
	} {
		_, _, err := s.sdk.Snapshot(s.ctx, snapshot)
		s.wantError(err, want)
	}
	s.wantError(s.sdk.DeleteSnapshot(s.ctx, s.unstamped.Id), api.SnapshotNamed)
	s.wantStored(s.unknown, s.orphan, s.after, s.held)

	// Now only links keep the two roots.
	s.delete(slices.Concat(s.family1, s.family2)...)
	s.cli(0, "gc", "resume", "--restored", "--yes")
	for _, gone := range slices.Concat(s.family1[1:], s.family2[1:], []saved{s.unknown, s.orphan, s.after}) {
		s.waitUntilGone(gone.layers...)
	}
	s.waitForMarks()
	s.wantStored(s.family1[0], s.family2[0], s.held)
	for _, kept := range []saved{s.early, s.late, s.unstamped} {
		s.restore(kept)
	}
	s.cli(0, "fsck")

	// Nothing leaks: no link's hold, and none of the fenced holder's.
	s.cli(0, "snapshot", "delete", "--now", "unstamped:name", s.early.Id, s.late.Id, "--yes")
	s.check(s.sdk.Fence(s.ctx, s.host.ID(), "done"))
	s.waitUntilEmpty()
}

func TestRestoreOnPostgres(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Engine: config.EnginePostgres}))
	kept := w.publishOnEveryShard()
	w.restoreFrom(w.cli(0, "backup", "take"))
	w.cli(0, "fsck")
	w.host = w.register(t.Name(), "first")
	for _, s := range kept {
		w.restore(s)
	}
}

func TestScheduledBackupsAndASecondRestore(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.BackupEvery = 2 * time.Second
	}}))
	node := w.cluster.Nodes()[0]
	kept := w.publishOnEveryShard()
	list := func() []string { return strings.Fields(w.cli(0, "backup", "list", "--config", node.Config)) }
	id := w.cli(0, "backup", "take")
	eventually(w, "the schedule has taken a later one", func() bool { return slices.Max(list()) > id })

	node.Kill()
	w.check(os.Rename(node.Dir, node.Dir+".old"))
	w.wantText(w.cli(1, "backup", "restore", id, "--config", node.Config), "may be lost", "nothing was changed")
	w.wantText(w.cli(1, "backup", "restore", backupID, "--config", node.Config, "--yes"), "choose another")
	for _, from := range []string{id, slices.Max(list())} {
		w.restoreFrom(from)
		w.cli(0, "fsck")
		w.host = w.register(t.Name(), "first")
		for _, s := range append(kept, w.publish("", 1)) {
			w.restore(s)
		}
	}

	// A cluster that is left running stops by itself.
	node.Kill()
	left := w.command(localtest.LabBinary(t), "serve", "--config", node.Config)
	w.check(left.Start())
	w.restore(kept[0])
	w.cli(0, "backup", "restore", id, "--config", node.Config, "--yes", "--even-if-running")
	if err := left.Wait(); left.ProcessState.ExitCode() != 1 {
		t.Errorf("the old node ended with %v", err)
	}

	// The first cluster's disk turns up.
	w.check(os.RemoveAll(node.Dir))
	w.check(os.Rename(node.Dir+".old", node.Dir))
	w.wantText(w.cli(1, "serve", "--config", node.Config), "must stay off")
}

func (w *world) reconfigure(node *local.Process, change func(*config.Node)) {
	w.Helper()
	c, err := config.Load(node.Config)
	w.check(err)
	change(&c)
	w.check(c.Save(node.Config))
}

func TestOldBackupsArePruned(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.BackupEvery = time.Second
		c.BackupKeep = 2
	}}))
	node := w.cluster.Nodes()[0]
	kept := w.publishOnEveryShard()
	list := func() []string { return strings.Fields(w.cli(0, "backup", "list", "--config", node.Config)) }
	outlive := func(id string) {
		eventually(w, "three later backups are there", func() bool { return slices.Index(list(), id) < len(list())-3 })
	}
	w.cli(0, "gc", "pause")
	w.check(w.backUp(1)) // and never completed
	origin := w.cli(0, "backup", "take")
	outlive(origin)
	w.restoreFrom(origin)
	w.cli(0, "fsck")
	later := w.cli(0, "backup", "take")
	outlive(later)
	w.expect(slices.Contains(list(), later), "a backup to be deleted before the restore was accepted")

	w.cli(0, "gc", "resume", "--restored", "--yes")
	eventually(w, "two are left, and the one that was restored", func() bool {
		parts, _ := filepath.Glob(objectPath(w.store, "tidemark/*/backups/2*/1.manifest"))
		return len(list()) == 3 && len(parts) == 3
	})
	w.expect(list()[0] == origin, list())
	if age := time.Since(time.Unix(int64(w.metrics()["tidemark_backup_timestamp_seconds"]), 0)); age.Abs() > timeout {
		t.Errorf("the metric says that the newest backup is %v old", age)
	}

	// A new shard needs that one, and the newest is whole.
	node.Stop()
	w.reconfigure(node, func(c *config.Node) {
		c.Shards = 3
		c.BackupKeep = 0
	})
	w.restart(node)
	w.restoreFrom(slices.Max(list()))
	w.cli(0, "fsck")
	w.host = w.register(t.Name(), "first")
	for _, s := range kept {
		w.restore(s)
	}
}

// This follows docs/how-to/security.md.
func TestFromHTTPToTLS(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	node := w.cluster.Nodes()[0]
	kept := w.publishOnEveryShard()
	held := w.publish("", 1)
	dir := t.TempDir()
	hold := w.pin(held.Id)
	w.delete(held)
	id := w.cli(0, "backup", "take")
	node.Stop()

	w.cli(0, "certs", "init", "--dir", dir)
	w.cli(0, "certs", "issue", "node", "127.0.0.1", "--dir", dir)
	w.cli(0, "certs", "issue", "admin", "root", "--dir", dir)
	url := "https://" + node.Listen
	admin := filepath.Join(dir, "admin-root.pem")
	w.reconfigure(node, func(c *config.Node) {
		c.URL = url
		c.Founders = []string{url}
		c.Credential = filepath.Join(dir, "node-127.0.0.1.pem")
	})
	w.wantText(w.cli(1, "serve", "--config", node.Config), "From http to TLS")

	w.reconfigure(node, func(c *config.Node) { c.Dir = t.TempDir() })
	w.cli(0, "backup", "restore", id, "--config", node.Config, "--yes", "--discard-logs")
	w.check(node.Start())
	defer node.Stop()
	w.cli(0, "fsck", "--node", url, "--credential", admin)
	w.cli(0, "gc", "resume", "--restored", "--yes", "--node", url, "--credential", admin)
	sdk, err := client.New(client.Config{Nodes: []string{url}, Credential: admin})
	w.check(err)
	w.check(w.sdk.Close(w.ctx))
	w.sdk = sdk
	w.host = w.register(t.Name(), "first")
	w.waitForMarks()
	w.expect(slices.Equal(w.holds(w.host), []string{hold.ID()}), w.holds(w.host))
	w.wantStored(held)
	for _, s := range kept {
		w.restore(s)
	}
}
