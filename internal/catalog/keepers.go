package catalog

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
)

// These reads explain the catalog to people. They take no turn in the order,
// so they may span many commits, and nothing is decided by them.

// Keepers are the references to one layer.
type Keepers struct {
	Snapshots []Snapshot
	Children  []ids.Layer
	Holds     []uint64    // serials, for FindHolds
	Links     []ids.Shard // that have children of it
	More      bool
}

// Keepers reads up to limit references of each kind. For a layer of another
// shard, they are those of this shard's link to it.
func (v *View) Keepers(id ids.Layer, limit int) (k Keepers) {
	serials := func(prefix key) (found []uint64) {
		v.scan(prefix, prefix.end(), limit+1, func(k key, _ []byte) { found = append(found, k.lastSerial()) })
		k.More = k.More || len(found) > limit
		return found[:min(len(found), limit)]
	}
	addChildren := func(prefix key) {
		for _, serial := range serials(prefix) {
			k.Children = append(k.Children, v.layerID(serial))
		}
	}
	if id.Shard != v.shard {
		for _, dying := range serials(dyingToKey(id)) {
			addChildren(in(tableDyingChild).serial(dying))
		}
		link, found := v.linkTo(id)
		if !found {
			return k
		}
		id = link.ID
	}
	for _, serial := range serials(in(tableKeeper).serial(id.Serial).tag(byHead)) {
		if s, err := v.Snapshot(ids.Snapshot{Shard: v.shard, Serial: serial}); err == nil {
			k.Snapshots = append(k.Snapshots, s)
		}
	}
	addChildren(in(tableKeeper).serial(id.Serial).tag(byChild))
	addChildren(in(tableDyingChild).serial(id.Serial))
	for _, serial := range serials(in(tableHeld).serial(id.Serial)) {
		if h := (Hold{ID: ids.Hold{Holder: linkHolder, Serial: serial}}); v.get(holdKey(h.ID), &h) {
			k.Links = append(k.Links, h.Token.Shard())
		} else {
			k.Holds = append(k.Holds, serial)
		}
	}
	return k
}

// FindHolds goes through all the shard's holds, because they are stored by
// holder. An index would cost every grant, and there is only one for each VM.
func (v *View) FindHolds(serials []uint64) (found []Hold) {
	serials = slices.Sorted(slices.Values(serials))
	v.scan(in(tableHold), in(tableHold).end(), math.MaxInt, func(k key, data []byte) {
		h := Hold{ID: ids.Hold{Shard: v.shard, Holder: k.holderAt(1), Serial: k.lastSerial()}}
		if _, wanted := slices.BinarySearch(serials, h.ID.Serial); wanted && v.decode(k, data, &h) {
			found = append(found, h)
		}
	})
	return found
}

// Suspects lists the holders that have fallen silent, the earliest first.
func (v *View) Suspects() (numbers []uint32) {
	all := slices.DeleteFunc(v.AllWatched(), func(w Watched) bool { return w.SuspectSince == 0 })
	slices.SortStableFunc(all, func(a, b Watched) int { return cmp.Compare(a.SuspectSince, b.SuspectSince) })
	for _, w := range all {
		numbers = append(numbers, w.Number)
	}
	return numbers
}

// HoldersByNumber leaves out numbers that were never issued. It runs on shard 0.
func (v *View) HoldersByNumber(numbers []uint32) (found []Holder) {
	secret := []byte(v.State().Secret)
	for _, number := range numbers {
		if h := (Holder{}); v.get(in(tableHolder).holder(number), &h) {
			h.ID = ids.SignHolder(secret, h.ID.Home, number)
			h.Watch, h.Watched = v.Watched(number)
			found = append(found, h)
		}
	}
	return found
}

// A Weight is what some holders keep on one shard.
type Weight struct {
	Holds, Bytes []int64 // for each holder
	Total        int64   // what would be garbage without all of them
	Cut          bool    // they have more holds than were weighed
}

// Weigh traces the garbage that fencing these holders would make, from up to
// limit of their holds. It does not go above a link.
func (v *View) Weigh(holders []uint32, limit int) Weight {
	w := Weight{Holds: make([]int64, len(holders)), Bytes: make([]int64, len(holders))}
	holds, ended := make([][]Hold, len(holders)), Garbage{}
	for i, holder := range holders {
		holds[i] = v.Holds(holder, 0, limit)
		limit -= len(holds[i])
		for _, h := range holds[i] {
			ended[h.ID.Serial] = true
		}
	}
	w.Cut = limit == 0
	freed := map[uint64]Layer{}
	for _, h := range slices.Concat(holds...) {
		for _, l := range v.Trace(h.Layer.Serial, ended) {
			freed[l.ID.Serial], w.Total = l, w.Total+l.Spec.Size
		}
	}
	for i := range holders {
		w.Holds[i] = int64(len(holds[i]))
		counted := map[uint64]bool{}
		for _, h := range holds[i] {
			for l := freed[h.Layer.Serial]; l.ID.Serial != 0 && !counted[l.ID.Serial]; l = freed[l.keeps] {
				counted[l.ID.Serial] = true
				w.Bytes[i] += l.Spec.Size
			}
		}
	}
	return w
}
