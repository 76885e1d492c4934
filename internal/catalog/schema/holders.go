package schema

import (
	"fmt"
	"math"

	"github.com/tidemark/tidemark/internal/ids"
)

// PutHolder stores a new holder, and indexes it by its host and boot ID.
func (tx *Tx) PutHolder(h Holder) {
	tx.PutRow(Table(TableHolder).Holder(h.ID.Number), &h)
	tx.PutRow(Table(TableBoot).Text(h.Host).Text(h.BootID), &Pointer{uint64(h.ID.Number)})
}

// RecallHolder gives a row, with no host, to a holder that shard 0 issued and has forgotten. Then it
// can be listed and fenced. If that row has a guess at the ID, it is corrected.
func (tx *Tx) RecallHolder(id ids.Holder) {
	h := Holder{BootID: fmt.Sprint("forgotten-", id.Number)}
	found := tx.Get(Table(TableHolder).Holder(id.Number), &h)
	tag := tx.TagOf(id)
	if !found || h.Host == "" && (h.ID.Home != id.Home || h.Tag != tag) {
		h.ID = id
		h.Tag = tag
		tx.PutHolder(h)
	}
}

// TagOf returns the tag of a holder that was issued.
func (tx *Tx) TagOf(id ids.Holder) ids.HolderTag {
	if cached := Slot(tx.State.Cache.admitted[:], uint64(id.Number)); cached.id == id {
		return cached.tag
	}
	tag, _ := id.Verify([]byte(tx.State.Secret))
	return tag
}

// HasHolder reports whether shard 0 has a row for a holder's number.
func (v *View) HasHolder(number uint32) bool { return v.Has(Table(TableHolder).Holder(number)) }

// KnowsAs reports whether a holder was issued, and its number has not gone to another host since,
// as it can after a rollback of both catalog and bucket. It runs on shard 0.
func (v *View) KnowsAs(secret []byte, id ids.Holder) bool {
	var h Holder
	v.Get(Table(TableHolder).Holder(id.Number), &h)
	tag, issued := id.Verify(secret)
	return issued && (h.Host == "" || h.Tag == tag)
}

// HolderRow reads a holder that is known to exist.
func (tx *Tx) HolderRow(number uint32) Holder {
	return tx.SignedHolder([]byte(tx.State.Secret), number)
}

// SignedHolder reads a holder that is known to exist, and signs its ID with the repository's
// secret.
func (v *View) SignedHolder(secret []byte, number uint32) Holder {
	var h Holder
	k := Table(TableHolder).Holder(number)
	found := v.Get(k, &h)
	if !found {
		v.FailDamaged(k)
	}
	h.ID = ids.SignTaggedHolder(secret, h.ID.Home, number, h.Tag)
	return h
}

// Draining reports whether a fenced holder may still have holds here.
func (v *View) Draining() bool { return v.Count(Table(TableDraining), 1) > 0 }

// Fenced lists the holders that this shard refuses.
func (v *View) Fenced(after uint32, limit int) []uint32 {
	return v.HoldersIn(TableFenced, after, limit)
}

// HoldersIn lists the holders after a number, in a table whose keys are holders.
func (v *View) HoldersIn(table byte, after uint32, limit int) []uint32 {
	var holders []uint32
	v.Scan(Table(table).Holder(after).Tag(0), Table(table).End(), limit, func(k Key, _ []byte) {
		holders = append(holders, k.HolderAt(1))
	})
	return holders
}

// A Watched is a holder that has sent a heartbeat, and is not fenced.
type Watched struct {
	Number       uint32
	SuspectSince int64  // Unix milliseconds, or 0
	NotFenced    string // what came of the fence agent's last turn
	// Credential is that of its latest heartbeat, and Beat is a number that one of them has carried.
	Credential Credential
	Beat       uint64
	// Salvaged says that a salvage has changed its ID since its last heartbeat, so it may live and not be heard.
	Salvaged bool
}

// A Credential is a certificate or an API key.
type Credential struct {
	ID      string
	Root    string // the root key that signed an API key
	Expires int64  // Unix milliseconds
}

func (w *Watched) fields(c *codec) {
	number(c, &w.SuspectSince)
	c.text(&w.NotFenced)
	hasMore := w.Credential != Credential{} || w.Beat != 0 || w.Salvaged
	if c.optional(hasMore) { // Format 10 has a flag here, which is no longer used.
		c.flags(new(bool))
	}
	if c.optional(hasMore) {
		c.text(&w.Credential.ID)
		c.text(&w.Credential.Root)
		number(c, &w.Credential.Expires)
		number(c, &w.Beat)
	}
	if c.optional(w.Salvaged) {
		c.flags(&w.Salvaged)
	}
}

// Unwatch forgets all that a holder's heartbeats have said.
func (tx *Tx) Unwatch(holder uint32) { tx.DeleteRow(WatchedKey(holder)) }

// Watched reads a holder's row, if it has one.
func (v *View) Watched(holder uint32) (Watched, bool) {
	w := Watched{Number: holder}
	found := v.Get(WatchedKey(holder), &w)
	return w, found
}

// AllWatched lists all watched holders. There is one for each running host.
func (v *View) AllWatched() (all []Watched) {
	v.Scan(Table(TableWatched), Table(TableWatched).End(), math.MaxInt, func(k Key, data []byte) {
		w := Watched{Number: k.HolderAt(1)}
		v.DecodeRow(k, data, &w)
		all = append(all, w)
	})
	return all
}
