package volume

import (
	"context"

	"github.com/tidemark/tidemark/client"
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
	held, err := outlastRecovery(ctx, m.holds, func() (*chain, error) { return m.holds.pinToVisit(ctx, snapshot, grant) })
	if err != nil {
		return explain(err)
	}
	defer held.Release()
	return explain(use(ctx, held.opened.Load()))
}

// pinToVisit also takes a sandbox in place of a snapshot.
func (h *holds) pinToVisit(ctx context.Context, target, grant string) (*chain, error) {
	if grant != "" || !client.IsSandbox(target) {
		return h.pin(ctx, target, OpenOptions{Grant: grant})
	}
	return h.holdChain(ctx, (*chain).admit, func(host *client.Host) (*client.Hold, error) { return host.PinSandbox(ctx, target) })
}
