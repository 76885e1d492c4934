package rows

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func (r *Rows) pebbleOptions() *pebble.Options {
	opts := &pebble.Options{
		Cache:                       r.opts.Cache,
		FS:                          fencedFS{vfs.Default, r.opts.Breaker, &r.reads},
		Logger:                      pebbleLog{r.opts},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		DisableWAL:                  true,
		MemTableSize:                64 << 10, // moves bypass it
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

// tune fits Pebble to a catalog, where most writes land at the ends of a few tables and a few are
// scattered everywhere. journal/compaction.md has the numbers.
func tune(opts *pebble.Options) {
	// The scattered writes make every move overlap all of the next level. So that level is kept
	// small, and four moves are compacted into it at a time.
	opts.L0CompactionThreshold = 8
	opts.LBaseMaxBytes = 32 << 20
	opts.TargetFileSizes[0] = 4 << 20
	// A file holds one table, so churn in one does not rewrite its neighbours.
	opts.Experimental.SpanPolicyFunc = func(key []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
		if len(key) > 0 && key[0] < 0xff {
			end = []byte{key[0] + 1}
		}
		return pebble.SpanPolicy{}, end, nil
	}
	// The full mark reads every layer, and the oldest rows are under Pebble's tombstones, all the time.
	// Neither is a reason to compact.
	opts.Experimental.ReadSamplingMultiplier = -1
	opts.Experimental.TombstoneDenseCompactionThreshold = -1

	opts.CompactionConcurrencyRange = func() (int, int) { return 1, 2 }
	opts.TargetByteDeletionRate = 16 << 20

	// Rows are mostly checksums, which do not compress.
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // the other levels inherit it
	opts.Levels[0].IndexBlockSize = 32 << 10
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
