// Package family finds the pages that the memory files of related VMs have in common, so that the host keeps them once.
// docs/internals/sharing-memory.md describes it, and journal/relatives-share-memory.md says why it works this way.
//
// A base is a memory file as the first layers of a chain have it. Its bytes depend on those layers alone. It has no hold
// and no record of its own, because it is always read through the chain of an image that begins with them.
package family

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

// An Image is a memory file that never changes. A *volume.Image is one.
type Image interface {
	Name() string
	Size() int64
	Layers() []*api.Layer
	// Users counts the volumes that have the Image, and the file system.
	Users() int
	OpenChain(context.Context) (*cache.Chain, error)
	// Overlaid returns, in order, every range in which the Image may not have its chain's bytes.
	Overlaid() ([]layer.Extent, error)
}

// A Base is the memory file of the first layers of some images.
type Base struct {
	// ID is the same in every server of a mount. It is at least MinID, and less than twice that.
	ID   uint64
	Size int64

	file    string
	depth   int
	members []*member // guarded by the lock of Families
}

// MinID is the least ID of a Base.
const MinID = 1 << 61

// A member is an image, and what is known of its bases.
type member struct {
	image Image
	bases []*Base // one for each of its layers

	mu       sync.Mutex
	chosen   *Plan
	plans    map[*Base]*Plan
	prefixes map[*Base]*cache.Chain
}

// Families knows the images of a host. It is safe for concurrent use.
type Families struct {
	salt string

	mu      sync.Mutex
	members map[Image]*member
	bases   map[uint64]*Base
}

// New returns Families with no image. The salt keeps tenants from searching for layers that give another's ID.
func New(salt string) *Families {
	return &Families{salt: salt, members: map[Image]*member{}, bases: map[uint64]*Base{}}
}

// Add makes an image and its bases known, until Remove.
func (f *Families) Add(image Image) {
	f.mu.Lock()
	defer f.mu.Unlock()
	m := &member{image: image, plans: map[*Base]*Plan{}, prefixes: map[*Base]*cache.Chain{}}
	f.members[image] = m
	sum := sha256.Sum256(fmt.Appendf(nil, "%s/%d/%s", f.salt, image.Size(), image.Name()))
	for i, l := range image.Layers() {
		sum = sha256.Sum256(append(sum[:], layer.Identity(l)...))
		id := MinID | binary.LittleEndian.Uint64(sum[:])%MinID
		if f.bases[id] == nil {
			f.bases[id] = &Base{ID: id, Size: image.Size(), file: image.Name(), depth: i + 1}
		}
		base := f.bases[id]
		base.members = append(base.members, m)
		m.bases = append(m.bases, base)
	}
}

// Remove forgets an image, and the bases that no other has.
func (f *Families) Remove(image Image) {
	f.mu.Lock()
	defer f.mu.Unlock()
	m := f.members[image]
	delete(f.members, image)
	for _, base := range m.allBases() {
		base.members = slices.DeleteFunc(base.members, func(other *member) bool { return other == m })
		if len(base.members) == 0 {
			delete(f.bases, base.ID)
		}
	}
}

func (m *member) allBases() []*Base {
	if m == nil {
		return nil
	}
	return m.bases
}

func (f *Families) memberOf(image Image) *member {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.members[image]
}

// Base returns the base that has an ID, or nil.
func (f *Families) Base(id uint64) *Base {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.bases[id]
}

// BasesOf returns all bases of an image. The caller must not change the list.
func (f *Families) BasesOf(image Image) []*Base { return f.memberOf(image).allBases() }

var errNotItsBase = errors.New("the memory file has no such base")

// Read fills p from a base, through the hold of one of its images. If that fails it tries the others, because
// their VMs may be waiting for the same page.
func (f *Families) Read(ctx context.Context, image Image, base *Base, p []byte, offset int64) error {
	own := f.memberOf(image)
	err := own.read(ctx, base, p, offset)
	if err == nil || errors.Is(err, errNotItsBase) {
		return err
	}
	f.mu.Lock()
	others := slices.Clone(base.members)
	f.mu.Unlock()
	for _, other := range others {
		if other != own && ctx.Err() == nil && other.read(ctx, base, p, offset) == nil {
			return nil
		}
	}
	return err
}

func (m *member) read(ctx context.Context, base *Base, p []byte, offset int64) error {
	if !slices.Contains(m.allBases(), base) {
		return errNotItsBase
	}
	chain, err := m.image.OpenChain(ctx)
	if err != nil {
		return err
	}
	return m.prefix(chain, base).ReadAt(ctx, base.file, p, offset)
}

// prefix returns the layers of a base, given the member's chain.
func (m *member) prefix(chain *cache.Chain, base *Base) *cache.Chain {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.prefixes[base] == nil {
		m.prefixes[base] = chain.Prefix(base.depth)
	}
	return m.prefixes[base]
}
