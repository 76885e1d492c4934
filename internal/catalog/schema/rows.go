package schema

import (
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// Objects returns how many objects hold the layer's bytes: one, or one for each part.
func (s Spec) Objects() int {
	if s.PartShift == 0 {
		return 1
	}
	return int((s.Size + s.PartSize() - 1) / s.PartSize())
}

// ObjectSize returns the size of one of the layer's objects. The first is 0.
func (s Spec) ObjectSize(n int) int64 {
	if s.PartShift == 0 {
		return s.Size
	}
	return min(s.PartSize(), s.Size-int64(n)*s.PartSize())
}

// A LayerState only ever moves forward, with one exception: a deleted layer is condemned again if
// a late upload leaves an orphan object. The values are stored, and are those of the API.
type LayerState uint8

// For a link, Open means pending, Sealed live and Condemned dying.
const (
	Open LayerState = iota + 1
	Sealed
	Condemned
	Deleted
)

// Usable reports whether a new reference may be granted.
func (s LayerState) Usable() bool { return s == Open || s == Sealed }

// A Spec is what a layer is, fixed before its bytes are uploaded.
type Spec struct {
	Kind   string
	Size   int64
	SHA256 [32]byte
	// PartShift is 0, or the layer is stored in parts of 2^PartShift bytes, each
	// an object of its own, and SHA256 is over their checksums. SpreadParts may be added to it.
	PartShift uint8
}

// SpreadParts is the bit of a PartShift which says that the parts are spread over prefixes.
const SpreadParts = 1 << 6

// IsSpread reports whether the layer's parts are spread over prefixes.
func (s Spec) IsSpread() bool { return s.PartShift&SpreadParts != 0 }

// Unspread returns the spec of the same parts under one prefix.
func (s Spec) Unspread() Spec {
	s.PartShift &^= SpreadParts
	return s
}

// PartNumber returns the number in the key of one of the layer's objects. The first is 0.
func (s Spec) PartNumber(n int) int { return ids.PartNumber(n, s.IsSpread()) }

// PartSize returns 0 for a layer in one piece.
func (s Spec) PartSize() int64 { return 1 << (s.PartShift &^ SpreadParts) &^ 1 }

func (s *Spec) fields(c *codec) {
	c.kind(&s.Kind)
	// The shift is stored in the bits above the size, so a layer in one piece needs no byte for it.
	const sizeBits = 42
	packed := s.Size | int64(s.PartShift)<<sizeBits
	number(c, &packed)
	if c.reading {
		s.Size = packed & (1<<sizeBits - 1)
		s.PartShift = uint8(packed >> sizeBits)
	}
	c.fixed(s.SHA256[:])
}

// A Layer is a row of the layer table.
type Layer struct {
	ID        ids.Layer
	Parent    ids.Layer // zero for a root
	State     LayerState
	Spec      Spec
	Synthetic bool // made by the bulk loader, and has no object

	Depth     uint8  // 1 for a root
	ParentRow uint64 // the row that this one is a child of: its parent, or a link to it
	Orphan    bool   // it stands for an orphan object in the bucket, and keeps no parent
	End       *End   // set once it is condemned, unless the row was made for an orphan object

	Payer       Payer
	NeverSealed bool   // it is open, or was condemned while it was
	SealStamp   uint64 // the stamp of the decision that sealed it, or set Lent; see shipping.go
	// Lent says that other shards may have granted pins of it, which this shard cannot see.
	Lent bool

	// Published is the creation time of its latest snapshot, or 0. A link has
	// the time that the snapshots of its children must come after. See policy/age.go.
	Published int64

	// Ancestors has a live link's copies of its whole chain; see links.go.
	Ancestors string

	// A link stands in for its Parent, which is on another shard.
	IsLink bool
	Token  ids.Token // of its pin there
	Born   int64     // the horizon when it was made
	// EarlyHold is the serial of its hold there, until that is known to be shipped.
	EarlyHold uint64
	// Lingers says that the link is kept for a while after its last reference, since its parent is a popular template.
	Lingers bool
}

// Tentative reports whether this is a link whose hold the parent's shard may still lose (L1).
func (l *Layer) Tentative() bool { return l.EarlyHold != 0 }

// Reference returns the reference by which a usable layer keeps its parent.
func (l *Layer) Reference() Reference { return Reference{l.ParentRow, ByChild, l.ID.Serial} }

// DyingReference returns the row that makes a condemned layer's parent wait for its deletion.
func (l *Layer) DyingReference() Reference { return Reference{l.ParentRow, ByDyingChild, l.ID.Serial} }

// fields needs the ID to be set, because rows refer to older rows by distance.
func (l *Layer) fields(c *codec) {
	child := l.ParentRow != 0
	copies := l.IsLink && l.Ancestors != ""
	var skips bool // In formats 8 to 10, layers had copies of ancestors too, and named the row above those.
	foreign := l.Parent.Serial != 0 && l.Parent.Shard != l.ID.Shard
	published := l.Published != 0
	number(c, &l.State)
	c.flags(&l.IsLink, &l.Synthetic, &l.Orphan, &child, &foreign, &copies, &skips, &published)
	number(c, &l.Depth)
	if published {
		number(c, &l.Published)
	}
	if child {
		older(c, l.ID.Serial, &l.ParentRow)
	}
	if skips {
		number(c, new(uint64))
	}
	if copies && l.IsLink {
		c.text(&l.Ancestors)
	} else if copies {
		c.take(c.uvarint())
	}
	if foreign {
		layerID(&l.Parent, c)
	} else if child {
		l.Parent = ids.Layer{Shard: l.ID.Shard, Serial: l.ParentRow}
	}
	if !l.IsLink {
		l.Spec.fields(c)
		l.sealAndPayer(c)
		if c.optional(l.End != nil) {
			if c.reading {
				l.End = &End{}
			}
			l.End.fields(c)
		}
		return
	}
	c.fixed(l.Token[:])
	number(c, &l.Born)
	if c.optional(l.Tentative() || l.Lingers) {
		number(c, &l.EarlyHold)
	}
	if c.optional(l.Lingers) {
		c.flags(&l.Lingers)
	}
}

// sealAndPayer takes one byte, besides the stamp, for a sealed layer of the default namespace.
func (l *Layer) sealAndPayer(c *codec) {
	named := l.Payer.Namespace != "" && l.Payer.Namespace != tenants.DefaultNamespace && !l.Synthetic
	signed := l.Payer.Credential != ""
	stamped := l.SealStamp != 0
	c.flags(&l.NeverSealed, &named, &signed, &stamped, &l.Payer.OnlyHost, &l.Lent)
	if stamped {
		newer(c, l.ID.Serial, &l.SealStamp)
	}
	if named {
		c.text(&l.Payer.Namespace)
	} else if l.Synthetic {
		l.Payer.Namespace = SyntheticName
	}
	if l.NeverSealed {
		c.text(&l.Payer.Host)
	}
	if signed {
		c.text(&l.Payer.Credential)
	}
}

// older codes a serial by its distance from a later one.
func older(c *codec, later uint64, serial *uint64) {
	distance := later - *serial
	number(c, &distance)
	*serial = later - distance
}

// newer codes a serial by its distance from an earlier one.
func newer(c *codec, earlier uint64, serial *uint64) {
	distance := *serial - earlier
	number(c, &distance)
	*serial = earlier + distance
}

func layerID(id *ids.Layer, c *codec) {
	number(c, &id.Shard)
	number(c, &id.Serial)
}

// A Pointer is a row that only names another.
type Pointer struct {
	To uint64
}

func (p *Pointer) fields(c *codec) { number(c, &p.To) }

// An Order is a place in the order of the changes to a shard's settings; see catalog/setting.go.
type Order struct {
	Serial     uint64
	IgnoreDate bool   // the serial alone says whether the change is late
	ToCopy     bool   // the change only moves a name to a copy
	Until      uint64 // the row is forgotten when the horizon has passed this time
}

func (o *Order) fields(c *codec) {
	number(c, &o.Serial)
	c.flags(&o.IgnoreDate, &o.ToCopy)
	number(c, &o.Until)
}

// MaxDepth is the most layers that a chain can have.
const MaxDepth = 60

// KeyCheck returns the value that identifies the layer's encryption key, or "" if it has none.
func (s Spec) KeyCheck() ids.KeyCheck { return ids.CheckInKind(s.Kind) }

// SyntheticName is the kind of synthetic layers, and the namespace of their snapshots.
const SyntheticName = "filler"

// LinkHolder owns the holds of other shards' links. No host gets its number,
// so no public call or fence can touch them (I10).
const LinkHolder = 0

// A Payer is who a layer is charged to.
type Payer struct {
	Namespace string // "" is the default one
	Host      string // only until the layer is sealed; "" if it is not known
	// Credential is the ID of the one that added the layer. It too is kept only until the layer is sealed.
	Credential string
	// OnlyHost spares the namespace until the layer is sealed. It is never set before format 12.
	OnlyHost bool
}
