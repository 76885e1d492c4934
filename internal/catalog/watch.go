package catalog

import (
	"math"

	"github.com/tidemark/tidemark/internal/ids"
)

// Heartbeats are not stored. Shard 0 keeps only what must outlast a failover:
// which holders send them, and which have stopped. None of it ends a hold (I9).

// A Watched is a holder that has sent a heartbeat, and is not fenced.
type Watched struct {
	Number       uint32
	SuspectSince int64  // Unix milliseconds, or 0
	NotFenced    string // what came of the fence agent's last turn
}

func (w *Watched) fields(c *codec) {
	number(c, &w.SuspectSince)
	c.text(&w.NotFenced)
}

// Watched reads a holder's row, if it has one.
func (v *View) Watched(holder uint32) (Watched, bool) {
	w := Watched{Number: holder}
	found := v.get(watchedKey(holder), &w)
	return w, found
}

// AllWatched lists them all. There is one for each running host.
func (v *View) AllWatched() (all []Watched) {
	v.scan(in(tableWatched), in(tableWatched).end(), math.MaxInt, func(k key, data []byte) {
		w := Watched{Number: k.holderAt(1)}
		v.decode(k, data, &w)
		all = append(all, w)
	})
	return all
}

// Heard takes a holder's first heartbeat, or a suspect's next.
func (tx *Tx) Heard(holder ids.Holder) error {
	err := tx.admit(holder)
	if err == nil {
		tx.RecallHolder(holder)
		tx.put(watchedKey(holder.Number), &Watched{})
	}
	return err
}

// Suspect marks a watched holder.
func (tx *Tx) Suspect(holder uint32) {
	if w, found := tx.Watched(holder); found && w.SuspectSince == 0 {
		tx.put(watchedKey(holder), &Watched{SuspectSince: max(tx.env.Now, 1)})
	}
}

// NotFenced notes why a suspect is still one.
func (tx *Tx) NotFenced(holder uint32, why string) {
	if w, _ := tx.Watched(holder); w.SuspectSince != 0 && w.NotFenced != why {
		w.NotFenced = why
		tx.put(watchedKey(holder), &w)
	}
}

// Fenceable returns a holder if the fence agent may be run for it. It must be
// a suspect, and its host must have no other life that the agent would end too.
func (tx *Tx) Fenceable(holder uint32) (Holder, bool) {
	if w, _ := tx.Watched(holder); w.SuspectSince == 0 || tx.State.Serving() != nil {
		return Holder{}, false
	}
	h := tx.holder(holder)
	if h.Host == "" {
		tx.NotFenced(holder, "the agent was not run, because a forced start has lost the host's name")
		return Holder{}, false
	}
	lives, _ := tx.Holders([]byte(tx.State.Secret), h.Host, ids.Holder{}, math.MaxInt) // only a page's start can be refused
	for _, other := range lives {
		if !other.Fenced && other.Watch.SuspectSince == 0 && (other.Watched || other.ID.Number > holder) {
			tx.NotFenced(holder, "the agent was not run, because the host has another life, "+other.ID.String())
			return Holder{}, false
		}
	}
	return h, true
}
