package test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// A supersession is a cluster of three nodes, with a snapshot on shard 0 that every replica has.
type supersession struct{ squashing }

func startSupersession(t *testing.T) supersession {
	t.Parallel()
	w := enter(t, startTenants(t, local.Options{Nodes: 3, Shards: 2}))
	w.waitForStatus(0, "All is well")
	s := supersession{squashing{world: w}}
	s.original = s.pushOnto(0, "data")
	s.layer = w.chain(s.original.Id)[0]
	peers := api.NewPeerServiceClient(http.DefaultClient, w.cluster.Nodes()[0].URL)
	for shard := range uint32(2) {
		eventually(w, "every replica has every commit", func() bool {
			reply, err := peers.ConfirmSuccessors(w.ctx, &api.ConfirmSuccessorsRequest{Shard: shard, ReplicasWaitMs: 1000})
			return err == nil && !reply.ReplicasLag
		})
	}
	return s
}

func (s supersession) pushOnto(shard int, text string) (pushed *api.Snapshot) {
	eventually(s.world, "a snapshot lands on the shard", func() bool {
		pushed = s.pushText("", text)
		if shardOf(pushed.Id) != shard {
			s.check(s.sdk.DeleteSnapshot(s.ctx, pushed.Id))
		}
		return shardOf(pushed.Id) == shard
	})
	return pushed
}

// pushNewerOnto pushes until a snapshot is certainly newer than the original, which one that met a slow node is not.
func (s supersession) pushNewerOnto(shard int) {
	eventually(s.world, "a newer snapshot displaces the original", func() bool {
		s.pushOnto(shard, "newer")
		plan := s.cli(0, "retention", "set", s.namespace(), "--keep-last", "1", "--dry-run")
		return strings.Contains(plan, "would delete "+s.original.Id)
	})
}

// supersessions are the ways in which the original is deleted in favour of a snapshot on some shard.
var supersessions = map[string]func(s supersession, shard int){
	"Squash": func(s supersession, shard int) {
		s.name("keep:this", saved{Snapshot: s.original})
		s.squashOnto(shard, s.original)
	},
	"Prune": func(s supersession, shard int) {
		s.pushNewerOnto(shard)
		s.prune("--keep-last", "1")
	},
	"SquashAndPrune": func(s supersession, shard int) {
		s.pushNewerOnto(shard)
		s.squashOnto(shard, s.original)
		s.prune("--keep-last", "1")
	},
	"Rule": func(s supersession, shard int) {
		s.pushNewerOnto(shard)
		s.cli(0, "retention", "set", s.namespace(), "--keep-last", "1", "--yes", "--now")
	},
}

// supersede returns once the original is deleted, and the collector has had time to delete its layer.
func (s supersession) supersede(how func(supersession, int), shard int) {
	how(s, shard)
	eventually(s.world, "the original is deleted", func() bool { return !slices.Contains(s.listed(), s.original.Id) })
	time.Sleep(2 * time.Second)
	garbage := s.pushOnto(0, "garbage")
	layer := s.chain(garbage.Id)[0]
	s.check(s.sdk.DeleteSnapshot(s.ctx, garbage.Id))
	s.waitUntilGone(layer)
}

// forceAndAccept forces the start, and gives up what that has lost.
func (s supersession) forceAndAccept() {
	eventually(s.world, "the start is forced", func() bool {
		return s.command(localtest.Binary(s.T), "force-start", "--yes").Run() == nil
	})
	_ = s.command(localtest.Binary(s.T), "fsck").Run()                       // it waits for the recovery, and fails if it finds later objects
	_ = s.command(localtest.Binary(s.T), "gc", "accept-loss", "--yes").Run() // it fails if there is none
	s.cli(0, "fsck")
	s.cli(0, "gc", "resume")
}

func (s supersession) wantOriginal() {
	s.Helper()
	s.expect(slices.Contains(s.listed(), s.original.Id), "a listing without the original")
	dir := s.TempDir()
	s.cli(0, "restore", s.original.Id, dir, "--holder", s.cli(0, "register", "reader", "first"))
	s.wantDir(dir, map[string][]byte{"disk": []byte("data")})
}

// A forced start that loses a snapshot's successor does not lose that snapshot, which every replica had.
func TestAForcedStartKeepsWhatALostSnapshotHadSuperseded(t *testing.T) {
	t.Parallel()
	for name, how := range supersessions {
		t.Run(name+"OnOneShard", func(t *testing.T) {
			s := startSupersession(t)
			nodes := s.cluster.Nodes()
			nodes[0].Kill()
			s.supersede(how, 0)
			nodes[1].Kill()
			nodes[2].Kill()
			s.start(nodes[0])
			s.forceAndAccept()
			s.wantOriginal()
		})
		t.Run(name+"AcrossShards", func(t *testing.T) {
			s := startSupersession(t)
			nodes := s.cluster.Nodes()
			nodes[0].Kill()
			s.supersede(how, 1)
			for _, node := range nodes[1:] {
				node.Kill()
				s.check(os.RemoveAll(filepath.Join(node.Dir, "catalog", "shard-1")))
			}
			s.startAll()
			s.waitForStatus(1, "most replicas have lost their logs")
			s.forceAndAccept()
			s.wantOriginal()
			if name == "Squash" {
				s.wantText(s.cli(0, "name", "list", "keep:"), s.original.Id)
			}
		})
	}
}

// The layers that wait for a replica go once it has caught up.
func TestASupersededSnapshotsLayersGoOnceEveryReplicaHasItsSuccessor(t *testing.T) {
	t.Parallel()
	for name, how := range supersessions {
		t.Run(name, func(t *testing.T) {
			s := startSupersession(t)
			absent := s.cluster.Nodes()[0]
			absent.Kill()
			s.supersede(how, 1)
			s.expect(s.stored(s.layer), "the original's layer to be deleted")
			s.cli(0, "fsck")
			s.restart(absent)
			s.wantLayerDeleted()
		})
	}
}

// Disks that have gone back in time can lack a successor that every replica once had.
func TestATakeoverByOldDisksKeepsWhatALostSnapshotHadSuperseded(t *testing.T) {
	bug := knownbug.Open(t, "superseded-on-old-disks")
	s := startSupersession(t)
	s.copyRunningDirs(".old")
	s.supersede(supersessions["Prune"], 0)
	s.rollBack(".old")
	s.waitForStatus(1, "another history")
	s.forceAndAccept()
	if !slices.Contains(s.listed(), s.original.Id) {
		bug.Fatalf("both the snapshot and its successor are lost")
	}
	s.wantOriginal()
}
