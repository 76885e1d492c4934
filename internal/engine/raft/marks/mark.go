package marks

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

// A State is all that a replica's votes and acknowledgements promise about its log.
type State struct {
	Term, Vote uint64
	End        cluster.Position
	Version    uint64 // the version of the last member list that it knows to be committed
}

// A record is the content of a mark's file. It is written with one call, within one
// page, so a killed process leaves either the old record or the new one.
type record struct {
	Replica uint64 // or 0, if there is no mark
	Memory  cluster.Memory
	// Saved is the log's state after its last sync. Saving differs from that during a
	// write, which a killed process may or may not have finished.
	Saved, Saving State
}

// A Mark belongs to one run of one replica.
type Mark struct {
	replica uint64

	mu     sync.Mutex
	file   *os.File // nil if the node keeps no marks
	record record
}

// Mark opens the mark of a replica.
func (d *Dir) Mark(shard ids.Shard, replica uint64) (*Mark, error) {
	m := &Mark{replica: replica}
	if d.path == "" {
		return m, nil
	}
	var err error
	m.file, err = os.OpenFile(filepath.Join(d.path, fmt.Sprint("shard-", shard)), os.O_RDWR|os.O_CREATE, 0o600)
	if errors.Is(err, os.ErrNotExist) { // somebody has deleted the directory
		return m, nil
	}
	if err != nil {
		return m, err
	}
	copied, err := wasCopied(m.file)
	if err != nil || copied {
		return m, err
	}
	err = binary.Read(m.file, binary.BigEndian, &m.record)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return m, nil
	}
	return m, err
}

// wasCopied reports whether a file was put back by a tool that keeps times, as tar and rsync do. A
// write sets mtime and ctime to the same value, but a tool can restore only mtime.
func wasCopied(file *os.File) (bool, error) {
	var stat syscall.Stat_t
	err := syscall.Fstat(int(file.Fd()), &stat)
	return stat.Mtim != stat.Ctim, err
}

// Recall returns what the replica's last run had in memory, if a log in this state
// has all that the run has promised.
func (m *Mark) Recall(log State) (cluster.Memory, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.record.Memory, m.matches(log) && !log.End.Before(m.record.Memory.Floor)
}

func (m *Mark) matches(log State) bool {
	return m.record.Replica == m.replica && (log == m.record.Saved || log == m.record.Saving)
}

// Admit begins a mark for a replica that has a pass, before it sends anything.
func (m *Mark) Admit(log State, floor cluster.Position) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	memory := cluster.Memory{Floor: floor, Heard: m.record.Memory.Heard}
	return m.write(record{Replica: m.replica, Memory: memory, Saved: log, Saving: log})
}

// Move says that the log is about to go from one state to another. Once it is synced,
// and before anybody is told, the caller must call Move(to, to). A mark that does not
// match the log stays as it is.
func (m *Mark) Move(from, to State) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.matches(from) {
		return nil
	}
	next := m.record
	next.Saved = from
	next.Saving = to
	return m.write(next)
}

// Hear notes a member list, before the node tells anybody that it knows it.
func (m *Mark) Hear(list cluster.Position) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.record.Memory.Heard.Before(list) {
		return nil
	}
	next := m.record
	next.Memory.Heard = list
	return m.write(next)
}

// Erase sends the replica through the start gate at its next start.
func (m *Mark) Erase() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.write(record{})
}

// write replaces the mark. If it cannot, it erases the mark, which is always safe. It fails only if
// an outdated mark is left behind.
func (m *Mark) write(next record) error {
	if m.file == nil || next == m.record {
		return nil
	}
	data, err := binary.Append(nil, binary.BigEndian, &next)
	if err == nil {
		_, err = m.file.WriteAt(data, 0)
	}
	if err == nil {
		m.record = next
		return nil
	}
	if err := m.file.Truncate(0); err != nil {
		return fmt.Errorf("erasing the replica's mark: %w", err)
	}
	m.record = record{}
	return nil
}

// Close makes every later change fail, since the file now belongs to the next run.
func (m *Mark) Close() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.file == nil {
		return nil
	}
	return m.file.Close()
}
