// Package shipper keeps a copy of a shard's log in the bucket. It makes the heads, uploads the segments and
// bases that they name, and deletes what has become needless. docs/internals/log.md has its rules.
//
// Package ownership decides whether and when a head is written, and writes it, because the head
// is also the shard's ownership record.
//
// The package starts no goroutine and never sleeps, so the simulation can run it. It holds no lock
// while it reads the engine's log or calls the store.
package shipper

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// Store has the segments and bases of one shard.
type Store interface {
	// Create stores an object. It also succeeds if the object exists, since no name is given to two.
	// An object that is needed, because no head can do without it, may use up a full bucket's ballast.
	Create(ctx context.Context, name string, data []byte, needed bool) error
	// Confirm fails if other nodes do not find these objects in their own buckets.
	Confirm(ctx context.Context, names []string) error
	// List returns the next objects after a name, in order, with their names as their keys.
	List(ctx context.Context, after string) (objects []s3.Object, more bool, err error)
	// Delete deletes at most a page of objects.
	Delete(ctx context.Context, names []string) error
	// Full reports whether the bucket has been full for a while. It does not block.
	Full() bool
}

// Sizes are in bytes, before compression.
type Sizes struct {
	Segment    int // a head's entries become a segment once they have this size, in the background (B3)
	MaxTail    int // a head has no more than this; beyond it, the head waits for a segment
	MaxSegment int // a segment ends once it has this size
	Part       int // of a base
	LeastLog   int // a log smaller than this does not count as having outgrown its base
}

// DefaultSizes are those of the product. The simulation uses smaller ones.
var DefaultSizes = Sizes{Segment: 64 << 10, MaxTail: 512 << 10, MaxSegment: 2 << 20, Part: 4 << 20, LeastLog: 16 << 20}

// Options are what a Shipper works with.
type Options struct {
	Archive bucketlog.Archive
	Store   Store
	Engine  engine.Log
	Log     *slog.Logger
	Sizes   Sizes
	// Epoch is a random value that no other epoch of any history has.
	Epoch string
	// Now returns a time that has certainly been reached.
	Now func() time.Time
	// BaseEvery is the age at which a base is followed by another, and Keep is how far back the log reaches (B4).
	BaseEvery, Keep time.Duration
	// MayDelete reports whether old objects may go. While deletion is paused, an operator may need them.
	MayDelete func() bool
}

// A Shipper ships one shard's log, for one epoch.
type Shipper struct {
	Options
	began                          time.Time
	term                           uint64
	segments, bases, trims, sweeps task.Notifier
	trimmedTo                      string  // how far the present pass has listed; only trim uses this field
	backlog                        backlog // only UnshippedReaches uses this field

	mu        sync.Mutex
	draft     *draft          // nil until a head has been read
	confirmed *bucketlog.Head // the latest that the bucket has accepted from this epoch
	named     int             // how many drafts and objects have got a name
	uploading int             // how many segments are on their way
	puts      Puts
	// headsBegun counts the calls of Next, and lastAccepted is the latest of those whose head the bucket has accepted.
	headsBegun, lastAccepted int64

	baseJob     *baseJob // the base that is being written, between two steps
	baseBusy    bool     // a step has taken baseJob
	baseWanted  uint64   // somebody has asked for a base at this index or later
	baseFailure error    // why the last step of a base failed
	finding     *finding // the latest damage that was found, which may have been mended
	closed      bool
}

// Puts counts an epoch's requests to store each kind of object.
type Puts struct {
	Heads, Increments, Segments, Bases int64
	Bytes                              int64
}

// New returns a shipper for the epoch that has just begun.
func New(opts Options) *Shipper {
	return &Shipper{
		Options: opts, began: opts.Now(), term: opts.Engine.Term(),
		segments: task.NewNotifier(), bases: task.NewNotifier(), trims: task.NewNotifier(), sweeps: task.NewNotifier(),
	}
}

// idle is how long a task waits when it has nothing to do. It is woken as soon as it has.
const idle = time.Minute

// Tasks returns the shipper's work in the background. It calls wantHead when a new base is ready to be named,
// and when increments wait to be deleted.
func (s *Shipper) Tasks(wantHead func()) []task.Task {
	keepBases := func(ctx context.Context) (time.Duration, error) { return s.keepBases(ctx, wantHead) }
	tasks := []task.Task{
		{Name: "write a segment of the log", Step: s.keepTailShort, Notifier: s.segments},
		{Name: "write a base of the log", Step: keepBases, Notifier: s.bases},
		{Name: "trim the log", Step: s.trim, Notifier: s.trims},
	}
	if s.Archive.Increments != nil {
		tasks = append(tasks, task.Task{Name: "delete the log's increments", Step: (&sweeper{Shipper: s, wantHead: wantHead}).step, Notifier: s.sweeps})
	}
	return tasks
}

// Close gives up the base that is being written, and with it the engine's view.
func (s *Shipper) Close() {
	s.mu.Lock()
	job := s.baseJob
	s.baseJob, s.closed = nil, true
	s.mu.Unlock()
	job.close()
}

// Status says how far a shard has shipped.
type Status struct {
	Age time.Duration // of the epoch
	// Shipped is zero until this epoch has written a head.
	Shipped, Committed engine.Position
	// Base is the newest from which the rows can be made again. It has no name if there is none.
	Base bucketlog.Base
	// AwaitsBase says that the head stands still until a base has been written.
	AwaitsBase  bool
	BaseFailure error
	Puts        Puts
	// Damage is what would stop a recovery. It is nil again once a head names a base that mends it.
	Damage *bucketlog.DamageError
}

// Status does not block.
func (s *Shipper) Status() Status {
	status := Status{Age: s.Now().Sub(s.began), Committed: s.Engine.Committed()}
	s.mu.Lock()
	defer s.mu.Unlock()
	status.BaseFailure, status.Puts = s.baseFailure, s.puts
	status.AwaitsBase = s.draft != nil && s.draft.awaitsBase
	if s.confirmed != nil {
		status.Shipped = s.confirmed.End
		status.Base, _ = s.confirmed.Base()
		if s.finding.affects(*s.confirmed) {
			status.Damage = s.finding.damage
		}
	}
	return status
}

// Confirmed returns the latest head that the bucket has accepted from this epoch, or nil. It must not be changed.
func (s *Shipper) Confirmed() *bucketlog.Head {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.confirmed
}

// newName returns a word that no other draft or object has. The caller has locked mu.
func (s *Shipper) newName() string {
	s.named++
	return fmt.Sprint(s.Epoch, "-", s.named)
}

// upload stores an object, and counts that in a field of s.puts.
func (s *Shipper) upload(ctx context.Context, object bucketlog.Object, needed bool, count *int64) error {
	s.mu.Lock()
	*count++
	s.puts.Bytes += int64(len(object.Data))
	s.mu.Unlock()
	return s.Store.Create(ctx, object.Name, object.Data, needed)
}
