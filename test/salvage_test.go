package test

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// Shard 0 loses its head and its segments, so it goes back behind shard 1, which knows of a later holder and name.
func TestSalvageTakesEachShardAsFarAsItsLogCanBeRead(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	node := w.cluster.Nodes()[0]
	kept := w.publishOnEveryShard()
	// Surplus layers that were deleted after the base would rightly be missing once the shard has gone back to it.
	eventually(w, "the surplus is gone", func() bool { return int(w.collector(0).Layers) == len(kept[0].layers) })
	shipped := w.collector(0).Ownership.Log.ShippedIndex
	w.cli(0, "backup", "take")
	eventually(w, "a base has the snapshot", func() bool { return w.collector(0).Ownership.Log.BaseIndex >= shipped })
	late := w.publishOnEveryShard()
	w.name("late:name", late[1])
	_, err := w.register("newcomer", "first").Pin(w.ctx, late[1].Id)
	w.check(err)

	node.Kill()
	w.check(os.RemoveAll(node.Dir))
	for _, pattern := range []string{"tidemark/*/owners/0", "tidemark/*/log/0/*/*.segment"} {
		paths, _ := filepath.Glob(objectPath(w.store, pattern))
		for _, path := range paths {
			w.check(os.Remove(path))
		}
	}
	w.wantText(w.cli(2, "salvage", "--config", node.Config, "--to", "yesterday"), "write --to like")
	w.wantText(w.cli(1, "salvage", "--config", node.Config, "--to", "2001-01-01T00:00:00Z", "--yes"), "no usable copy", "nothing was changed")
	w.wantText(w.cli(1, "salvage", "--config", node.Config), "owners/0 is refused: it is missing", "Shard 0 goes BACK", "Shard 1 keeps all", "nothing was changed")
	localtest.Salvage(w, w.cluster)
	w.cli(0, "fsck")
	w.host = w.register(t.Name(), "first")
	w.cli(0, "gc", "resume", "--restored", "--yes")
	for _, s := range append(kept, late[1]) {
		w.restore(s)
	}
	_, _, err = w.sdk.Snapshot(w.ctx, late[0].Id)
	w.wantError(err, api.NotFound)
	w.delete(kept[0], late[1])
	w.waitUntilGone(kept[0].layers...)
	w.wantStored(late...) // One is unaccounted for, and the newcomer still holds the other.
}

// runSalvageUntil starts a salvage, and returns once its progress has some text. The report is whole once it has been waited for.
func (w *world) runSalvageUntil(text, file string, flags ...string) (_ *exec.Cmd, report *strings.Builder) {
	w.Helper()
	cmd := w.command(localtest.LabBinary(w), append([]string{"salvage", "--config", file, "--yes", "--even-if-running"}, flags...)...)
	report = new(strings.Builder)
	cmd.Stdout = report
	progress, err := cmd.StderrPipe()
	w.check(err)
	w.check(cmd.Start())
	var said string
	for lines := bufio.NewScanner(progress); !strings.Contains(said, text) && lines.Scan(); {
		said += lines.Text() + "\n"
	}
	w.wantText(said, text)
	return cmd, report
}

func (w *world) killSalvageAt(text, file string) {
	w.Helper()
	salvage, _ := w.runSalvageUntil(text, file)
	w.check(salvage.Process.Kill())
	w.expect(salvage.Wait() != nil, "the salvage to finish before it was killed")
}

// Each run is killed one write later than the last, just after the store has made that write.
func TestASalvageCanBeKilledAfterEachWrite(t *testing.T) {
	t.Parallel()
	var victim atomic.Pointer[os.Process]
	var writesLeft atomic.Int64
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		process := victim.Load()
		counts := process != nil && req.Method == http.MethodPut && !strings.Contains(req.URL.Path, "/probes/")
		if counts && writesLeft.Add(-1) == 0 {
			store.ServeHTTP(httptest.NewRecorder(), req)
			_ = process.Kill() // It may have ended by itself.
			panic(http.ErrAbortHandler)
		}
		store.ServeHTTP(reply, req)
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Stores: 2, Front: tap.Front}))
	node := w.cluster.Nodes()[0]
	early := w.cli(0, "backup", "take")
	kept := w.publishOnEveryShard()
	w.name("kept:name", kept[1])
	node.Kill()
	w.check(os.RemoveAll(node.Dir))

	// The killed runs go back by mistake. Nothing of that may remain.
	const writes = 20 // 2 generations, 1 question and 1 note; for each shard 2 fences, 2 claims, 2 objects of a base and 2 records
	for n := int64(1); n < writes; n++ {
		cmd := w.command(localtest.LabBinary(w), w.salvageArgs(node.Config, "--to", early, "--even-if-running")...)
		answer, err := cmd.StdinPipe()
		w.check(errors.Join(err, cmd.Start()))
		writesLeft.Store(n)
		victim.Store(cmd.Process)
		_, err = io.WriteString(answer, "y\n")
		w.check(err)
		if err := cmd.Wait(); cmd.ProcessState.Exited() {
			t.Fatalf("the run that was to be killed at write %d has ended with %v", n, err)
		}
		victim.Store(nil)
	}
	w.wantText(w.cli(1, "serve", "--config", node.Config), "salvage", "unfinished")
	w.wantText(localtest.Salvage(w, w.cluster), "not finished", "Shard 0 keeps all", "Shard 1 keeps all")
	w.cli(0, "fsck")
	w.host = w.register(t.Name(), "first")
	w.cli(0, "gc", "resume", "--restored", "--yes")
	for _, s := range append(kept, w.publish(kept[0].Head, 1)) {
		w.restore(s)
	}
	w.wantError(w.sdk.DeleteSnapshot(w.ctx, kept[1].Id), api.SnapshotNamed)
}

// A second run goes on with the wait of the first, which can then no longer finish.
func TestASalvageWaitsOnceAndOnlyTheLastRunFinishes(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	node := w.cluster.Nodes()[0]
	early := w.cli(0, "backup", "take")
	kept := w.publish("", 1)
	node.Kill()
	w.killSalvageAt("waiting 20m0s", localtest.SalvageFile(w, node.Config, 0))
	notes, _ := filepath.Glob(objectPath(w.store, "tidemark/*/fenced/*"))
	w.expect(len(notes) == 1, notes)
	w.check(os.Chtimes(notes[0], time.Time{}, time.Now().Add(-time.Hour)))

	first, _ := w.runSalvageUntil("waiting", localtest.SalvageFile(w, node.Config, time.Hour+15*time.Second), "--to", early, "--work", t.TempDir())
	w.check(first.Process.Signal(syscall.SIGSTOP))
	w.cli(0, "salvage", "--config", localtest.SalvageFile(w, node.Config, 0), "--yes", "--even-if-running")
	localtest.StartSalvaged(w, w.cluster)
	w.check(first.Process.Signal(syscall.SIGCONT))
	w.expect(first.Wait() != nil, "both runs to finish")
	w.host = w.register(t.Name(), "first")
	w.restore(w.publish(kept.Head, 1))
}

// The hosts have not gone back in time.
func TestASalvageKeepsTheLatestHoldersAndFences(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	kept := w.publishOnEveryShard()
	zombie := w.register("zombie", "first")
	_, err := zombie.Pin(w.ctx, kept[1].Id)
	w.check(err)
	for shard := range kept { // Garbage that goes after the point would come back as missing.
		eventually(w, "only the kept layer is left", func() bool { return w.collector(shard).Layers == 1 })
	}
	time.Sleep(2 * time.Millisecond) // Writes are dated in milliseconds.
	point := time.Now().Format(time.RFC3339Nano)
	lost := w.publishOnEveryShard()
	w.check(w.sdk.Fence(w.ctx, zombie.ID(), "powered off"))
	w.register("newcomer", "first")

	w.restoreFrom(point)
	w.wantText(w.cli(0, "holders"), "newcomer", "powered off")
	w.host = w.register(t.Name(), "first")
	for shard := range kept {
		w.restore(kept[shard])
		_, _, err := w.sdk.Snapshot(w.ctx, lost[shard].Id)
		w.wantError(err, api.NotFound)
	}
	w.cli(0, "fsck")
	w.cli(0, "gc", "resume", "--restored", "--yes")
	w.delete(kept[1])
	w.waitUntilGone(kept[1].layers...) // The fence has ended the hold again.
}

func TestASalvageRefusesMistakesAndGivesUpAShardOnlyOnRequest(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	node := w.cluster.Nodes()[0]
	kept := w.publishOnEveryShard()
	w.name("lost:name", kept[1])
	refused := func(code int, text string, flags ...string) {
		t.Helper()
		w.wantText(w.cli(code, w.salvageArgs(node.Config, append(flags, "--yes", "--even-if-running")...)...), text)
	}
	refused(1, "is in use by a node", "--disk", node.Dir)
	refused(2, "in the future", "--to", "2999-01-01T00:00:00Z")
	stranger := t.TempDir()
	refused(2, "name the dir of an old node", "--disk", stranger)
	w.check(os.WriteFile(filepath.Join(stranger, "repository"), []byte("aaaaaaaaaaaa 0"), 0o600))
	refused(2, "belongs to repository", "--disk", stranger)
	node.Stop()
	w.copyDirs(".old")
	w.restart(node)
	kept = append(kept, w.publishOn(0, ""))

	node.Kill()
	paths, _ := filepath.Glob(objectPath(w.store, "tidemark/*/log/1/*/*"))
	for _, path := range paths {
		w.check(os.Remove(path))
	}
	w.check(os.RemoveAll(filepath.Join(node.Dir+".old", "catalog/shard-1")))
	refused(1, "--give-up-shard")
	revoked := fmt.Appendf(nil, "%08x\nstolen", crc32.ChecksumIEEE([]byte("stolen"))) // The bucket has lost this revocation.
	w.check(os.WriteFile(filepath.Join(node.Dir+".old", "revoked"), revoked, 0o600))
	// An old disk takes nothing from a log that is whole, and nor does giving up a shard that can be read.
	output := localtest.Salvage(w, w.cluster, "--give-up-shard", "0,1", "--disk", node.Dir+".old")
	w.wantText(output, "Shard 0 keeps all", "Shard 1 starts EMPTY", `"lost:name" is removed`)
	_, err := os.Stat(objectPath(w.store, "tidemark/revoked/stolen"))
	w.check(err)
	w.cli(0, "fsck")
	w.host = w.register(t.Name(), "first")
	w.cli(0, "gc", "resume", "--restored", "--yes")
	for _, s := range append(w.publishOnEveryShard(), kept[0], kept[2]) {
		w.restore(s)
	}
	w.wantStored(kept[1])
}
