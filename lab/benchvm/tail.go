package main

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/lab/testbed"
)

// tail measures checkpoints of 1 MiB, a hundred for each round, while 1% of the store's requests take 300 ms.
func (b *bench) tail(ctx context.Context) error {
	return b.OnNewHost(ctx, func(h *testbed.Host) error {
		vm, err := h.Run(ctx, volume, b.snapshot)
		if err != nil {
			return err
		}
		b.Store.HasTail.Store(true)
		defer b.Store.HasTail.Store(false)
		times := make([]float64, 100*b.rounds)
		for i := range times {
			if _, err := vm.Ask("dirty", b.nextSeed(), 1); err != nil {
				return err
			}
			start := time.Now()
			if _, err := h.Checkpoint(ctx, volume); err != nil {
				return err
			}
			times[i] = time.Since(start).Seconds() * 1000
		}
		slices.Sort(times)
		median, p99 := times[len(times)/2], times[len(times)*99/100]
		b.results.add("tail, median ms", median)
		b.results.add("tail, p99 ms", p99)
		b.results.add("tail, slowest ms", slices.Max(times))
		b.results.add("tail, p99 over median", p99/median)
		_, err = vm.Ask("check")
		return err
	})
}
