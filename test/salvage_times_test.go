package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/backup"
	"github.com/tidemark/tidemark/internal/local"
)

// startOfLogs returns the first time that backup list prints.
func (w *world) startOfLogs() string {
	return strings.Fields(w.cli(0, "backup", "list", "--config", w.cluster.Nodes()[0].Config))[0]
}

// listedTime returns the present time, once backup list covers that.
func (w *world) listedTime() string {
	start := w.startOfLogs()
	eventually(w, "the logs have begun", func() bool { return backup.ID(time.Now().Add(-time.Second)) > start })
	return w.cli(0, "backup", "take")
}

func TestACopyOfTheBucketKeepsItsPast(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	kept := w.publish("", 1)
	then := w.listedTime()
	w.killAll()
	objects, _ := filepath.Glob(objectPath(w.store, "tidemark/*/log/*/*/*"))
	for _, path := range objects {
		w.check(os.Chtimes(path, time.Time{}, time.Now().Add(time.Minute)))
	}
	w.expect(w.startOfLogs() <= then, "backup list to hide the past")
	w.restoreFrom(then)
	w.killAll()
	w.check(os.Remove(w.recordPath("0"))) // As after an interrupted salvage, no head dates the bases.
	w.restoreFrom(then)
	w.host = w.register(t.Name(), "first")
	w.restore(kept)
}

func TestAddingAShardHidesNoEarlierTime(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	kept := w.publish("", 1)
	then := w.listedTime()
	w.killAll()
	w.setShards(2)
	w.startAll()
	w.awaitShards(2)
	w.cli(0, "backup", "take")
	w.expect(w.startOfLogs() <= then, "backup list to hide the past")
	w.restoreFrom(then)
	w.expect(w.startOfLogs() <= then, "backup list to hide the past after a salvage")
	w.host = w.register(t.Name(), "first")
	w.restore(kept)
}

func TestBackupListShowsTheHoleOfALostSegment(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	w.listedTime()
	for before := len(w.segmentFiles("0")); len(w.segmentFiles("0")) < before+4; {
		w.publish("", 1)
	}
	w.killAll()
	// The first time is the start of the logs.
	holes := func() int {
		return len(strings.Fields(w.cli(0, "backup", "list", "--config", w.cluster.Nodes()[0].Config))) - 1
	}
	w.expect(holes() == 0, "a whole log to have a hole")
	segments, aside := w.segmentFiles("0"), filepath.Join(t.TempDir(), "aside")
	for _, segment := range segments[len(segments)-4 : len(segments)-1] { // No head need name the last yet.
		w.check(os.Rename(segment, aside))
		w.expect(holes() == 1, "backup list to hide a lost segment")
		w.check(os.Rename(aside, segment))
	}
}
