package salvage

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

const stubsAtOnce = 32

// readStubs finds the tickets that shard 0's log may lack. A log that was rolled back looks whole, so it always reads them.
func (r *run) readStubs(ctx context.Context) error {
	stubs := r.layers.TicketStubs(r.Keys)
	names, err := stubs.Names(ctx)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(stubsAtOnce)
	for _, name := range names {
		reads.Go(func() error {
			var stub schema.TicketStub
			err := patiently(ctx, func(ctx context.Context) (err error) {
				stub, err = stubs.Read(ctx, name)
				return err
			})
			if _, damaged := errors.AsType[*bucketlog.DamageError](err); damaged {
				r.Report(fmt.Sprintf("deletion may not wait for one host, so check `tidemark holders` against your own list: %v", err))
				return nil
			}
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			r.stubs = append(r.stubs, stub)
			return nil
		})
	}
	return reads.Wait()
}
