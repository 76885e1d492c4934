package resume

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume"
	"github.com/tidemark/tidemark/volume/cache"
)

const (
	// copyFile has the pages of the pushed stages, in the order of the list, so that few requests fetch them.
	copyFile = ListFile + ".pages"
	// copyStep is how many of those are fetched and checked together.
	copyStep = 512
)

// recordCopy gives a checkpoint a copy of the first pages of a working set.
func recordCopy(ctx context.Context, checkpoint *volume.Checkpoint, set workingSet) error {
	v := checkpoint.Volume()
	file := v.File(v.Mapped().Name())
	pages := set[:min(len(set), stageEnds[pushedStages-1])]
	data := make([]byte, len(pages)*pageSize)
	rest := data
	for _, run := range runsOf(pages) {
		_, err := file.ReadAt(ctx, rest[:run.Length], run.Offset)
		if err != nil {
			return err
		}
		rest = rest[run.Length:]
	}
	return checkpoint.SetFile(copyFile, data)
}

// loadCopy pushes those pages of the list's places [start, end) that the copy has
// right, and returns the others. A newer layer may have changed a page, and the
// copy's writer may have lied, so each is compared with the chain's sum.
func (m *memory) loadCopy(start, end int) (stale []uint32, err error) {
	file := m.chain.Layers().Image(copyFile)
	if file == nil || file.Size < int64(end)*pageSize {
		return m.set[start:end], nil
	}
	sums := sync.OnceValues(func() ([]layer.Sum, error) { return m.file().Sums(m.ctx, runsOf(m.set[start:end])) })
	go sums()
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(m.ctx)
	for from := start; from < end; from += copyStep {
		group.Go(func() error {
			pages := m.set[from:min(end, from+copyStep)]
			extent := layer.Extent{Offset: int64(from) * pageSize, Length: int64(len(pages)) * pageSize}
			err := m.chain.Prefetch(ctx, copyFile, []layer.Extent{extent}, cache.Soon)
			if err != nil {
				return err
			}
			want, err := sums()
			if err != nil {
				return err
			}
			wrong, err := m.pushCopied(ctx, pages, extent, want[from-start:])
			mu.Lock()
			defer mu.Unlock()
			stale = append(stale, wrong...)
			return err
		})
	}
	err = group.Wait()
	return stale, err
}

func (m *memory) pushCopied(ctx context.Context, pages []uint32, extent layer.Extent, want []layer.Sum) (stale []uint32, err error) {
	m.decoding <- struct{}{}
	defer func() { <-m.decoding }()
	data := make([]byte, extent.Length)
	err = m.chain.ReadAt(ctx, copyFile, data, extent.Offset)
	isRight := func(i int) bool { return layer.SumOf(data[i*pageSize:][:pageSize]) == want[i] }
	for i := 0; i < len(pages) && err == nil; {
		if !isRight(i) {
			stale = append(stale, pages[i])
			i++
			continue
		}
		end := i + 1
		for end < len(pages) && pages[end] == pages[end-1]+1 && isRight(end) {
			end++
		}
		err = m.o.Push(m.image, []fusedev.Pages{{Offset: int64(pages[i]) * pageSize, Data: data[i*pageSize : end*pageSize]}})
		i = end
	}
	return stale, err
}
