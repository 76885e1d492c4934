package mend

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/doubt"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
)

// keepHolders gives shard 0 the holders and tickets of its newest rows. The hosts have not gone back in time,
// so deletion must wait for an agent that first came after the chosen time, even if that is silent now.
func (m *mender) keepHolders() {
	tx := m.shards[0]
	m.withNewest(tx, func(newest *schema.View) {
		// A lost commit may have issued the rest of the block.
		tx.State.LastHolder = max(tx.State.LastHolder, newest.State().LastHolder) | (schema.HolderBlock - 1)
		if newest == &tx.View {
			return
		}
		var unseen []schema.Ticket
		if m.Shards[0].FromDisk {
			unseen = ticketsOfOthers(&tx.View, newest)
		}
		clearTable(tx, schema.TableRoll)
		for _, t := range unseen {
			tx.PutTicket(t)
		}
		for k := range keysUnder(newest, schema.Table(schema.TableRoll)) {
			value, _ := newest.GetBytes(k)
			m.Shards[0].Rows.Put(k, value)
		}
		for k := range keysUnder(newest, schema.Table(schema.TableHolder)) {
			keepHolder(tx, newest.SignedHolder([]byte(m.Secret), k.HolderAt(1)))
		}
		for k := range keysUnder(newest, schema.Table(schema.TableAgent)) {
			doubt.MigrateAgent(tx, k.HolderAt(1))
		}
	})
}

// keepWatches goes on watching the holders that sent heartbeats, so that the dead ones are still reported.
// It marks them, because none can be heard under its old ID, and the fence agent would turn them all off.
func (m *mender) keepWatches() {
	tx := m.shards[0]
	keep := func(from *schema.View) {
		for _, w := range from.AllWatched() {
			if tx.HasHolder(w.Number) && !tx.HolderRow(w.Number).Fenced {
				tx.PutRow(schema.WatchedKey(w.Number), &schema.Watched{SuspectSince: w.SuspectSince, Salvaged: true})
			}
		}
	}
	keep(&tx.View)
	m.withNewest(tx, keep)
}

// restoreTickets gives shard 0 the tickets that are later than its newest rows, and their holders.
func (m *mender) restoreTickets() {
	tx := m.shards[0]
	var knownBelow uint64
	m.withNewest(tx, func(newest *schema.View) { knownBelow = newest.State().Serials.Next })
	for _, stub := range m.Stubs {
		if stub.Stamp < knownBelow || tx.Has(stub.Ticket.Key()) {
			continue
		}
		tx.State.LastHolder = max(tx.State.LastHolder, stub.Ticket.Holder|(schema.HolderBlock-1))
		keepHolder(tx, stub.Holder)
		stub.Ticket.Answered = 0
		tx.PutTicket(stub.Ticket)
	}
}

// ticketsOfOthers returns the tickets whose holders have none in the newest rows.
func ticketsOfOthers(own, newest *schema.View) (tickets []schema.Ticket) {
	holderAt := len(schema.TicketsKey())
	for k := range keysUnder(own, schema.TicketsKey()) {
		t := schema.Ticket{Holder: k.HolderAt(holderAt), Enrolment: k.TokenAt(holderAt + 4)}
		own.Get(k, &t)
		if newest.Count(schema.TicketsKey().Holder(t.Holder), 1) == 0 {
			tickets = append(tickets, t)
		}
	}
	return tickets
}

func keepHolder(tx *catalog.Tx, h schema.Holder) {
	known := tx.HasHolder(h.ID.Number)
	switch {
	case known && !h.Fenced:
		return
	case known:
		tx.RecordFence(h.ID, h.FencedFor)
	case !h.Fenced && h.Host != "":
		tx.Tenants().Charge(tenants.Host(h.Host), policy.OneHolder)
	}
	tx.PutHolder(h)
}

// spreadFences gives every shard each fence that any shard has ever had (I9).
func (m *mender) spreadFences() {
	first, fenced := m.shards[0], schema.Table(schema.TableFenced)
	gather := func(v *schema.View) {
		for k := range keysUnder(v, fenced) {
			first.RecordFence(registry.HolderID(first, k.HolderAt(1)), "another shard had this fence, and shard 0 had lost it")
			first.Refuse(k.HolderAt(1))
			first.DeleteTickets(k.HolderAt(1))
		}
	}
	for _, tx := range m.shards {
		gather(&tx.View)
		m.withNewest(tx, gather)
	}
	for k := range keysUnder(&first.View, fenced) {
		for _, tx := range m.shards {
			tx.Refuse(k.HolderAt(1))
		}
	}
	clearTable(first, schema.TableDriving)
	clearTable(first, schema.TableFenceLog)
}

// recallHolders gives a row to each holder that is known only by its holds, so that it can be listed and fenced.
func (m *mender) recallHolders() {
	for _, tx := range m.shards {
		for number, found := tx.NextHolderWithHolds(schema.LinkHolder); found; number, found = tx.NextHolderWithHolds(number) {
			for _, hold := range tx.Holds(number, 0, 1) {
				id, known := hold.HolderID(m.Secret)
				if !known {
					id = registry.HolderID(m.shards[0], number)
				}
				m.shards[0].RecallHolder(id)
			}
		}
	}
}
