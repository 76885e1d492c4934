package model

// The model "serial" checks that two histories never issue the same hold ID (I14). Those IDs have
// no random bits. They come from the shard's counter, even in an epoch that has not yet claimed a
// block. Layers, links and snapshots use the same counter under a stricter rule, so the model
// covers their IDs too.
const (
	serialsInBlock = 2
	serialBlocks   = 5
)

// serialRows are the part of a history that is copied with its disks.
type serialRows struct {
	block, used uint8
	inherited   bool // no block has been claimed since a cold start
}

type serialHistory struct {
	serialRows
	copied, running bool
	claimed         bool  // this epoch has taken a block
	claiming        uint8 // the block whose claim the bucket has accepted, or 0
}

type serial struct {
	histories [3]serialHistory
	claims    uint8  // the set of blocks that are claimed in the bucket
	given     uint16 // the set of serials that any history has given
}

const holdIDTwice = "one hold ID given twice"

func newSerial() serial {
	s := serial{claims: 1}
	s.histories[0] = serialHistory{copied: true, running: true, claimed: true}
	return s
}

func serialNext(s serial, emit step[serial]) {
	for i, h := range s.histories {
		switch {
		case h.running:
			s.epochSteps(i, emit)
			s.pinStep(i, emit)
		case h.copied:
			n := s
			n.histories[i].running = true
			n.histories[i].inherited = h.inherited || !is("rollbackWithoutColdStart")
			emit("coldStart", i, false, n, "")
		case s.histories[i-1].copied:
			for from, source := range s.histories[:i] {
				n := s
				n.histories[i] = serialHistory{serialRows: source.serialRows, copied: true}
				emit("copyDisksOf", from, false, n, "")
			}
		}
	}
	if is("claimsDeleted") {
		s.claims = 0
		emit("deleteClaims", 0, false, s, "")
	}
}

// epochSteps offers to claim a block, to move the counter to it, and to begin a new epoch.
func (s serial) epochSteps(i int, emit step[serial]) {
	h := s.histories[i]
	free := h.block + 1
	for s.claims&(1<<free) != 0 && !is("claimOverwrites") {
		free++
	}
	// The reply to a claim can be lost, and the epoch then claims another block.
	if !h.claimed && free < serialBlocks {
		n := s
		n.claims |= 1 << free
		n.histories[i].claiming = free
		emit("claim", i, true, n, "")
	}
	if h.claiming != 0 {
		n := s
		n.histories[i].serialRows = serialRows{block: h.claiming}
		n.histories[i].claimed = true
		n.histories[i].claiming = 0
		emit("takeBlock", i, true, n, "")
	}
	n := s
	n.histories[i].claimed = false
	n.histories[i].claiming = 0
	n.histories[i].inherited = h.inherited && !is("failoverForgetsColdStart")
	emit("failover", i, false, n, "")
}

// pinStep gives a hold the counter's next value.
func (s serial) pinStep(i int, emit step[serial]) {
	h := s.histories[i]
	limit := uint8(serialsInBlock)
	if is("runsPastItsBlock") {
		limit++
	}
	if h.used == limit || h.inherited && !is("pinsBeforeClaiming") {
		return
	}
	id := uint16(1) << (h.block*serialsInBlock + h.used)
	violation := ""
	if s.given&id != 0 {
		violation = holdIDTwice
	}
	s.given |= id
	s.histories[i].used++
	emit("pin", i, true, s, violation)
}

// serialClean accepts every state. Liveness is not checked, because the model has only a few blocks
// and runs out of them.
func serialClean(serial) bool { return true }
