package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/local"
)

// TestForcedStart loses a majority under the main job, and with it two seconds
// of writes. It then follows docs/operations.md, in storms.
func TestForcedStart(t *testing.T) {
	a := &audit{storms: 3*time.Minute + min(*duration, time.Minute)}
	a.start(t, local.Options{})
	c := a.newChurn()
	a.users.Go(a.forceStart)
	c.run(a.stormy)
	a.users.Wait()
	a.heal()
	a.dropAll("", churned)
	a.settle("the bucket has no layer", a.unlikeBucket(nil))
	a.settle("the catalog has nothing", a.unlikeCounts(0, 0, 0, 0))

	// A reference may be lost now, and its layers after the resume. The rest is still promised.
	a.events = a.soFar().where(func(e event) bool {
		return !slices.Contains([]string{"hold", "add", "save", "again", "see", "state", "release", "delete", "why"}, e.Op) && e.Err != missing
	})
	a.judge(t, "forced", "forwarded", "fault")
}

func (a *audit) forceStart() {
	random, nodes, store := rand.New(rand.NewPCG(*seed, 5)), a.cluster.Nodes(), a.cluster.Stores()[0]
	survivor := nodes[random.IntN(3)]
	lost := slices.DeleteFunc(slices.Clone(nodes), func(p *local.Process) bool { return p == survivor })
	time.Sleep(10 * time.Second)
	survivor.Kill()
	time.Sleep(2 * time.Second)
	for _, p := range lost {
		p.Kill()
	}
	time.Sleep(time.Second) // for their last DELETEs
	before, err := a.objects()
	a.local(err)

	// The bucket is away, and the survivor dies as soon as it is forced.
	store.Kill()
	a.local(survivor.Start())
	for shard := range 3 {
		a.await("force-start", func() bool {
			_, failure := a.command(nil, "force-start", "--yes", "--shard", fmt.Sprint(shard))
			return failure == ""
		})
	}
	survivor.Kill()
	a.local(store.Start())
	a.local(survivor.Start())

	// New nodes join, and come to lead.
	living := []*local.Process{survivor}
	for range lost {
		p, err := a.cluster.AddNode()
		a.local(err)
		living = append(living, p)
	}
	targets := []target{{"a node", func() []*local.Process { return living[random.IntN(3):][:1] }, harms},
		{"all nodes", func() []*local.Process { return living }, harms}, {"the store", a.cluster.Stores, harms}}
	for began := time.Now(); time.Since(began) < min(*duration, time.Minute); time.Sleep(spell(random)) {
		a.strike(random, targets[random.IntN(len(targets))])
		a.deletesNothing(before)
	}

	// Deleted snapshots have returned without their bytes, and raise the alarm until they go again.
	_, failure := a.command(nil, "fsck")
	a.expect("forced", "fsck runs", failure == "" || strings.HasPrefix(failure, "exit status 5:"), true)
	a.done.Store(true)
	a.dropAll("", churned)
	a.await("gc resume lasts", func() bool {
		a.mustRun("gc", "resume")
		time.Sleep(5 * time.Second) // two listings of the bucket
		for _, shard := range a.status().Shards {
			if shard.Error+shard.Collector.Paused != "" {
				a.note(event{Op: "alarm after a resume"})
				return false
			}
		}
		return true
	})
	for _, p := range lost {
		a.mustRun("node", "remove", p.URL)
	}
	a.strike(random, target{"all nodes", targets[1].processes, harms[:1]}) // the pause must not come back
}

// deletesNothing requires that every shard says why it is paused, and that no object has gone.
func (a *audit) deletesNothing(before map[string]int64) {
	var s status
	a.await("every shard answers", func() bool {
		s = a.status()
		for _, shard := range s.Shards {
			if shard.Error != "" {
				return false
			}
		}
		return true
	})
	for _, shard := range s.Shards {
		a.expect("forced", "the shard is paused", strings.Contains(shard.Collector.Paused, "forced"), true)
	}
	now, err := a.objects()
	a.local(err)
	var gone []string
	for key := range before {
		// The local store itself aborts the open uploads when it restarts.
		if _, ok := now[key]; !ok && strings.HasPrefix(key, "layers/") {
			gone = append(gone, key)
		}
	}
	a.expect("forced", "objects that have gone", gone, "[]")
}

// TestForcedStartOfAParentsShard forces one shard from a log that lacks the
// holds of other shards' links. Those shards lose nothing. After the steps of
// docs/operations.md, a chain that is pinned again must stay whole.
func TestForcedStartOfAParentsShard(t *testing.T) {
	a := &audit{}
	a.start(t, local.Options{})
	c, nodes := a.newChurn(), a.cluster.Nodes()
	j, parent := job{churn: c, holder: c.holders[0]}, c.templates[0]
	nodes[0].Kill()
	var child saved
	a.await("a child is forwarded", func() (ok bool) {
		child, ok = j.extend(parent.head, 1)
		return ok && shardOf(child.head.id) != shardOf(parent.head.id)
	})
	nodes[1].Kill()
	nodes[2].Kill()
	a.local(nodes[0].Start())
	a.await("force-start", func() bool {
		_, failure := a.command(nil, "force-start", "--yes", "--shard", shardOf(parent.head.id)[1:])
		return failure == ""
	})
	a.local(a.startAll(nil)) // so the other shards have all their disks
	a.events = a.soFar().of("layer", "await", "call")

	a.mustRun("fsck")
	var vm granted
	a.await("the child is pinned again", func() (ok bool) {
		vm, ok = j.pin(child.id, child.head)
		return ok
	})
	a.mustRun("gc", "resume")
	c.remove(parent.id)
	time.Sleep(5 * time.Second) // for the collector to do its worst
	for i, l := range child.head.chain() {
		a.fetch(vm.Chain[i], l.sum)
	}
	a.judge(t, "hold", "fetch")
}
