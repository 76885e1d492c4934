package volume

import (
	"context"

	"github.com/tidemark/tidemark/volume/cache"
)

// Visit holds a snapshot while use reads it. It makes no volume.
func (m *Manager) Visit(ctx context.Context, snapshot, grant string, use func(context.Context, *cache.Chain) error) error {
	if err := m.tasks.begin(); err != nil {
		return err
	}
	defer m.tasks.end()
	ctx, cancel := within(ctx, m.tasks.ctx)
	defer cancel()
	held, err := outlastRecovery(ctx, m.holds, func() (*chain, error) { return m.holds.pin(ctx, snapshot, OpenOptions{Grant: grant}) })
	if err != nil {
		return explain(err)
	}
	defer held.Release()
	return explain(use(ctx, held.opened.Load()))
}
