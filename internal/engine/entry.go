package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// An entry's data is empty, or one of these bytes and its arguments. They are stored in logs, and
// must not change. The built-in engine uses the other numbers below 6 for entries that it keeps to itself.
const (
	NextEpochEntry = 2 // begins the next epoch; any arguments are the engine's own
	CommitEntry    = 3 // a guard and a batch
	epochEntry     = 6 // begins the epoch that it names
)

// GuardSize is the length of an encoded guard.
const GuardSize = 16

// ErrBadEntry means that an entry's data is damaged, or is from a later version.
var ErrBadEntry = errors.New("the log's entry cannot be read")

// Append appends the guard in encoded form.
func (g Guard) Append(data []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, g.Epoch), g.Seq)
}

// ParseGuard reads a guard from the first GuardSize bytes of data.
func ParseGuard(data []byte) Guard {
	return Guard{Epoch: binary.BigEndian.Uint64(data), Seq: binary.BigEndian.Uint64(data[8:])}
}

// AppendBegin appends the data of an entry that begins an epoch.
func AppendBegin(data []byte, epoch uint64) []byte {
	return binary.BigEndian.AppendUint64(append(data, epochEntry), epoch)
}

// AppendCommit appends the data of an entry that writes a batch if the guard matches.
func AppendCommit(data []byte, guard Guard, batch *Batch) []byte {
	return append(guard.Append(append(data, CommitEntry)), batch.Bytes()...)
}

// Replay returns what an entry does to a shard that has this guard: the guard afterwards, and the
// writes, which share the entry's bytes. A log may have commits whose guards did not match. They
// write nothing, just as when they were committed.
func Replay(guard Guard, data []byte) (Guard, *Batch, error) {
	if len(data) == 0 {
		return guard, new(Batch), nil
	}
	kind, args := data[0], data[1:]
	switch {
	case kind == NextEpochEntry:
		return Guard{Epoch: guard.Epoch + 1}, new(Batch), nil
	case kind == epochEntry && len(args) == 8:
		return Guard{Epoch: binary.BigEndian.Uint64(args)}, new(Batch), nil
	case kind == CommitEntry && len(args) >= GuardSize:
		if ParseGuard(args) != guard {
			return guard, new(Batch), nil
		}
		guard.Seq++
		return guard, BatchOf(args[GuardSize:]), nil
	}
	return guard, nil, fmt.Errorf("%w: it is of kind %d, with %d bytes of arguments", ErrBadEntry, kind, len(args))
}

// ParseCommit is the reverse of AppendCommit. Only Replay can tell whether the commit took effect.
func ParseCommit(data []byte) (_ Guard, _ *Batch, isCommit bool) {
	if len(data) <= GuardSize || data[0] != CommitEntry {
		return Guard{}, new(Batch), false
	}
	return ParseGuard(data[1:]), BatchOf(data[1+GuardSize:]), true
}
