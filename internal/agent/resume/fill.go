package resume

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

const (
	// fillStep is how much of a file the background fill requests at a time, and fillSteps is how
	// many such steps run at once.
	fillStep  = 16 << 20
	fillSteps = 4
	// maxPostponement is how long a fill waits for a busy host to become idle. After that it runs
	// anyway, so that a host that is always busy still gets its cache filled.
	maxPostponement = 15 * time.Second
)

// burstSeconds is how many seconds of unused budget a host can save up, so that a single resume
// fills at full speed.
const burstSeconds = 4

// A budget limits the rate of all background fills on a host. A nil budget allows no fills.
type budget struct{ limiter *rate.Limiter }

func newBudget(bytesPerSecond int64) *budget {
	if bytesPerSecond <= 0 {
		return nil
	}
	return &budget{rate.NewLimiter(rate.Limit(bytesPerSecond), int(burstSeconds*bytesPerSecond))}
}

// spend waits until the budget allows this many bytes to be fetched.
func (b *budget) spend(ctx context.Context, bytes int64) error {
	for bytes > 0 {
		part := min(bytes, int64(b.limiter.Burst()))
		err := b.limiter.WaitN(ctx, int(part))
		if err != nil {
			return err
		}
		bytes -= part
	}
	return nil
}

// fillMemory fills the cache with the whole memory file.
func (m *memory) fillMemory() {
	if m.chain != nil {
		m.fill(m.image.Name(), m.fillOrder())
	}
}

// fill fetches some regions of a file into the cache on disk. It leaves the
// bytes compressed, since the VM will never touch most of them.
func (m *memory) fill(name string, regions []region) {
	if m.budget == nil {
		return
	}
	group, ctx := errgroup.WithContext(m.ctx)
	group.SetLimit(fillSteps)
	deadline := time.Now().Add(maxPostponement)
	for some := range slices.Chunk(regions, int(fillStep/regionSize)) {
		var step []layer.Extent
		for _, r := range some {
			step = append(step, r.extent())
		}
		m.stages.yield(ctx, fillStage)
		m.cores.await(ctx, deadline)
		missing := m.chain.Missing(name, step)
		filled := m.filled.Add(missing)
		if filled > m.o.FillLimit || ctx.Err() != nil {
			break
		}
		err := m.budget.spend(ctx, missing)
		if err != nil {
			break
		}
		if missing > 0 {
			group.Go(func() error { return m.chain.Prefetch(ctx, name, step, cache.Background) })
		}
	}
	m.report("filling the cache", group.Wait())
}

// maxFilledSize bounds the work for a memory file that claims an absurd size.
const maxFilledSize = 1 << 40

// fillOrder returns all regions of the memory file. Those around the working set come
// first, because a command that is new runs mostly in the same parts of memory as the old ones.
func (m *memory) fillOrder() []region {
	var order []region
	isHot := map[int64]bool{}
	for _, number := range m.set.regionsByHeat() {
		isHot[number] = true
		order = append(order, region{m.image.Name(), number})
	}
	for number := int64(0); number*regionSize < min(m.image.Size(), maxFilledSize); number++ {
		if !isHot[number] {
			order = append(order, region{m.image.Name(), number})
		}
	}
	return order
}
