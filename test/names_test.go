package test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// labelled publishes a new chain of ten bytes.
func (w *world) labelled(labels map[string]string) (string, error) {
	draft, err := w.host.AddLayers(w.ctx, "", client.Bytes("disk", []byte("1234567")), client.Bytes("memory", []byte("890")))
	if err != nil {
		return "", err
	}
	s, err := draft.Publish(w.ctx, w.namespace(), labels)
	return s.GetId(), errors.Join(err, draft.Release(w.ctx))
}

// A counter is a name whose snapshot has the count as a label.
type counter struct {
	*world
	name         string
	swaps, reads atomic.Int64
}

// increment swaps in a new snapshot, and deletes the one that loses.
func (c *counter) increment() error {
	old, _, err := c.sdk.Snapshot(c.ctx, c.name)
	if err != nil {
		return err
	}
	n, _ := strconv.Atoi(old.Labels["n"])
	next, err := c.labelled(map[string]string{"n": strconv.Itoa(n + 1)})
	if err != nil {
		return err
	}
	if err := c.sdk.MoveName(c.ctx, c.name, old.Id, next); errors.Is(err, api.NameMoved) {
		return c.sdk.DeleteSnapshot(c.ctx, next)
	} else if err != nil {
		return err
	}
	c.swaps.Add(1)
	return c.sdk.DeleteSnapshot(c.ctx, old.Id)
}

func (c *counter) read() error {
	hold, err := c.host.Pin(c.ctx, c.name)
	if err != nil {
		return err
	}
	c.reads.Add(1)
	return errors.Join(readAll(c.ctx, hold), hold.Release(c.ctx))
}

// contest names a snapshot and deletes it at once. Exactly one must succeed.
func (c *counter) contest() error {
	id, err := c.labelled(nil)
	if err != nil {
		return err
	}
	deleted := make(chan error)
	go func() { deleted <- c.sdk.DeleteSnapshot(c.ctx, id) }()
	_, naming := c.sdk.SetName(c.ctx, "contest:"+id, id)
	switch deletion := <-deleted; {
	case naming == nil && errors.Is(deletion, api.SnapshotNamed):
		return errors.Join(c.sdk.MoveName(c.ctx, "contest:"+id, id, ""), c.sdk.DeleteSnapshot(c.ctx, id))
	case deletion != nil || !errors.Is(naming, api.SnapshotDeleted):
		return fmt.Errorf("naming %s got %v, and deleting it got %v", id, naming, deletion)
	}
	return nil
}

// namesUnderFire moves, pins and contests names while each node is killed in turn.
func namesUnderFire(w *world) {
	c := &counter{world: w, name: "counter:latest"}
	first, err := w.labelled(nil)
	w.check(errors.Join(err, w.sdk.MoveName(w.ctx, c.name, "", first)))
	var done atomic.Bool
	var workers sync.WaitGroup
	stop := func() { done.Store(true); workers.Wait() }
	defer stop()
	for _, work := range slices.Repeat([]func() error{c.increment, c.read, c.contest}, 3) {
		workers.Go(func() {
			for !done.Load() {
				if err := work(); err != nil {
					w.Error(err)
					return
				}
			}
		})
	}
	progress := func() {
		swaps := c.swaps.Load()
		eventually(w, "the name has moved", func() bool { return w.Failed() || c.swaps.Load() > swaps+15 })
	}
	for _, node := range w.cluster.Nodes() {
		progress()
		node.Kill()
		progress()
		w.restart(node)
	}
	stop()
	last, _, err := w.sdk.Snapshot(w.ctx, c.name)
	w.check(err)
	w.Log(c.swaps.Load(), "swaps and", c.reads.Load(), "pins")
	w.expect(last.Labels["n"] == fmt.Sprint(c.swaps.Load()), last)
	w.expect(w.jq(`map(.id) | join(" ")`, "snapshot", "list", "--namespace", w.namespace()) == last.Id, "other snapshots")
	w.wantHolds(w.host)
}

func cliNames(w *world) {
	a := w.publish("", 1)
	b := w.publish("", 1)
	w.cli(0, "name", "set", "linux:1", a.Id, "--expect", "")
	w.wantText(w.cli(4, "name", "set", "linux:1", b.Id, "--expect", ""), "name_moved")
	w.cli(0, "name", "set", "linux:latest", "linux:1")
	w.wantText(w.cli(0, "name", "set", "linux:latest", b.Id, "--expect", a.Id), "was "+a.Id)
	w.wantText(w.cli(2, "name", "set", "linux", a.Id), "python:latest")
	w.cli(2, "name", "set", "linux:1", "")
	w.expect(w.jq(`map(.snapshot) | join(" ")`, "name", "list", "linux:") == a.Id+" "+b.Id, "other names")
	w.wantText(w.cli(0, "pin", "linux:latest"), b.Head)
	w.wantText(w.cli(0, "snapshot", "get", "linux:1"), a.Id)
	w.cli(3, "pin", "linux:2")

	w.wantError(w.sdk.DeleteSnapshot(w.ctx, a.Id), api.SnapshotNamed)
	w.wantText(w.cli(4, "snapshot", "delete", "--now", a.Id, "--yes"), "linux:1", "--named")
	w.cli(0, "snapshot", "delete", "--now", "linux:1", "--yes")
	w.wantText(w.cli(3, "name", "set", "linux:1", a.Id), "snapshot_deleted")
	w.cli(0, "name", "remove", "linux:latest")
	w.expect(w.jq(`length`, "name", "list", "linux:") == "0", "a name")
	w.restore(b)
}

func cliPrune(w *world) {
	var all []string
	for i := range 7 {
		id, err := w.labelled(map[string]string{"app": "web", "old": fmt.Sprint(i < 6)})
		w.check(err)
		all = append(all, id)
		time.Sleep(2 * time.Millisecond) // times are in milliseconds
	}
	in := func(args ...string) []string { return append(args, "--namespace", w.namespace()) }
	want := func(ids []string, args ...string) {
		w.Helper()
		got := w.jq(`sort_by(.createdUnixMs) | map(.id) | join(" ")`, in(args...)...)
		w.expect(got == strings.Join(ids, " "), got)
	}
	w.cli(0, "name", "set", "web:1", all[0])
	want(all[:6], "snapshot", "list", "--label", "app=web", "--label", "old=true")
	w.expect(w.jq(`map(.size + "/\(.depth)") | unique | join(" ")`, in("snapshot", "list")...) == "10/2", "other sizes")
	w.wantText(w.cli(0, in("snapshot", "list")...), "10 B", "web:1")

	w.cli(2, in("prune", "--yes")...)
	w.cli(2, in("prune", "--older-than", "-1h")...)
	want(nil, "prune", "--older-than", "1d", "--yes")
	want(nil, "prune", "--keep-last", "99", "--yes")
	want(all[1:], "prune", "--older-than", "1ms", "--dry-run")
	want(all[:4], "prune", "--label", "old=true", "--keep-last", "2", "--named", "--dry-run")
	want(all[1:4], "prune", "--keep-last", "2", "--dry-run") // the last has other labels
	w.wantText(w.cli(1, in("prune", "--keep-last", "2", "--across-labels")...), "4 of the 7", "only the layers that nothing else uses", all[4], "--yes")
	want(all, "snapshot", "list")

	// A snapshot gets a name while prune waits for its answer.
	prune := w.command(localtest.Binary(w), in("prune", "--keep-last", "2", "--across-labels")...)
	var out strings.Builder
	prune.Stdout = &out
	answer, err := prune.StdinPipe()
	w.check(err)
	question, err := prune.StderrPipe()
	w.check(errors.Join(err, prune.Start()))
	_, err = question.Read(make([]byte, 1))
	w.check(err)
	w.cli(0, "name", "set", "web:2", all[2])
	fmt.Fprintln(answer, "y")
	w.check(prune.Wait())
	w.wantText(out.String(), "spared "+all[2], "deleted "+all[1])
	want([]string{all[0], all[2], all[5], all[6]}, "snapshot", "list")

	w.cli(0, in("prune", "--label", "old=true", "--named", "--yes")...)
	want(all[6:], "snapshot", "list")
	w.expect(w.jq(`length`, "name", "list", "web:") == "0", "a name")
}
