package rows

import (
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// tune fits Pebble to a catalog, where most writes land at the ends of a few tables and a few are
// scattered everywhere. journal/compaction.md has the numbers.
func tune(opts *pebble.Options) {
	// The scattered writes make every flush overlap all of the next level. So that level is kept
	// small, and four flushes are compacted into it at a time.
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
	// The full mark reads every row and the queues are full of Pebble's tombstones, all the time.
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

// unevenly reduces a size by a random amount of up to two fifths. A node's replicas fill their
// buffers at the same rate, and would otherwise all spill at once.
func unevenly(size int) int { return size - rand.N(size*2/5+1) }
