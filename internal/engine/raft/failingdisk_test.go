package raft

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
	"github.com/tidemark/tidemark/internal/ids"
)

// A failingDisk passes everything through to a directory, and can fail its syncs. It loses nothing.
type failingDisk struct {
	fuse.RawFileSystem
	dir     string
	failing atomic.Bool
	full    atomic.Bool // no file can be created, as under a quota, although the disk seems to have room
	// Once a file whose name has the prefix trigger is created, some syncs of directories fail.
	trigger     atomic.Pointer[string]
	dirFailures atomic.Int32
	reads       sync.RWMutex // reads hang while it is locked
}

func (d *failingDisk) Read(cancel <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	d.reads.RLock()
	defer d.reads.RUnlock()
	return d.RawFileSystem.Read(cancel, in, buffer)
}

func (d *failingDisk) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	if d.full.Load() {
		return fuse.Status(syscall.EDQUOT)
	}
	if prefix := d.trigger.Load(); prefix != nil && strings.HasPrefix(name, *prefix) {
		d.trigger.Store(nil)
		d.dirFailures.Store(2)
	}
	return d.RawFileSystem.Create(cancel, in, name, out)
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
	left := d.dirFailures.Add(-1)
	if left >= 0 {
		return fuse.Status(syscall.ENOSPC)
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
		testreport.CannotRun(t, "this test needs FUSE: ", err)
	}
	go server.Serve()
	t.Cleanup(func() {
		// A halted replica keeps its files open, and a mount namespace that was made meanwhile keeps
		// a copy of the mount. So it is detached, which waits for neither, but needs root.
		if syscall.Unmount(d.dir, syscall.MNT_DETACH) != nil {
			_ = server.Unmount()
		}
	})
	if err := server.WaitMount(); err != nil {
		t.Fatal(err)
	}
	return d
}

// The others go on without a replica that says it is damaged, although this one may have the only copy of a write.
func TestAFailedSystemCallIsNotReportedAsDamage(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	c.steadyLeaders()
	c.start(c.nodes...)
	n := c.write(0, "k", "v")
	n.engine.Load().running(0).breaker.Trip(errors.Join(rows.ErrUnreadable, syscall.EIO))
	c.eventually(func() error {
		status := n.hosted(0)
		if status.State == cluster.Damaged {
			t.Fatal("the replica says that its data is gone")
		}
		if !strings.Contains(status.Why, "its disk has failed") {
			return fmt.Errorf("the replica is %+v", status)
		}
		return nil
	})
}

// A and B acknowledge a commit while C is down, and then their syncs fail for two seconds. A replica
// that took that for damage would let the shard go on from C's log, and delete its own good copy.
func TestFailedSyncsDestroyNoGoodCopy(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ both, atStart bool }{
		"on two nodes":                                {both: true},
		"on two nodes as they start":                  {both: true, atStart: true},
		"on one node beside an old disk":              {},
		"on one node as it starts beside an old disk": {atStart: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := mountFailingDisk(t)
			cl := newCluster(t, 3, 1, 3)
			a := cl.nodes[0]
			b := cl.nodes[1]
			c := cl.nodes[2]
			a.dir = filepath.Join(disk.dir, "a")
			if test.both {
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

			if test.atStart {
				a.crash() // so that its log cannot be opened without a sync
				b.crash()
				disk.failing.Store(true)
				cl.start(a, b)
				a.awaitProblem("replica_failed")
			} else {
				disk.failing.Store(true)
				go cl.try(0, func(*testLead, engine.Guard) error { return nil }) // any commit makes both nodes sync
			}
			time.Sleep(2 * time.Second)
			disk.failing.Store(false)
			if !test.both {
				b.stop()
				rollBack()
				b.start()
			}
			c.start()
			cl.want(0, "k", "acknowledged")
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
}

// Pebble panics, in a goroutine of its own, if a sync fails while it moves its manifest's marker.
func TestAFailedSyncOfADirectoryEndsNoProcess(t *testing.T) {
	t.Parallel()
	disk := mountFailingDisk(t)
	c := newCluster(t, 1, 1, 1)
	n := c.nodes[0]
	n.dir = filepath.Join(disk.dir, "engine")
	c.coldRows()
	c.tuning.checkpointEntries = 1
	disk.trigger.Store(new("marker.manifest."))
	n.start()
	c.eventually(func() error {
		c.write(0, "k", "v")
		if disk.trigger.Load() != nil {
			return errors.New("no sync has failed")
		}
		return nil
	})
	c.write(0, "k", "v")
	c.restart(n)
	c.want(0, "k", "v")
}

// fillManifest makes the writes to the node's open manifest fail with ENOSPC. A file that is opened
// later is not affected, so the disk has room again at once.
func (n *testNode) fillManifest() {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	n.c.must(err)
	defer full.Close()
	links, _ := filepath.Glob("/proc/self/fd/*")
	for _, link := range links {
		path, _ := os.Readlink(link)
		if strings.HasPrefix(path, n.dir) && strings.Contains(path, "MANIFEST") {
			fd, _ := strconv.Atoi(filepath.Base(link))
			n.c.must(syscall.Dup3(int(full.Fd()), fd, syscall.O_CLOEXEC))
			return
		}
	}
	n.c.Fatal("no manifest is open")
}

// A replica starts again only when its leader's work has returned. That may be in a scan, as during
// a backup or a mark, and a scan cannot end while a halted goroutine holds Pebble's main lock.
func TestAFullDiskDuringAScanStopsNoReplicaForGood(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	c.shortLog() // so that rows are soon moved
	c.coldRows()
	n := c.nodes[0]
	n.start()
	c.write(0, "k", "v")
	n.makeCold(0)
	first := n.engine.Load().running(0)
	shard, _ := c.begin()
	scanning := make(chan struct{})
	scanned := make(chan error, 1)
	go func() {
		scanned <- shard.Scan([]byte("a"), []byte("z"), func(_, _ []byte) bool {
			close(scanning)
			<-first.ctx.Done()
			return false
		})
	}()
	<-scanning
	n.fillManifest()
	c.eventually(func() error {
		if len(scanned) == 0 {
			return fmt.Errorf("the scan has not returned; a commit gave %v", c.try(0, func(lead *testLead, guard engine.Guard) error {
				return lead.Commit(guard, put("k", "v"))()
			}))
		}
		return nil
	})
	if err := first.breaker.Err(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("the replica has stopped with %v", err)
	}
	c.want(0, "k", "v")
}

// Each try to open a replica on a disk that takes no writes would halt a Pebble instance for good.
// The test counts goroutines and files, so it does not run beside others.
func TestADiskThatTakesNoWritesLeaksNothing(t *testing.T) {
	const shards = 4
	disk := mountFailingDisk(t)
	c := newCluster(t, 1, shards, 1)
	n := c.nodes[0]
	n.dir = filepath.Join(disk.dir, "engine")
	n.start()
	for id := range ids.Shard(shards) {
		c.write(id, "k", "v")
	}
	n.stop()
	disk.full.Store(true)
	n.start()
	c.eventually(func() error {
		if problems := n.engine.Load().opts.Health.Problems(); len(problems) < shards {
			return fmt.Errorf("the problems are %+v", problems)
		}
		return nil
	})
	usage := func() int {
		files, err := os.ReadDir("/proc/self/fd")
		c.must(err)
		return runtime.NumGoroutine() + len(files)
	}
	before := usage()
	time.Sleep(10 * firstRetry)
	if after := usage(); after-before > 4*shards {
		t.Errorf("goroutines and open files went from %d to %d", before, after)
	}
	disk.full.Store(false)
	c.want(shards-1, "k", "v")
}

func TestADiskWithNoInodesIsFull(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := syscall.Mount("none", dir, "tmpfs", 0, "nr_inodes=300,size=200m"); err != nil {
		testreport.CannotRun(t, "this test needs root, to mount a tmpfs: ", err)
	}
	defer syscall.Unmount(dir, syscall.MNT_DETACH)
	wantFull := func(want bool) {
		t.Helper()
		free, total, err := diskSpace(dir)
		if err != nil || (free < reserveOf(total)/4) != want {
			t.Errorf("%d of %d bytes count as free (%v)", free, total, err)
		}
	}
	wantFull(false)
	for i := range 300 {
		_ = os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), nil, 0o600) // the last ones fail
	}
	wantFull(true)
}

// Pebble may halt while it holds its main lock, and a scan then never returns. Only a new process can
// run that replica again.
func TestAFailedReplicaThatCannotBeStoppedEndsTheEngine(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	c.tuning.stuckAfter = 100 * time.Millisecond
	e, err := open(c.nodes[0].options(), c.tuning)
	c.must(err)
	failure := errors.New("an invariant is broken")
	unstuck := make(chan struct{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	context.AfterFunc(ctx, func() { close(unstuck) })
	err = e.Run(ctx, func(context.Context, ids.Shard, engine.Shard) {
		c.eventually(func() error {
			r := e.running(0)
			if r == nil {
				return errors.New("the replica does not run")
			}
			r.breaker.Trip(failure)
			return nil
		})
		<-unstuck
	})
	if !errors.Is(err, failure) {
		t.Errorf("the engine ended with %v", err)
	}
	cancel()
	c.eventually(func() error { // the engine's files must be closed before they are removed
		lock, err := dirs.Lock(c.nodes[0].dir, "the engine")
		if err == nil {
			err = lock.Close()
		}
		return err
	})
}
