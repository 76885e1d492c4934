package resume

import (
	"os"
	"sync"

	"github.com/tidemark/tidemark/internal/agent/family"
	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/layer"
)

var hostPageSize = int64(os.Getpagesize())

// A batch collects pages, to push many at once. Handing a push to its thread costs more than copying a page.
type batch struct {
	memory *memory
	to     *target
	buffer *[layer.MaxChunkSize]byte
	used   int
	runs   []fusedev.Pages
}

var buffers = sync.Pool{New: func() any { return new([layer.MaxChunkSize]byte) }}

// pushBatch calls collect to fill a batch, and pushes all the pages that it adds.
func (m *memory) pushBatch(to *target, collect func(*batch) error) error {
	b := &batch{memory: m, to: to, buffer: buffers.Get().(*[layer.MaxChunkSize]byte)}
	defer buffers.Put(b.buffer)
	err := collect(b)
	if err != nil {
		return err
	}
	return b.flush()
}

// add adds the whole pages within a range of the memory file, and calls read to get their bytes. If
// the file was once truncated in the middle of a page, that page spans two ranges. It is skipped,
// and is read when the VM faults on it.
func (b *batch) add(offset, length int64, read func(p []byte, offset int64) error) error {
	start := (offset + hostPageSize - 1) / hostPageSize * hostPageSize
	end := (offset + length) / hostPageSize * hostPageSize
	for start < end {
		size := int(min(end-start, int64(len(b.buffer)-b.used)))
		data := b.buffer[b.used:][:size]
		err := read(data, start)
		if err != nil {
			return err
		}
		b.runs = append(b.runs, fusedev.Pages{Offset: start, Data: data})
		b.used += size
		start += int64(size)
		if b.used == len(b.buffer) {
			err = b.flush()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) flush() error {
	var own, shared []fusedev.Pages
	for _, run := range b.runs {
		for part, isShared := range b.to.plan.Split(extentOf(run)) {
			pages := fusedev.Pages{Offset: part.Offset, Data: run.Data[part.Offset-run.Offset:][:part.Length]}
			if isShared {
				shared = append(shared, pages)
			} else {
				own = append(own, pages)
			}
		}
	}
	b.runs, b.used = b.runs[:0], 0
	if len(shared) > 0 {
		if err := b.push(b.to.plan.Base, shared); err != nil {
			return err
		}
	}
	if len(own) > 0 {
		return b.push(nil, own)
	}
	return nil
}

func (b *batch) push(base *family.Base, runs []fusedev.Pages) error {
	if err := b.memory.o.Push(b.memory.image, base, runs); err != nil {
		return err
	}
	for _, run := range runs {
		b.to.markPresent(extentOf(run))
	}
	return nil
}

func extentOf(run fusedev.Pages) layer.Extent {
	return layer.Extent{Offset: run.Offset, Length: int64(len(run.Data))}
}
