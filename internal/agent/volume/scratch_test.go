package volume_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	tidefiles "github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
)

// zeroScratchFiles does to this process's files under a directory what a failed writeback and an
// eviction do on XFS, except that the kernel reports nothing. It returns whether any had data.
func zeroScratchFiles(dir string) (zeroed bool) {
	paths, _ := filepath.Glob("/proc/self/fd/*")
	for _, path := range paths {
		// Go by a descriptor of our own, since another test may reuse the number at any time.
		fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			continue
		}
		own := fmt.Sprint("/proc/self/fd/", fd)
		target, _ := os.Readlink(own)
		info, err := os.Stat(own)
		if err == nil && info.Size() > 0 && strings.HasPrefix(target, dir+"/") {
			zeroed = errors.Join(os.Truncate(own, 0), os.Truncate(own, info.Size())) == nil
		}
		unix.Close(fd)
	}
	return zeroed
}

// compressible returns bytes that pass through a scratch file, with or without encryption.
func compressible(size int) (text []byte) {
	for len(text) < size {
		text = fmt.Appendf(text, "%x ", noise(8))
	}
	return text[:size]
}

// A confirmed snapshot can be restored, whatever the disk has done to the layer's scratch files.
func TestADamagedScratchFileMakesNoSnapshot(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	zeroBeforeHashing := func(dir string) tidefiles.Progress {
		return func(step string, _ int64) func(int64) {
			if step == "hash" {
				zeroScratchFiles(dir)
			}
			return func(int64) {}
		}
	}
	t.Run("Push", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "disk")
		must(t, os.WriteFile(path, compressible(1<<20), 0o600))
		dir := t.TempDir()
		o := tidefiles.PushOptions{Files: []tidefiles.File{{Name: "disk", Path: path}}, TempDir: dir, Progress: zeroBeforeHashing(dir)}
		if _, err := tidefiles.Push(t.Context(), r.sdk.Host(newHost(t, r).holder), o); !errors.Is(err, layer.ErrScratchDamaged) {
			t.Errorf("the push said: %v", err)
		}
	})
	t.Run("Squash", func(t *testing.T) {
		h := newHost(t, r)
		v := create(t, h, "sandbox", map[string]int64{"disk": 0})
		write(t, v, "disk", compressible(1<<20), 0)
		first := publish(t, h, v)
		write(t, v, "disk", compressible(1<<20), 1<<20)
		old := publish(t, h, v)
		must(t, v.Close(h.ctx()))
		must(t, r.sdk.DeleteSnapshot(t.Context(), first.Id))
		host := r.sdk.Host(h.holder)
		hold, err := host.Pin(t.Context(), old.Id)
		must(t, err)
		dir := t.TempDir()
		_, err = tidefiles.Squash(t.Context(), host, hold, old, tidefiles.SquashOptions{TempDir: dir, Progress: zeroBeforeHashing(dir)})
		if !errors.Is(err, layer.ErrScratchDamaged) {
			t.Errorf("the squash said: %v", err)
		}
	})
	t.Run("Checkpoint", func(t *testing.T) { aCheckpointOutlivesItsScratchFiles(t, newHost(t, r)) })
}

func aCheckpointOutlivesItsScratchFiles(t *testing.T, other *host) {
	template := create(t, other, "template", map[string]int64{"a": 0, "b": 0})
	b := noise(4 << 20)
	write(t, template, "b", b, 0)
	h := other.another(publish(t, other, template))
	v := h.Volume("sandbox")
	want := files{"a": compressible(4 << 20), "b": resized(b[:100], block)}
	write(t, v, "a", want["a"], 0)
	must(t, v.File("b").Truncate(100))
	must(t, v.File("b").Truncate(block))

	// With no cache, the checkpoint asks the store for the start of b once it has packed a.
	h.restartCold()
	v = h.Volume("sandbox")
	var zeroed atomic.Bool
	intercept := func(r *http.Request) error {
		if r.Method == http.MethodGet && zeroScratchFiles(filepath.Join(h.dir, "state", "tmp")) {
			zeroed.Store(true)
		}
		return nil
	}
	h.intercept.Store(&intercept)
	checkpoint, err := v.Freeze()
	must(t, err)
	_, err = checkpoint.Publish(h.ctx(), volume.PublishOptions{})
	if !zeroed.Load() || !errors.Is(err, layer.ErrScratchDamaged) {
		t.Fatalf("whether a scratch file was zeroed: %v; the checkpoint said: %v", zeroed.Load(), err)
	}
	h.intercept.Store(nil)
	expectSnapshot(t, h.repository, publish(t, h, v), want)
}
