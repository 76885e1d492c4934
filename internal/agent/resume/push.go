package resume

import (
	"os"
	"sync"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/layer"
)

var hostPageSize = int64(os.Getpagesize())

// A batch collects pages, to push many at once. Handing a push to its thread costs more than copying a page.
type batch struct {
	memory *memory
	buffer *[layer.MaxChunkSize]byte
	used   int
	runs   []fusedev.Pages
}

var buffers = sync.Pool{New: func() any { return new([layer.MaxChunkSize]byte) }}

// pushBatch calls collect to fill a batch, and pushes all the pages that it adds.
func (m *memory) pushBatch(collect func(*batch) error) error {
	b := &batch{memory: m, buffer: buffers.Get().(*[layer.MaxChunkSize]byte)}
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
	if len(b.runs) == 0 {
		return nil
	}
	err := b.memory.o.Push(b.memory.image, b.runs)
	if err == nil {
		for _, run := range b.runs {
			b.memory.pushed.add(run.Offset, int64(len(run.Data)))
		}
	}
	b.runs = b.runs[:0]
	b.used = 0
	return err
}
