package raft

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
)

// A recovery has each new voter load the shard from the bucket, into a directory beside its present
// replica. The rows take that replica's place only once a claim has listed the load's run (G18).

// loads has the latest load of one shard on this node.
type loads struct {
	files sync.Mutex // held while the directory is written, moved or deleted

	mu     sync.Mutex
	latest *load
}

type load struct {
	version string // of the head
	run     uint64
	cancel  context.CancelFunc
	done    chan struct{}
	err     error // set before done is closed
}

// A loadReport is what a node says of a load. Both fields are zero while it is under way.
type loadReport struct {
	Run   uint64 `json:",omitempty"`
	Error string `json:",omitempty"`
}

// load makes sure that one version of the head is being loaded, and waits a little for that. A
// failure is reported once, so the next call starts again.
func (k *supervisor) load(ctx context.Context, version string) loadReport {
	k.loads.mu.Lock()
	l := k.loads.latest
	if l == nil || l.version != version {
		k.loads.end()
		l = k.beginLoad(version)
		k.loads.latest = l
	}
	k.loads.mu.Unlock()
	pause(ctx, l.done)
	select {
	case <-l.done:
	default:
		return loadReport{}
	}
	if l.err != nil {
		k.loads.take(l.run)
		return loadReport{Error: l.err.Error()}
	}
	return loadReport{Run: l.run}
}

func (k *supervisor) beginLoad(version string) *load {
	ctx, cancel := context.WithCancel(k.e.background.ctx)
	l := &load{version: version, run: newRun(), cancel: cancel, done: make(chan struct{})}
	k.e.background.Go(func() {
		defer close(l.done)
		k.loads.files.Lock()
		defer k.loads.files.Unlock()
		if l.err = ctx.Err(); l.err != nil {
			return // the directory may be a later load's
		}
		if l.err = k.loadRows(ctx, version); l.err != nil {
			l.err = errors.Join(l.err, dirs.RemoveAll(k.e.background.ctx, k.dir(loadingDir)))
		}
	})
	return l
}

func (k *supervisor) loadRows(ctx context.Context, version string) error {
	head, err := k.e.readHead(ctx, k.shard)
	if err != nil {
		return err
	}
	if head.Version() != version {
		return errHeadChanged
	}
	if err := k.checkNotAhead(head); err != nil {
		return err
	}
	dir := k.dir(loadingDir)
	if err := errors.Join(dirs.RemoveAll(ctx, dir), dirs.Make(dir)); err != nil {
		return err
	}
	k.log.Info("loading the shard from the bucket", "until", head.Head().End)
	whileRoom := func(write func(*engine.Batch) error) func(*engine.Batch) error {
		return func(batch *engine.Batch) error {
			if k.e.room.Load() != ample {
				return ErrFull
			}
			return write(batch)
		}
	}
	fuse := breaker.New()
	defer fuse.Close()
	opts := k.rowsOptions(dir, fuse)
	return fuse.Finish(func() error {
		return rows.Build(opts, head.Head().End, func(base, commit func(*engine.Batch) error) (engine.Guard, error) {
			return head.Load(ctx, whileRoom(base), whileRoom(commit))
		})
	})
}

// checkNotAhead keeps a head that has gone back in time from replacing what may be the last copy of
// later commits. Gossip cannot do that alone, because a restart forgets how far the log was shipped.
func (k *supervisor) checkNotAhead(head StoredHead) error {
	d, later := k.e.usableDisk(k.shard), head.Overtaken()
	if d == nil || later == nil {
		return nil
	}
	if ahead, err := d.has(*later); err != nil || !ahead {
		return err
	}
	return errors.New("its disk has written a later head than the bucket has, so the bucket is a copy or has been rolled back; " +
		"give the nodes the right bucket, or keep that disk by starting nodes with an empty dir at the lost ones' urls")
}

// end ends the latest load's run. The caller holds mu.
func (l *loads) end() {
	if l.latest != nil {
		l.latest.cancel()
		l.latest = nil
	}
}

// run returns the latest load's run, or 0.
func (l *loads) run() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.latest == nil {
		return 0
	}
	return l.latest.run
}

// take ends a load's run, and reports whether that was still the latest.
func (l *loads) take(run uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.latest == nil || l.latest.run != run {
		return false
	}
	l.end()
	return true
}

// loadedClaim returns the claim that admits the loaded rows, and their replica's ID, which is 0 if there is none.
func (k *supervisor) loadedClaim() (cluster.Claim, uint64) {
	run := k.loads.run()
	if run == 0 {
		return cluster.Claim{}, 0
	}
	view := k.e.peers.View()
	claim, id := view.Admitting(k.shard, run)
	if claim.Head.Group < k.group.hear(view.Group(k.shard)) {
		return cluster.Claim{}, 0
	}
	return claim, id
}

// install makes the loaded rows the node's replica, and opens it. The caller closes the disk even after
// an error. If the node crashes before the log is written, the replica counts as an empty one.
func (k *supervisor) install(claim cluster.Claim, id uint64) (*disk, error) {
	if err := k.moveLoaded(claim, id); err != nil {
		return nil, fmt.Errorf("putting the loaded rows in place: %w", err)
	}
	k.e.peers.Learn(k.shard, claim.Head.Members)
	d, err := k.openDisk(id)
	if err != nil {
		return d, err
	}
	if d.rows.AppliedAt() != claim.Loaded {
		return d, fmt.Errorf("%w: they were loaded up to %v, and are at %v", rows.ErrUnreadable, claim.Loaded, d.rows.AppliedAt())
	}
	return d, d.log.Restore(claim.Loaded, claim.Head.End, claim.Head.Members)
}

func (k *supervisor) moveLoaded(claim cluster.Claim, id uint64) error {
	k.loads.files.Lock()
	defer k.loads.files.Unlock()
	if !k.loads.take(claim.Runs[id]) {
		return errRestart
	}
	if err := k.displaceFiles(claim.Head.Members); err != nil {
		return err
	}
	k.id = id
	if err := os.Rename(k.dir(loadingDir), k.replicaDir(id)); err != nil {
		return err
	}
	return dirs.Sync(k.dir(""))
}

// deleteLoaded deletes the rows of a load that no claim will list. The shard has a leader.
func (k *supervisor) deleteLoaded(ctx context.Context) error {
	if !k.loads.files.TryLock() {
		return errors.New("a load is under way")
	}
	defer k.loads.files.Unlock()
	if k.loads.run() != 0 {
		return errors.New("a load waits for its claim")
	}
	return dirs.RemoveAll(ctx, k.dir(loadingDir))
}

// abandonLoad ends the latest load, and deletes its rows.
func (k *supervisor) abandonLoad(ctx context.Context) error {
	k.loads.take(k.loads.run())
	return k.deleteLoaded(ctx)
}
