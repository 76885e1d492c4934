package localstore_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/loopdisk"
)

var unwritableLayer = bytes.Repeat([]byte("a layer of a published snapshot "), 300)

// A failingDevice holds a disk's image. While it is failing, it refuses to write the layer's bytes.
type failingDevice struct {
	fuse.RawFileSystem
	failing atomic.Bool
}

func (d *failingDevice) Writev(cancel <-chan struct{}, in *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	if d.failing.Load() && bytes.Contains(bytes.Join(data, nil), unwritableLayer[:64]) {
		return 0, fuse.EIO
	}
	return d.RawFileSystem.Writev(cancel, in, data)
}

// Open keeps the kernel from writing to the image directly.
func (d *failingDevice) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	status := d.RawFileSystem.Open(cancel, in, out)
	out.OpenFlags &^= fuse.FOPEN_PASSTHROUGH
	out.BackingID = 0
	return status
}

// Flush is turned off, so that a fork of this process never waits for its own file system.
func (d *failingDevice) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// behindFailingDevice returns another path of an image, through which writes can fail.
func behindFailingDevice(t *testing.T, image string) (*failingDevice, string) {
	root, err := fs.NewLoopbackRoot(filepath.Dir(image))
	mustSucceed(t, err)
	dir := t.TempDir()
	device := &failingDevice{RawFileSystem: fs.NewNodeFS(root, &fs.Options{})}
	server, err := fuse.NewServer(device, dir, &fuse.MountOptions{DirectMount: true})
	mustSucceed(t, err)
	go server.Serve()
	t.Cleanup(func() {
		// Unmount would wait for every mount namespace that has been made meanwhile.
		if syscall.Unmount(dir, syscall.MNT_DETACH) != nil {
			_ = server.Unmount()
		}
	})
	mustSucceed(t, server.WaitMount())
	return device, filepath.Join(dir, filepath.Base(image))
}

// startOnImage starts a store whose data is on an image.
func startOnImage(t *testing.T, image string) (*local.Process, s3.Bucket) {
	dir := t.TempDir()
	mustSucceed(t, localtest.Start(t, local.Options{Dir: dir, StoresOnly: true}).Close())
	data := filepath.Join(dir, "store1")
	loopdisk.Mount(t, image, data)
	t.Cleanup(func() { _ = syscall.Unmount(data, syscall.MNT_DETACH) })
	cluster := localtest.Start(t, local.Options{Dir: dir, StoresOnly: true})
	bucket, err := s3.New(cluster.Buckets()[0])
	mustSucceed(t, err)
	return cluster.Stores()[0], bucket
}

// Whatever a reply shows survives a power cut. After a failed sync and a restart, the log's record is
// only in the page cache, and another sync does not write it.
func TestAnObjectOutlastsAFailedSyncAndAPowerCut(t *testing.T) {
	loopdisk.Need(t)
	const key = "layers/a/1"
	sum := sha256.Sum256(unwritableLayer)
	image := loopdisk.Create(t, "256M")
	device, wrapped := behindFailingDevice(t, image)
	process, bucket := startOnImage(t, wrapped)
	mustSucceed(t, bucket.Create(t.Context(), "layers/a/0", []byte("an earlier object")))

	device.failing.Store(true)
	err := bucket.Create(t.Context(), key, unwritableLayer)
	if err == nil {
		t.Fatal("a PUT succeeded although its write failed")
	}
	device.failing.Store(false)
	process.Stop()
	mustSucceed(t, errors.Join(process.Start(), process.Ready(t.Context())))

	// The host repeats its upload, and the node checks the object before it seals the layer.
	if err := bucket.Create(t.Context(), key, unwritableLayer); !errors.Is(err, s3.ErrExists) {
		mustSucceed(t, err)
	}
	mustSucceed(t, bucket.Verify(t.Context(), key, int64(len(unwritableLayer)), sum))

	process.Kill()
	afterTheCut := loopdisk.Copy(t, image)
	loopdisk.Repair(t, afterTheCut)
	_, bucket = startOnImage(t, afterTheCut)
	err = bucket.Verify(t.Context(), key, int64(len(unwritableLayer)), sum)
	if errors.Is(err, s3.ErrMissing) || errors.Is(err, s3.ErrMismatch) {
		t.Fatal("the store vouched for an object, and after a power cut it says: ", err)
	}
	mustSucceed(t, err)
}
