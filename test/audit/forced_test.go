package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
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
	kept := a.keepWhatIsWhole()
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
	a.stillWhole(kept)
	a.dropAll("", churned)
	for _, p := range lost {
		a.mustRun("node", "remove", p.URL)
	}
	a.strike(random, target{"all nodes", targets[1].processes, harms[:1]}) // the pause must not come back
}

// keepWhatIsWhole ends all holds, and the snapshots that have lost bytes. Of the
// others, half stay, and half are deleted under a new hold.
func (a *audit) keepWhatIsWhole() (kept []granted) {
	a.dropAll("", "none")
	keeper := a.register("keeper", token())
	for i, s := range list[snapshot](a, "ListSnapshots", "snapshots", fields{"namespace": churned}) {
		var vm granted
		if a.call("Pin", fields{"token": token(), "holder": keeper, "snapshot": s.ID, "presign": true}, &vm) != "" {
			a.remove(s.ID)
			continue
		}
		whole := a.readsWhole(vm)
		if !whole || i%2 == 0 {
			a.remove(s.ID)
		}
		if !whole || i%2 == 1 {
			a.must("Release", fields{"hold": vm.Hold.ID}, nil)
			vm.Hold.Released = true
		}
		if vm.Snapshot = s; whole {
			kept = append(kept, vm)
		}
	}
	return kept
}

func (a *audit) readsWhole(vm granted) bool {
	return !slices.ContainsFunc(vm.Chain, func(l layer) bool { return !a.fetch(l, l.Spec.SHA256) })
}

func (a *audit) stillWhole(kept []granted) {
	for _, vm := range kept {
		whole := a.readsWhole(vm)
		if !whole && vm.Hold.Released && slices.ContainsFunc(a.soFar().of("delete"), func(e event) bool { return e.Snapshot == vm.Snapshot.ID }) &&
			a.call("GetSnapshot", fields{"snapshot": vm.Snapshot.ID}, nil) != "" {
			continue // one of the last jobs has deleted it
		}
		a.expect("forced", "the resume leaves a chain whole", whole, true)
	}
	a.expect("forced", fmt.Sprint(len(kept), " chains were kept"), len(kept) > 10, true)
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
	a.forceFromFirstNode(shardOf(parent.head.id))

	a.mustRun("fsck")
	var vm granted
	a.await("the child is pinned again", func() (ok bool) {
		vm, ok = j.pin(child.id, child.head)
		return ok
	})
	a.mustRun("gc", "resume")
	c.remove(parent.id)
	a.fetchAfterCollection(vm, child)
	a.judgeSinceTheForce(t)
}

// TestForcedStartThatLosesASeal forces one shard from a log that has a parent,
// but not its publication. The operator gives up the orphans. The parent is then
// published again, and a child that is made after all that must stay whole.
func TestForcedStartThatLosesASeal(t *testing.T) {
	a := &audit{}
	a.start(t, local.Options{})
	c, nodes := a.newChurn(), a.cluster.Nodes()
	j := job{churn: c, holder: c.holders[0]}
	var draft granted
	var parent *link
	a.await("the parent is uploaded", func() (ok bool) {
		var contents []string
		draft, parent, contents, ok = j.add(nil, 1)
		j.upload(draft, contents)
		return ok
	})
	publish := func() (s saved) {
		a.await("the parent is published", func() (ok bool) { s, ok = j.save(parent, ""); return ok })
		return s
	}
	// fork makes children until one is on a shard that will do, and returns the others too.
	fork := func(willDo func(shard string) bool) (child saved, others []saved) {
		a.await("a child is forwarded", func() (ok bool) {
			if child, ok = j.extend(parent, 1); ok && !willDo(shardOf(child.head.id)) {
				others, ok = append(others, child), false
			}
			return ok
		})
		return child, others
	}
	time.Sleep(time.Second) // for every replica to have the parent
	nodes[0].Kill()
	publish()
	orphan, _ := fork(func(shard string) bool { return shard != shardOf(parent.id) })
	a.forceFromFirstNode(shardOf(parent.id))

	a.mustRun("fsck")
	_, failure := a.command(nil, "gc", "resume")
	t.Logf("gc resume said: %s", failure)
	a.mustRun("gc", "resume", "--restored", "--yes")

	again := publish()
	child, others := fork(func(shard string) bool { return shard == shardOf(orphan.head.id) })
	var vm granted
	a.await("the new child is pinned", func() (ok bool) {
		vm, ok = j.pin(child.id, child.head)
		return ok
	})
	for _, s := range append(others, orphan, again) {
		c.remove(s.id)
	}
	c.release(draft.Hold.ID)
	a.fetchAfterCollection(vm, child)
	a.judgeSinceTheForce(t)
}

// TestForcedStartThatLosesAHost forces shard 0 from a log that lacks a host's
// registration. That host pins again, as it is told to. Its hold must outlast
// the fence of another host, which registers after the resume.
func TestForcedStartThatLosesAHost(t *testing.T) {
	a := &audit{}
	a.start(t, local.Options{})
	c := a.newChurn()
	time.Sleep(time.Second) // for every replica to have the templates
	a.cluster.Nodes()[0].Kill()
	j, s := job{churn: c, holder: a.register("forgotten", token())}, c.templates[0]
	a.forceFromFirstNode("l0")

	a.mustRun("fsck")
	var vm granted
	a.await("the host pins again", func() (ok bool) {
		if vm, ok = j.pin(s.id, s.head); !ok { // it may be told to register again
			j.holder = a.register("forgotten", token())
		}
		return ok
	})
	a.mustRun("gc", "resume")
	other := a.register("newcomer", token())
	t.Logf("the two hosts are %s and %s", j.holder, other)
	a.must("FenceHost", fields{"holder": other}, nil) // not on record, where it would excuse the loss
	c.remove(s.id)
	a.fetchAfterCollection(vm, s)
	a.judgeSinceTheForce(t)
}

// TestForcedStartThatLosesASilentHost has a holder that shard 0 has forgotten
// send a heartbeat, and fall silent. The agent must still be run.
func TestForcedStartThatLosesASilentHost(t *testing.T) {
	a := startWatched(t, config.EngineRaft, 0)
	var living []string
	for i := range 6 { // so that the silent are few
		living = append(living, a.register(fmt.Sprint("living", i), "1"))
	}
	time.Sleep(time.Second) // for every replica to have them
	a.cluster.Nodes()[0].Kill()
	forgotten := a.register("forgotten", "1")
	a.forceFromFirstNode("l0")

	a.mustRun("fsck")
	a.call("Heartbeat", fields{"holder": forgotten}, nil) // it may be refused
	a.mustRun("gc", "resume")
	a.beat(a.register(dying, "1"))
	for began := time.Now(); a.look(dying) != "fenced"; time.Sleep(silence / 10) {
		if each(living, a.beat); time.Since(began) > time.Minute {
			t.Fatal("the silent host was not fenced")
		}
	}
	for _, e := range a.soFar().of("agent") {
		if e.Name != dying {
			t.Errorf("the agent was run for %s, of host %q", e.Holder, e.Name)
		}
	}
}

// forceFromFirstNode forces one shard from the first node, which is down and
// behind, and forgets the references in the record.
func (a *audit) forceFromFirstNode(shard string) {
	nodes := a.cluster.Nodes()
	nodes[1].Kill()
	nodes[2].Kill()
	a.local(nodes[0].Start())
	a.await("force-start", func() bool {
		_, failure := a.command(nil, "force-start", "--yes", "--shard", shard[1:])
		return failure == ""
	})
	a.local(a.startAll(nil)) // so the other shards have all their disks
	a.events = a.soFar().of("layer", "await", "call")
}

// judgeSinceTheForce leaves out the late retries whose first answers
// forceFromFirstNode forgot, since there is nothing to compare them with.
func (a *audit) judgeSinceTheForce(t *testing.T) {
	r := a.soFar()
	a.events = r.where(func(e event) bool {
		return e.Op != "again" || slices.ContainsFunc(r.of("hold", "add", "save"), func(first event) bool { return first.Token == e.Token })
	})
	a.judge(t, "hold", "fetch")
}

// fetchAfterCollection reads a held chain, once the collector has had time to do its worst.
func (a *audit) fetchAfterCollection(vm granted, s saved) {
	time.Sleep(5 * time.Second)
	for i, l := range s.head.chain() {
		a.fetch(vm.Chain[i], l.sum)
	}
}
