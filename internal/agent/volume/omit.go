package volume

import (
	"context"
	"maps"

	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/internal/agent/pipeline"
	"github.com/tidemark/tidemark/layer"
)

// A checkpoint can omit a file, such as a VM's memory with its secrets. The snapshot has zeros there, and its
// layer lies only on layers that never had the file's bytes, because whoever reads a snapshot can read those too.
//
// The volume goes on from that chain, but its own file must not change, since a running VM's next diff builds on it.
// So it keeps the chain that it had before, as Volume.omitted, and reads that one file from there. The next
// checkpoint that does not omit the file has all of it, and ends that.

// A splitBase is a volume's base after a checkpoint that has omitted a file.
type splitBase struct {
	base, omitted *chain
	file          string
	sizes         map[string]int64
}

func (b splitBase) Sizes() map[string]int64 { return b.sizes }

func (b splitBase) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	return chainOf(b, name).ReadAt(ctx, name, p, offset)
}

// chainOf returns the chain from which a base has a file.
func chainOf(base overlay.Base, name string) *chain {
	if image, isImage := base.(imageBase); isImage {
		return image.chain
	}
	split, isSplit := base.(splitBase)
	if !isSplit {
		return base.(*chain)
	}
	if name == split.file {
		return split.omitted
	}
	return split.base
}

func (b splitBase) Retain() {
	b.base.Retain()
	b.omitted.Retain()
}

func (b splitBase) Release() {
	b.base.Release()
	b.omitted.Release()
}

// overlayBase returns what lies below a volume's overlay. The chain omitted may be nil.
func overlayBase(base, omitted *chain, file string) overlay.Base {
	if omitted == nil {
		return base
	}
	sizes := base.Sizes()
	if _, isInBase := sizes[file]; !isInBase { // it was offloaded before its first checkpoint
		sizes = withSize(sizes, file, omitted.Sizes()[file])
	}
	return splitBase{base: base, omitted: omitted, file: file, sizes: sizes}
}

// withSize returns a copy of some files' sizes, with one more.
func withSize(sizes map[string]int64, file string, size int64) map[string]int64 {
	all := map[string]int64{}
	maps.Copy(all, sizes)
	all[file] = size
	return all
}

// A content is what a checkpoint's snapshot is to have.
type content struct {
	view *overlay.View
	omit string // as in PublishOptions
	hot  pipeline.WorkingSet
	// usable is how many of the base's first layers the checkpoint may lie on.
	usable int
}

// contentOf returns the content of a view without a file, if one is named. The caller must hold the lock Volume.publishing.
func (s *stacker) contentOf(ctx context.Context, view *overlay.View, omit string) (content, error) {
	c := content{view: view, omit: omit, usable: s.v.base.depth()}
	if omit == "" {
		return c, nil
	}
	indexes, err := s.v.base.indexes(ctx)
	c.usable = indexes.LayersWithout(omit)
	return c, err
}

// fileToKeep returns the file that the volume will have to read from an earlier chain once it has published a content, or "".
func (s *stacker) fileToKeep(c content) string {
	_, exists := c.view.Size(c.omit)
	isStored := s.v.omitted != nil || c.usable < s.v.base.depth()
	if exists && isStored {
		return c.omit
	}
	return ""
}

// OmittedFile returns the name of a file whose stored bytes the last checkpoint has omitted, or "".
func (v *Volume) OmittedFile() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.record.Base.Omits
}

// omittedImage returns the file that the volume reads from an earlier chain, or nil. A checkpoint that
// omits the file again gets nil too, and so works even if that chain is gone.
func (s *stacker) omittedImage(ctx context.Context, omit string) (*layer.Image, error) {
	if s.v.omitted == nil || omit == s.v.record.Base.Omits {
		return nil, nil
	}
	indexes, err := s.v.omitted.indexes(ctx)
	if err != nil {
		return nil, err
	}
	return indexes.Image(s.v.record.Base.Omits), nil
}

// setOmitted takes over the caller's use of a chain, which may be nil, and releases the one before.
func (v *Volume) setOmitted(omitted *chain) {
	v.mu.Lock()
	old := v.omitted
	v.omitted = omitted
	v.mu.Unlock()
	if old != nil {
		old.Release()
	}
}

// Keep makes a file's unsaved changes again in the volume. Call it before a Publish that omits the
// file, which would otherwise drop them. Nobody else may change the file meanwhile.
// If the disk has no room for a copy of a VM's memory, the checkpoint loses that, so it must omit the file or be discarded.
func (c *Checkpoint) Keep(ctx context.Context, f *File) error {
	changed, err := f.changesToKeep(ctx)
	if err != nil {
		return err
	}
	end, fits := c.v.Room().BeginCopy(c.v.roomOf(f.name))
	if fits {
		defer end()
	}
	if !fits && c.v.isMemory(f.name) {
		if err := c.takeTurn(ctx); err != nil {
			return err
		}
		defer c.v.publishing.give()
		return c.v.overlay.Move(ctx, f.name, changed, c.generation)
	}
	view, err := c.v.view()
	if err != nil {
		return err
	}
	defer view.Release()
	return c.v.overlay.Copy(ctx, f.name, changed, view.File(ctx, f.name))
}

func (f *File) changesToKeep(ctx context.Context) (changed []layer.Extent, _ error) {
	view, err := f.v.view()
	if err != nil {
		return nil, err
	}
	defer view.Release()
	// The view comes first, because a checkpoint moves bytes from the overlay into the chain.
	if view.RoomOf(f.name) == 0 {
		if isStored, err := f.isStored(ctx); !isStored {
			return nil, err // it is all zeros, as the checkpoint will have it
		}
	}
	size, _ := view.Size(f.name)
	for piece := range view.Pieces(f.name, 0, size) {
		if piece.Kind != overlay.Inherited {
			changed = append(changed, layer.Extent{Offset: piece.From, Length: piece.To - piece.From, Zero: piece.Kind == overlay.Zeros})
		}
	}
	return changed, nil
}

// isStored reports whether a layer that the volume holds may have bytes of the file.
func (f *File) isStored(ctx context.Context) (bool, error) {
	v := f.v
	v.mu.Lock()
	base := v.base
	isOmitted := v.omitted != nil
	isOpen := v.ctx.Err() == nil // as in retainChains
	if isOpen {
		base.Retain()
	}
	v.mu.Unlock()
	if !isOpen {
		return false, ErrClosed
	}
	defer base.Release()
	indexes, err := base.indexes(ctx)
	if err != nil {
		return false, err
	}
	return isOmitted || indexes.LayersWithout(f.name) < base.depth(), nil
}
