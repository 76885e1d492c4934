package volume

import (
	"context"
	"crypto/rand"

	"github.com/tidemark/tidemark/client"
)

// WithHost lends the host to work that needs no volume. If the process dies meanwhile, the next one releases its holds.
func (m *Manager) WithHost(ctx context.Context, use func(context.Context, *client.Host) error) error {
	if err := m.tasks.begin(); err != nil {
		return err
	}
	defer m.tasks.end()
	ctx, cancel := within(ctx, m.tasks.ctx)
	defer cancel()
	host, err := m.holds.journalled(ctx, rand.Text())
	if err != nil {
		return err
	}
	return use(ctx, host)
}
