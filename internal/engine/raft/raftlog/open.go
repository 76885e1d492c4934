package raftlog

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/tidemark/tidemark/internal/engine/raft/wal"
)

// maxBase is an upper bound on the size of a base's frame.
const maxBase = 16 << 10

// StreamDir returns where the replica in a directory keeps its log.
func StreamDir(replicaDir string) string { return filepath.Join(replicaDir, "log") }

// Open opens or creates a log, and reads and checks all that a start would replay.
func Open(opts Options) (*Log, error) {
	l := &Log{opts: opts, synced: make(chan struct{}, 1)}
	defer func() { l.opts.Apply = nil }() // It may keep large buffers.
	var err error
	l.refill, err = readRefill(opts.Dir)
	if err != nil {
		return nil, err
	}
	var files []wal.Segment
	l.stream, files, err = opts.WAL.OpenStream(StreamDir(opts.Dir), wal.Hooks{Saved: l.saved, Failed: opts.Breaker.Trip})
	if err != nil {
		return nil, err
	}
	if err := l.findSegments(files); err != nil {
		return nil, err
	}
	if err := l.replay(); err != nil {
		return nil, err
	}
	if end := l.recent.end(); l.state.Commit > end.Index || l.state.Term < end.Term {
		return nil, fmt.Errorf("the log ends at %+v, which contradicts its state %+v", end, l.state)
	}
	l.durable = l.end()
	if l.stream.Separated() {
		opts.Log.Warn("the node's write-ahead log is not the one that had this replica's last writes, so they may be lost")
		l.refill = unknownFloor
	}
	opts.Learn(l.Members())
	return l, nil
}

// findSegments reads the segments' bases, from the last one backwards. Those that the
// rows no longer need are only for followers that lag, so a fault among them just shortens the log.
func (l *Log) findSegments(files []wal.Segment) error {
	for i, file := range slices.Backward(files) {
		last := i == len(files)-1
		limit := uint64(maxBase)
		if last {
			limit = math.MaxUint64
		}
		data, err := l.stream.Read(file, limit)
		if err != nil {
			return err
		}
		if last {
			_, _, err := decodeRecord(data, file.Start)
			if errors.Is(err, errCutShort) {
				continue
			}
		}
		b, _, err := decodeBase(data, file.Start)
		if err == nil && (b == nil || !last && file.End != files[i+1].Start) {
			err = fmt.Errorf("the log's segment at byte %d is incomplete", file.Start)
		}
		if err != nil && len(l.segments) > 0 && l.segments[0].base.Index <= l.opts.Applied {
			l.opts.Log.Warn("an old part of the log is damaged, and will not be used", "error", err)
			return nil
		}
		if err != nil {
			return err
		}
		l.segments = slices.Insert(l.segments, 0, segment{file, b.At, b.Members})
	}
	return nil
}

// replay reads from the last segment whose base the rows have reached.
func (l *Log) replay() error {
	first := 0
	for i, s := range l.segments {
		if s.base.Index <= l.opts.Applied {
			first = i
		}
	}
	for i := first; i < len(l.segments); i++ {
		end, err := l.readSegment(l.segments[i].Segment, l.follow)
		// A log that has lost its end is no worse than an old disk, which the start gate makes
		// safe.
		if errors.Is(err, errCutShort) && i == len(l.segments)-1 {
			l.opts.Log.Warn("the log's last record is incomplete, and is left out")
			l.segments[i].End = end
		} else if err != nil {
			return err
		}
		if err := l.applyCommitted(); err != nil {
			return err
		}
		if s := l.segments[i]; i < len(l.segments)-1 && s.base.Index <= l.opts.Applied {
			l.releaseBefore(s)
		}
	}
	return nil
}

// applyCommitted brings the rows up to the commit index that has been read so far, unless they are
// from before the log's beginning.
func (l *Log) applyCommitted() error {
	if l.opts.Apply == nil || l.opts.Applied < l.recent.after.Index {
		return nil
	}
	last := min(l.state.Commit, l.recent.end().Index)
	if last <= l.opts.Applied {
		return nil
	}
	entries := l.recent.from(l.opts.Applied + 1)[:last-l.opts.Applied]
	l.opts.Applied = last
	return l.opts.Apply(entries)
}

// readSegment visits a segment's records, and returns the position after the last whole one.
func (l *Log) readSegment(file wal.Segment, visit func(record) error) (end uint64, err error) {
	data, err := l.stream.Read(file, math.MaxUint64)
	if err != nil {
		return 0, err
	}
	for end = file.Start; end < file.End; {
		r, size, err := decodeRecord(data[end-file.Start:], end)
		if err == nil {
			err = visit(r)
		}
		if err != nil {
			return end, err
		}
		end += uint64(size)
	}
	return end, nil
}
