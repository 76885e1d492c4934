// Package rows is a replica's state machine: one Pebble database.
//
// Commits go to a write-back buffer, and Pebble keeps no log of its own. The rows
// on disk are those of some committed log index, which they record, and Raft
// replays the rest. They may also be ahead of the replica's log, because a
// rebuild installs them before Raft hears of it.
package rows

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
	"github.com/tidemark/tidemark/internal/engine/raft/writeback"
)

// ErrUnreadable wraps the failure of rows that Pebble cannot read back.
var ErrUnreadable = errors.New("the rows are unreadable")

// The engine's own records sort before firstKey, and the catalog's from it on.
var (
	stateKey              = []byte("\x00state")
	coldStartKey          = []byte("\x00cold") // the count of cold starts, and the value of the last
	bootstrapConfigPrefix = "\x00charter"
	firstKey              = []byte(" ")
)

// Options configure Rows.
type Options struct {
	Dir     string
	Cache   *pebble.Cache // shared by a node's replicas
	Buffer  int           // how many bytes of writes are spilled at a time
	Breaker *breaker.Breaker
	Log     *slog.Logger
}

// Rows are one replica's rows.
type Rows struct {
	opts    Options
	current atomic.Pointer[database]
	applied atomic.Pointer[engine.Position]

	mu    sync.Mutex // held to write, to swap the database and to close it
	guard engine.Guard

	rebuilding sync.Mutex
	digests    digests
	reads      readTimer
}

// A database counts its users, because Pebble must not be closed under them.
// A read-write lock would deadlock a Get inside a Scan against a close.
type database struct {
	*writeback.DB
	users   atomic.Int64
	closing atomic.Bool
}

// Open opens or creates the rows.
func Open(opts Options) (*Rows, error) {
	r := &Rows{opts: opts}
	r.applied.Store(new(engine.Position))
	if err := r.finishInstall(); err != nil {
		return nil, err
	}
	return r, r.open()
}

func (r *Rows) path(name string) string { return filepath.Join(r.opts.Dir, name) }

func (r *Rows) open() error {
	pacer := new(writeback.Pacer)
	disk, err := pebble.Open(r.path(currentDir), r.options(pacer))
	if err != nil {
		return err
	}
	db, err := writeback.New(disk, unevenly(r.opts.Buffer), pacer, r.opts.Breaker)
	if err != nil {
		return errors.Join(err, disk.Close())
	}
	state, _, err := db.Get(stateKey)
	if err != nil {
		return errors.Join(err, db.Close())
	}
	applied, guard := parseState(state)
	r.guard = guard
	r.applied.Store(&applied)
	r.current.Store(&database{DB: db})
	return nil
}

func (r *Rows) options(pacer *writeback.Pacer) *pebble.Options {
	opts := &pebble.Options{
		Cache:                       r.opts.Cache,
		FS:                          fencedFS{vfs.Default, r.opts.Breaker, pacer, &r.reads},
		Logger:                      pebbleLog{r.opts},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		DisableWAL:                  true,
		MemTableSize:                1 << 20, // a spill is larger, and bypasses it
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		MaxOpenFiles:                4096,
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = r.unreadable(info.Details) },
			BackgroundError: r.backgroundError,
		},
	}
	tune(opts)
	opts.EnsureDefaults()
	return opts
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

// backgroundError trips the breaker too, because Pebble would otherwise retry without pause.
func (r *Rows) backgroundError(err error) {
	switch {
	case errors.Is(err, pebble.ErrCancelledCompaction):
	case pebble.IsCorruptionError(err):
		_ = r.unreadable(err)
	default:
		r.opts.Breaker.Trip(err)
	}
}

// use returns the database, which the caller must release.
func (r *Rows) use() (*database, error) {
	db := r.current.Load()
	db.users.Add(1)
	if db.closing.Load() {
		db.release()
		return nil, breaker.ErrClosed
	}
	return db, nil
}

func (db *database) release() { db.users.Add(-1) }

func (db *database) close() error {
	alreadyClosing := db.closing.Swap(true)
	if alreadyClosing {
		return nil
	}
	for db.users.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	return db.Close()
}

// Applied returns the log index that the rows are at.
func (r *Rows) Applied() uint64 { return r.applied.Load().Index }

// AppliedAt is Applied with the entry's term. The term is 0 if the rows are of a format that had none.
func (r *Rows) AppliedAt() engine.Position { return *r.applied.Load() }

// Flush makes all that has been applied durable. It does not hold up writes.
func (r *Rows) Flush() error {
	r.mu.Lock() // waits out a swap
	db, err := r.use()
	r.mu.Unlock()
	if err != nil {
		return err
	}
	defer db.release()
	return db.Flush()
}

// Pause holds up all writes until resume is called. Tests use it to imitate a disk that hangs.
func (r *Rows) Pause() (resume func()) {
	r.mu.Lock()
	return r.mu.Unlock
}

// Close waits for the readers to notice, and closes the database.
func (r *Rows) Close() error {
	r.rebuilding.Lock()
	defer r.rebuilding.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.current.Load().close()
}

// Get implements engine.Reader.
func (r *Rows) Get(key []byte) ([]byte, bool, error) {
	if len(key) == 0 {
		return nil, false, nil
	}
	db, err := r.use()
	if err != nil {
		return nil, false, err
	}
	defer db.release()
	value, found, err := db.Get(key)
	return value, found, r.unreadable(err)
}

// Scan implements engine.Reader.
func (r *Rows) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(from, firstKey) < 0 {
		from = firstKey
	}
	if bytes.Compare(from, to) >= 0 {
		return nil
	}
	db, err := r.use()
	if err != nil {
		return err
	}
	defer db.release()
	return r.scan(db, db, from, to, visit)
}

type scanner interface {
	Scan(from, to []byte, visit func(key, value []byte) bool) error
}

// scan walks db or a snapshot of it, and gives up when db wants to close.
func (r *Rows) scan(db *database, view scanner, from, to []byte, visit func(key, value []byte) bool) error {
	var closing bool
	err := view.Scan(from, to, func(key, value []byte) bool {
		closing = db.closing.Load()
		return !closing && visit(key, value)
	})
	if err == nil && closing {
		return breaker.ErrClosed
	}
	return r.unreadable(err)
}

type pebbleLog struct{ opts Options }

func (pebbleLog) Infof(string, ...any) {}

func (l pebbleLog) Errorf(format string, args ...any) {
	l.opts.Log.Warn("pebble: " + fmt.Sprintf(format, args...))
}

func (l pebbleLog) Fatalf(format string, args ...any) {
	causes := []error{fmt.Errorf("pebble: "+format, args...)}
	for _, arg := range args {
		if err, ok := arg.(error); ok {
			causes = append(causes, err)
		}
	}
	l.opts.Breaker.Halt(errors.Join(causes...))
}
