package inspect

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// These reads explain the catalog to people. They run outside any decision,
// so they may span many commits, and nothing is decided by them.

// References are the references to one layer.
type References struct {
	Snapshots []schema.Snapshot // one that is deleted has a reserve of an earlier format
	Trashed   []schema.Trashed
	Sandboxes []schema.Sandbox // whose base it is
	Children  []ids.Layer
	Holds     []uint64    // serials, for FindHolds
	Links     []ids.Shard // that have children of it
	More      bool
}

// ReadReferences reads up to limit references of each kind. For a layer of another
// shard, they are those of this shard's link to it.
func ReadReferences(v *schema.View, id ids.Layer, limit int) (k References) {
	cut := func(found []uint64) []uint64 {
		k.More = k.More || len(found) > limit
		return found[:min(len(found), limit)]
	}
	serials := func(kind schema.ReferenceKind) []uint64 { return cut(v.Referrers(id.Serial, kind, 0, limit+1)) }
	addChildren := func(children []uint64) {
		for _, serial := range children {
			k.Children = append(k.Children, v.LayerID(serial))
		}
	}
	if id.Shard != v.Shard {
		var dying []uint64
		v.Scan(schema.DyingToKey(id), schema.DyingToKey(id).End(), limit+1, func(k schema.Key, _ []byte) { dying = append(dying, k.LastSerial()) })
		for _, link := range cut(dying) {
			addChildren(cut(v.Referrers(link, schema.ByDyingChild, 0, limit+1)))
		}
		link, found := v.LinkTo(id)
		if !found {
			return k
		}
		id = link.ID
	}
	for _, serial := range serials(schema.ByHead) {
		if s, err := v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: serial}); err == nil {
			k.Snapshots = append(k.Snapshots, s)
		}
	}
	for _, serial := range serials(schema.ByReserve) {
		if r, found := v.Reserve(serial); found {
			r.Original.Deleted = true
			k.Snapshots = append(k.Snapshots, r.Original)
		}
	}
	for _, serial := range serials(schema.ByTrash) {
		if t, found := v.Trashed(serial); found {
			k.Trashed = append(k.Trashed, t)
		}
	}
	for _, serial := range serials(schema.BySandbox) {
		if box, found := v.Sandbox(serial); found {
			k.Sandboxes = append(k.Sandboxes, box)
		}
	}
	addChildren(serials(schema.ByChild))
	addChildren(serials(schema.ByDyingChild))
	for _, serial := range serials(schema.ByHold) {
		h, ofLink := v.Hold(ids.Hold{Holder: schema.LinkHolder, Serial: serial})
		if ofLink {
			k.Links = append(k.Links, h.Token.Shard())
		} else {
			k.Holds = append(k.Holds, serial)
		}
	}
	return k
}

// FindHolds goes through all the shard's holds, because they are stored by
// holder. An index would cost every grant, and there is only one for each VM.
func FindHolds(v *schema.View, serials []uint64) (found []schema.Hold) {
	serials = slices.Sorted(slices.Values(serials))
	v.Scan(schema.Table(schema.TableHold), schema.Table(schema.TableHold).End(), math.MaxInt, func(k schema.Key, data []byte) {
		h := schema.Hold{ID: ids.Hold{Shard: v.Shard, Holder: k.HolderAt(1), Serial: k.LastSerial()}}
		if _, wanted := slices.BinarySearch(serials, h.ID.Serial); !wanted {
			return
		}
		decoded := v.DecodeRow(k, data, &h)
		if decoded {
			found = append(found, h)
		}
	})
	return found
}

// Suspects lists the holders that have fallen silent, the earliest first.
func Suspects(v *schema.View) (numbers []uint32) {
	all := slices.DeleteFunc(v.AllWatched(), func(w schema.Watched) bool { return w.SuspectSince == 0 })
	slices.SortStableFunc(all, func(a, b schema.Watched) int { return cmp.Compare(a.SuspectSince, b.SuspectSince) })
	for _, w := range all {
		numbers = append(numbers, w.Number)
	}
	return numbers
}

// HoldersByNumber reads holders, and leaves out numbers that were never issued. It runs on shard
// 0.
func HoldersByNumber(v *schema.View, numbers []uint32) (found []schema.Holder) {
	secret := []byte(v.State().Secret)
	for _, number := range numbers {
		var h schema.Holder
		issued := v.Get(schema.Table(schema.TableHolder).Holder(number), &h)
		if issued {
			h.ID = ids.SignTaggedHolder(secret, h.ID.Home, number, h.Tag)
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
func Weigh(v *schema.View, holders []uint32, limit int) Weight {
	w := Weight{Holds: make([]int64, len(holders)), Bytes: make([]int64, len(holders))}
	holds := make([][]schema.Hold, len(holders))
	ended := Garbage{}
	for i, holder := range holders {
		holds[i] = v.Holds(holder, 0, limit)
		limit -= len(holds[i])
		for _, h := range holds[i] {
			ended[h.ID.Serial] = true
		}
	}
	w.Cut = limit == 0
	freed := map[uint64]schema.Layer{}
	for _, h := range slices.Concat(holds...) {
		for _, l := range Trace(v, h.Layer.Serial, ended) {
			freed[l.ID.Serial] = l
			w.Total = w.Total + l.Spec.Size
		}
	}
	for i := range holders {
		w.Holds[i] = int64(len(holds[i]))
		counted := map[uint64]bool{}
		for _, h := range holds[i] {
			for l := freed[h.Layer.Serial]; l.ID.Serial != 0 && !counted[l.ID.Serial]; l = freed[l.ParentRow] {
				counted[l.ID.Serial] = true
				w.Bytes[i] += l.Spec.Size
			}
		}
	}
	return w
}
