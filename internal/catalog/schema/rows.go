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
	// an object of its own, and SHA256 is over their checksums.
	PartShift uint8
}

// PartSize returns 0 for a layer in one piece.
func (s Spec) PartSize() int64 { return 1 << s.PartShift &^ 1 }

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
	NeverSealed bool // it is open, or was condemned while it was

	// Published is the creation time of its latest snapshot, or 0. A link has
	// the time that the snapshots of its children must come after. See policy/age.go.
	Published int64

	// Copies of ancestors, and the row that has those above them; see chain.go.
	// A live link has its whole chain here.
	Ancestors string
	Skip      uint64

	// A link stands in for its Parent, which is on another shard.
	IsLink bool
	Token  ids.Token // of its pin there
	Born   int64     // the horizon when it was made
}

// fields needs the ID to be set, because rows refer to older rows by distance.
func (l *Layer) fields(c *codec) {
	child := l.ParentRow != 0
	copies := l.Ancestors != ""
	skips := l.Skip != 0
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
		older(c, l.ID.Serial, &l.Skip)
	}
	if copies {
		c.text(&l.Ancestors)
	}
	if foreign {
		layerID(&l.Parent, c)
	} else if child {
		l.Parent = ids.Layer{Shard: l.ID.Shard, Serial: l.ParentRow}
	}
	if !l.IsLink {
		l.Spec.fields(c)
		l.payerFields(c)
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
}

// payerFields takes one byte for a sealed layer of the default namespace, and for a synthetic one.
func (l *Layer) payerFields(c *codec) {
	named := l.Payer.Namespace != "" && l.Payer.Namespace != tenants.DefaultNamespace && !l.Synthetic
	signed := l.Payer.Credential != ""
	c.flags(&l.NeverSealed, &named, &signed)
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

func layerID(id *ids.Layer, c *codec) {
	number(c, &id.Shard)
	number(c, &id.Serial)
}

// A Label is a name and a value on a snapshot.
type Label struct {
	Name, Value string
}

// An Origin says who wrote a snapshot's data, and since when. Retention orders snapshots by it,
// because a publish can arrive at any time. It is zero in the rows of format 8. See policy/age.go.
type Origin struct {
	Began  int64  // Unix milliseconds
	Writer uint64 // 0 for a writer that publishes only once
	Step   int64
	// Uploaded is when its upload began. It is set only if the caller said nothing about its writer, and so gave no Step.
	Uploaded int64
}

// A Snapshot is a published head, or its tombstone.
type Snapshot struct {
	ID        ids.Snapshot
	Head      ids.Layer
	Namespace string
	Labels    []Label // sorted by name
	Deleted   bool
	Created   int64 // Unix milliseconds; see policy/age.go

	// Expires is 0 for never. LatestCreated is set only if Created may be too early. See policy/age.go.
	Expires, LatestCreated int64
	Deleter                Deleter
	Origin                 Origin

	// ReplacedBy is the copy in favour of which it was deleted, if any.
	ReplacedBy ids.Snapshot
	// These are copies of Tx.Actor.
	PublishedBy, DeletedBy string
	// Key is the wrapped key of its head, if that is encrypted. A tombstone has none.
	Key string

	Token  ids.Token
	Intent uint64 // the latest intent under which it may have been named; see package names
	// NamedCopies are the copies to which its names may have moved. See catalog/reserve.go.
	NamedCopies []ids.Snapshot
}

func (s *Snapshot) fields(c *codec) {
	// The time of creation is stored as its distance from that of the token.
	late := s.Created - s.Token.UnixMilli()
	isLate := late != 0
	prepared := s.Intent != 0
	replaced := s.ReplacedBy.Serial != 0
	hasActors := s.PublishedBy != "" || s.DeletedBy != ""
	retained := s.Expires != 0 || s.LatestCreated != 0 || s.Deleter != byCaller
	hasKey := s.Key != ""
	hasOrigin := s.Origin != Origin{}
	c.flags(&s.Deleted, &isLate, &prepared, &replaced, &hasActors, &hasKey, &retained, &hasOrigin)
	if hasOrigin {
		number(c, &s.Origin.Began)
		number(c, &s.Origin.Writer)
		number(c, &s.Origin.Step)
		number(c, &s.Origin.Uploaded)
	}
	if hasKey {
		c.text(&s.Key)
	}
	if hasActors {
		c.text(&s.PublishedBy)
		c.text(&s.DeletedBy)
	}
	if retained {
		number(c, &s.Expires)
		number(c, &s.LatestCreated)
		number(c, &s.Deleter)
	}
	if isLate {
		number(c, &late)
	} else {
		late = 0
	}
	if replaced {
		snapshotID(&s.ReplacedBy, c)
	}
	if prepared {
		number(c, &s.Intent)
	}
	s.Head.Shard = s.ID.Shard
	older(c, s.ID.Serial, &s.Head.Serial)
	c.fixed(s.Token[:])
	s.Created = s.Token.UnixMilli() + late
	c.text(&s.Namespace)
	list(c, &s.Labels, func(l *Label, c *codec) {
		c.text(&l.Name)
		c.text(&l.Value)
	})
	if c.optional(len(s.NamedCopies) > 0) {
		list(c, &s.NamedCopies, snapshotID)
	}
}

// A Hold keeps a layer for a holder. A released hold has no row.
type Hold struct {
	ID       ids.Hold
	Layer    ids.Layer
	Token    ids.Token
	Released bool
	Terms    string // as in catalog.Request
	Key      string // the wrapped key of its layer, if that is encrypted and this is no link's hold

	Snapshot uint64 // that it was pinned by, if any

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

func (h *Hold) fields(c *codec) {
	h.Layer.Shard = h.ID.Shard
	older(c, h.ID.Serial, &h.Layer.Serial)
	older(c, h.ID.Serial, &h.Snapshot)
	c.fixed(h.Token[:])
	if c.optional(h.Terms != "" || h.Key != "" || h.HasHome) {
		c.text(&h.Terms)
	}
	if c.optional(h.Key != "" || h.HasHome) {
		c.text(&h.Key)
	}
	h.HasHome = c.optional(h.HasHome)
	if h.HasHome {
		homeAndTag(c, &h.Home, &h.Tag)
	}
	if c.optional(h.HasHome && (h.Lead != 0 || h.Since != 0)) {
		number(c, &h.Lead)
		number(c, &h.Since)
	}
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
	Disowned     bool   // see RefuseFor in package catalog

	// From a row of its own.
	Watched bool
	Watch   Watched
}

func (h *Holder) fields(c *codec) {
	homeAndTag(c, &h.ID.Home, &h.Tag)
	c.text(&h.Host)
	c.text(&h.BootID)
	c.flags(&h.Fenced, &h.Disowned)
	c.text(&h.FencedFor)
	number(c, &h.FencedAt)
	c.text(&h.FencedBy)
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
}
