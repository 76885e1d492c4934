package schema

import (
	"cmp"

	"github.com/tidemark/tidemark/internal/ids"
)

// A Hold keeps a layer for a holder. A released hold has no row.
type Hold struct {
	ID       ids.Hold
	Layer    ids.Layer // a row of this shard, which may be a link
	Token    ids.Token
	Released bool
	Terms    string // as in catalog.Request
	Key      string // the wrapped key of its layer, if that is encrypted and this is no link's hold

	Snapshot uint64 // that it was pinned by, if any
	// Linked is the layer that Layer stands in for, if that is a link. Only the open of a sandbox makes such a hold. It needs HasHome.
	Linked ids.Layer

	// These are not stored. The rules set them in a hold that they return.
	Stamp       uint64  // the hold is shipped once this is
	Fingerprint [8]byte // of its request; it may be left out once the hold is shipped
	Opening     Opening // if its request opened a sandbox of this shard; it may be left out likewise

	// Home and Tag complete the holder's ID, in case shard 0 forgets it. Links' holds and those of format 8 have none.
	Home    ids.Shard
	Tag     ids.HolderTag
	HasHome bool

	// Lead is how many milliseconds Token was ahead of the present. Since is set once the holder has published
	// the layer without saying when its writer began, and is what was assumed. Both need HasHome. See policy/origin.go.
	Lead, Since int64
}

// HolderID returns the ID of the hold's holder, if the hold knows it.
func (h *Hold) HolderID(secret string) (_ ids.Holder, known bool) {
	return ids.SignTaggedHolder([]byte(secret), h.Home, h.ID.Holder, h.Tag), h.HasHome
}

// Head returns the layer that the holder knows the hold to keep.
func (h *Hold) Head() ids.Layer { return cmp.Or(h.Linked, h.Layer) }

// IsOnLink reports whether the hold keeps a layer of another shard.
func (h *Hold) IsOnLink() bool { return h.Linked.Serial != 0 }

// Reference returns the reference by which the hold keeps its layer.
func (h *Hold) Reference() Reference { return Reference{h.Layer.Serial, ByHold, h.ID.Serial} }

func (h *Hold) fields(c *codec) {
	h.Layer.Shard = h.ID.Shard
	older(c, h.ID.Serial, &h.Layer.Serial)
	older(c, h.ID.Serial, &h.Snapshot)
	c.fixed(h.Token[:])
	if c.optional(h.Terms != "" || h.Key != "" || h.HasHome) {
		c.rareText(&h.Terms)
	}
	if c.optional(h.Key != "" || h.HasHome) {
		c.rareText(&h.Key)
	}
	h.HasHome = c.optional(h.HasHome)
	if h.HasHome {
		homeAndTag(c, &h.Home, &h.Tag)
	}
	if c.optional(h.HasHome && (h.Lead != 0 || h.Since != 0 || h.IsOnLink())) {
		number(c, &h.Lead)
		number(c, &h.Since)
	}
	if c.optional(h.IsOnLink()) {
		layerID(&h.Linked, c)
	}
}

// Hold reads a hold that is in force, which may be a link's.
func (v *View) Hold(id ids.Hold) (h Hold, found bool) { return v.hold(id, false) }

// BriefHold is Hold without the terms and the key, for a reader that will not store it.
func (v *View) BriefHold(id ids.Hold) (h Hold, found bool) { return v.hold(id, true) }

func (v *View) hold(id ids.Hold, brief bool) (h Hold, found bool) {
	h.ID = id
	k := HoldKey(id)
	c, found := v.decoder(k)
	if found {
		c.skipsTexts = brief
		h.fields(&c)
	}
	return h, found && v.decoded(k, &c)
}

// HeldRow reads the layer or link that a hold keeps, and fails unless that is usable.
func (v *View) HeldRow(h Hold) (Layer, error) {
	row, found := v.LayerOrLink(h.Layer.Serial)
	switch {
	case !found || row.IsLink != h.IsOnLink():
		return row, UnknownLayer
	case !row.State.Usable():
		return row, LayerCondemned
	}
	return row, nil
}

// HasHold reports whether a hold is in force.
func (v *View) HasHold(id ids.Hold) bool { return v.Has(HoldKey(id)) }

// PutHoldRow stores a hold, but not its reference.
func (tx *Tx) PutHoldRow(h Hold) {
	c := tx.encoder()
	h.fields(&c)
	tx.put(HoldKey(h.ID), c.data)
}

// DeleteHoldRow removes a hold, but not its reference.
func (tx *Tx) DeleteHoldRow(id ids.Hold) { tx.DeleteRow(HoldKey(id)) }

// HoldWithKey reads a hold on a layer, if it has an encryption key. Only such a hold's reference names its holder.
func (v *View) HoldWithKey(layer, serial uint64) (_ Hold, found bool) {
	r := Reference{layer, ByHold, serial}
	value, _ := v.read(r.Key())
	if len(value) == 0 {
		return Hold{}, false
	}
	var holder Pointer
	v.DecodeRow(r.Key(), value, &holder)
	return v.Hold(ids.Hold{Shard: v.Shard, Holder: uint32(holder.To), Serial: serial})
}

// A Holder is one boot of one host, and is what holds belong to.
type Holder struct {
	ID           ids.Holder
	Tag          ids.HolderTag
	Host, BootID string
	Fenced       bool
	FencedFor    string
	FencedAt     int64
	FencedBy     string // a copy of Tx.Actor
	Stamp        uint64 // see shipping.go

	// From a row of its own.
	Watched bool
	Watch   Watched
}

func (h *Holder) fields(c *codec) {
	homeAndTag(c, &h.ID.Home, &h.Tag)
	c.text(&h.Host)
	c.text(&h.BootID)
	var unused bool // it may be set in format 10
	c.flags(&h.Fenced, &unused)
	c.text(&h.FencedFor)
	number(c, &h.FencedAt)
	c.text(&h.FencedBy)
	if c.optional(h.Stamp != 0) {
		number(c, &h.Stamp)
	}
}

// homeAndTag stores both in one number, so a row with no tag is as earlier versions wrote it.
func homeAndTag(c *codec, home *ids.Shard, tag *ids.HolderTag) {
	const homeBits = 16
	both := uint64(*tag)<<homeBits | uint64(*home)
	number(c, &both)
	if c.reading {
		*home = ids.Shard(both)
		*tag = ids.HolderTag(both >> homeBits)
	}
}
