package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestSnapshotLife(t *testing.T) {
	play(t, 3, 2, []scenario{
		{"PruneAfterSquash", pruneAfterSquash},
		{"PruneByHostClock", pruneByHostClock},
		{"CopiesAreChecked", copiesAreChecked},
		{"DeletedDuringSquash", deletedDuringSquash},
		{"DeletedBeforeReplacement", deletedBeforeReplacement},
		{"OnlyARestorableCopyReplaces", onlyARestorableCopyReplaces},
		{"ReplacingInACycle", replacingInACycle},
		{"DeletingWhatWasSquashed", deletingWhatWasSquashed},
		{"SquashesAndPrunesUnderLoad", squashesAndPrunesUnderLoad},
		{"EmptyVariables", emptyVariables},
		{"PushOnAHeldChain", pushOnAHeldChain},
		{"PushWithinTheIndexBudget", pushWithinTheIndexBudget},
		{"HostileText", hostileText},
		{"ReplacingInACycleWhileLeadersDie", replacingInACycleWhileLeadersDie},
	})
}

// pushText pushes a file "disk" into the test's namespace.
func (w *world) pushText(parent, text string) *api.Snapshot {
	w.Helper()
	disk := []files.File{{Name: "disk", Path: w.file([]byte(text))}}
	s, err := files.Push(w.ctx, w.host, files.PushOptions{Parent: parent, Files: disk, Namespace: w.namespace()})
	w.check(err)
	return s
}

func (w *world) listed() (ids []string) {
	w.Helper()
	for s, err := range w.sdk.Snapshots(w.ctx, w.namespace()) {
		w.check(err)
		ids = append(ids, s.Id)
	}
	return ids
}

// wantListed wants the namespace to have these snapshots and no others.
func (w *world) wantListed(want ...string) {
	w.Helper()
	got := w.listed()
	w.expect(len(got) == len(want), fmt.Sprint("the snapshots ", got, " instead of ", want))
	w.wantText(strings.Join(got, " "), want...)
}

func (w *world) prune(args ...string) {
	w.Helper()
	w.cli(0, append([]string{"prune", "--yes", "--now", "--namespace", w.namespace()}, args...)...)
}

// publishAt publishes a layer as a host would whose clock is wrong.
func (w *world) publishAt(skew time.Duration, head string) *api.Snapshot {
	w.Helper()
	token := ids.TokenAt(time.Now().Add(skew).UnixMilli(), 0, uint64(time.Now().UnixNano()))
	resp, err := w.sdk.Raw().Publish(w.ctx, &api.PublishRequest{
		Token: token.String(), Holder: w.host.ID(), Head: head, Namespace: w.namespace(), BeganUnixMs: token.UnixMilli(),
	})
	w.check(err)
	return resp.Snapshot
}

// sealedRoot returns a new layer, which stays held.
func (w *world) sealedRoot() string {
	w.Helper()
	draft := w.add("", randomLayers(1)...)
	w.check(draft.Seal(w.ctx))
	return draft.Head()
}

// copyOf publishes a squashed copy, and leaves the original as it is.
func (w *world) copyOf(s *api.Snapshot, progress files.Progress) (*api.Snapshot, error) {
	hold := w.pin(s.Id)
	squashed, err := files.Squash(w.ctx, w.host, hold, s, files.SquashOptions{Progress: progress})
	return squashed, errors.Join(err, hold.Release(w.ctx))
}

func pruneAfterSquash(w *world) {
	first := w.pushText("", "1")
	second := w.pushText(first.Id, "2")
	third := w.pushText(second.Id, "3")
	squashed := w.cli(0, "squash", second.Id)
	twin := w.cli(0, "squash", "--keep", third.Id)
	w.prune("--keep-last", "2")
	w.wantListed(squashed, third.Id, twin)
	w.prune("--keep-last", "1")
	w.wantListed(third.Id, twin)
}

// A host's clock does not decide a date. But an old token may as well be a late request, and a token from
// the future may be right, so neither snapshot is deleted until another is certainly newer.
func pruneByHostClock(w *world) {
	publish := func(skew time.Duration) *api.Snapshot {
		time.Sleep(5 * time.Millisecond) // times are in milliseconds
		return w.publishAt(skew, w.sealedRoot())
	}
	right := publish(0)
	slow := publish(-20 * time.Second)
	w.prune("--keep-last", "1")
	w.wantListed(right.Id, slow.Id)

	fast := publish(4 * time.Minute)
	newest := publish(0)
	w.expect(right.CreatedUnixMs < slow.CreatedUnixMs && fast.CreatedUnixMs < newest.CreatedUnixMs, "a host's clock to decide a date")
	w.prune("--keep-last", "1")
	w.wantListed(fast.Id, newest.Id)
}

func copiesAreChecked(w *world) {
	original := w.publish("", 1)
	draft := w.add("", randomLayers(1)...)
	_, err := draft.PublishWith(w.ctx, client.PublishOptions{Namespace: "other", CopyOf: original.Id})
	w.wantError(err, api.InvalidArgument)

	// A retry gets its first answer, although the original has gone since.
	o := client.PublishOptions{Namespace: w.namespace(), CopyOf: original.Id}
	first, err := draft.PublishWith(w.ctx, o)
	w.check(err)
	w.delete(original)
	again, err := draft.PublishWith(w.ctx, o)
	w.check(err)
	w.expect(again.Id == first.Id && again.CreatedUnixMs == original.CreatedUnixMs, fmt.Sprint(again))
}

func deletedDuringSquash(w *world) {
	old := w.pushText("", "secret")
	_, err := w.copyOf(old, func(step string, _ int64) func(int64) {
		if step == "upload" {
			w.check(w.sdk.DeleteSnapshot(w.ctx, old.Id))
		}
		return func(int64) {}
	})
	w.wantError(err, api.SnapshotDeleted)
	w.wantNoTrace()
}

func deletedBeforeReplacement(w *world) {
	pair := func() (old, squashed string) {
		s := w.pushText("", "data")
		made, err := w.copyOf(s, nil)
		w.check(err)
		return s.Id, made.Id
	}
	old, squashed := pair()
	w.check(w.sdk.DeleteSnapshot(w.ctx, old))
	w.wantError(w.sdk.Replace(w.ctx, old, squashed), api.SnapshotDeleted)
	w.wantListed()

	// If it is the copy that was deleted, the original stays.
	kept, squashed := pair()
	w.check(w.sdk.DeleteSnapshot(w.ctx, squashed))
	w.wantError(w.sdk.Replace(w.ctx, kept, squashed), api.SnapshotDeleted)
	w.wantListed(kept)

	// The node checks that, since the request may be a retry from before the copy was deleted.
	unknown := ids.Snapshot{Shard: 0, Serial: 1}.String()
	for replacement, reason := range map[string]api.Reason{squashed: api.SnapshotDeleted, unknown: api.NotFound} {
		_, err := w.sdk.Raw().DeleteSnapshot(w.ctx, &api.DeleteSnapshotRequest{Snapshot: kept, ReplacedBy: replacement})
		w.wantError(err, reason)
	}
	w.wantListed(kept)

	// A copy that has a name by then stays too.
	old, named := pair()
	w.check(w.sdk.MoveName(w.ctx, "moved:early", "", named))
	w.check(w.sdk.DeleteSnapshot(w.ctx, old))
	w.wantError(w.sdk.Replace(w.ctx, old, named), api.SnapshotNamed)
	w.wantListed(kept, named)

	// A repeated replacement does not take its own deletion for somebody else's.
	old, squashed = pair()
	w.check(w.sdk.Replace(w.ctx, old, squashed))
	w.check(w.sdk.Replace(w.ctx, old, squashed))
	w.wantListed(kept, named, squashed)

	// Of two squashes, the loser keeps its copy if the winner's has been deleted.
	s := w.pushText("", "data")
	winner, err := w.copyOf(s, nil)
	w.check(err)
	loser, err := w.copyOf(s, nil)
	w.check(err)
	w.check(w.sdk.Replace(w.ctx, s.Id, winner.Id))
	w.check(w.sdk.DeleteSnapshot(w.ctx, winner.Id))
	w.wantError(w.sdk.Replace(w.ctx, s.Id, loser.Id), api.SnapshotDeleted)
	w.wantListed(kept, named, squashed, loser.Id)
}

// Each of two or three snapshots is replaced by the next, all at once. One of them must stay.
func replacingInACycle(w *world) { w.replaceInCycles(20, func() {}) }

func replacingInACycleWhileLeadersDie(w *world) {
	w.replaceInCycles(150, func() {
		for shard := range 2 {
			time.Sleep(200 * time.Millisecond)
			leader := w.leadingNode(shard)
			leader.Kill()
			w.restart(leader)
		}
	})
}

// replaceInCycles starts a cycle of replacements every 20 ms, and calls meanwhile. Exactly the
// snapshots whose deletion was refused must be left, and each cycle must have one.
func (w *world) replaceInCycles(count int, meanwhile func()) {
	cycles := make([][]string, count)
	for n := range cycles {
		original := w.pushText("", "data")
		cycles[n] = []string{original.Id}
		for range 1 + n%2 {
			made, err := w.copyOf(original, nil)
			w.check(err)
			cycles[n] = append(cycles[n], made.Id)
		}
	}
	failures := make([][]error, count)
	var group sync.WaitGroup
	defer group.Wait()
	for n, cycle := range cycles {
		failures[n] = make([]error, len(cycle))
		for i, id := range cycle {
			req := &api.DeleteSnapshotRequest{Snapshot: id, ReplacedBy: cycle[(i+1)%len(cycle)]}
			group.Go(func() {
				time.Sleep(time.Duration(n) * 20 * time.Millisecond)
				_, failures[n][i] = w.sdk.Raw().DeleteSnapshot(w.ctx, req)
			})
		}
	}
	meanwhile()
	group.Wait()
	var refused []string
	for n, cycle := range cycles {
		before := len(refused)
		for i, err := range failures[n] {
			if err != nil {
				w.wantError(err, api.SnapshotDeleted)
				refused = append(refused, cycle[i])
			}
		}
		w.expect(len(refused) > before, "every snapshot of a cycle to be deleted")
	}
	w.wantListed(refused...)
}

// The client here checks nothing, as a faulty one might.
func onlyARestorableCopyReplaces(w *world) {
	original := w.pushText("", "data")
	replaceBy := func(replacement string) error {
		_, err := w.sdk.Raw().DeleteSnapshot(w.ctx, &api.DeleteSnapshotRequest{Snapshot: original.Id, ReplacedBy: replacement})
		return err
	}
	unrelated := w.pushText(original.Id, "other data")
	w.wantError(replaceBy(unrelated.Id), api.InvalidArgument)

	squashed, err := w.copyOf(original, nil)
	w.check(err)
	_, chain, err := w.sdk.Snapshot(w.ctx, squashed.Id)
	w.check(err)
	object := objectPath(w.store, chain[0].Key)
	w.check(os.Rename(object, object+".away"))
	refusal := replaceBy(squashed.Id)
	w.check(os.Rename(object+".away", object))
	w.wantError(refusal, api.InvalidArgument)
	w.wantListed(original.Id, unrelated.Id, squashed.Id)

	w.check(replaceBy(squashed.Id))
	w.wantListed(unrelated.Id, squashed.Id)
}

func deletingWhatWasSquashed(w *world) {
	old := w.pushText("", "secret")
	w.cli(0, "name", "set", "squashed:late", old.Id)

	// The squash comes while the deletion waits for its answer.
	deletion := w.command(localtest.Binary(w), "snapshot", "delete", "squashed:late")
	answer, err := deletion.StdinPipe()
	w.check(err)
	question, err := deletion.StderrPipe()
	w.check(errors.Join(err, deletion.Start()))
	_, err = question.Read(make([]byte, 1))
	w.check(err)
	squashed := w.cli(0, "squash", old.Id)
	fmt.Fprintln(answer, "y")
	w.expect(deletion.Wait() != nil, "a deletion that left the data to succeed")

	w.wantText(w.cli(4, "snapshot", "delete", "--yes", old.Id), squashed)
	w.wantListed(squashed)
}

// squashesAndPrunesUnderLoad has two squashes race for each checkpoint, while
// the next is pushed and prune runs. Exactly the last one must survive.
func squashesAndPrunesUnderLoad(w *world) {
	var racers sync.WaitGroup
	race := func(args ...string) {
		cmd := w.command(localtest.Binary(w), args...)
		racers.Go(func() { _ = cmd.Run() }) // losing is fine
	}
	var parent, text string
	for i := range 12 {
		text = fmt.Sprint("state ", i)
		s := w.pushText(parent, text)
		parent = w.pin(s.Id).ID()
		race("squash", s.Id)
		race("squash", s.Id)
		race("prune", "--yes", "--now", "--namespace", w.namespace(), "--keep-last", "1")
	}
	racers.Wait()
	w.prune("--keep-last", "1")
	left := w.listed()
	w.expect(len(left) == 1, fmt.Sprint("the snapshots ", left))
	w.wantFiles(left[0], map[string][]byte{"disk": []byte(text)})
}

// TestAgesWithWrongClocks needs a cluster of its own, because it moves the node's clock.
func TestAgesWithWrongClocks(t *testing.T) {
	t.Parallel()
	clockFile := filepath.Join(t.TempDir(), "clock")
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Configure: func(_ int, c *config.Node) { c.Testing.ClockFile = clockFile }}))
	setClock := func(offset string) {
		w.check(os.WriteFile(clockFile, []byte(offset), 0o600))
		time.Sleep(500 * time.Millisecond) // the node reads it ten times a second
	}
	twoLayers := w.pushText(w.pushText("", "1").Id, "2")
	heads := []string{w.sealedRoot(), w.sealedRoot(), w.pin(twoLayers.Id).Head(), w.sealedRoot()}

	setClock("8760h")
	w.publishAt(0, heads[0])
	setClock("-8760h")
	newest := w.publishAt(0, heads[1])
	w.prune("--older-than", "1h")
	w.prune("--keep-last", "1")
	w.wantListed(newest.Id)

	// It takes a host whose clock is as wrong as the node's to publish in the future.
	setClock("1h")
	ahead := w.publishAt(time.Hour, heads[2])
	w.expect(ahead.CreatedUnixMs > time.Now().Add(time.Minute).UnixMilli(), "the wrong clocks to have no effect")
	setClock("0s")
	w.pin(ahead.Id)
	w.check(w.sdk.DeleteSnapshot(w.ctx, ahead.Id))
	wantNext := func(s *api.Snapshot) {
		w.Helper()
		w.expect(s.CreatedUnixMs == ahead.CreatedUnixMs+1, fmt.Sprint(s, " not to come just after ", ahead))
	}
	eventually(w, "a child is on another shard", func() bool {
		child := w.pushText(ahead.Head, token())
		wantNext(child)
		return shardOf(child.Id) != shardOf(ahead.Id)
	})
	for _, follows := range []string{ahead.Id, ahead.Head} {
		s, err := w.add("", randomLayers(1)...).PublishWith(w.ctx, client.PublishOptions{Follows: follows})
		w.check(err)
		wantNext(s)
	}
	// A push that has to merge its chain does not descend from its parent.
	disk := []files.File{{Name: "disk", Path: w.file([]byte("3"))}}
	merged, err := files.Push(w.ctx, w.host, files.PushOptions{Parent: ahead.Head, Files: disk, IndexBudget: 10 << 10})
	w.check(err)
	w.expect(len(w.chain(merged.Id)) == 2, "a chain that was not merged")
	wantNext(merged)

	unrelated := w.publishAt(0, heads[3])
	w.expect(unrelated.CreatedUnixMs < ahead.CreatedUnixMs, "an unrelated snapshot in the future")
}
