package test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// A squashing is a cluster in which an encrypted snapshot is squashed, and backups are taken.
type squashing struct {
	*world
	original *api.Snapshot
	layer    *api.Layer // of the original
}

func startSquashing(t *testing.T, shards int) squashing {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: shards, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Testing.RecordEvery = time.Second // a restored cluster waits for three of these
	}}))
	s := squashing{world: w}
	eventually(w, "a snapshot lands on shard 0", func() bool {
		s.original = w.pushText("", "data")
		return shardOf(s.original.Id) == 0
	})
	s.layer = w.chain(s.original.Id)[0]
	return s
}

func (s squashing) copyOnto(shard int, old *api.Snapshot) (squashed *api.Snapshot) {
	eventually(s.world, "a copy lands on the shard", func() bool {
		var err error
		squashed, err = s.copyOf(old, nil)
		s.check(err)
		return shardOf(squashed.Id) == shard
	})
	return squashed
}

func (s squashing) squashOnto(shard int, old *api.Snapshot) *api.Snapshot {
	squashed := s.copyOnto(shard, old)
	s.check(s.sdk.Replace(s.ctx, old.Id, squashed.Id))
	return squashed
}

// wantReserved gives the collector time to delete the original's layer, which it must not do.
func (s squashing) wantReserved() {
	s.Helper()
	time.Sleep(7 * time.Second) // reserves are reviewed every five seconds
	later := s.publishOn(0, "")
	s.delete(later)
	eventually(s.world, "later garbage is deleted", func() bool { return !s.stored(later.layers[0]) })
	s.expect(s.stored(s.layer), "the original's layer to be deleted")
	s.expect(strings.Contains(s.cli(0, "why", s.layer.Id), "reserve"), "why to leave the reserve out")
	s.cli(0, "fsck")
}

func (s squashing) wantLayerDeleted() {
	s.Helper()
	eventually(s.world, "the original's layer is deleted", func() bool { return !s.stored(s.layer) })
}

// restoreAndWant restores a backup, gives up what that has lost, and wants a snapshot to have the data.
func (s squashing) restoreAndWant(backup string, snapshot *api.Snapshot) {
	s.Helper()
	s.restoreFrom(backup)
	_ = s.command(localtest.Binary(s.T), "fsck").Run()                       // it waits for the recovery, and fails if it finds later objects
	_ = s.command(localtest.Binary(s.T), "gc", "accept-loss", "--yes").Run() // it fails if there is none
	s.cli(0, "fsck")
	s.cli(0, "gc", "resume", "--restored", "--yes")
	s.expect(slices.Contains(s.listed(), snapshot.Id), "a listing without the snapshot")
	dir := s.TempDir()
	s.cli(0, "restore", snapshot.Id, dir, "--holder", s.cli(0, "register", "reader", "first"))
	s.wantDir(dir, map[string][]byte{"disk": []byte("data")})
}

// A squash changes no file, so the files of a snapshot from before the newest backup outlast it and a restore.
func TestARestoreKeepsWhatWasSquashedSinceTheBackup(t *testing.T) {
	t.Parallel()
	t.Run("AfterTheBackup", func(t *testing.T) {
		s := startSquashing(t, 1)
		backup := s.cli(0, "backup", "take")
		s.squashOnto(0, s.squashOnto(0, s.original))
		s.wantReserved()
		s.restoreAndWant(backup, s.original)
	})
	t.Run("BetweenTwoShardsOfTheFirstBackup", func(t *testing.T) {
		s := startSquashing(t, 2)
		s.check(s.backUp(1))
		s.squashOnto(1, s.original)
		s.wantReserved()
		s.check(s.backUp(0))
		s.wantReserved()
		s.restoreAndWant(backupID, s.original)
	})
	t.Run("BeforeTheBackup", func(t *testing.T) {
		s := startSquashing(t, 2)
		s.cli(0, "backup", "take")
		squashed := s.squashOnto(1, s.original)
		s.wantReserved()
		s.restoreAndWant(s.cli(0, "backup", "take"), squashed)
		_, _, err := s.sdk.Snapshot(s.ctx, s.original.Id)
		s.wantError(err, api.SnapshotDeleted)
		s.wantLayerDeleted()
	})
}

// The layers of a squashed snapshot stay only while a restore could need them, and its files have not been deleted.
func TestTheLayersOfASquashedSnapshotGo(t *testing.T) {
	t.Parallel()
	t.Run("IfThereIsNoBackup", func(t *testing.T) {
		s := startSquashing(t, 1)
		s.squashOnto(0, s.original)
		s.wantLayerDeleted()
	})
	t.Run("WithTheNextBackup", func(t *testing.T) {
		s := startSquashing(t, 1)
		s.cli(0, "backup", "take")
		s.squashOnto(0, s.original)
		s.wantReserved()
		s.cli(0, "backup", "take")
		s.wantLayerDeleted()
	})
	t.Run("WithTheLastCopy", func(t *testing.T) {
		s := startSquashing(t, 2)
		s.cli(0, "backup", "take")
		last := s.squashOnto(0, s.squashOnto(1, s.original))
		s.check(s.sdk.DeleteSnapshot(s.ctx, last.Id))
		s.wantLayerDeleted()
	})
}

// A name from before a backup outlasts a restore, even if squashes moved it to copies that the backup lacks.
// Without it, a rule or an expiry could delete the snapshot.
func TestARestoreKeepsANameThatASquashHasMoved(t *testing.T) {
	t.Parallel()
	const name = "app:latest"
	// during squashes the named snapshot after shard 1 has been copied, and returns what the name points to after the restore.
	during := func(s squashing, named *api.Snapshot, squash func()) string {
		s.cli(0, "name", "set", name, named.Id)
		s.check(s.backUp(1))
		squash()
		s.check(s.backUp(0))
		s.restoreAndWant(backupID, named)
		reply, err := s.sdk.Raw().GetName(s.ctx, &api.GetNameRequest{Name: name})
		if err != nil {
			s.wantError(err, api.NotFound)
		}
		return reply.GetSnapshot()
	}
	t.Run("FromOneThatIsRevived", func(t *testing.T) {
		s := startSquashing(t, 2)
		got := during(s, s.original, func() { s.squashOnto(1, s.squashOnto(1, s.original)) })
		s.expect(got == s.original.Id, "a name that points to "+strconv.Quote(got))
		s.wantError(s.sdk.DeleteSnapshot(s.ctx, got), api.SnapshotNamed)
	})
	t.Run("FromOneThatTheBackupHas", func(t *testing.T) {
		s := startSquashing(t, 2)
		named := s.squashOnto(1, s.original)
		got := during(s, named, func() { s.squashOnto(1, named) })
		s.expect(got == named.Id, "a name that points to "+strconv.Quote(got))
		s.wantError(s.sdk.DeleteSnapshot(s.ctx, got), api.SnapshotNamed)
	})
	t.Run("ButNotOneThatAUserHasMoved", func(t *testing.T) {
		s := startSquashing(t, 2)
		got := during(s, s.original, func() {
			s.squashOnto(1, s.original)
			s.name(name, s.publishOn(1, ""))
		})
		s.expect(got == "", "a name that points to "+strconv.Quote(got))
	})
	t.Run("WithAnOlderSDK", func(t *testing.T) {
		s := startSquashing(t, 2)
		got := during(s, s.original, func() {
			squashed := s.copyOnto(1, s.original)
			s.check(s.sdk.MoveName(s.ctx, name, s.original.Id, squashed.Id))
			s.check(s.sdk.Replace(s.ctx, s.original.Id, squashed.Id))
		})
		s.expect(got == s.original.Id, "a name that points to "+strconv.Quote(got))
	})
	t.Run("WithThePreviousCommandLine", func(t *testing.T) {
		s := startSquashing(t, 2)
		previous := buildPrevious(t)
		both := []string{name, "app:stable"} // the second is moved to a copy that has a name already
		for _, each := range both {
			s.run(s.command(previous, "name", "set", each, s.original.Id), 0)
		}
		s.check(s.backUp(1))
		kept := s.original.Id
		eventually(s.world, "a copy lands on shard 1", func() bool {
			squashed := s.run(s.command(previous, "squash", kept), 0)
			if shardOf(squashed) == 0 {
				kept = squashed
			}
			return squashed != kept
		})
		s.check(s.backUp(0))
		s.restoreAndWant(backupID, &api.Snapshot{Id: kept})
		for _, each := range both {
			got, err := s.sdk.Resolve(s.ctx, each)
			s.check(err)
			s.expect(got == kept, "a name that points to "+got)
		}
	})
}
