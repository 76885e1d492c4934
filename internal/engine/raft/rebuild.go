package raft

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/codec"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
	"github.com/tidemark/tidemark/internal/engine/raft/wire"
)

// A follower that the leader's log no longer reaches is rebuilt. The leader sends all its
// rows on a connection of their own, and then Raft's snapshot, which stands for them.

const (
	// A node takes this many rebuilds at a time. Each needs room for a second copy of its shard.
	maxRebuilds = 2
	// A leader tries again this long after a rebuild has failed or been refused.
	rebuildRetry = 500 * time.Millisecond
	// The receiver is silent while it syncs the rows.
	rebuildTimeout = 20 * time.Second
	// A sender that knows of no leader keeps sending for this long, because it may be elected
	// again.
	reelectionGrace = 5 * time.Second
)

var (
	errNoRoomToRebuild = errors.New("its disk has no room for the rebuild that it needs")
	errOtherRebuilds   = errors.New("the node is busy with other rebuilds")
)

// beginRebuild starts to send the rows to a follower. It is called under the replica's lock. Raft
// forgets a rebuild when this replica is elected again, and asks for a second. No second one is
// started, and Raft is told the outcome of the first.
func (r *replica) beginRebuild(url string, m *pb.Message) {
	to := m.GetTo()
	if r.rebuilding[to] {
		return
	}
	r.rebuilding[to] = true
	go func() {
		outcome := raft.SnapshotFinish
		err := r.breaker.Do(func() error { return r.sendRebuild(r.ctx, url, m) })
		if err != nil {
			if !errors.Is(err, wire.ErrRefused) { // the receiver says why, if it matters
				r.k.log.Warn("could not send a rebuild", "node", url, "error", err)
			}
			outcome = raft.SnapshotFailure
			clock.Sleep(r.ctx, rebuildRetry)
		}
		r.drive(func() {
			delete(r.rebuilding, to)
			r.node.ReportSnapshot(to, outcome)
		})
	}()
}

func (r *replica) sendRebuild(ctx context.Context, url string, m *pb.Message) error {
	memory, _ := r.rows.Memory()
	offer := fmt.Sprintf("%s%s%d?replica=%d&term=%d&bytes=%d&memory=%d",
		url, rebuildPath, r.k.shard, m.GetTo(), m.GetTerm(), r.rows.Size(), memory)
	out, err := r.k.e.network.dialer.Dial(ctx, offer, rebuildTimeout)
	if err != nil {
		return err
	}
	defer out.Close()
	r.k.log.Info("rebuilding a replica", "node", url)
	err = r.export(ctx, m.GetSnapshot().GetMetadata().GetIndex(), func(page []byte) error { return out.Send(wire.Rows, page) })
	if err != nil {
		return fmt.Errorf("sending rows: %w", err)
	}
	// Send the snapshot in the current term, because the follower ignores older ones. That is safe,
	// since what was committed stays committed in every term.
	if leader, term := r.follows(); leader == r.id {
		m.Term = &term
	}
	if r.urlOf(m.GetTo()) == "" {
		return errors.New("the replica has been removed")
	}
	if err := out.Send(wire.Messages, codec.AppendMessage(nil, m)); err != nil {
		return err
	}
	return out.AwaitConfirmation()
}

// export sends the rows once they have reached an index, no faster than the node's limit. It stops
// if another replica becomes the leader, because that one will send its own rows, and the receiver
// takes only one rebuild at a time.
func (r *replica) export(ctx context.Context, index uint64, send func(page []byte) error) error {
	r.retention.sending.Add(1)
	defer func() {
		now := time.Now()
		r.retention.lastSent.Store(&now)
		r.retention.sending.Add(-1)
	}()
	for r.rows.Applied() < index {
		if !clock.Sleep(ctx, beatEvery) {
			return ctx.Err()
		}
	}
	began := time.Now()
	led := began
	limit := r.k.e.rebuilds
	return r.rows.Export(func(page []byte) error {
		r.k.e.throttle.giveWay(began)
		for owed := len(page); ; owed -= limit.Burst() {
			if id, _ := r.follows(); r.leadsIn() != 0 {
				led = time.Now()
			} else if id != 0 || time.Since(led) > reelectionGrace {
				return errNotLeading
			}
			if err := limit.WaitN(ctx, min(owed, limit.Burst())); err != nil {
				return err
			}
			if owed <= limit.Burst() {
				return send(page)
			}
			// Send an empty page to keep the connection alive, because the wait for one page can
			// exceed the receiver's timeout.
			if err := send(nil); err != nil {
				return err
			}
		}
	})
}

// serveRebuild takes a rebuild if the node has time and room for it.
func (r *replica) serveRebuild(w http.ResponseWriter, req *http.Request) {
	to, _ := strconv.ParseUint(req.FormValue("replica"), 10, 64) // an error gives 0, which is not a valid ID
	var size rebuildSize
	size.disk, _ = strconv.ParseUint(req.FormValue("bytes"), 10, 64)
	size.memory, _ = strconv.ParseUint(req.FormValue("memory"), 10, 64)
	term, _ := strconv.ParseUint(req.FormValue("term"), 10, 64)
	if _, own := r.follows(); to != r.id || term < own {
		http.Error(w, "that replica is not here, or has a later leader", http.StatusServiceUnavailable)
		return
	}
	if cluster.Group(term) != r.group || !r.mayFollow() {
		http.Error(w, "that replica does not follow this group", http.StatusServiceUnavailable)
		return
	}
	r.rebuildFrom.Store(r.log.Status().Log.Index + 1)
	done, err := r.k.e.intake.admit(r, size)
	if errors.Is(err, errNoRoomToRebuild) || errors.Is(err, errNoMemoryToRebuild) {
		r.hang.noRoom.Store(&refusedRebuild{time.Now(), err})
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer done()
	in, err := wire.Accept(w, req)
	if err != nil {
		return
	}
	defer in.Close()
	defer context.AfterFunc(r.ctx, in.Close)()
	err = r.breaker.Do(func() error { return r.install(in) })
	if err != nil {
		r.k.log.Warn("rebuild failed", "error", err)
	}
}

// install puts the rows in place, and only then lets Raft see the snapshot.
func (r *replica) install(in *wire.Receiver) error {
	r.installing.Add(1)
	defer r.installing.Add(-1)
	defer r.k.loading.Store(0)
	began := time.Now()
	var last *codec.Reader
	err := r.rows.Install(func() ([]byte, error) {
		if r.k.e.room.Load() != ample {
			return nil, ErrFull
		}
		r.k.e.throttle.giveWay(began)
		kind, payload, err := in.Next()
		if err == nil && kind != wire.Rows {
			last = codec.NewReader(payload)
			return nil, io.EOF
		}
		return payload, err
	})
	if err != nil {
		return err
	}
	m := last.Message()
	if err := last.Err(); err != nil {
		return err
	}
	if index := m.GetSnapshot().GetMetadata().GetIndex(); r.rows.Applied() < index {
		return fmt.Errorf("the rows are at entry %d, and their snapshot at %d", r.rows.Applied(), index)
	}
	r.receive(m)
	return in.Confirm()
}

// An intake limits the rebuilds that a node accepts. If it accepted all at once, they could fill
// its disk and make each other fail again and again.
type intake struct {
	mu    sync.Mutex
	sizes map[*replica]rebuildSize // of the rebuilds in progress
}

// A rebuildSize is in bytes.
type rebuildSize struct{ disk, memory uint64 }

// roomForCheckpoint returns how much of the usable disk a rebuild must leave. Without room for a checkpoint, a log
// grows until the disk is full for all the node's replicas. A checkpoint that already has no room does not count.
func (r *replica) roomForCheckpoint(size rebuildSize, usable uint64) uint64 {
	largest := rows.CheckpointSizeFor(size.memory)
	for _, k := range *r.k.e.supervisors.Load() {
		used, _ := k.rowsMemory()
		if checkpoint := rows.CheckpointSizeFor(used); checkpoint <= usable {
			largest = max(largest, checkpoint)
		}
	}
	replaced := r.rows.Size()
	return largest - min(largest, replaced)
}

func (t *intake) admit(r *replica, size rebuildSize) (done func(), err error) {
	spare, usable := r.k.e.spareBytes()
	afterwards := r.roomForCheckpoint(size, usable)
	t.mu.Lock()
	defer t.mu.Unlock()
	needed := size
	for _, other := range t.sizes {
		needed.disk += other.disk
		needed.memory += other.memory
	}
	if needed.disk > spare || needed.disk+afterwards > usable {
		err = errNoRoomToRebuild
	} else if !r.fitsInMemory(needed.memory) {
		err = errNoMemoryToRebuild
	}
	_, underWay := t.sizes[r]
	switch {
	case err != nil && len(t.sizes) == 0:
		return nil, err
	case err != nil || len(t.sizes) >= maxRebuilds || underWay:
		return nil, errOtherRebuilds
	}
	if t.sizes == nil {
		t.sizes = map[*replica]rebuildSize{}
	}
	t.sizes[r] = size
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.sizes, r)
	}, nil
}
