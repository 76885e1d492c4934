// Package codec turns Raft's entries and messages into bytes, for the log and for the
// network. It does so with a fraction of the allocations that their protobuf form takes.
package codec

import (
	"bytes"
	"encoding/binary"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

var errMalformed = errors.New("malformed Raft data")

// AppendNumbers appends numbers, which Reader.Number reads one by one.
func AppendNumbers(out []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		out = binary.AppendUvarint(out, n)
	}
	return out
}

func appendBytes(out, data []byte) []byte {
	return append(AppendNumbers(out, uint64(len(data))), data...)
}

// EntriesSize returns at least as many bytes as AppendEntries adds.
func EntriesSize(entries []*pb.Entry) int {
	size := 1
	for _, entry := range entries {
		size += 3*binary.MaxVarintLen64 + len(entry.GetData())
	}
	return size
}

// AppendEntries appends entries whose indexes follow each other.
func AppendEntries(out []byte, entries []*pb.Entry) []byte {
	out = AppendNumbers(out, uint64(len(entries)))
	if len(entries) > 0 {
		out = AppendNumbers(out, entries[0].GetIndex())
	}
	for _, entry := range entries {
		out = AppendNumbers(out, entry.GetTerm(), uint64(entry.GetType()))
		out = appendBytes(out, entry.GetData())
	}
	return out
}

// AppendMessage appends a message from one replica to another.
func AppendMessage(out []byte, m *pb.Message) []byte {
	var reject uint64
	if m.GetReject() {
		reject = 1
	}
	var snapshot []byte
	if m.GetSnapshot() != nil {
		snapshot, _ = proto.Marshal(m.GetSnapshot()) // it has only numbers and bytes
	}
	out = AppendNumbers(out, uint64(m.GetType()), m.GetFrom(), m.GetTo(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), reject, m.GetRejectHint())
	out = appendBytes(out, m.GetContext())
	out = appendBytes(out, snapshot)
	return AppendEntries(out, m.GetEntries())
}

// A Reader reads what the Append functions wrote. After an error it returns zeros.
// Nothing that it returns shares memory with its input.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a reader of data.
func NewReader(data []byte) *Reader { return &Reader{rest: data} }

// More reports whether anything is left to read.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

func (r *Reader) fail() {
	r.rest = nil
	r.err = errMalformed
}

// Number reads one number.
func (r *Reader) Number() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

// count reads a number of things that each take at least one byte.
func (r *Reader) count() int {
	n := r.Number()
	if n > uint64(len(r.rest)) {
		r.fail()
		return 0
	}
	return int(n)
}

func (r *Reader) bytes() []byte {
	size := r.count()
	if size == 0 {
		return nil
	}
	data := bytes.Clone(r.rest[:size])
	r.rest = r.rest[size:]
	return data
}

// Entries reads a list of entries.
func (r *Reader) Entries() []*pb.Entry {
	count := r.count()
	if count == 0 {
		return nil
	}
	first := r.Number()
	entries := make([]*pb.Entry, count)
	for i := range entries {
		// The entry and the values that it points to take one allocation.
		e := new(struct {
			pb.Entry
			index, term uint64
			kind        pb.EntryType
		})
		e.index = first + uint64(i)
		e.term = r.Number()
		e.kind = pb.EntryType(r.Number())
		e.Entry = pb.Entry{Index: &e.index, Term: &e.term, Type: &e.kind, Data: r.bytes()}
		entries[i] = &e.Entry
	}
	return entries
}

// Message reads a message.
func (r *Reader) Message() *pb.Message {
	m := new(struct {
		pb.Message
		kind                                         pb.MessageType
		from, to, term, logTerm, index, commit, hint uint64
		reject                                       bool
	})
	m.kind = pb.MessageType(r.Number())
	m.from = r.Number()
	m.to = r.Number()
	m.term = r.Number()
	m.logTerm = r.Number()
	m.index = r.Number()
	m.commit = r.Number()
	m.reject = r.Number() != 0
	m.hint = r.Number()
	m.Message = pb.Message{
		Type: &m.kind, From: &m.from, To: &m.to, Term: &m.term, LogTerm: &m.logTerm, Index: &m.index, Commit: &m.commit,
		Reject: &m.reject, RejectHint: &m.hint, Context: r.bytes(),
	}
	if snapshot := r.bytes(); snapshot != nil {
		m.Snapshot = new(pb.Snapshot)
		err := proto.Unmarshal(snapshot, m.Snapshot)
		if err != nil {
			r.fail()
		}
	}
	m.Entries = r.Entries()
	return &m.Message
}
