package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// keepLog ships all that a shard has committed, and returns a function that takes its log back to that.
func (w *world) keepLog(shard int) (goBack func()) {
	w.Helper()
	ask(w, w.sdk.Raw().BackUpShard, &api.BackUpShardRequest{Shard: uint32(shard)})
	return localtest.KeepHead(w, w.cluster, shard)
}

// salvageAfter kills every node, harms the logs, and salvages what they then have.
func (w *world) salvageAfter(harms ...func()) (output string) {
	w.Helper()
	w.killAll()
	for _, harm := range harms {
		harm()
	}
	return localtest.Salvage(w, w.cluster)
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

// restoreFrom kills every node, and starts a cluster at the same URLs that has gone back to what backup take has printed.
func (w *world) restoreFrom(id string) {
	w.Helper()
	localtest.Salvage(w, w.cluster, "--to", id)
}

// salvageArgs returns the arguments of a salvage that does not wait for late DELETEs.
func (w *world) salvageArgs(file string, flags ...string) []string {
	return append([]string{"salvage", "--config", localtest.SalvageFile(w, file, time.Millisecond)}, flags...)
}

func (w *world) wantStored(snapshots ...saved) {
	w.Helper()
	for _, s := range snapshots {
		if i := slices.IndexFunc(s.layers, func(l *api.Layer) bool { return !w.stored(l) }); i >= 0 {
			w.Fatalf("%s of %s is gone", s.layers[i].Id, s.Id)
		}
	}
}

// A skew is what happens between the ends of the logs of shard 1, then 2 and then 0, and after. Together those are "the backup".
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
	harms            []func()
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

	s.harms = append(s.harms, s.keepLog(1))
	s.late = s.publishOn(0, s.family1[0].Head)
	s.publishOn(1, s.family2[0].Head) // leaves a hold on shard 2 for a link that is in no backup
	s.unknown = s.popularOn(1)[0]
	s.orphan = s.publishOn(2, s.unknown.Head)
	s.name("unstamped:name", s.unstamped)
	s.name("unknown:name", s.unknown)
	s.check(s.sdk.Fence(s.ctx, s.zombie.ID(), "off"))
	s.harms = append(s.harms, s.keepLog(2), s.keepLog(0))

	s.newcomer, s.after = s.register("newcomer", "first"), s.publish("", 1)
	s.cli(0, "snapshot", "delete", "--now", "emptied:name", "--yes")
	s.waitUntilGone(s.emptied.layers...)
}

func TestRestoreOfShardsFromDifferentMoments(t *testing.T) {
	t.Parallel()
	s := &skew{world: enter(t, startCluster(t, 3, 3, time.Hour))}
	s.happen()
	s.wantText(s.salvageAfter(s.harms...), s.emptied.Id+" is not whole", s.orphan.Id+" is not whole", `"unknown:name" is removed`)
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

func TestASecondSalvageAndTheOldClusters(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.BackupEvery = 6 * time.Hour // Files with these settings must still start.
		c.BackupKeep = 28
	}}))
	node := w.cluster.Nodes()[0]
	kept := w.publishOnEveryShard()
	id := w.cli(0, "backup", "take")
	later := w.cli(0, "backup", "take")

	node.Kill()
	w.check(os.Rename(node.Dir, node.Dir+".old"))
	w.wantText(w.cli(2, "backup", "restore", id, "--config", node.Config), "tidemark recover", "tidemark salvage")
	w.wantText(w.cli(1, w.salvageArgs(node.Config, "--to", id)...), "may be lost", "nothing was changed")
	w.wantText(w.cli(1, w.salvageArgs(node.Config, "--to", "20010101T000000.000Z", "--yes")...), "choose another")
	for _, from := range []string{id, later} {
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
	w.cli(0, w.salvageArgs(node.Config, "--to", id, "--yes", "--even-if-running")...)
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
	w.cli(0, w.salvageArgs(node.Config, "--yes")...)
	w.check(node.Start())
	defer node.Stop()
	w.cli(0, "recover", "--yes", "--node", url, "--credential", admin)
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
