package test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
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
	var garbage saved // It has a namespace of its own, or a rule would delete the successor in its favour.
	eventually(s.world, "some garbage lands on shard 0", func() bool {
		var err error
		garbage, err = s.trySave("", 1, client.PublishOptions{Namespace: "garbage"})
		s.check(err)
		s.delete(garbage)
		return shardOf(garbage.Id) == 0
	})
	s.waitUntilGone(garbage.layers...)
}

// recoverAndWant recovers the cluster, and checks that exactly these snapshots are listed and can be restored.
func (s supersession) recoverAndWant(listed []string) {
	s.Helper()
	s.recover()
	s.cli(0, "fsck")
	s.cli(0, "gc", "resume", "--unclean-stop")
	s.expect(len(listed) > 0, "no successor")
	s.wantListed(listed...)
	for _, id := range listed {
		s.cli(0, "restore", id, s.TempDir(), "--holder", s.cli(0, "register", "reader", "first"))
	}
}

// A snapshot's successor is on no disk that is left, and the snapshot itself has been deleted.
func TestARecoveryKeepsASnapshotsSuccessor(t *testing.T) {
	t.Parallel()
	for name, how := range supersessions {
		t.Run(name+"OnOneShard", func(t *testing.T) {
			s := startSupersession(t)
			nodes := s.cluster.Nodes()
			nodes[0].Kill()
			s.supersede(how, 0)
			successors := s.listed()
			nodes[1].Kill()
			nodes[2].Kill()
			s.start(nodes[0])
			s.recoverAndWant(successors)
		})
		t.Run(name+"AcrossShards", func(t *testing.T) {
			s := startSupersession(t)
			nodes := s.cluster.Nodes()
			nodes[0].Kill()
			s.supersede(how, 1)
			successors, names := s.listed(), s.cli(0, "name", "list", "keep:")
			for _, node := range nodes[1:] {
				node.Kill()
				s.check(os.RemoveAll(filepath.Join(node.Dir, "catalog", "shard-1")))
			}
			s.startAll()
			s.waitForStatus(1, "most replicas have lost their logs")
			s.recoverAndWant(successors)
			s.wantText(s.cli(0, "name", "list", "keep:"), names)
		})
	}
}

// Disks that have gone back in time can lack a successor that every replica once had.
func TestARecoveryFromOldDisksKeepsASnapshotsSuccessor(t *testing.T) {
	s := startSupersession(t)
	s.copyRunningDirs(".old")
	s.supersede(supersessions["Prune"], 0)
	successors := s.listed()
	s.rollBack(".old")
	s.waitForStatus(1, disksAreOld)
	s.recoverAndWant(successors)
}

// Each case has a namespace of its own. Its original's layer must go at once, and its successors must then outlast all disks.
func TestWhatIsSupersededGoesWhileANodeIsDownAndNothingIsLost(t *testing.T) {
	t.Parallel()
	w := enter(t, startTenants(t, local.Options{Nodes: 3, Shards: 2}))
	w.waitForStatus(0, "All is well")
	w.cli(0, "backup", "take")
	w.cluster.Nodes()[2].Kill()
	cases := maps.Clone(supersessions)
	cases["SeventeenSquashes"] = func(s supersession, _ int) {
		s.name("keep:many", saved{Snapshot: s.original})
		for range 17 {
			s.cli(0, "squash", "keep:many")
		}
	}
	cases["ANameMovesToACopyThatIsNotKnownAsOne"] = func(s supersession, shard int) {
		s.name("keep:moved", saved{Snapshot: s.original})
		s.check(s.sdk.MoveName(s.ctx, "keep:moved", s.original.Id, s.pushOnto(shard, "data").Id))
		supersessions["Rule"](s, shard)
	}
	cases["TheCopyIsDeletedToo"] = func(s supersession, shard int) {
		s.check(s.sdk.DeleteSnapshot(s.ctx, s.squashOnto(shard, s.original).Id))
	}
	var all []supersession
	for name, how := range cases {
		own := enter(t, w.cluster)
		own.host = own.register(name, "first")
		s := supersession{squashing{world: own}}
		s.original = s.pushOnto(0, "data")
		s.layer = s.chain(s.original.Id)[0]
		how(s, 1)
		all = append(all, s)
	}
	var listed [][]string
	for _, s := range all {
		s.wantLayerDeleted()
		eventually(w, "the rule has nothing left to delete", func() bool { return !s.hasDueSnapshots() })
		listed = append(listed, s.listed())
	}
	names := w.cli(0, "name", "list", "keep:")

	w.loseDisks(w.cluster.Nodes()...)
	w.recover()
	w.cli(0, "fsck", "--sample", "all", "--whole")
	w.wantText(w.cli(0, "name", "list", "keep:"), names)
	for i, s := range all {
		s.wantListed(listed[i]...)
	}
	for _, name := range []string{"keep:this", "keep:many", "keep:moved"} {
		w.wantFiles(name, map[string][]byte{"disk": []byte("data")})
	}
}

// hasDueSnapshots reports whether the namespace has a rule that would delete something.
func (s supersession) hasDueSnapshots() bool {
	plan, _ := s.command(localtest.Binary(s.T), "retention", "plan", s.namespace()).CombinedOutput() // It may fail if there is no rule.
	return strings.Contains(string(plan), "would delete s")
}
