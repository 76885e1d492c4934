// Package files stores files, such as a VM's memory, disk and state, as
// snapshots, and gets them back. docs/files.md is the guide.
//
// Each snapshot adds one layer, in the format of package layer. Errors match
// layer.ErrCorrupt or client.ErrCorrupt for damaged objects, layer.ErrChanged
// for a file that was written to, and syscall.ENOSPC for a full disk.
package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/layer"
)

// Progress is told when a step of total bytes begins. It returns a function
// that many goroutines then tell of the bytes that they have done. It may be nil.
type Progress func(step string, total int64) (advance func(n int64))

func (p Progress) begin(step string, total int64) func(int64) {
	if p == nil {
		return func(int64) {}
	}
	return p(step, total)
}

// counted reports what is read through it.
type counted struct {
	data    io.ReaderAt
	advance func(int64)
}

func (c counted) ReadAt(p []byte, offset int64) (int, error) {
	n, err := c.data.ReadAt(p, offset)
	c.advance(int64(n))
	return n, err
}

// A job is a push or a squash, with the layers that it has made so far.
type job struct {
	host     *client.Host
	partSize int64
	tempDir  string
	progress Progress

	open    []*os.File
	sources []client.Source
}

// close closes the files side by side, because freeing a scratch file's pages takes a while.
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

// build makes the next layer.
func (j *job) build(ctx context.Context, inputs []layer.Input) error {
	var total int64
	for _, in := range inputs {
		for _, e := range in.Extents {
			if !e.Zero {
				total += e.Length
			}
		}
	}
	scratch := func() (layer.Scratch, error) { return j.scratch() }
	object, err := layer.Build(ctx, scratch, j.progress.begin("pack", total), inputs...)
	if err != nil {
		return err
	}
	hashed := counted{object, j.progress.begin("hash", object.Size)}
	source, err := client.SplitAbove(ctx, object.Kind, hashed, object.Size, cmp.Or(j.partSize, client.DefaultPartSize))
	source.Data = object
	j.sources = append(j.sources, source)
	return err
}

// publish uploads the layers, and makes a snapshot of them if ready agrees.
func (j *job) publish(ctx context.Context, parent, namespace string, labels map[string]string, ready func() error) (_ *api.Snapshot, err error) {
	var total int64
	for _, s := range j.sources {
		total += s.Spec.Size
	}
	advance := j.progress.begin("upload", total)
	for i, s := range j.sources {
		j.sources[i].Data = counted{s.Data, advance}
	}
	draft, err := j.host.AddLayers(ctx, parent, j.sources...)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, draft.Release(ctx)) }()
	err = draft.Upload(ctx)
	// A changed file explains a failed upload better than the store does.
	if err := cmp.Or(ready(), err); err != nil {
		return nil, err
	}
	snapshot, err := draft.Publish(ctx, namespace, labels)
	if err != nil {
		return nil, fmt.Errorf("publishing: %w", err)
	}
	return snapshot, nil
}
