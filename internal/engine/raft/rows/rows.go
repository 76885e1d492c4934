// Package rows is a replica's state machine. Its rows are in memory, and a checkpoint on disk has
// them as of some committed log index. Raft's log has the rest. The checkpoint may also be ahead of
// the replica's log, because a rebuild installs it before Raft hears of it.
//
// If ended rows come to take much memory, they move to the cold rows, which are in Pebble (cold.go).
package rows

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
)

// ErrUnreadable wraps the failure of rows that cannot be read back from the disk.
var ErrUnreadable = errors.New("the rows are unreadable")

// The engine's own records sort before firstKey, and the catalog's from there to endKey.
var (
	stateKey              = []byte("\x00state")
	coldStartKey          = []byte("\x00cold") // the count of cold starts, and the value of the last
	bootstrapConfigPrefix = "\x00charter"
	firstKey              = []byte(" ")
	endKey                = []byte("\xff")
)

// Options configure Rows.
type Options struct {
	Dir     string
	Ended   engine.Ended
	Cache   *pebble.Cache // for the cold rows of all of a node's replicas
	Room    Room          // or nil
	Parked  *Parked       // or nil
	Breaker *breaker.Breaker
	Log     *slog.Logger
}

// Room is asked before the rows take more of their node. An error ends the work that has asked.
type Room interface {
	// Disk is called before a copy of the rows is written, and again with no bytes for each part of it.
	Disk(bytes uint64) error
	// Memory is called before a checkpoint is loaded, when the replica has no other rows in memory.
	// It is called again, with the new total, if the rows turn out to need more.
	Memory(bytes uint64) error
}

type unlimited struct{}

func (unlimited) Disk(uint64) error   { return nil }
func (unlimited) Memory(uint64) error { return nil }

// Rows are one replica's rows. They implement engine.QuickReader.
type Rows struct {
	opts    Options
	current atomic.Pointer[database]
	applied atomic.Pointer[engine.Position]
	closed  atomic.Bool

	mu      sync.Mutex // held to write, to swap the database and to close it
	guard   engine.Guard
	scratch []byte

	// The locks are taken in the order rebuilding, saving, mu.
	rebuilding sync.Mutex
	saving     sync.Mutex // held to change the files of the current database
	digests    digests
	reads      readTimer
}

func newRows(opts Options) *Rows {
	if opts.Room == nil {
		opts.Room = unlimited{}
	}
	r := &Rows{opts: opts}
	r.applied.Store(new(engine.Position))
	return r
}

// Open loads or creates the rows.
func Open(opts Options) (*Rows, error) {
	r := newRows(opts)
	for _, step := range []func() error{r.finishInstall, r.migrate, r.open} {
		if err := step(); err != nil {
			opts.Parked.Free()
			return nil, err
		}
	}
	return r, nil
}

func (r *Rows) path(names ...string) string {
	return filepath.Join(r.opts.Dir, filepath.Join(names...))
}

func (r *Rows) open() error {
	db, err := r.load()
	if err != nil {
		return err
	}
	state, _, err := db.hot.Get(stateKey)
	if err != nil {
		return errors.Join(err, db.close())
	}
	applied, guard := parseState(state)
	r.guard = guard
	r.applied.Store(&applied)
	r.current.Store(db)
	return nil
}

// unreadable trips the breaker if err is not nil, so that the replica does not go on without some
// of its rows.
func (r *Rows) unreadable(err error) error {
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrUnreadable, err)
		r.opts.Breaker.Trip(err)
	}
	return err
}

// stopped returns an error if long work should end.
func (r *Rows) stopped() error {
	if r.closed.Load() {
		return breaker.ErrClosed
	}
	return r.opts.Breaker.Err()
}

// Applied returns the log index that the rows are at.
func (r *Rows) Applied() uint64 { return r.applied.Load().Index }

// AppliedAt is Applied with the entry's term. The term is 0 if the rows are of a format that had none.
func (r *Rows) AppliedAt() engine.Position { return *r.applied.Load() }

// Durable returns the log index that the checkpoint is at.
func (r *Rows) Durable() uint64 { return r.current.Load().saved.Load().Index }

// Memory returns how many bytes the rows use, and how many more they keep for new rows.
func (r *Rows) Memory() (used, spare uint64) {
	hot := r.current.Load().hot
	return uint64(hot.Bytes()), uint64(hot.Spare())
}

// ReturnSpareMemory gives some of that spare memory back to the system.
func (r *Rows) ReturnSpareMemory() { r.current.Load().hot.Trim(8 << 20) }

// Pause holds up all writes until resume is called. Tests use it to imitate a replica that hangs.
func (r *Rows) Pause() (resume func()) {
	r.mu.Lock()
	return r.mu.Unlock
}

// Close frees the rows. What has been applied since the last checkpoint is not saved.
func (r *Rows) Close() error {
	r.closed.Store(true)
	r.current.Load().hot.Close() // first, because a halted goroutine may hold one of the locks for ever
	unlock := r.lockAll()
	defer unlock()
	return r.current.Load().close()
}

func (r *Rows) lockAll() (unlock func()) {
	r.rebuilding.Lock()
	r.saving.Lock()
	r.mu.Lock()
	return func() {
		r.mu.Unlock()
		r.saving.Unlock()
		r.rebuilding.Unlock()
	}
}
