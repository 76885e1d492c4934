package test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// A squashing is a cluster in which an encrypted snapshot is squashed.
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
	s.check(s.sdk.ReplaceSquashed(s.ctx, old.Id, squashed.Id))
	return squashed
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
