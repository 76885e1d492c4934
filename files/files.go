// Package files stores files, such as a VM's memory, disk and state, as
// snapshots, and gets them back. docs/how-to/files.md is the guide.
//
// Each snapshot adds one layer, in the format of package layer. Errors match
// layer.ErrCorrupt or client.ErrCorrupt for damaged objects, layer.ErrChanged
// for a file that was written to, layer.ErrScratchDamaged for a failing disk,
// and syscall.ENOSPC for a full one.
package files

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

// Progress is called when a step begins, with the step's total bytes. It returns a function that is
// called, by many goroutines at once, with the bytes that each has just finished. A Progress may be
// nil.
type Progress func(step string, total int64) (advance func(n int64))

func (p Progress) begin(step string, total int64) func(int64) {
	if p == nil {
		return func(int64) {}
	}
	return p(step, total)
}

// counted is an io.ReaderAt that reports how many bytes are read through it.
type counted struct {
	data    io.ReaderAt
	advance func(int64)
}

func (c counted) ReadAt(p []byte, offset int64) (int, error) {
	n, err := c.data.ReadAt(p, offset)
	c.advance(int64(n))
	return n, err
}

// A job is a push or a squash, with the files that it has opened so far.
type job struct {
	host     *client.Host
	encrypt  bool
	partSize int64
	tempDir  string
	makeRoom func(bytes int64) // may be nil; see ImportOptions
	progress Progress
	onHold   func(*client.Hold) // may be nil; see PushOptions
	cache    *cache.Cache       // may be nil
	// whileHeld, if set, is given the new snapshot before the hold of its upload is released.
	whileHeld func(*api.Snapshot)

	open   []*os.File
	inputs []*watchedFile
}

// close closes the files in parallel, because freeing a scratch file's pages takes a while.
func (j *job) close() {
	var closing sync.WaitGroup
	for _, f := range j.open {
		closing.Go(func() { f.Close() })
	}
	closing.Wait()
}

// scratch returns a file with no name, so that even a killed process leaves nothing.
func (j *job) scratch() (*os.File, error) {
	f, err := os.CreateTemp(j.tempDir, "tidemark-scratch-*")
	if err != nil {
		return nil, err
	}
	j.open = append(j.open, f)
	return f, os.Remove(f.Name())
}

// builder returns a Builder that reports to a new step of so many bytes.
func (j *job) builder(step string, total int64) layer.Builder {
	scratch := func() (layer.Scratch, error) {
		file, err := j.scratch()
		return j.makingRoom(file), err
	}
	return layer.Builder{NewScratch: scratch, Encrypt: j.encrypt, Progress: j.progress.begin(step, total)}
}

// build makes a layer on a parent, which may be nil. For replaced, see layer.Builder.
func (j *job) build(ctx context.Context, parent *layer.Chain, replaced int, inputs []layer.Input) (*layer.Object, error) {
	b := j.builder("pack", layer.DataSize(inputs))
	b.Parent = parent
	b.Replaced = replaced
	return b.Build(ctx, inputs...)
}

// merge builds one layer that replaces all but the first kept layers of a chain.
func (j *job) merge(ctx context.Context, chain *layer.Chain, kept int) (*layer.Object, error) {
	return j.builder("merge", layer.MergeSize(chain, kept)).Merge(ctx, chain, kept)
}

// sources computes the checksums of layers, and begins to report their upload.
func (j *job) sources(ctx context.Context, objects []*layer.Object) ([]client.Source, error) {
	var sources []client.Source
	var total int64
	for _, object := range objects {
		hashed := counted{object, j.progress.begin("hash", object.Size)}
		source, err := client.SplitAbove(ctx, object.Kind, hashed, object.Size, cmp.Or(j.partSize, client.QuickPartSize(object.Size)))
		if err != nil {
			return nil, err
		}
		source.Spec.Spread = true
		source.Key = object.Key.Bytes()
		sources = append(sources, source)
		total += object.Size
	}
	advance := j.progress.begin("upload", total)
	for i, object := range objects {
		sources[i].Data = counted{object, advance}
	}
	return sources, nil
}

// checkKeys returns an error unless the last object's key can decrypt the other objects and the
// layers below them.
func checkKeys(below []*api.Layer, objects []*layer.Object) error {
	kinds := layer.Kinds(below)
	for _, object := range objects {
		if err := object.CheckAncestors(kinds); err != nil {
			return err
		}
		kinds = append(kinds, object.Kind)
	}
	return nil
}

// publish uploads objects on top of some layers, and makes a snapshot of them. It stops if an
// input has changed.
func (j *job) publish(ctx context.Context, below []*api.Layer, objects []*layer.Object, o client.PublishOptions) (_ *api.Snapshot, err error) {
	if err := checkKeys(below, objects); err != nil {
		return nil, err
	}
	var parent string
	if len(below) > 0 {
		parent = below[len(below)-1].Id
	}
	for _, input := range j.inputs {
		input.endFirstReading()
	}
	sources, err := j.sources(ctx, objects)
	if err := cmp.Or(j.checkInputs((*watchedFile).checkAttributes), err); err != nil {
		return nil, err
	}
	draft, err := j.host.AddLayersIn(ctx, o.Namespace, parent, sources...)
	if err != nil {
		return nil, err
	}
	defer func() { err = draft.ReleaseAfter(ctx, err) }()
	err = draft.Upload(ctx)
	// A changed file explains a failed upload better than the store does.
	if err := cmp.Or(j.checkInputs((*watchedFile).checkAttributes), err); err != nil {
		return nil, err
	}
	if err := j.checkInputs(func(input *watchedFile) error { return input.checkContent(ctx) }); err != nil {
		return nil, err
	}
	snapshot, err := draft.PublishWith(ctx, o)
	if err != nil {
		return nil, fmt.Errorf("publishing: %w", err)
	}
	if j.cache != nil {
		for i, l := range draft.Layers() {
			j.cache.SeedIndex(l, objects[i])
		}
	}
	if j.whileHeld != nil {
		j.whileHeld(snapshot)
	}
	if j.onHold != nil {
		// The draft still protects the chain, even if the snapshot is already deleted.
		hold, err := j.host.Citing(draft.ID()).PinLayerWithKey(ctx, draft.Head(), draft.EncryptionKey())
		if err != nil {
			return snapshot, fmt.Errorf("holding the new chain: %w", err)
		}
		j.onHold(hold)
	}
	return snapshot, nil
}
