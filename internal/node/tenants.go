package node

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/server"
	"github.com/tidemark/tidemark/internal/server/auth"
	"github.com/tidemark/tidemark/internal/tenancy/quota"
	"github.com/tidemark/tidemark/internal/tenancy/retention"
)

// serveTenants gives a shard its quotas and its retention, and starts their work.
func (n *node) serveTenants(ctx context.Context, group *errgroup.Group, local *server.Local, log *slog.Logger) {
	local.Accountant = quota.New(local.Arbiter, n.router.Peers())
	local.Accountant.Rest = local.Rest
	local.Reserver = local.Accountant
	local.HostOf = n.hostOf
	local.Retention = &retention.Worker{
		Shard: local.ID, Arbiter: local.Arbiter, Cluster: n.router.Peers(), Now: n.router.Clocks().Now,
		Sizes: retention.DefaultSizes, Interval: n.config.Collector.RetentionRest, TokenWindow: n.config.Collector.TokenWindow, Log: log,
		SideBySide: task.SideBySide, Rest: local.Rest,
	}
	group.Go(func() error {
		local.Accountant.Run(ctx, log)
		return nil
	})
	group.Go(func() error {
		local.Retention.Run(ctx)
		return nil
	})
}

// openHostList sets up the node's copy of which host each holder belongs to. It returns any task
// that must run to keep the copy fresh.
func (n *node) openHostList() (tasks []task.Task) {
	if n.guard != nil {
		n.hosts = n.guard.HostList()
	} else {
		var follow task.Task
		n.hosts, follow = auth.NewHostList(n.router.Catalog())
		tasks = append(tasks, follow)
	}
	if n.config.Engine == config.EngineRaft { // With PostgreSQL, no shard is up while shard 0 is down.
		n.hosts.KeepIn(filepath.Join(n.config.Dir, "hosts"))
	}
	return tasks
}

// hostOf returns the host that a holder's open uploads count against. A checkpoint must not
// wait for shard 0, so a holder that this node cannot look up counts as a host of its own.
func (n *node) hostOf(ctx context.Context, holder uint32) string {
	if host, known := n.hosts.Known(holder); known {
		return host
	}
	const timeout = 250 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	host, err := n.hosts.Of(ctx, holder)
	if err != nil {
		return fmt.Sprintf("(holder %d)", holder)
	}
	return host
}
