package collector

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/ids"
)

// Several tasks ask the store about the same layers, and a slow one may record its answer last. An old
// denial must not undo a newer reading, so this file is the one place where either is recorded.

// A moment orders a question to the store against the findings that are cleared.
type moment uint64

// errOutdated tells the caller to ask the store again.
var errOutdated = errors.New("a missing layer has come back since the store was asked")

// beforeAsking returns the moment that a denial needs in order to be recorded.
func (c *Collector) beforeAsking() moment { return moment(c.clearings.Load()) }

// reportDenied records a finding for each of some layers, and returns those that are still sealed.
// The others may simply have been deleted.
func (c *Collector) reportDenied(ctx context.Context, asked moment, layers []ids.Layer, record func(*catalog.Tx, ids.Layer) bool) ([]ids.Layer, error) {
	if len(layers) == 0 {
		return nil, nil
	}
	resume := c.AllClears.Withhold()
	defer resume()
	if err := c.AllClears.Outlast(ctx); err != nil {
		return nil, err
	}
	return arbiter.Decide(ctx, c.Arbiter, arbiter.Background, func(tx *catalog.Tx) (sealed []ids.Layer, _ error) {
		if !c.AllClears.HaveEnded() { // Its caller has given up, and has resumed them.
			return nil, context.Canceled
		}
		if asked != c.beforeAsking() {
			return nil, errOutdated
		}
		for _, id := range layers {
			stillSealed := record(tx, id)
			if stillSealed {
				sealed = append(sealed, id)
			}
		}
		return sealed, nil
	})
}

// reportIntact clears the findings of layers that have been read whole.
func (c *Collector) reportIntact(ctx context.Context, layers []ids.Layer) error {
	if len(layers) == 0 {
		return nil
	}
	return c.do(ctx, func(tx *catalog.Tx) {
		c.clearings.Add(1)
		for _, id := range layers {
			recovery.ReportIntact(tx, id)
		}
	})
}
