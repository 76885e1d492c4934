package cli

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
)

var quotaGroup = commandGroup("quota", "Limit what a namespace or a host may use")

// A limitFlag is one field of a quota, as the command line shows it.
type limitFlag struct {
	name, help string
	field      func(*api.Quota) **int64
	used       func(*api.Usage) int64
}

var limitFlags = []limitFlag{
	{"bytes", "stored bytes and those of open uploads, such as 500GiB", func(q *api.Quota) **int64 { return &q.Bytes },
		func(u *api.Usage) int64 { return u.StoredBytes + u.OpenUploadBytes }},
	{"snapshots", "snapshots of a namespace", func(q *api.Quota) **int64 { return &q.Snapshots }, (*api.Usage).GetSnapshots},
	{"names", "names of a namespace", func(q *api.Quota) **int64 { return &q.Names }, (*api.Usage).GetNames},
	{"open-uploads", "layers that are not sealed", func(q *api.Quota) **int64 { return &q.OpenUploads }, (*api.Usage).GetOpenUploads},
	{"holders", "holders of a host", func(q *api.Quota) **int64 { return &q.Holders }, (*api.Usage).GetHolders},
}

func (l limitFlag) format(n int64) string {
	if l.name == "bytes" {
		return byteCount(n)
	}
	return humanize.Comma(n)
}

// parse returns nil for a limit that is inherited.
func (l limitFlag) parse(text string) (*int64, error) {
	switch text {
	case "default":
		return nil, nil
	case "none":
		return new(int64(tenants.NoLimit)), nil
	}
	n, err := strconv.ParseUint(text, 10, 64)
	if l.name == "bytes" {
		var size byteSize
		err = size.Set(text)
		n = uint64(size)
	}
	if err != nil || n > math.MaxInt64 {
		return nil, fmt.Errorf(`%w: --%s takes an amount, "none" or "default"`, ErrUsage, l.name)
	}
	return new(int64(n)), nil
}

// addScopeFlags gives cmd the flags that say whose quota is meant.
func addScopeFlags(cmd *cobra.Command) func() *api.QuotaScope {
	flags := cmd.Flags()
	namespace := flags.String("namespace", "", "the quota of this namespace")
	host := flags.String("host", "", "the quota of this machine")
	namespaces := flags.Bool("namespace-default", false, "the limits that every namespace inherits")
	hosts := flags.Bool("host-default", false, "the limits that every host inherits")
	names := []string{"namespace", "host", "namespace-default", "host-default"}
	cmd.MarkFlagsOneRequired(names...)
	cmd.MarkFlagsMutuallyExclusive(names...)
	return func() *api.QuotaScope {
		switch {
		case *namespace != "":
			return client.NamespaceScope(*namespace)
		case *host != "":
			return client.HostScope(*host)
		case *namespaces:
			return client.NamespaceDefaults()
		case *hosts:
			return client.HostDefaults()
		}
		return nil // as in --host-default=false, which the node refuses
	}
}

func init() {
	cmd := &cobra.Command{
		Use:   "get",
		Short: "Show a quota, and how much of it is used",
		Example: `  tidemark quota get --namespace ci
  tidemark quota get --host-default`,
		Args: cobra.NoArgs,
	}
	scope := addScopeFlags(cmd)
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, _ []string) error { return r.showQuota(ctx, scope()) })
	quotaGroup.AddCommand(cmd)
}

func init() {
	cmd := &cobra.Command{
		Use:   "set",
		Short: "Change some limits of a quota",
		Long: `Set changes the limits that you give, and leaves the others. A limit is an amount,
"none" for no limit, or "default" to inherit it again.

A request that would pass a limit is refused with quota_exceeded. Usage can pass it
by at most a tenth. No quota refuses a pin, a release or a deletion, and lowering
a limit deletes nothing.`,
		Example: `  tidemark quota set --namespace-default --bytes 1TiB --snapshots 100000
  tidemark quota set --namespace ci --bytes 20TiB --snapshots none
  tidemark quota set --host builder-1 --open-uploads 50000`,
		Args: cobra.NoArgs,
	}
	scope := addScopeFlags(cmd)
	var names []string
	for _, l := range limitFlags {
		cmd.Flags().String(l.name, "", "the `LIMIT` on "+l.help)
		names = append(names, l.name)
	}
	cmd.MarkFlagsOneRequired(names...)
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, _ []string) error {
		var err error
		quota := &api.Quota{}
		var changed []string
		for _, l := range limitFlags {
			if flag := cmd.Flags().Lookup(l.name); flag.Changed {
				*l.field(quota), err = l.parse(flag.Value.String())
				changed = append(changed, strings.ReplaceAll(l.name, "-", "_"))
			}
			if err != nil {
				return err
			}
		}
		pending, err := r.SetLimits(ctx, scope(), quota, changed)
		if err != nil {
			return err
		}
		if len(pending) > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "The shards %v did not answer, and get the quota when they are back.\n", pending)
		}
		return r.showQuota(ctx, scope())
	})
	quotaGroup.AddCommand(cmd)
}

func orEmpty(q *api.Quota) *api.Quota {
	if q == nil {
		return &api.Quota{}
	}
	return q
}

func (r *remote) showQuota(ctx context.Context, scope *api.QuotaScope) error {
	resp, err := r.Quota(ctx, scope)
	if err != nil {
		return err
	}
	account := tenants.NamespaceDefault
	if scope.GetHost() != "" || scope.GetHostDefault() {
		account = tenants.HostDefault
	}
	r.heading("RESOURCE", "USED", "LIMIT", "FROM")
	for _, l := range limitFlags {
		only := &api.Quota{}
		*l.field(only) = new(int64(0))
		if tenants.CheckQuota(account, only) != nil {
			continue // the limit does not apply to this kind of account
		}
		used := "-"
		limit := "none"
		from := "the default"
		if resp.Usage != nil {
			used = l.format(l.used(resp.Usage))
		}
		if most := *l.field(orEmpty(resp.InForce)); most != nil {
			limit = l.format(*most)
		}
		if *l.field(orEmpty(resp.Own)) != nil {
			from = "this quota"
		}
		r.row(l.name, used, limit, from)
	}
	return r.object(resp, nil)
}
