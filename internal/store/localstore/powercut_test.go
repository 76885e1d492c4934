//go:build powercut

package localstore_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/store"
)

// TestPowerCut runs the store under load on a loop device and kills it. A copy
// of the device's file then has what the kernel had written, and nothing that
// was only in memory. The test needs root; `make power-cut` runs it.
func TestPowerCut(t *testing.T) {
	for _, features := range []string{"has_journal", "^has_journal"} {
		for _, writers := range []int{2, 64} { // syncing alone, and sharing
			t.Run(fmt.Sprint(features, "/", writers), func(t *testing.T) {
				image := filepath.Join(t.TempDir(), "disk")
				run(t, "mkfs.ext4", "-q", "-i", "8192", "-O", features, image, "4G")
				cluster, bucket := startOn(t, image)

				// The first kill is not a power cut. It leaves names that were never synced.
				w := &workload{bucket: bucket}
				w.runAndKill(cluster.Stores()[0], writers)
				if err := errors.Join(cluster.Stores()[0].Start(), cluster.Stores()[0].Ready(t.Context())); err != nil {
					t.Fatal(err)
				}
				for i := range w.next.Load() {
					w.ask(t, i)
				}
				w.runAndKill(cluster.Stores()[0], writers)

				run(t, "cp", "--sparse=always", image, image+".cut")
				if out, err := exec.Command("e2fsck", "-fy", image+".cut").CombinedOutput(); err != nil {
					if exit := new(*exec.ExitError); !errors.As(err, exit) || (*exit).ExitCode() != 1 { // 1 is "repaired"
						t.Fatalf("e2fsck: %v\n%s", err, out)
					}
				}
				_, w.bucket = startOn(t, image+".cut")
				w.check(t)
			})
		}
	}
}

func run(t *testing.T, command ...string) {
	t.Helper()
	if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", command, err, out)
	}
}

// startOn starts a store whose data, and nothing else, is on a disk image.
func startOn(t *testing.T, image string) (*local.Cluster, store.Bucket) {
	dir := t.TempDir()
	data := filepath.Join(dir, "store1")
	if err := os.Mkdir(data, 0o700); err != nil {
		t.Fatal(err)
	}
	run(t, "mount", "-o", "loop", image, data)
	t.Cleanup(func() { run(t, "umount", data) })
	cluster := localtest.Start(t, local.Options{Dir: dir, StoresOnly: true})
	bucket, err := store.NewS3(cluster.Buckets()[0])
	if err != nil {
		t.Fatal(err)
	}
	return cluster, bucket
}

// A workload writes numbered objects and records which the store vouched for.
type workload struct {
	bucket  store.Bucket
	next    atomic.Int64
	vouched sync.Map
}

// numbered returns an object. New directories keep coming, as they need syncs too.
func numbered(i int64) (key string, data []byte) {
	data = make([]byte, 1+i%5*4000)
	rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, i))).Read(data)
	return fmt.Sprintf("%d/%d/%d", i/500, i%7, i), data
}

func (w *workload) runAndKill(p *local.Process, writers int) {
	var clients sync.WaitGroup
	for range writers {
		clients.Go(func() {
			for p.Running() {
				i := w.next.Add(1) - 1
				if key, data := numbered(i); upload(w.bucket, key, data) == nil {
					w.vouched.Store(i, "a PUT")
				}
			}
		})
	}
	time.Sleep(1500 * time.Millisecond)
	p.Kill()
	clients.Wait()
}

// ask finds out, by HEAD or by a second PUT, about an object whose PUT had no answer.
func (w *workload) ask(t *testing.T, i int64) {
	if _, known := w.vouched.Load(i); known {
		return
	}
	key, data := numbered(i)
	if i%2 == 0 && w.bucket.Verify(t.Context(), key, int64(len(data)), sha256.Sum256(data)) == nil {
		w.vouched.Store(i, "a HEAD")
	} else if i%2 == 1 && errors.Is(w.bucket.Create(t.Context(), key, data), store.ErrExists) {
		w.vouched.Store(i, "a 412")
	}
}

// check requires every object that was vouched for, and any other to be whole.
func (w *workload) check(t *testing.T) {
	kept, wrong := map[any]int{}, 0
	for i := range w.next.Load() {
		key, want := numbered(i)
		by, vouched := w.vouched.Load(i)
		var got []byte
		body, err := w.bucket.Open(t.Context(), key)
		if err == nil {
			got, err = io.ReadAll(body)
			body.Close()
		}
		if err == nil && string(got) == string(want) {
			kept[by]++
		} else if vouched || !errors.Is(err, store.ErrMissing) {
			if wrong++; wrong <= 3 {
				t.Errorf("%s, vouched for by %v, is lost or torn: %v", key, by, err)
			}
		}
	}
	t.Logf("%d lost or torn; kept, by what vouched for them: %v", wrong, kept)
	if kept["a PUT"] == 0 {
		t.Error("no PUT was checked")
	}
}
