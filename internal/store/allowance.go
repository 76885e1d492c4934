package store

import (
	"fmt"
	"sync"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// The pieces of ballast fall due ever more slowly. If new grants filled the room of one before the next was due, no head
// could be written until then, and the shard would answer nothing. So in a full bucket they wait instead, while there is still room.

// allowanceMargin is how many times larger a piece is than what all nodes together let their logs take of it. The rest is for
// the entries under way, for those that never wait, and for the nodes that have yet to see that a piece has gone.
const allowanceMargin = 4

// An allowance is how much one node's logs may grow in a full bucket. It is the room of the piece that went last,
// or that of the pieces which were due at the node's last look. It is safe for concurrent use.
type allowance struct {
	mu        sync.Mutex
	left      int64
	pieceSize int64
	gone      int // how many pieces
}

// renew takes a listing of the ballast.
func (a *allowance) renew(listed []s3.Object, isDue func(piece int) bool) {
	sizes := map[int]int64{}
	for _, o := range listed {
		var piece, row int
		if _, err := fmt.Sscanf(o.Key, ballastKeyFormat, &piece, &row); err == nil && piece >= 0 && piece < ballastPieces {
			sizes[piece] += o.Size
		}
	}
	var due, largest int64
	for piece, size := range sizes {
		largest = max(largest, size)
		if isDue(piece) {
			due += size
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	gone := ballastPieces - len(sizes)
	if gone == 0 || gone != a.gone {
		due = max(due, largest)
	}
	a.left, a.pieceSize, a.gone = max(min(a.left, largest), due), largest, gone
}

// noteDeleted says that this node has needed the room of a piece.
func (a *allowance) noteDeleted(piece int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if piece >= a.gone {
		a.left, a.gone = a.pieceSize, piece+1
	}
}

// noteGrowth takes how much longer a head has become. Entries pass through the head, so the segments need not be counted.
func (g *guard) noteGrowth(bytes int) {
	if bytes <= 0 || g.ballast.full.err() == nil {
		return
	}
	nodes := 1
	if w := g.layers.witnesses; w != nil {
		nodes += len(w.peers.Others())
	}
	a := &g.ballast.allowance
	a.mu.Lock()
	defer a.mu.Unlock()
	a.left -= int64(bytes * nodes * allowanceMargin)
}

// isOutpaced reports whether the bucket is full, and this node's logs have used up their allowance.
func (b *ballast) isOutpaced() bool {
	if b.full.err() == nil {
		return false
	}
	b.allowance.mu.Lock()
	defer b.allowance.mu.Unlock()
	return b.allowance.left <= 0
}
