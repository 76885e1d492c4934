package bench

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// setQuotas gives the workload's namespaces a limit of each kind, so that the shards check
// them all. No run comes near them.
func (t *target) setQuotas(ctx context.Context) error {
	ample := &api.Quota{Bytes: new(int64(1 << 50)), Snapshots: new(int64(1 << 32)), Names: new(int64(1 << 20)), OpenUploads: new(int64(1 << 24))}
	for _, namespace := range []string{worker.Namespace, worker.SandboxNamespace} {
		if _, err := t.client.SetQuota(ctx, client.NamespaceScope(namespace), ample); err != nil {
			return fmt.Errorf("setting the quota: %w", err)
		}
	}
	return nil
}
