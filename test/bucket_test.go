package test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// statusSays waits until `tidemark status` prints a text, whatever its exit code.
func (w *world) statusSays(text string) {
	w.Helper()
	eventually(w, "status says "+text, func() bool {
		out, _ := w.command(localtest.Binary(w), "status").CombinedOutput()
		return strings.Contains(string(out), text)
	})
}

// fillBucket restarts the store with a quota that leaves no room at all.
func (w *world) fillBucket() {
	process := w.cluster.Stores()[0]
	process.Stop()
	var used int64
	w.check(filepath.Walk(objectPath(w.store, ""), func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			used += info.Size()
		}
		return err
	}))
	settings, err := config.LoadLocalStore(process.Config)
	w.check(err)
	settings.QuotaKiB = used >> 10
	w.check(settings.Save(process.Config))
	w.restart(process)
}

func TestAFullBucketIsEmptied(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 2, time.Hour))
	kept := w.publish("", 1)
	draft := w.add("", client.Bytes("disk", make([]byte, 4<<20)))
	snapshot, err := draft.Publish(w.ctx, w.namespace(), nil)
	w.check(err)
	w.check(draft.Release(w.ctx))
	eventually(w, "the ballast is there", func() bool {
		_, err := os.Stat(objectPath(w.store, "tidemark/ballast/whole"))
		return err == nil
	})
	w.fillBucket()

	// Each node must now get its probe into the full bucket before it may delete.
	for _, node := range w.cluster.Nodes() {
		node.Stop()
		w.restart(node)
	}
	w.statusSays("the bucket is full")
	eventually(w, "an upload is refused with the reason", func() bool {
		_, err := w.host.AddLayers(w.within(time.Second), "", client.Bytes("disk", make([]byte, 1<<20)))
		return err != nil && strings.Contains(err.Error(), "takes no uploads: the bucket is full")
	})
	w.restore(kept)

	w.delete(saved{Snapshot: snapshot})
	w.waitUntilGone(draft.Layers()...)
	w.restore(w.publish("", 1))
	w.statusSays("All is well")
}

func TestTheLastBallastIsKeptForDeletions(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 2, time.Hour))
	kept := w.publish("", 1)
	draft := w.add("", client.Bytes("disk", make([]byte, 4<<20)))
	snapshot, err := draft.Publish(w.ctx, w.namespace(), nil)
	w.check(err)
	name := w.namespace() + ":big"
	w.name(name, saved{Snapshot: snapshot})
	eventually(w, "the ballast is there", func() bool {
		_, err := os.Stat(objectPath(w.store, "tidemark/ballast/whole"))
		return err == nil
	})
	w.cluster.Stores()[0].Stop()
	for piece := 1; piece <= 12; piece++ { // A load would take minutes to use up twelve. The first stays, since it can go at once.
		rows, err := filepath.Glob(objectPath(w.store, fmt.Sprintf("tidemark/ballast/%02d-*", piece)))
		w.check(err)
		for _, row := range rows {
			w.check(os.Remove(row))
		}
	}
	w.check(os.Remove(objectPath(w.store, "tidemark/ballast/whole")))
	w.fillBucket()

	for what, call := range map[string]func() error{
		"pins":  func() error { return w.pinOnce(kept.Id) },
		"names": func() error { return failure(w.sdk.SetName(w.within(2*time.Second), w.namespace()+":new", kept.Id)) },
	} {
		eventually(w, what+" are refused", func() bool {
			err := call()
			return err != nil && strings.Contains(err.Error(), "kept for deletions")
		})
	}
	w.check(draft.Release(w.ctx))
	w.cli(0, "rm", name, "--now", "--yes")
	w.waitUntilGone(draft.Layers()...)
	w.restore(kept)
}

func TestTheMarkerIsPutBack(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	node := w.cluster.Nodes()[0]
	before := w.publish("", 1)
	w.check(os.Remove(objectPath(w.store, "tidemark/repository.json")))
	node.Stop()
	w.restart(node)
	w.statusSays("--restore-marker")
	w.restore(before)
	w.wantText(w.cli(5, "doctor", "--config", node.Config), "FAILED  the marker is there")

	w.wantText(w.cli(0, "doctor", "--restore-marker", "--config", node.Config), "restored 1 of 1")
	w.restore(w.publish("", 1))
	w.statusSays("All is well")
}
