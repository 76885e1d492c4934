package bench

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// setRules sets the quotas and the retention rule that the workload needs.
func (t *target) setRules(ctx context.Context) error {
	if t.Workload.Sandboxes > 0 {
		if err := t.client.SetRetentionNow(ctx, worker.SandboxNamespace, &api.RetentionRule{KeepLast: worker.KeepLast}); err != nil {
			return fmt.Errorf("setting the retention rule: %w", err)
		}
	}
	if !t.Workload.Grants {
		return nil
	}
	return t.setQuotas(ctx)
}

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
