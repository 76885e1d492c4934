//go:build powercut

package localstore_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/loopdisk"
)

// TestPowerCut runs the store under load on a loop device and kills it. A copy
// of the device's file then has what the kernel had written, and nothing that
// was only in memory. The test needs root; `make power-cut` runs it.
func TestPowerCut(t *testing.T) {
	for _, features := range []string{"has_journal", "^has_journal"} {
		for _, writers := range []int{2, 64} { // commits of one record, and of many
			t.Run(fmt.Sprint(features, "/", writers), func(t *testing.T) {
				image := loopdisk.Create(t, "4G", "-i", "8192", "-O", features)
				cluster, bucket := startOn(t, image)

				// The first kill is not a power cut. It leaves names that were never synced.
				w := &workload{bucket: bucket, length: 1500 * time.Millisecond}
				w.runAndKill(cluster.Stores()[0], writers)
				restart(t, cluster.Stores()[0])
				for i := range w.next.Load() {
					w.ask(t, i)
				}
				w.runAndKill(cluster.Stores()[0], writers)
				image, cluster, w.bucket = cut(t, image)
				w.check(t)

				// What a replay has restored is not on the disk yet.
				w.runAndKill(cluster.Stores()[0], writers)
				image, cluster, w.bucket = cut(t, image)
				w.check(t)

				// A stop empties the log, by a sync of the whole file system if it has many files.
				cluster.Stores()[0].Stop()
				_, _, w.bucket = cut(t, image)
				w.check(t)
			})
		}
	}
}

// TestPowerCutAmidCheckpoints runs until segments are retired and written over.
func TestPowerCutAmidCheckpoints(t *testing.T) {
	for _, features := range []string{"has_journal", "^has_journal"} {
		t.Run(features, func(t *testing.T) {
			t.Parallel()
			image := loopdisk.Create(t, "4G", "-i", "8192", "-O", features)
			cluster, bucket := startOn(t, image)
			w := &workload{bucket: bucket, pause: 50 * time.Millisecond, length: 130 * time.Second}
			w.runAndKill(cluster.Stores()[0], 8)
			if first, _ := filepath.Glob(cluster.Stores()[0].Dir + "/.log/*01-*.log"); len(first) > 0 {
				t.Errorf("%s was never retired", first)
			}
			_, _, w.bucket = cut(t, image)
			w.check(t)
		})
	}
}

func restart(t *testing.T, p *local.Process) {
	if err := errors.Join(p.Start(), p.Ready(t.Context())); err != nil {
		t.Fatal(err)
	}
}

// cut starts a store on a repaired copy of an image.
func cut(t *testing.T, image string) (string, *local.Cluster, s3.Bucket) {
	image = loopdisk.Copy(t, image)
	loopdisk.Repair(t, image)
	cluster, bucket := startOn(t, image)
	return image, cluster, bucket
}

// startOn starts a store whose data, and nothing else, is on a disk image.
func startOn(t *testing.T, image string) (*local.Cluster, s3.Bucket) {
	dir := t.TempDir()
	// A new cluster refuses a store that has files, so the cluster is made first, and resumed on the image.
	if err := localtest.Start(t, local.Options{Dir: dir, StoresOnly: true}).Close(); err != nil {
		t.Fatal(err)
	}
	data := filepath.Join(dir, "store1")
	loopdisk.Mount(t, image, data)
	t.Cleanup(func() {
		if err := syscall.Unmount(data, 0); err != nil {
			t.Error("unmount:", err)
		}
	})
	cluster := localtest.Start(t, local.Options{Dir: dir, StoresOnly: true})
	bucket, err := s3.New(cluster.Buckets()[0])
	if err != nil {
		t.Fatal(err)
	}
	return cluster, bucket
}

// A workload writes numbered objects and records which the store vouched for.
type workload struct {
	bucket           s3.Bucket
	length, pause    time.Duration // of a run, and between a writer's objects
	next             atomic.Int64
	vouched, deleted sync.Map
}

// numbered returns an object. New directories keep coming, as they need syncs too.
func numbered(i int64) (key string, data []byte) {
	data = make([]byte, 1+i%5*4000)
	if i%23 == 0 {
		data = make([]byte, 140_000) // too large for the log
	}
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
				if old := i - 200; old >= 0 && old%3 == 0 {
					w.delete(old)
				}
				time.Sleep(w.pause)
			}
		})
	}
	time.Sleep(w.length)
	p.Kill()
	clients.Wait()
}

// delete takes back what was vouched for, whatever the answer.
func (w *workload) delete(i int64) {
	if _, known := w.vouched.LoadAndDelete(i); known {
		key, _ := numbered(i)
		w.deleted.Store(i, w.bucket.Delete(context.Background(), []string{key})[0] == nil)
	}
}

// ask finds out, by HEAD or by a second PUT, about an object whose PUT had no answer.
func (w *workload) ask(t *testing.T, i int64) {
	_, deleted := w.deleted.Load(i)
	if _, known := w.vouched.Load(i); known || deleted {
		return
	}
	key, data := numbered(i)
	if i%2 == 0 && w.bucket.Verify(t.Context(), key, int64(len(data)), sha256.Sum256(data)) == nil {
		w.vouched.Store(i, "a HEAD")
	} else if i%2 == 1 && errors.Is(w.bucket.Create(t.Context(), key, data), s3.ErrExists) {
		w.vouched.Store(i, "a 412")
	}
}

// check requires every object that was vouched for, none that was deleted, and any other to be whole.
func (w *workload) check(t *testing.T) {
	kept := map[any]int{}
	wrong := 0
	for i := range w.next.Load() {
		key, want := numbered(i)
		by, vouched := w.vouched.Load(i)
		var got []byte
		body, err := w.bucket.Open(t.Context(), key)
		if err == nil {
			got, err = io.ReadAll(body)
			body.Close()
		}
		if deleted, _ := w.deleted.Load(i); deleted == true && err == nil {
			t.Errorf("%s is back", key)
		} else if err == nil && string(got) == string(want) {
			kept[by]++
		} else if vouched || !errors.Is(err, s3.ErrMissing) {
			wrong++
			if wrong <= 3 {
				t.Errorf("%s, vouched for by %v, is lost or torn: %v", key, by, err)
			}
		}
	}
	t.Logf("%d lost or torn; kept, by what vouched for them: %v", wrong, kept)
	if kept["a PUT"] == 0 {
		t.Error("no PUT was checked")
	}
}

// TestPowerCutOnAFullDisk fills a disk with small objects, and so with the log.
func TestPowerCutOnAFullDisk(t *testing.T) {
	image := loopdisk.Create(t, "64M", "-i", "4096")
	cluster, bucket := startOn(t, image)
	w := &workload{bucket: bucket}
	write := func() error {
		i := w.next.Add(1) - 1
		key, data := numbered(i)
		err := upload(bucket, key, data)
		if err == nil {
			w.vouched.Store(i, "a PUT")
		} else if err.Error()[0] != '5' {
			t.Fatalf("got %v, want a status that asks for a retry", err)
		}
		return err
	}
	for refusals := 0; refusals < 100; {
		if write() != nil {
			refusals++
			time.Sleep(50 * time.Millisecond)
		}
	}
	held := 0
	for i := range w.vouched.Range {
		_, data := numbered(i.(int64))
		held += len(data)
	}
	if held < 36<<20 {
		t.Errorf("a disk of 64 MiB is full with %d MiB of objects, so the log did not give way", held>>20)
	}
	for i := range int64(1000) {
		w.delete(i)
		if deleted, _ := w.deleted.LoadAndDelete(i); deleted == false { // on a full disk it may come back
			t.Fatal("a full disk refused a DELETE")
		}
	}
	if err := write(); err != nil {
		t.Errorf("after room was made: %v", err)
	}
	cluster.Stores()[0].Kill()
	_, _, w.bucket = cut(t, image)
	w.check(t)
}
