package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/ids"
)

// The cluster promises to keep a write as long as one disk that has it
// survives. The faults in this file stay inside that limit, and go right up to it:
//
//   - A write is on a majority of its shard's replicas, so at most a minority
//     is damaged at a time: one node, or two if every shard has five voters.
//   - Damage lasts until every shard has committed a write that was sent after
//     it. By then a majority of the present disks has all earlier writes.
//   - A flipped bit may lie unnoticed, so it also lasts as long as its file.
//   - A node lost for good is damage until no shard lists it. No other node is
//     restarted in that time, because a shard may then wait for the lost one.
//
// So a second disk may be damaged before the first has been refilled. No write is lost,
// but a shard cannot know that, and waits for a recovery. Only then may it need an operator.

// logsLost is in the reason that a replica gives for such a wait.
const logsLost = "most replicas have lost their logs"

type flippedFile struct {
	path string
	info fs.FileInfo
}

// corrupted reports whether a file with a flipped bit is still on the disk.
func (p *process) corrupted() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.flipped = slices.DeleteFunc(p.flipped, func(f flippedFile) bool {
		info, err := os.Stat(f.path)
		return err != nil || !os.SameFile(info, f.info)
	})
	return len(p.flipped) > 0
}

// forgetDamage is for a node that has recovered. From now on, its exit is a violation again.
func (p *process) forgetDamage() {
	if !p.corrupted() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.allowedExits = 0
	}
}

// lockDisks waits a while for the last damage to be repaired.
func (f *fault) lockDisks() bool {
	for range 100 {
		if f.disks.TryLock() {
			return true
		}
		clock.Sleep(f.ctx, 100*time.Millisecond)
	}
	return false
}

// victims returns all the nodes in a random order, with those that have corrupted files first. Only
// the first count of them may be damaged.
func (f *fault) victims() (nodes []*process, count int) {
	var corrupted, sound []*process
	for _, n := range f.shuffled() {
		if n.corrupted() {
			corrupted = append(corrupted, n)
		} else {
			sound = append(sound, n)
		}
	}
	count = 1
	if f.Replicas == 5 && len(corrupted)+len(sound) >= 5 && f.whyRecovering(f.ctx) == "" && f.users.Probe(f.ctx) {
		count = 2
	}
	if len(corrupted) > count {
		count = 0
	}
	return append(corrupted, sound...), count
}

// takeImage copies the disk of a node that is down. The oldest image is never discarded, so that in
// a long run some image predates changes of membership.
func (f *fault) takeImage(n *process) {
	if n.corrupted() || f.oneCopy.Load() {
		return
	}
	image := fmt.Sprintf("%s.image-%.1fs", n.Dir, f.record.Now().Seconds())
	if slices.Contains(n.images, image) {
		return
	}
	f.check(errors.Join(os.MkdirAll(n.Dir, 0o700), os.CopyFS(image, os.DirFS(n.Dir))))
	n.images = append(n.images, image)
	if len(n.images) > 3 {
		f.check(os.RemoveAll(n.images[1]))
		n.images = slices.Delete(n.images, 1, 2)
	}
}

// damage brings some nodes back with harmed disks while the others run.
func (f *fault) damage(harm func(*fault, *process)) {
	if !f.lockDisks() {
		return
	}
	defer f.disks.Unlock()
	nodes, count := f.victims()
	if count == 0 {
		return
	}
	nodes = nodes[:1+f.IntN(count)]
	if !f.claim(nodes...) {
		return
	}
	f.crash(nodes...)
	f.harm(nodes, harm)
	f.wait(0, 2*time.Second)
	f.restart(nodes...)
	f.release(nodes...)
	f.awaitCommits()
}

func (f *fault) harm(nodes []*process, harm func(*fault, *process)) {
	for _, n := range nodes {
		harm(f, n)
		n.mu.Lock()
		n.allowedExits = 2 // a third exit is a crash loop
		n.mu.Unlock()
		n.unrepaired.Add(1)
		go f.awaitRepair(n)
	}
	all := f.live()
	damaged := 0
	for _, n := range all {
		if n.unrepaired.Load() > 0 {
			damaged++
		}
	}
	if 2*damaged >= min(f.Replicas, len(all)) {
		f.say("%d disks are damaged and not yet refilled", damaged)
		f.logsLost.Store(true)
	}
}

// awaitCommits ends a disk's damage, by waiting until every shard has committed. Meanwhile it plays
// the operator of the shards that have good reason to believe that they lost most of their logs.
// Those have really lost nothing, so the checker is told of no loss.
func (f *fault) awaitCommits() {
	committed := make(chan struct{})
	go func() {
		defer close(committed)
		f.users.Probe(f.ctx)
	}()
	for waiting := true; waiting; {
		select {
		case <-committed:
			waiting = false
		case <-time.After(time.Second):
			f.recoverLostShards()
		}
	}
	if f.oneCopy.Load() {
		f.awaitRecovered(f.ctx) // no other disk may be damaged before that
		f.oneCopy.Store(false)
	}
}

// recoverLostShards recovers a shard only after the loss of half its disks, only if it asks for that,
// and only with all its voters.
func (f *fault) recoverLostShards() {
	if !f.logsLost.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second) // the node goes on afterwards
	defer cancel()
	for _, n := range f.live() {
		status, _ := raft.StatusOf(ctx, f.users.HTTP(), n.directURL()) // a node that is down has no stalled shards
		for _, o := range status.Stalled {
			if len(o.Absent) > 0 || !strings.Contains(status.Hosted[o.Shard].Why, logsLost) {
				continue
			}
			f.oneCopy.Store(true)
			operator := raft.Operator{HTTP: f.users.HTTP(), Node: n.directURL(), Repository: status.Repository}
			err := operator.Recover(ctx, raft.Order{Only: []ids.Shard{o.Shard}}, func(raft.ShardRecovery) {})
			f.say("recover shard %d: %v", o.Shard, err)
		}
	}
}

// awaitRepair ends at the latest with the storm, after which every replica must be ready.
func (f *fault) awaitRepair(n *process) {
	defer n.unrepaired.Add(-1)
	for clock.Sleep(f.ctx, 100*time.Millisecond) && !f.caughtUp(f.ctx, n) {
	}
}

// amnesia is the case that plain Raft gets wrong. A bare majority commits
// while the others are cut off, and then dies. Part of it returns without
// those writes, and with the others it is a majority that never saw them.
func (f *fault) amnesia() {
	if !f.lockDisks() {
		return
	}
	defer f.disks.Unlock()
	nodes, count := f.victims()
	if count == 0 {
		return
	}
	if !f.claim(nodes...) {
		return
	}
	majority := min(len(nodes), f.Replicas)/2 + 1
	forgetful := nodes[:count]
	witnesses := nodes[count:majority]
	behind := nodes[majority:]
	reconnect := f.separate(names(nodes[:majority]), names(behind))
	f.wait(1500*time.Millisecond, 3*time.Second)
	f.crash(nodes[:majority]...)
	if len(behind) > 0 && f.IntN(2) == 0 {
		f.crash(behind...)
	}
	f.harm(forgetful, []func(*fault, *process){(*fault).rollBack, (*fault).rollBack, (*fault).wipe}[f.IntN(3)])
	reconnect()
	f.restart(slices.Concat(forgetful, behind)...)
	f.wait(2*time.Second, 5*time.Second)
	f.restart(witnesses...)
	f.release(nodes...)
	f.awaitCommits()
}

// bootWithoutVolumes lets a bare majority commit without the others, and then starts it on empty
// disks. Its real disks are put back later. No write may be lost, and no operator may be needed.
func (f *fault) bootWithoutVolumes() {
	if !f.lockDisks() {
		return
	}
	defer f.disks.Unlock()
	nodes := f.shuffled()
	if len(nodes) != f.Replicas || !f.claim(nodes...) {
		return
	}
	defer f.release(nodes...)
	if !f.awaitRecovered(f.ctx) {
		return
	}
	majority := nodes[:len(nodes)/2+1]
	f.crash(nodes[len(majority):]...)
	f.wait(time.Second, 3*time.Second)
	f.crash(majority...)
	f.say("%v boot without their volumes", names(majority))
	for _, n := range majority {
		f.check(os.Rename(n.Dir, n.Dir+".volume"))
	}
	f.restart(nodes...)
	f.wait(4*time.Second, 6*time.Second)
	f.crash(majority...)
	for _, n := range majority {
		f.check(errors.Join(os.RemoveAll(n.Dir), os.Rename(n.Dir+".volume", n.Dir)))
	}
	f.restart(majority...)
	f.users.Probe(f.ctx)
}

func (f *fault) wipe(n *process) {
	f.say("%s's disk is emptied", n.Name)
	f.empty(n)
}

func (f *fault) empty(n *process) {
	f.check(os.RemoveAll(n.Dir))
	n.mu.Lock()
	defer n.mu.Unlock()
	n.flipped = nil
}

// rollBack gives the node an earlier disk. Before its first image, that is an empty one.
func (f *fault) rollBack(n *process) {
	if len(n.images) == 0 {
		f.wipe(n)
		return
	}
	image := n.images[f.IntN(len(n.images))]
	f.say("%s gets the disk %s", n.Name, filepath.Base(image))
	f.empty(n)
	f.check(os.CopyFS(n.Dir, os.DirFS(image)))
}

func (f *fault) flipBits(n *process) {
	var files []flippedFile
	err := filepath.Walk(n.Dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files = append(files, flippedFile{path, info})
		}
		return err
	})
	if len(files) == 0 || err != nil { // it has not run since it was emptied
		return
	}
	for range 1 + f.IntN(4) {
		// Of two files take the larger, since most files are tiny and most bytes are not in them.
		file := files[f.IntN(len(files))]
		other := files[f.IntN(len(files))]
		if other.info.Size() > file.info.Size() {
			file = other
		}
		data, err := os.ReadFile(file.path)
		f.check(err)
		if err != nil {
			return
		}
		at := f.IntN(len(data))
		bit := f.IntN(8)
		data[at] ^= 1 << bit
		f.check(os.WriteFile(file.path, data, 0o600))
		f.say("flip bit %d of byte %d of %d in %s%s", bit, at, len(data), n.Name, file.path[len(n.Dir):])
		n.mu.Lock()
		n.flipped = append(n.flipped, file)
		n.mu.Unlock()
	}
}

// loseNode destroys a node, and brings a new one. It leaves a founder alive,
// because new nodes join through the founders.
func (f *fault) loseNode() {
	if !f.lockDisks() {
		return
	}
	defer f.disks.Unlock()
	nodes, count := f.victims()
	if count == 0 || f.lost == f.founders-1 {
		return
	}
	if !f.claim(nodes...) {
		return
	}
	victim := nodes[0]
	others := nodes[1:]
	defer f.release(others...)
	// A replica that is still in the start gate counts as one that restarts.
	if !f.awaitRecovered(f.ctx) {
		return
	}
	f.lost++
	f.crash(victim)
	f.check(victim.supervise(f.record))
	f.setNodes(func(all []*process) []*process {
		return slices.DeleteFunc(all, func(n *process) bool { return n == victim })
	})
	f.say("%s is lost for good", victim.Name)
	f.leaveInPlace()
	defer f.release(f.addNode()...)
	f.awaitRecovered(f.ctx)
	f.users.Probe(f.ctx)
}
