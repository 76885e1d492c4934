package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// A memo is what one arbiter remembers in order to spare its decisions some
// reads. Each of its arrays is indexed by a number, modulo its size. None can
// do harm by forgetting, or by keeping what an undone decision put in it.
type memo struct {
	// admitted has holders that were issued and not fenced.
	admitted [1 << 15]ids.Holder
	// popular has parents that were seen to have many children.
	popular [1 << 10]uint64
	// loads has what each shard last said of itself.
	loads map[ids.Shard]heardLoad
	// deletedAt has the next serial at the last deletion of a snapshot, and
	// began has it at the start of the epoch.
	deletedAt [1 << 15]uint64
	began     uint64
	// confirmedStart is the time at uptime 0, as of the last request whose
	// caller's clock agreed with the node's. It is 0 until there has been one.
	confirmedStart int64
	// changed has the accounts whose usage has yet to be reported.
	changed tenants.Changed
}

func slot[T any](table []T, n uint64) *T { return &table[n%uint64(len(table))] }

func (m *memo) isAdmitted(holder ids.Holder) bool {
	return holder.Number != linkHolder && *slot(m.admitted[:], uint64(holder.Number)) == holder
}

func (m *memo) admit(holder ids.Holder) { *slot(m.admitted[:], uint64(holder.Number)) = holder }
func (m *memo) fenced(holder uint32)    { *slot(m.admitted[:], uint64(holder)) = ids.Holder{} }

func (m *memo) deleted(snapshot, nextSerial uint64) {
	at := slot(m.deletedAt[:], snapshot)
	*at = max(*at, nextSerial)
}

// outlived reports whether a snapshot is known to be there still, given a hold
// that it was pinned by.
func (m *memo) outlived(snapshot, hold uint64) bool {
	return hold >= max(m.began, *slot(m.deletedAt[:], snapshot))
}
