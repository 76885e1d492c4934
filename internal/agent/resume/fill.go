package resume

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

const (
	// fillSteps is how many areas one fill fetches at once.
	fillSteps = 4
	// fillAfter is how long a memory file must have been in use before it is filled. Many VMs
	// end sooner, and those that start together need the store for their working sets first.
	fillAfter = 5 * time.Second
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

// fillMemory fills the cache with the whole memory file. The areas around the working set come first,
// because a command that is new runs mostly in the same parts of memory as the old ones.
func (m *memory) fillMemory() {
	if m.chain != nil && clock.Sleep(m.ctx, fillAfter) {
		m.fill(m.chain, m.image.Name(), areasOf(m.image.Size(), m.set.regionsByHeat()))
	}
}

// fill fetches some areas of a file into the cache on disk. It leaves the
// bytes compressed, since the VM will never touch most of them.
func (j *job) fill(chain *cache.Chain, name string, areas []layer.Extent) {
	if j.budget == nil {
		return
	}
	group, ctx := errgroup.WithContext(j.ctx)
	group.SetLimit(fillSteps)
	deadline := time.Now().Add(maxPostponement)
	// The other hosts' VMs are starting too, and need the links. Meanwhile most of what this VM lacks is at those hosts.
	if chain.HasCrowd(ctx) {
		clock.Sleep(ctx, maxPostponement)
	}
	for step := range slices.Chunk(areas, 1) {
		j.stages.yield(ctx, fillStage)
		j.cores.await(ctx, deadline)
		chain.AwaitRoom(ctx)
		missing := chain.Missing(name, step)
		filled := j.filled.Add(missing)
		if filled > j.o.FillLimit || ctx.Err() != nil {
			break
		}
		err := j.budget.spend(ctx, missing)
		if err != nil {
			break
		}
		if missing > 0 {
			group.Go(func() error { return chain.Prefetch(ctx, name, step, cache.Background) })
		}
	}
	j.report("filling the cache", group.Wait())
}

// maxFilledSize bounds the work for a file that claims an absurd size.
const maxFilledSize = 1 << 40

// areasOf returns all areas of a file, beginning with those that have the given regions.
func areasOf(size int64, first []int64) []layer.Extent {
	var areas []layer.Extent
	isListed := map[layer.Extent]bool{}
	add := func(number int64) {
		area := region{number: number}.area()
		if !isListed[area] {
			isListed[area] = true
			areas = append(areas, area)
		}
	}
	for _, number := range first {
		add(number)
	}
	for number := int64(0); number*regionSize < min(size, maxFilledSize); number += areaRegions {
		add(number)
	}
	return areas
}
