package raftlog

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/codec"
)

// A State is the part of Raft's state that must outlast a restart, apart from the entries.
type State struct{ Term, Vote, Commit uint64 }

// A base is a committed entry, with the member list as of that entry.
type base struct {
	At      cluster.Position
	Members cluster.Members
}

// A record is one write to the log. Its entries replace any from their first index on.
//
// Each segment begins with a record that has a base and every entry after that base.
// So the log can be read from the start of any segment, and older ones can be deleted.
type record struct {
	base    *base
	state   State
	entries []*pb.Entry
}

// On disk a record is two frames, so that a base can be read without the entries behind
// it. The first has the base as JSON, or is empty. The second has the state and the entries.
//
// A frame is the size of its payload, the payload's checksum, a checksum of those two
// and of the frame's position in the stream, and the payload.
const frameHeader = 12

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	be         = binary.BigEndian

	errCutShort = errors.New("the log ends within a record")
)

func headerSum(header []byte, position uint64) uint32 {
	return crc32.Checksum(header[:8], castagnoli) ^ uint32(position) ^ 0x7469646d
}

// finishFrame fills in the header of the frame that takes up all of frame.
func finishFrame(frame []byte, position uint64) {
	be.PutUint32(frame, uint32(len(frame)-frameHeader))
	be.PutUint32(frame[4:], crc32.Checksum(frame[frameHeader:], castagnoli))
	be.PutUint32(frame[8:], headerSum(frame, position))
}

func readFrame(data []byte, position uint64) (payload []byte, err error) {
	if len(data) < frameHeader {
		return nil, errCutShort
	}
	if be.Uint32(data[8:]) != headerSum(data, position) {
		return nil, fmt.Errorf("the log has a damaged header at byte %d", position)
	}
	end := frameHeader + int(be.Uint32(data))
	if end > len(data) {
		return nil, errCutShort
	}
	payload = data[frameHeader:end]
	if be.Uint32(data[4:]) != crc32.Checksum(payload, castagnoli) {
		return nil, fmt.Errorf("the log has a damaged record at byte %d", position)
	}
	return payload, nil
}

func (r record) encode(position uint64) []byte {
	var text []byte
	if r.base != nil {
		text, _ = json.Marshal(r.base) // it has only numbers and strings
	}
	second := frameHeader + len(text)
	data := make([]byte, second+frameHeader, second+frameHeader+3*binary.MaxVarintLen64+codec.EntriesSize(r.entries))
	copy(data[frameHeader:], text)
	data = codec.AppendNumbers(data, r.state.Term, r.state.Vote, r.state.Commit)
	data = codec.AppendEntries(data, r.entries)
	finishFrame(data[:second], position)
	finishFrame(data[second:], position+uint64(second))
	return data
}

// decodeBase reads a record's first frame, and returns its size too.
func decodeBase(data []byte, position uint64) (*base, int, error) {
	text, err := readFrame(data, position)
	if err != nil || len(text) == 0 {
		return nil, frameHeader, err
	}
	b := new(base)
	return b, frameHeader + len(text), json.Unmarshal(text, b)
}

func decodeRecord(data []byte, position uint64) (r record, size int, err error) {
	r.base, size, err = decodeBase(data, position)
	if err != nil {
		return r, 0, err
	}
	payload, err := readFrame(data[size:], position+uint64(size))
	if err != nil {
		return r, 0, err
	}
	in := codec.NewReader(payload)
	r.state = State{Term: in.Number(), Vote: in.Number(), Commit: in.Number()}
	r.entries = in.Entries()
	return r, size + frameHeader + len(payload), in.Err()
}

// A span is a part of the log in memory: the entries after a position.
type span struct {
	after   cluster.Position
	members cluster.Members // as of that position
	entries []*pb.Entry
}

func (s *span) end() cluster.Position {
	if len(s.entries) == 0 {
		return s.after
	}
	last := s.entries[len(s.entries)-1]
	return cluster.Position{Term: last.GetTerm(), Index: last.GetIndex()}
}

// term returns the term of an entry in the span, or of the one before it.
func (s *span) term(index uint64) (term uint64, found bool) {
	switch {
	case index < s.after.Index || index > s.after.Index+uint64(len(s.entries)):
		return 0, false
	case index == s.after.Index:
		return s.after.Term, true
	}
	return s.entries[index-s.after.Index-1].GetTerm(), true
}

func (s *span) contains(at cluster.Position) bool {
	term, found := s.term(at.Index)
	return found && term == at.Term
}

// from returns the entries from an index on, which must be in the span or just after it.
func (s *span) from(index uint64) []*pb.Entry { return s.entries[index-s.after.Index-1:] }

// add puts a record's entries in place. A base that the span does not contain is that of
// a rebuild, and replaces all that came before.
func (s *span) add(r record) error {
	if r.base != nil && !s.contains(r.base.At) {
		*s = span{after: r.base.At, members: r.base.Members}
	}
	if len(r.entries) == 0 {
		return nil
	}
	first := r.entries[0]
	term, found := s.term(first.GetIndex() - 1)
	if !found || term > first.GetTerm() {
		return fmt.Errorf("entry %d does not fit a log that goes from %d to %+v", first.GetIndex(), s.after.Index, s.end())
	}
	s.entries = append(s.entries[:first.GetIndex()-s.after.Index-1], r.entries...)
	return nil
}
