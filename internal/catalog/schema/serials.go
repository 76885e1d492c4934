package schema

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
// The counter enters that block only once its reservation is shipped (L5).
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

// ErrNoBlock is not a final answer. It usually lasts for one request to the store.
var ErrNoBlock = errors.New("the shard must first claim new IDs in the bucket")

// Serials is the part of the state that issues IDs.
type Serials struct {
	Next uint64
	// IssuedTo is one more than the last serial of a layer, link or snapshot in
	// the counter's block. Earlier blocks have rows in the table 'I'.
	IssuedTo uint64
	// LowestBlock is above every block that an ownership record has named, or that an epoch has reserved.
	LowestBlock uint64
	// Floor begins the first block reserved after the shard was founded, was migrated or last went back in
	// time. It is 0 until then. No history has had a seal answered above it that this one lacks (L5).
	Floor uint64
	// Inherited is set from a cold start until the next claim. Another history
	// may be using the counter's block meanwhile.
	Inherited bool
	// InheritedAt is 0, or what Next was when Inherited was set. Records and queues
	// have taken serials since, but a lost grant may have one of those too.
	InheritedAt uint64

	// Claimed says that this epoch has claimed the counter's block. It is not stored.
	Claimed bool
}

func (s *Serials) fields(c *codec, version int) {
	number(c, &s.Next)
	number(c, &s.IssuedTo)
	number(c, &s.LowestBlock)
	c.flags(&s.Inherited)
	if version >= 11 {
		number(c, &s.Floor)
		number(c, &s.InheritedAt)
	}
}

// Block returns the block that the counter is in.
func (s *Serials) Block() uint64 { return BlockOf(s.Next) }

// AboveFloor reports whether there is a floor, and serial has reached it. The counter has not while the floor's block is only reserved.
func (s *Serials) AboveFloor(serial uint64) bool { return s.Floor != 0 && serial >= s.Floor }

// left returns how many serials the counter's block still has.
func (s *Serials) left() uint64 { return FirstSerial(s.Block()+1) - s.Next }

// Exhausted reports whether the block is too nearly used up for more grants. The rest is kept for
// places in the collector's queues, which come from the same counter.
func (s *Serials) Exhausted() bool { return s.left() < 1<<(blockShift-2) }

// NextSerial returns a bound above every serial issued so far.
func (s *State) NextSerial() uint64 { return s.Serials.Next }

// EndOfBlock returns the last serial that the counter can reach without a claim.
func (s *State) EndOfBlock() uint64 { return s.Serials.Next + s.Serials.left() - 1 }

// WantsSerials returns the lowest block of serials that the shard could take, and
// whether to claim one now, given whether this epoch has one. A block is replaced
// when half of it is used.
func (s *State) WantsSerials(hasBlock bool) (lowest uint64, due bool) {
	lowest = max(s.Serials.Block()+1, s.Serials.LowestBlock)
	due = !hasBlock || s.Serials.Inherited || s.Serials.left() < 1<<(blockShift-1)
	return lowest, due && s.mayClaim()
}

func (s *State) mayClaim() bool { return s.Ownership.Founded && s.Mode.Halt() == nil }

// NewSerial returns the counter's next value.
func (tx *Tx) NewSerial() uint64 {
	tx.issued++
	tx.State.Serials.Next++
	return tx.State.Serials.Next - 1
}

// Issued returns how many serials this decision has taken.
func (tx *Tx) Issued() int { return tx.issued }

// MayIssue returns nil if this epoch has a block of its own. A decision must check that before it
// calls NewID.
func (tx *Tx) MayIssue() error {
	if !tx.State.Serials.Claimed {
		return ErrNoBlock
	}
	return nil
}

// NewID returns the serial of a new layer, link or snapshot.
func (tx *Tx) NewID() uint64 {
	serial := tx.NewSerial()
	tx.State.Serials.IssuedTo = serial + 1
	return serial
}

// WasIssued reports whether this history issued a serial. The rest of a
// block does not count, since the history that this one is a copy of may have
// gone on in it (I13).
func (v *View) WasIssued(state *State, serial uint64) bool {
	end := Pointer{state.Serials.IssuedTo}
	if block := BlockOf(serial); block != state.Serials.Block() {
		end = Pointer{}
		v.Get(IssuedKey(block), &end)
	}
	return serial < end.To
}

// AccountsFor reports whether a layer that has no row is certainly garbage. Above the floor, it
// was deleted or was an early grant that has been lost, and such a layer is never restored (L5).
func (v *View) AccountsFor(state *State, serial uint64) bool {
	s := &state.Serials
	if s.AboveFloor(serial) {
		return serial < s.Next
	}
	return v.WasIssued(state, serial)
}

// Holder numbers come in blocks, and each block after the first is claimed in the
// bucket before it is used. So no loss of commits can give two hosts one number,
// which would let the fence of either end the holds of both (I14).
const HolderBlock = 1 << 12

// WantsHolders returns the lowest block that shard 0 could take, and whether it needs one.
func (s *State) WantsHolders() (block uint32, due bool) {
	next := s.LastHolder + 1
	return next / HolderBlock, next != 0 && next%HolderBlock == 0
}
