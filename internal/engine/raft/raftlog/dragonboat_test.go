package raftlog

import (
	"math"
	"testing"
	"time"

	"github.com/lni/dragonboat/v4/raftio"
	pb "github.com/lni/dragonboat/v4/raftpb"

	"github.com/tidemark/tidemark/internal/engine/raft/fuse"
)

// A slowLog has every entry, each of one byte, and uses up the budget at each read.
type slowLog struct{ raftio.ILogDB }

func (slowLog) IterateEntries(entries []pb.Entry, size, _, _, low, high, maxSize uint64) ([]pb.Entry, uint64, error) {
	time.Sleep(readBudget + time.Millisecond)
	for ; low < high && size <= maxSize; low, size = low+1, size+1 {
		entries = append(entries, pb.Entry{Index: low})
	}
	return entries, size, nil
}

func TestASlowReadStopsEarlyIfItMay(t *testing.T) {
	db := logDB{slowLog{}, &Log{opts: Options{Fuse: fuse.New()}}}
	for _, c := range []struct {
		asked, maxSize, want uint64
	}{
		{1000, 64 << 20, pieceEntries},
		{1000, math.MaxUint64, 1000},
		{1000, 9, 10},
		{pieceEntries, 64 << 20, pieceEntries},
	} {
		entries, size, err := db.IterateEntries(nil, 0, 1, 1, 1, 1+c.asked, c.maxSize)
		if err != nil || uint64(len(entries)) != c.want || entries[len(entries)-1].Index != c.want || (size > c.maxSize) != (c.want < c.asked) {
			t.Errorf("%+v: got %d entries of size %d, %v", c, len(entries), size, err)
		}
	}
}

func TestALeaderThatHasJustReadTakesASmallPiece(t *testing.T) {
	db := logDB{slowLog{}, &Log{opts: Options{Fuse: fuse.New()}}}
	db.log.Leads.Store(true)
	for _, want := range []int{pieceEntries, firstPiece} {
		if entries, _, err := db.IterateEntries(nil, 0, 1, 1, 1, 1000, 64<<20); err != nil || len(entries) != want {
			t.Errorf("got %d entries, want %d; %v", len(entries), want, err)
		}
	}
}
