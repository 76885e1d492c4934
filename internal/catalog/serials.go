package catalog

import (
	"errors"
	"hash/crc32"

	"github.com/tidemark/tidemark/internal/ids"
)

// Two histories of one shard never issue the same ID (I14).
//
// A shard has one counter, which only rises. Its values are divided into blocks,
// and each epoch claims a new block in the bucket and moves the counter to it.
// Layers, links and snapshots take their serials only from the epoch's own block.
//
// Holds take theirs from the counter even before the epoch has a block, so that
// pins go on after a failover while the bucket is down. That is safe because a
// second history can only begin with a cold start, and after a cold start nothing
// is granted until a new block has been claimed.

// blockShift makes a block last for weeks on the busiest shard.
const blockShift = 36

// BlockOf returns the block that a serial is in.
func BlockOf(serial uint64) uint64 { return serial >> blockShift }

// FirstSerial returns the first serial of a block.
func FirstSerial(block uint64) uint64 { return block << blockShift }

// FirstBlock returns the block at which the shards of a repository begin. It differs
// between repositories, so that an ID which is given to the wrong one names nothing.
func FirstBlock(repository ids.Repository) uint64 {
	const choices = 1 << 20 // more would make the serials in rows a byte longer
	return 1 + uint64(crc32.ChecksumIEEE([]byte(repository))%choices)
}

// ErrNoBlock decides nothing. It usually lasts for one request to the store.
var ErrNoBlock = errors.New("the shard must first claim new IDs in the bucket")

// serials is the part of the state that issues IDs.
type serials struct {
	next uint64
	// issuedTo is one more than the last serial of a layer, link or snapshot in
	// the counter's block. Earlier blocks have rows in tableIssued.
	issuedTo uint64
	// lowestBlock is above every block that an ownership record has named.
	lowestBlock uint64
	// inherited is set from a cold start until the next claim. Another history
	// may be using the counter's block meanwhile.
	inherited bool

	// claimed says that this epoch has claimed the counter's block. It is not stored.
	claimed bool
}

func (s *serials) fields(c *codec) {
	number(c, &s.next)
	number(c, &s.issuedTo)
	number(c, &s.lowestBlock)
	c.flags(&s.inherited)
}

func (s *serials) block() uint64 { return BlockOf(s.next) }

// left returns how many serials the counter's block still has.
func (s *serials) left() uint64 { return FirstSerial(s.block()+1) - s.next }

// exhausted leaves room for the collector's queues, whose places are not IDs.
func (s *serials) exhausted() bool { return s.left() < 1<<(blockShift-2) }

// NextSerial returns a bound above every serial issued so far.
func (s *State) NextSerial() uint64 { return s.serials.next }

// EndOfBlock returns the last serial that the counter can reach without a claim.
func (s *State) EndOfBlock() uint64 { return s.serials.next + s.serials.left() - 1 }

// WantsSerials returns the lowest block of serials that the shard could take, and
// whether to claim one now, given whether this epoch has one. A block is replaced
// when half of it is used.
func (s *State) WantsSerials(hasBlock bool) (lowest uint64, due bool) {
	lowest = max(s.serials.block()+1, s.serials.lowestBlock)
	due = !hasBlock || s.serials.inherited || s.serials.left() < 1<<(blockShift-1)
	return lowest, due && s.Ownership.checked()
}

// TakeSerials moves the counter to a block that this epoch has just claimed,
// unless the shard has meanwhile learnt that it may not. firstBlock is the lowest
// block that any history of the shard can claim.
func (tx *Tx) TakeSerials(block, firstBlock uint64) (taken bool) {
	s := &tx.State.serials
	lowest, due := tx.State.WantsSerials(false)
	if !due || block < lowest {
		return false
	}
	if s.issuedTo != 0 {
		tx.put(issuedKey(s.block()), &pointer{s.issuedTo})
	}
	// Another history may have issued the rest of the holder numbers in hand, unless
	// this is the first claim that any has made.
	if s.inherited && block > firstBlock {
		tx.State.lastHolder |= holderBlock - 1
	}
	*s = serials{next: FirstSerial(block), claimed: true}
	return true
}

// newSerial returns the counter's next value.
func (tx *Tx) newSerial() uint64 {
	tx.State.serials.next++
	return tx.State.serials.next - 1
}

// mayIssue must have returned nil in the same decision before newID is called.
func (tx *Tx) mayIssue() error {
	if !tx.State.serials.claimed {
		return ErrNoBlock
	}
	return nil
}

// newID returns the serial of a new layer, link or snapshot.
func (tx *Tx) newID() uint64 {
	serial := tx.newSerial()
	tx.State.serials.issuedTo = serial + 1
	return serial
}

// wasIssued reports whether this history issued a layer's serial. The rest of a
// block does not count, since the history that this one is a copy of may have
// gone on in it (I13).
func (tx *Tx) wasIssued(serial uint64) bool {
	end := pointer{tx.State.serials.issuedTo}
	if block := BlockOf(serial); block != tx.State.serials.block() {
		end = pointer{}
		tx.get(issuedKey(block), &end)
	}
	return serial < end.to
}
