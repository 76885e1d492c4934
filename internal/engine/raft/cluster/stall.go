package cluster

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// A stuckError is a reason to wait that only a node's return, another disk or an operator ends.
type stuckError struct{ error }

func stuck(format string, args ...any) error { return stuckError{fmt.Errorf(format, args...)} }

// IsStuck reports whether a reason to wait will last until somebody acts.
func IsStuck(why error) bool {
	_, found := errors.AsType[stuckError](why)
	return found
}

var (
	// ErrLogsLost keeps a shard from giving up commits unless an operator orders it.
	ErrLogsLost = stuck("most replicas have lost their logs, so the shard may lack writes; bring back their disks, " +
		"or mount their volumes. If those are lost for good, run `tidemark recover`")
	// ErrObjected keeps a copy of a cluster from deposing its original.
	ErrObjected = stuck("another history of the shard owns the bucket: a leader that this node cannot reach is writing its log there; " +
		"mend the network, or turn this cluster off if it is a copy")
	// ErrMayHaveMoved keeps disks of format 8 or 9 from starting a second history (C3).
	ErrMayHaveMoved = stuck("an earlier version has stopped uncleanly and left no member list, so these disks may be old, and the shard " +
		"may have moved; start that version on the latest disks and stop it cleanly, or give those disks to `tidemark salvage --disk`")
	// ErrGroupUsed keeps a shard whose head is gone from using a group's number again.
	ErrGroupUsed = stuck("the shard's head in the bucket is gone or damaged, and the shard has started again since these disks were " +
		"written, or has tried to; put the head back, or see `tidemark salvage --help`")
	// ErrServedBefore keeps empty disks from founding a shard again.
	ErrServedBefore = stuck("no replica has a usable log, but the shard has served before, and the bucket has no log of it; " +
		"bring back one of its disks, or see `tidemark salvage --help`")
	// ErrRecordAhead keeps old disks from starting a shard that has no head.
	ErrRecordAhead = stuck("the shard's ownership record names a commit that no voter's disk has, so those disks are old, " +
		"and the shard may have moved; start all nodes with their latest disks. " +
		"If those are lost for good, run `tidemark salvage --disk`")
)

func errAbsent(absent []string) error {
	return fmt.Errorf("waiting for %s, which may hold the latest writes; bring it back. If its disk is lost, start a node "+
		"with an empty dir at the same url, or else run `tidemark recover`", strings.Join(absent, " and "))
}

// orAbsent returns a reason to wait, unless the return of some voters may end it.
func orAbsent(why error, absent []string) error {
	if len(absent) > 0 {
		return errAbsent(absent)
	}
	return why
}

func errCommitLost(committed uint64, best Position) error {
	return stuck("entry %d was committed, but the best usable log ends at %d; bring back "+
		"a disk that has it, or run `tidemark recover`", committed, best.Index)
}

// A Stall is a shard that has no leader, and will not get one by itself.
type Stall struct {
	Shard ids.Shard
	// Absent has the voters that have not said what they hold.
	Absent []string
}

// Stalled reports whether a shard waits for a node or for an operator.
func (v View) Stalled(shard ids.Shard) (Stall, bool) {
	if leader, _ := v.Leader(shard); leader != "" || !v.Cold(shard) {
		return Stall{}, false
	}
	stall := Stall{shard, v.absent(shard, time.Time{})}
	stalled := len(stall.Absent) > 0
	for _, node := range v.Nodes {
		r := node.Hosted[shard]
		if node.Live && r.Claiming {
			return Stall{}, false
		}
		stalled = stalled || node.Live && r.Stuck
	}
	return stall, stalled
}
