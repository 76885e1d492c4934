package rows

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// A log entry is one of these bytes and its arguments. They are stored in
// logs, and must not change.
const (
	barrierEntry         = 1
	beginEntry           = engine.NextEpochEntry
	commitEntry          = engine.CommitEntry
	digestEntry          = 4
	bootstrapConfigEntry = 5
)

// These are the values of an entry's result. With 0, the outcome is unknown.
const (
	Done  = 1
	Stale = 2
)

// A Result is the outcome of applying an entry.
type Result struct {
	Value uint64
	Data  []byte
}

var be = binary.BigEndian

// Barrier returns an entry that changes nothing.
func Barrier() []byte { return []byte{barrierEntry} }

// Begin returns an entry that starts an epoch. The first one with a higher count of
// cold starts gives that start its value; later ones leave it as it is.
func Begin(coldStarts, value uint64) []byte {
	return be.AppendUint64(be.AppendUint64([]byte{beginEntry}, coldStarts), value)
}

// Begun reads the result of a Begin entry.
func Begun(result Result) (epoch, coldStart uint64) {
	return be.Uint64(result.Data), be.Uint64(result.Data[8:])
}

// ColdStart returns the count and the value of the last cold start that has been applied, or zeros.
func (r *Rows) ColdStart() (count, value uint64, err error) {
	latest, found, err := r.Get(coldStartKey)
	if err != nil || !found {
		return 0, 0, err
	}
	return be.Uint64(latest), be.Uint64(latest[8:]), nil
}

// begin applies a Begin entry, and returns its result.
func (r *Rows) begin(args []byte, own *engine.Batch) ([]byte, error) {
	if len(args) != 16 {
		return nil, fmt.Errorf("it begins an epoch with %d bytes of arguments instead of 16", len(args))
	}
	latest, found, err := r.Get(coldStartKey)
	if err != nil {
		return nil, err
	}
	if !found || be.Uint64(latest) < be.Uint64(args) {
		latest = args
		own.Add(engine.Put, coldStartKey, latest)
	}
	r.guard = engine.Guard{Epoch: r.guard.Epoch + 1}
	return append(be.AppendUint64(nil, r.guard.Epoch), latest[8:]...), nil
}

// Puts returns the values that an entry would give a row.
func Puts(entry, key []byte) (values [][]byte) {
	if len(entry) <= engine.GuardSize || entry[0] != commitEntry {
		return nil
	}
	// Check has read the batch before it entered the log, so this cannot fail.
	_ = engine.BatchOf(entry[1+engine.GuardSize:]).Each(func(op engine.Op, written, value []byte) error {
		if op == engine.Put && bytes.Equal(written, key) {
			values = append(values, value)
		}
		return nil
	})
	return values
}

// TakeDigest returns an entry at which every replica checksums its rows from a key on.
func TakeDigest(from []byte) []byte { return append([]byte{digestEntry}, from...) }

// BootstrapConfig returns an entry that stores a shard's bootstrap configuration, unless it has one.
// Its result is the one that is stored.
func BootstrapConfig(shard ids.Shard, bootstrapConfig []byte) []byte {
	return append(be.AppendUint16([]byte{bootstrapConfigEntry}, uint16(shard)), bootstrapConfig...)
}

// IsReplayed reports whether an entry is one that engine.Replay knows. No other changes the guard or the catalog's rows.
func IsReplayed(entry []byte) bool {
	return len(entry) > 0 && (entry[0] == beginEntry || entry[0] == commitEntry)
}

// The row at stateKey has the guard, and the index and the term of the last entry. It is empty before
// the first entry. Row formats up to 10 have no term, and so end after stateWithoutTerm bytes.
const stateWithoutTerm = engine.GuardSize + 8

func appendState(state []byte, at engine.Position, guard engine.Guard) []byte {
	return be.AppendUint64(be.AppendUint64(guard.Append(state), at.Index), at.Term)
}

func parseState(state []byte) (applied engine.Position, guard engine.Guard) {
	if len(state) == 0 {
		return applied, guard
	}
	applied.Index = be.Uint64(state[engine.GuardSize:])
	if len(state) > stateWithoutTerm {
		applied.Term = be.Uint64(state[stateWithoutTerm:])
	}
	return applied, engine.ParseGuard(state)
}

// Apply applies a committed entry, unless the rows have it already. One with no data is a barrier.
func (r *Rows) Apply(at engine.Position, entry []byte) (Result, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if at.Index <= r.Applied() {
		return Result{}, nil
	}
	if len(entry) == 0 {
		entry = Barrier()
	}
	result, err := r.apply(at, entry)
	if err != nil {
		return Result{}, fmt.Errorf("entry %d: %w", at.Index, err)
	}
	return result, nil
}

func (r *Rows) apply(at engine.Position, entry []byte) (Result, error) {
	var own engine.Batch
	commit := new(engine.Batch)
	var err error
	result := Result{Value: Done}
	kind := entry[0]
	args := entry[1:]
	switch kind {
	case barrierEntry, digestEntry:
	case beginEntry:
		result.Data, err = r.begin(args, &own)
	case commitEntry:
		before := r.guard
		r.guard, commit, err = engine.Replay(before, entry)
		if r.guard == before {
			result.Value = Stale
		}
	case bootstrapConfigEntry:
		var found bool
		key := append([]byte(bootstrapConfigPrefix), args[:2]...)
		result.Data, found, err = r.Get(key)
		if err == nil && !found {
			result.Data = args[2:]
			own.Add(engine.Put, key, args[2:])
		}
	default:
		err = fmt.Errorf("its kind %d is from a newer version", kind)
	}
	if err != nil {
		return result, err
	}
	if err := r.write(at, commit, &own); err != nil {
		return result, err
	}
	r.applied.Store(&at)
	if kind == digestEntry {
		r.startDigest(at.Index, args)
	}
	return result, nil
}

// write applies an entry's writes and the new state, all at once.
func (r *Rows) write(at engine.Position, commit, own *engine.Batch) error {
	db := r.current.Load()
	data, err := db.appendWrites(append(r.scratch[:0], own.Bytes()...), commit)
	if err != nil {
		return err
	}
	all := r.withState(data, at)
	r.scratch = all.Bytes()
	return db.hot.Apply(all)
}

// withState appends the row at stateKey to some writes.
func (r *Rows) withState(writes []byte, at engine.Position) *engine.Batch {
	var state [stateWithoutTerm + 8]byte
	all := engine.BatchOf(writes)
	all.Add(engine.Put, stateKey, appendState(state[:0], at, r.guard))
	return all
}

// Check returns an error if a batch must not enter the log, where it would stop every replica.
func (r *Rows) Check(batch *engine.Batch) error {
	return batch.Each(func(_ engine.Op, key, value []byte) error {
		if len(key) == 0 || key[0] < firstKey[0] || key[0] == endKey[0] {
			return fmt.Errorf("the key %q does not start with a printable character", key)
		}
		if string(value) == erased && strings.IndexByte(r.opts.Ended.Tables, key[0]) >= 0 {
			return fmt.Errorf("the value of %q is the mark of a deletion", key)
		}
		return nil
	})
}
