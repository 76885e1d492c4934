package test

import (
	"crypto/rand"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// The next command releases a killed push's hold even though nodes sign no uploads.
func TestAKilledPushDoesNotKeepAFullBucketFull(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	dir := t.TempDir()
	file := func(size int) string {
		data := make([]byte, size)
		rand.Read(data)
		w.check(os.WriteFile(filepath.Join(dir, "disk"), data, 0o600))
		return "disk=" + filepath.Join(dir, "disk")
	}
	kept := w.cli(0, "push", file(100))
	large := w.cli(0, "push", file(4<<20))
	_, chain, err := w.sdk.Snapshot(w.ctx, large)
	w.check(err)
	eventually(w, "the ballast is there", func() bool {
		_, err := os.Stat(objectPath(w.store, "tidemark/ballast/whole"))
		return err == nil
	})
	w.fillBucket()
	node := w.cluster.Nodes()[0]
	node.Stop()
	w.restart(node)
	w.statusSays("the bucket is full")
	prober := w.register("prober", "first")
	eventually(w, "uploads are refused", func() bool {
		draft, err := prober.AddLayers(w.within(time.Second), "", client.Bytes("disk", make([]byte, 1<<20)))
		if err == nil {
			w.check(draft.Release(w.ctx))
		}
		return err != nil && strings.Contains(err.Error(), "the bucket is full")
	})

	push := w.command(localtest.Binary(w), "push", "--parent", large, file(1<<20))
	w.check(push.Start())
	eventually(w, "the push has added its layer", func() bool { return len(w.holds(w.host)) == 2 })
	w.check(push.Process.Kill())
	_ = push.Wait()
	w.check(w.sdk.DeleteSnapshot(w.ctx, large))

	var said []byte
	for deadline := time.Now().Add(25 * time.Second); time.Now().Before(deadline); time.Sleep(time.Second) {
		said, err = w.command(localtest.Binary(w), "restore", kept, t.TempDir()).CombinedOutput()
		w.check(err)
		if !w.stored(chain[0]) {
			return
		}
	}
	t.Errorf("the deleted snapshot still fills the bucket, and the killed push still has the holds %v; the last command said: %s", w.holds(w.host), said)
}

// The next command releases the holds of a run that died with its machine, but not if the journal has
// come from other hardware, where its run may be alive.
func TestAPowerCutDuringARestoreLeaksNoLayer(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		testreport.CannotRun(t, "this test needs root, to pretend other boots and machines")
	}
	var stalling, stalled atomic.Bool
	tap := &storetap.Tap{Download: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if stalling.Load() {
			stalled.Store(true)
			<-req.Context().Done()
			return
		}
		store.ServeHTTP(reply, req)
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front}))
	// inNewBoot returns a restore that sees a new boot ID, and a network card with this address.
	inNewBoot := func(card, snapshot string) *exec.Cmd {
		const script = `mount --bind "$0" /proc/sys/kernel/random/boot_id && mount -t tmpfs none /sys/class &&
			mkdir -p /sys/class/net/eth0/device && echo "$1" > /sys/class/net/eth0/address && exec tidemark restore "$2" "$3"`
		boot := w.file([]byte(rand.Text() + "\n"))
		cmd := w.command("unshare", "--mount", "--propagation", "private", "sh", "-c", script, boot, card, snapshot, t.TempDir())
		cmd.Env = append(cmd.Env, "TIDEMARK_HOLDER=")
		return cmd
	}
	const card, otherCard = "02:00:00:00:00:01", "02:00:00:00:00:02"
	doomed := w.pushText("", "doomed")
	other := w.pushText("", "other")
	layer := w.chain(doomed.Id)[0]

	stalling.Store(true)
	restore := inNewBoot(card, doomed.Id)
	w.check(restore.Start())
	eventually(w, "the restore reads", stalled.Load)
	w.kill(restore)
	stalling.Store(false)
	w.check(w.sdk.DeleteSnapshot(w.ctx, doomed.Id))

	w.run(inNewBoot(otherCard, other.Id), 0)
	w.run(inNewBoot("", other.Id), 0)
	w.wantText(w.cli(0, "leftovers"), layer.Id)
	w.run(inNewBoot(card, other.Id), 0)
	w.waitUntilGone(layer)
}
