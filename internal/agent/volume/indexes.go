package volume

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/agent/pipeline"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

// All chains of a host keep their indexes in the cache's pool. A chain that is in use must be read
// whatever the others take. So the pool is defended in the two places where a refusal loses nothing:
// before a volume is opened, and before a checkpoint's layer is uploaded.

// adoptionWait is the longest that new volumes wait for the adopted ones to be counted.
const adoptionWait = 2 * time.Second

// admit is open for the chain of a new volume, which the pool may refuse.
func (c *chain) admit(ctx context.Context) (*cache.Chain, error) {
	if err := await(ctx, c.holds.adoptedCounted); err != nil {
		return nil, err
	}
	return c.openWith(cache.GivingUpOnWrongBytes(ctx, pipeline.WrongBytesPatience), layer.OpenOptions{})
}

// openAdopted opens the adopted chains in the background. Otherwise each restart would find
// the pool empty, and admit as much again. It closes the channel when it is done, or late.
func (m *Manager) openAdopted(chains map[string]*chain) <-chan struct{} {
	var opens sync.WaitGroup
	for _, c := range chains {
		if layers, _ := c.readable(); layers == nil || c.users.Load() == 0 {
			continue
		}
		opens.Add(1)
		started := m.tasks.start(func() {
			defer opens.Done()
			_, _ = c.open(m.tasks.ctx) // a read will try again, and report the error
		})
		if !started {
			opens.Done()
		}
	}
	counted, cancel := context.WithTimeout(context.Background(), adoptionWait)
	go func() {
		opens.Wait()
		cancel()
	}()
	return counted.Done()
}

// checkGrowth refuses a new layer on a chain if this agent could not open the result again. It also does so if the pool
// would be above its ceiling, and the volume would have grown by more than an equal part of that since it was opened.
func (s *stacker) checkGrowth(below *layer.Chain, object *layer.Object) error {
	pool := s.v.m.holds.cache.Indexes()
	ceiling := pool.Ceiling()
	// A chain that is above the ceiling already was saved with a higher --max-memory, and a refusal would not shrink it.
	if cost := below.PoolCost(); cost <= ceiling && cost+object.PoolCost > ceiling {
		return fmt.Errorf("%w: they would take %d KiB, and this agent can open only %d KiB; restart it with a higher --max-memory",
			errNoRoomForIndex, (cost+object.PoolCost)>>10, ceiling>>10)
	}
	share := max(ceiling/int64(max(1, len(s.v.m.Volumes()))), pool.Allowance())
	growth := below.PoolCost() + object.PoolCost - s.v.record.AdmittedIndexes
	if growth <= share || !pool.Exceeds(ceiling-object.PoolCost) {
		return nil
	}
	return fmt.Errorf("%w: they have grown by %d KiB since the volume was opened, its share of this host is %d KiB, and the host has no more to spare; "+
		"close other volumes, or restart the agent with a higher --max-memory", errNoRoomForIndex, growth>>10, share>>10)
}
