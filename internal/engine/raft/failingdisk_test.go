package raft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tidemark/tidemark/internal/engine"
)

// A failingDisk passes everything through to a directory, and can fail its syncs. It loses nothing.
type failingDisk struct {
	fuse.RawFileSystem
	dir     string
	failing atomic.Bool
}

func (d *failingDisk) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if d.failing.Load() {
		return fuse.EIO
	}
	return d.RawFileSystem.Fsync(cancel, in)
}

func (d *failingDisk) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if d.failing.Load() {
		return fuse.EIO
	}
	return d.RawFileSystem.FsyncDir(cancel, in)
}

// Flush is turned off, so that a fork of this process never waits for its own file system.
func (d *failingDisk) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// mountFailingDisk must come before newCluster, so that the nodes stop before it is unmounted.
func mountFailingDisk(t *testing.T) *failingDisk {
	root, err := fs.NewLoopbackRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	d := &failingDisk{RawFileSystem: fs.NewNodeFS(root, &fs.Options{}), dir: t.TempDir()}
	server, err := fuse.NewServer(d, d.dir, &fuse.MountOptions{DirectMount: true})
	if err != nil {
		t.Skip("this test needs FUSE: ", err)
	}
	go server.Serve()
	t.Cleanup(func() {
		if server.Unmount() != nil {
			_ = syscall.Unmount(d.dir, syscall.MNT_DETACH) // a halted replica keeps its files open
		}
	})
	if err := server.WaitMount(); err != nil {
		t.Fatal(err)
	}
	return d
}

// A and B acknowledge a commit while C is down, and then their syncs fail for two seconds. A replica
// that took that for damage would let the shard go on from C's log, and delete its own good copy.
func TestFailedSyncsDestroyNoGoodCopy(t *testing.T) {
	t.Parallel()
	for name, both := range map[string]bool{"on two nodes": true, "on one node beside an old disk": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := mountFailingDisk(t)
			cl := newCluster(t, 3, 1, 3)
			a := cl.nodes[0]
			b := cl.nodes[1]
			c := cl.nodes[2]
			a.dir = filepath.Join(disk.dir, "a")
			if both {
				b.dir = filepath.Join(disk.dir, "b")
			}
			cl.start(a, b, c)
			cl.write(0, "k", "old")
			b.awaitRow("k", "old")
			b.stop()
			rollBack := b.backUp()
			b.start()
			cl.awaitBalance(3)
			c.stop()
			cl.write(0, "k", "acknowledged")

			disk.failing.Store(true)
			go cl.try(0, func(*testLead, engine.Guard) error { return nil }) // any commit makes both nodes sync
			time.Sleep(2 * time.Second)
			disk.failing.Store(false)
			if !both {
				b.stop()
				rollBack()
				b.start()
			}
			c.start()
			cl.want(0, "k", "acknowledged")
			cl.wantEra(false)
		})
	}
}

// In each round one node is down, so that it lags, while the syncs of some or all of the others fail.
func TestFailingSyncsUnderLoadLoseNothing(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*seed, 1))
	disks := []*failingDisk{mountFailingDisk(t), mountFailingDisk(t), mountFailingDisk(t)}
	c := newCluster(t, 3, 1, 3)
	c.tuning.checkpointEntries = 100
	for i, n := range c.nodes {
		n.dir = filepath.Join(disks[i].dir, "engine")
	}
	c.start(c.nodes...)
	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	var count int
	load.Go(func() { count = c.count(ctx, 0) })
	nap := func() { time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond) }
	for range *rounds {
		c.awaitBalance(3)
		order := random.Perm(3)
		lagging := c.nodes[order[0]]
		lagging.stop()
		for _, i := range order[1 : 2+random.IntN(2)] {
			nap()
			disks[i].failing.Store(true)
		}
		nap()
		lagging.start()
		nap()
		for _, disk := range disks {
			disk.failing.Store(false)
		}
	}
	c.awaitBalance(3)
	cancel()
	load.Wait()
	c.want(0, fmt.Sprint("n", count-1), "v")
	c.wantEra(false)
}
