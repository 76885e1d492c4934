package model

// In the model "block", shard 0 issues holder numbers from blocks of two, and old disks or a salvage take
// it back in time twice. No number may be issued twice (I14).
const (
	blockSize = 2
	blocks    = 5
)

type blockRows struct{ block, used uint8 }

type block struct {
	blockRows
	// Each start is from a disk that was copied at any earlier moment. So the second may
	// go further back than the first, or bring back commits that the first had lost.
	disks  [2]blockRows
	copied [2]bool
	starts int
	// These are sets of blocks. bucket has those that are claimed in the bucket, and puts has those
	// whose claims are in flight. Since the last start, found has those that a leader saw to
	// be free, and recorded has those of them that it then claimed.
	bucket, puts, found, recorded uint8
	given                         uint16
}

const givenTwice = "one holder ID given twice"

func newBlock() block { return block{bucket: 1} }

func blockNext(s block, emit step[block]) {
	n := s
	do := func(name string, i int, v string) {
		emit(name, i, true, n, v)
		n = s
	}
	for k := s.starts; k < len(s.disks); k++ {
		if !s.copied[k] {
			n.copied[k], n.disks[k] = true, s.blockRows
			do("copyDisk", k, "")
		}
	}
	if k := s.starts; k < len(s.disks) && s.copied[k] {
		n.blockRows, n.disks[k] = s.disks[k], blockRows{}
		n.starts++
		n.found = 0
		n.recorded = 0
		switch {
		case is("skipFixedNumber"):
			n.block++
		case !is("keepsItsBlock"):
			n.used = blockSize
		}
		do("start", 0, "")
	}
	if number := int(s.block*blockSize + s.used); s.used < blockSize {
		v := ""
		n.used = s.used + 1
		n.given = s.given | 1<<number
		if n.given == s.given {
			v = givenTwice
		}
		do("register", number, v)
	}
	for b := range uint8(blocks) {
		bit := uint8(1) << b
		lacking := s.bucket&(bit<<1-1) == bit-1
		if is("takesTheNextBlock") || is("skipFixedNumber") {
			lacking = b == s.block+1
		}
		if s.used == blockSize && lacking {
			n.found = s.found | bit
			n.puts = s.puts | bit
			do("find", int(b), "")
		}
		if s.puts&bit != 0 {
			n.bucket = s.bucket | bit
			n.recorded = s.recorded | s.found&bit
			do("record", int(b), "")
		}
		ready := s.recorded&bit != 0 || s.found&bit != 0 && is("issuesBeforeRecording")
		if ready && s.used == blockSize && (b > s.block || is("takesAnyBlock")) {
			n.blockRows = blockRows{block: b}
			do("take", int(b), "")
		}
	}
}

// blockClean accepts every state. Liveness is not checked, because the model has only a few blocks
// and runs out of them.
func blockClean(block) bool { return true }
