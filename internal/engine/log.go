package engine

import (
	"errors"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// A Position names an entry of a shard's log by its term and index. Indexes count from 1 with no
// gaps, and terms never fall along a log. The zero value is before the first entry.
type Position = cluster.Position

// Members lists a shard's replicas. It is empty if the engine keeps no replicas of its own.
type Members = cluster.Members

// Group returns the number of the group that a term belongs to. A group is the terms between two cold starts.
func Group(term uint64) uint64 { return cluster.Group(term) }

// FirstTerm returns the lowest term of a group.
func FirstTerm(group uint64) uint64 { return cluster.FirstTerm(group) }

// RecoverySkip is how many groups every recovery leaves out (G18).
const RecoverySkip = cluster.UnseenGroups

// RecoveredBetween reports whether a recovery may lie between two groups.
func RecoveredBetween(earlier, later uint64) bool { return later >= earlier+RecoverySkip }

var (
	// ErrHole means that the log has dropped some of the entries after a position. Only a View covers them.
	ErrHole = errors.New("the log no longer reaches back to that position")
	// ErrNotInLog means that the committed entries do not include a position: they end before its
	// index, or have another term there. The position is from a later leader, or from another history.
	ErrNotInLog = errors.New("the log does not have that position")
)

// An Entry is one committed entry of a log. Only Replay knows what its data means. The data may
// be empty, and must not be changed.
type Entry struct {
	At   Position
	Data []byte
}

// A Log is a Shard's own record of its commits, from which a copy elsewhere is kept up to date.
// Use it after a successful Begin. It is safe for concurrent use.
type Log interface {
	// Term returns the term of the last successful Begin on this Shard. No other node of the same
	// history leads in that term, and later leaders have higher ones. One term may have several epochs.
	Term() uint64

	// Committed returns the last entry that is known to be committed. It is at or after every Begin
	// and commit that has succeeded on this Shard, and may be of a later term once the node has
	// stopped leading. It does not block.
	Committed() Position

	// Entries returns the committed entries that follow a position, in order, and the members as of
	// the last of them. It stops once it has maxBytes of data, and may stop sooner, but returns no
	// entries only if none follow. It may read the disk. It fails with ErrHole or ErrNotInLog.
	Entries(after Position, maxBytes int) ([]Entry, Members, error)

	// View returns the rows as they are now, which includes every commit that has succeeded on this
	// Shard. The caller closes it.
	View() (View, error)

	// MarkShipped says that the copy has all entries up to a position, so the replicas may drop
	// them. Until then they drop entries only for lack of room. It does not block, and a position
	// before an earlier call's has no effect.
	MarkShipped(Position)
}

// A Point is the state of a shard after one entry, apart from its rows.
type Point struct {
	At      Position
	Guard   Guard // what the next commit must match; Replay continues from it
	Members Members
}

// A View is all of a shard's rows after one entry. Later commits do not change it.
type View interface {
	Point() Point
	// Each visits all rows in the order of their keys, until visit fails. Both slices are valid only
	// during the visit, which may take its time.
	Each(visit func(key, value []byte) error) error
	Close() error
}
