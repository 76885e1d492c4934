package registry

import (
	"math"
	"strings"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Heartbeats are not stored. Shard 0 keeps only what must outlast a failover:
// which holders send them, and which have stopped. None of it ends a hold (I9).

// Heard records a holder's first heartbeat, or the first since it became a suspect or was salvaged.
func Heard(tx *catalog.Tx, holder ids.Holder) error {
	if !tx.KnowsAs([]byte(tx.State.Secret), holder) {
		return schema.UnknownHolder
	}
	if err := tx.AdmitHolder(holder); err != nil {
		return err
	}
	tx.RecallHolder(holder)
	before, watched := tx.Watched(holder.Number)
	// A catalog that was rolled back with its bucket has lost a registration, and kept the watches. A salvage marks them.
	forgotten := !watched && tx.HolderRow(holder.Number).Host == ""
	if forgotten && !tx.State.Pauses.Has(schema.PausedBySalvage) {
		unwatchNamed(tx)
	}
	tx.PutRow(schema.WatchedKey(holder.Number), &schema.Watched{Credential: before.Credential, Beat: before.Beat})
	return nil
}

// Leave stops expecting a holder's heartbeats, until it sends another.
func Leave(tx *catalog.Tx, holder ids.Holder) error {
	if !tx.KnowsAs([]byte(tx.State.Secret), holder) {
		return schema.UnknownHolder
	}
	tx.Unwatch(holder.Number)
	return nil
}

// unwatchNamed is for a shard that has lost a registration. That may be of a later boot of a silent holder's machine,
// which the fence agent must not power off. The holders that live are watched again from their next heartbeat.
// It leaves the forgotten holders, because one of those that was heard anew would end the watches again.
func unwatchNamed(tx *catalog.Tx) {
	for _, w := range tx.AllWatched() {
		if tx.HolderRow(w.Number).Host != "" {
			tx.Unwatch(w.Number)
		}
	}
}

// Suspect records that a watched holder has stopped sending heartbeats.
func Suspect(tx *catalog.Tx, holder uint32) {
	if w, found := tx.Watched(holder); found && w.SuspectSince == 0 {
		w.SuspectSince = max(tx.Env.Now, 1)
		tx.PutRow(schema.WatchedKey(holder), &w)
	}
}

// NoteCredential records the credential of a watched holder's heartbeats.
func NoteCredential(tx *catalog.Tx, holder uint32, credential schema.Credential) {
	if w, found := tx.Watched(holder); found && credential.ID != "" {
		w.Credential = credential
		tx.PutRow(schema.WatchedKey(holder), &w)
	}
}

// NoteBeat records a number that a watched holder's heartbeat has carried.
func NoteBeat(tx *catalog.Tx, holder uint32, beat uint64) {
	if w, found := tx.Watched(holder); found && beat > w.Beat {
		w.Beat = beat
		tx.PutRow(schema.WatchedKey(holder), &w)
	}
}

// NotFenced records why a suspect has not been fenced.
func NotFenced(tx *catalog.Tx, holder uint32, why string) {
	if w, _ := tx.Watched(holder); w.SuspectSince != 0 && w.NotFenced != why {
		w.NotFenced = why
		tx.PutRow(schema.WatchedKey(holder), &w)
	}
}

// Fenceable returns a holder if the fence agent may be run for it. It must be
// a suspect, and its machine must have no other life that the agent would end too. The agent powers the
// whole machine off, so whyMayLive is asked about each of its watched holders, and must return "" for all.
func Fenceable(tx *catalog.Tx, holder uint32, whyMayLive func(schema.Holder) string) (schema.Holder, bool) {
	w, _ := tx.Watched(holder)
	if w.SuspectSince == 0 || tx.State.Serving() != nil {
		return schema.Holder{}, false
	}
	if w.Salvaged {
		NotFenced(tx, holder, "the agent was not run, because the host may live and not have registered again since the salvage; fence the holder by hand")
		return schema.Holder{}, false
	}
	if tx.State.Pauses.Has(schema.PausedByEarlierVersion) {
		NotFenced(tx, holder, "the agent was not run, because the shard may have lost a later boot of the host in an unclean stop; see tidemark status")
		return schema.Holder{}, false
	}
	h := tx.HolderRow(holder)
	if h.Host == "" {
		NotFenced(tx, holder, "the agent was not run, because the catalog has lost the host's name")
		return schema.Holder{}, false
	}
	for _, other := range holdersOfMachine(tx, h.Host) {
		// A silent holder of the same boot shows nothing, since commands never send heartbeats.
		laterBoot := other.ID.Number > holder && ids.BootOf(other.BootID) != ids.BootOf(h.BootID)
		var why string
		switch {
		case other.Fenced:
		case other.Watch.Salvaged && laterBoot:
			why = "the host has a later life that was not heard since the salvage, " + other.ID.String()
		case other.Watch.SuspectSince != 0:
			why = whyMayLive(other)
		case other.Watched, laterBoot:
			why = "the host has another life, " + other.ID.String()
		}
		if why != "" {
			NotFenced(tx, holder, "the agent was not run, because "+why)
			return schema.Holder{}, false
		}
	}
	return h, true
}

// holdersOfMachine returns the holders of a host's machine, which is its name up to the first slash.
func holdersOfMachine(tx *catalog.Tx, host string) (all []schema.Holder) {
	machine, _, _ := strings.Cut(host, "/")
	names := []string{machine, machine + "/"}
	if machine == "" {
		names = []string{host} // an empty name would list every host
	}
	for _, name := range names {
		holders, _ := Holders(&tx.View, []byte(tx.State.Secret), name, ids.Holder{}, math.MaxInt) // only a page's start can be refused
		all = append(all, holders...)
	}
	return all
}
