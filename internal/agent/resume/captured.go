package resume

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/layer"
)

// mostCapturedPush bounds pushCaptured, since a first capture may have all of a VM's memory.
const mostCapturedPush = 256 << 20

// pushCaptured pushes the pages that an image has above its chain. Its VM wrote them just before it was forked, and they are on the local disk.
func (m *memory) pushCaptured() error {
	const runsPerTask = 64
	var runs []layer.Extent
	left := int64(mostCapturedPush)
	for run := range m.image.Captured() {
		run.Length = min(run.Length, left)
		left -= run.Length
		if run.Length == 0 {
			break
		}
		runs = append(runs, run)
	}
	read := func(p []byte, offset int64) error {
		_, err := m.image.ReadAt(m.ctx, p, offset)
		return err
	}
	var group errgroup.Group
	group.SetLimit(int(max(1, coreCount()/2)))
	for some := range slices.Chunk(runs, runsPerTask) {
		group.Go(func() error {
			to := m.target.Load()
			return m.pushBatch(to, func(b *batch) error {
				for _, run := range to.missing(some...) {
					if err := b.add(run.Offset, run.Length, read); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	return group.Wait()
}
