package volume

import (
	"context"
	"fmt"
)

// ReportDamage implements layer.ReportingSource.
func (c *chain) ReportDamage(ctx context.Context, i int) {
	if standIn := c.standIn.Load(); standIn != nil {
		standIn.ReportDamage(ctx, i)
	} else if hold := c.hold.Load(); hold != nil {
		hold.ReportDamage(ctx, i)
	}
}

// checkDoubtedIndexes fails if this host has had trouble with one of the chain's first layers, and nobody else could open it.
func (c *chain) checkDoubtedIndexes(ctx context.Context, layers int) error {
	opened, err := c.open(ctx)
	if opened == nil {
		return err
	}
	if err := opened.CheckIndexes(ctx, layers, opened.Doubts); err != nil {
		return fmt.Errorf("its snapshot could not be restored; keep the volume open, and run tidemark fsck: %w", err)
	}
	return nil
}
