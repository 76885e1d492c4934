package mirror

import (
	"crypto/sha256"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// These types are stored, as JSON.

// A plan is what a round has added to the mirror, but for its jobs.
type plan struct {
	UnixMs int64 `json:"unix_ms"`
	// Arrived says that every shard's chain has all writes from before that time, and no later one.
	Arrived bool    `json:"arrived"`
	Chains  []chain `json:"chains"` // by shard
	// Waiting are layers that earlier rounds have missed, and that this one does not try.
	Waiting []layer `json:"waiting,omitempty"`
	// Garbage is not needed by this round, nor by any later one with the same chains.
	Garbage []garbage `json:"garbage,omitempty"`
}

// A chain is the pages that lead from no rows to a shard's rows.
type chain struct {
	ID string `json:"id"`
	// Base and Parts are the index and the size of the base with which the pages begin, and Place is where they end.
	// Place has no detail until that base is stored.
	Base  uint64 `json:"base"`
	Parts uint32 `json:"parts"`
	Place place  `json:"place"`
	// Shortcut is where the next shortcut begins, and Pages is how many pages have been stored since the last.
	Shortcut place `json:"shortcut,omitzero"`
	Pages    int   `json:"pages,omitempty"`
	// Next is a base that is being stored, or nil.
	Next *nextBase `json:"next,omitempty"`

	// MustWait says that the chain replaces another, whose garbage may still be being deleted.
	// NotBefore is when that has certainly ended, in Unix milliseconds (M6).
	MustWait  bool  `json:"must_wait,omitempty"`
	NotBefore int64 `json:"not_before,omitempty"`
}

type place struct {
	Index  uint64 `json:"index"`
	Detail []byte `json:"detail,omitempty"`
}

func placeOf(p *api.MirrorPlace) place { return place{p.GetIndex(), p.GetDetail()} }

func (p place) message() *api.MirrorPlace { return &api.MirrorPlace{Index: p.Index, Detail: p.Detail} }

type nextBase struct {
	Place  place  `json:"place"`
	Parts  uint32 `json:"parts"`
	Detail []byte `json:"detail"`
	Stored uint32 `json:"stored"`
	// Compared is the serial up to which the base has been compared with the mirror's layers.
	Compared uint64 `json:"compared,omitempty"`
}

// garbage is what one round has left behind of one chain.
type garbage struct {
	Shard ids.Shard `json:"shard"`
	Chain string    `json:"chain"`
	// Layers are condemned, and Keys are those of objects for which the chain's first base has no use.
	Layers []layer  `json:"layers,omitempty"`
	Keys   []string `json:"keys,omitempty"`
	// PagesBefore is an index, before which a later base has made the pages needless.
	PagesBefore uint64 `json:"pages_before,omitempty"`
}

// A layer is one that is sealed at the first site, or was.
type layer struct {
	Shard     ids.Shard `json:"shard"`
	Serial    uint64    `json:"serial"`
	Size      int64     `json:"size"`
	SHA256    []byte    `json:"sha256,omitempty"`
	PartShift uint8     `json:"part_shift,omitempty"`
	// Repair says that only a later base names the layer. A page of an earlier round may have condemned it since (M8).
	Repair bool `json:"repair,omitempty"`
}

func layerOf(l *api.MirrorLayer) layer {
	return layer{Shard: ids.Shard(l.Shard), Serial: l.Serial, Size: l.Size, SHA256: l.Sha256, PartShift: uint8(l.PartShift)}
}

func (l layer) id() ids.Layer { return ids.Layer{Shard: l.Shard, Serial: l.Serial} }

func (l layer) spec() schema.Spec {
	var sum [sha256.Size]byte
	copy(sum[:], l.SHA256)
	return schema.Spec{Size: l.Size, SHA256: sum, PartShift: l.PartShift}
}

func (l layer) keys(repository ids.Repository) []string {
	spec := l.spec()
	keys := make([]string, spec.Objects())
	for n := range keys {
		keys[n] = repository.PartKey(l.id(), spec.PartNumber(n))
	}
	return keys
}

// An outcome is what a process has made of a job.
type outcome struct {
	Missed []layer `json:"missed,omitempty"`
	Why    string  `json:"why,omitempty"` // for one of them
}

const (
	planName     = "plan"
	jobsFolder   = "jobs/"
	doneFolder   = "done/"
	pagesFolder  = "pages/"
	missedSuffix = ".missed"
)

func jobName(job int) string { return fmt.Sprint(jobsFolder, job) }
