package schema

import (
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Cache is what one arbiter remembers in order to spare its decisions some reads. Each of its
// arrays is indexed by a number, modulo its size. Losing an entry does no harm, and neither does
// keeping one that an undone decision has added.
type Cache struct {
	// admitted has holders that were issued and not fenced.
	admitted [1 << 15]admittedHolder
	// Popular has parents that were seen to have many children.
	Popular [1 << 10]uint64
	// Loads has what each shard last said of itself.
	Loads map[ids.Shard]HeardLoad
	// deletedAt has the next serial at the last deletion of a snapshot, and
	// began has it at the start of the epoch.
	deletedAt [1 << 15]uint64
	began     uint64
	// ConfirmedStart is the time at uptime 0, as of the last request whose
	// caller's clock agreed with the node's. It is 0 until there has been one.
	ConfirmedStart int64
	// changed has the accounts whose usage has yet to be reported.
	changed tenants.Changed
}

type admittedHolder struct {
	id  ids.Holder
	tag ids.HolderTag
}

// Slot returns the element of one of the cache's arrays that a number maps to.
func Slot[T any](table []T, n uint64) *T { return &table[n%uint64(len(table))] }

// IsAdmitted reports whether a holder is known to be issued and not fenced.
func (m *Cache) IsAdmitted(holder ids.Holder) bool {
	return holder.Number != LinkHolder && Slot(m.admitted[:], uint64(holder.Number)).id == holder
}

// Admit notes that a holder is issued and not fenced.
func (m *Cache) Admit(holder ids.Holder, tag ids.HolderTag) {
	*Slot(m.admitted[:], uint64(holder.Number)) = admittedHolder{holder, tag}
}

// Fenced undoes Admit.
func (m *Cache) Fenced(holder uint32) { *Slot(m.admitted[:], uint64(holder)) = admittedHolder{} }

// Deleted notes when a snapshot was deleted, for Outlived.
func (m *Cache) Deleted(snapshot, nextSerial uint64) {
	at := Slot(m.deletedAt[:], snapshot)
	*at = max(*at, nextSerial)
}

// Outlived reports whether a snapshot is known to exist still, given a hold that pinned it. That
// is so if the hold is from this epoch, and no snapshot in its slot has been deleted since.
func (m *Cache) Outlived(snapshot, hold uint64) bool {
	return hold >= max(m.began, *Slot(m.deletedAt[:], snapshot))
}

// A ShardLoad is how a shard is doing. It affects only placement, so it may be wrong.
type ShardLoad struct {
	Shard   ids.Shard
	Layers  int64
	Backlog float64
	// Age is how many milliseconds ago the shard said this.
	Age int64
}

// A HeardLoad is a ShardLoad, with the uptime of this arbiter at which it was true.
type HeardLoad struct {
	ShardLoad
	At int64 // uptime
}

// HorizonPace is what one arbiter remembers in order to move the horizon.
type HorizonPace struct {
	FirstHorizon int64
	FirstTrail   int64
	FirstAt      int64 // the uptime at which the arbiter learnt these two
	AdvancedAt   int64 // uptime
	WatchedFrom  int64 // uptime

	// Each new token since WatchedFrom says what the time was at uptime 0.
	// This is the earliest of those claims, or 0 if there was none.
	Earliest int64
}
