package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/security/grants"
)

// A Reserver gets room in quotas from shard 0.
type Reserver interface {
	// Reserve asks for room, and then calls use while the room is still reserved. If there
	// was none, use is told why.
	Reserve(ctx context.Context, wants []tenants.Want, use func(denied *tenants.Exceeded)) error
}

// decideWithinQuota is decide for a request that a quota may refuse. Most take one decision. One that
// needs room from shard 0 is decided again once that is reserved or refused.
func decideWithinQuota[T any](ctx context.Context, s *Shard, f func(*catalog.Tx) (T, error)) (T, error) {
	const attempts = 4 // more than one only if other requests take the room first
	result, err := decide(ctx, s, f)
	for range attempts {
		need, undecided := errors.AsType[*tenants.NeedRoom](err)
		if !undecided || s.Reserver == nil {
			break
		}
		failure := s.Reserver.Reserve(ctx, need.Wants, func(denied *tenants.Exceeded) {
			result, err = decide(ctx, s, func(tx *catalog.Tx) (T, error) {
				tx.NoRoom = denied
				return f(tx)
			})
		})
		if failure != nil {
			// Do not pass on the reason of shard 0's error, which could be mistaken for the
			// request's final answer.
			return result, api.Errorf(api.Unavailable, "%v: %v", need, failure)
		}
	}
	return result, err
}

// setPayer charges new layers to the namespace that was authorised, which a request under a grant need not name.
func (s *Shard) setPayer(ctx context.Context, add *catalog.Add, permit grants.Permit) {
	add.Payer.Namespace = cmp.Or(permit.Namespace, add.Payer.Namespace)
	if s.HostOf != nil {
		add.Payer.Host = s.HostOf(ctx, add.Holder.Number)
	}
}

// ListShardNamespaces lists the namespaces that have snapshots on this shard. A page token is the last of them.
func (s Tenants) ListShardNamespaces(ctx context.Context, req *api.ListShardNamespacesRequest) (*api.ListNamespacesResponse, error) {
	f := newForm("list")
	prefix := f.text("prefix", req.Request.GetPrefix(), 0, maxName)
	after := f.text("page_token", req.Request.GetPageToken(), 0, maxName)
	size := f.pageSize(req.Request.GetPageSize())
	if f.err != nil {
		return nil, f.err
	}
	return look(ctx, s, func(view catalog.Committed) (*api.ListNamespacesResponse, error) {
		var found []string
		err := s.admission.listInTurn(ctx, req.Share, func() { found = names.FindNamespaces(view.View, prefix, after, req.Request.GetTrashed(), size) })
		reply := &api.ListNamespacesResponse{}
		for _, name := range found {
			reply.Namespaces = append(reply.Namespaces, &api.Namespace{Name: name})
		}
		if len(found) == size {
			reply.NextPageToken = found[size-1]
		}
		return reply, err
	})
}

// The rest of this file runs on shard 0.

// ReportUsage records a shard's report in shard 0's totals.
func (s Tenants) ReportUsage(ctx context.Context, report *api.UsageReport) (*api.UsageReply, error) {
	if err := checkListable(report.Shard); err != nil {
		return nil, err
	}
	return decideInBackground(ctx, s, func(tx *catalog.Tx) (*api.UsageReply, error) {
		tx.Housekeeping()
		tx.RestsOn(tx.State.Shipping.Policy) // The reply has quotas and rules.
		return tx.Tenants().Record(report, tenants.ReportPage)
	})
}

// GetNamespace describes a namespace.
func (s Tenants) GetNamespace(ctx context.Context, req *api.GetNamespaceRequest) (*api.GetNamespaceResponse, error) {
	f := newForm("get")
	namespace := f.namespace(req.Namespace)
	if f.err != nil {
		return nil, f.err
	}
	return look(ctx, s, func(view catalog.Committed) (*api.GetNamespaceResponse, error) {
		return &api.GetNamespaceResponse{Namespace: view.Usage().Namespace(namespace)}, nil
	})
}

// ListNamespaces lists namespaces. A page token is the last one that it looked at.
func (s Tenants) ListNamespaces(ctx context.Context, req *api.ListNamespacesRequest) (*api.ListNamespacesResponse, error) {
	f := newForm("list")
	prefix := f.text("prefix", req.Prefix, 0, maxName)
	after := f.text("page_token", req.PageToken, 0, maxName)
	size := f.pageSize(req.PageSize)
	var chosen []string
	for _, name := range req.Namespaces {
		if name := f.namespace(name); name > after && strings.HasPrefix(name, prefix) {
			chosen = append(chosen, name)
		}
	}
	if f.err != nil {
		return nil, f.err
	}
	slices.Sort(chosen)
	chosen = slices.Compact(chosen)
	return look(ctx, s, func(view catalog.Committed) (*api.ListNamespacesResponse, error) {
		reply := &api.ListNamespacesResponse{}
		if len(req.Namespaces) == 0 {
			reply.Namespaces, reply.NextPageToken = view.Usage().Namespaces(prefix, after, size)
			return reply, nil
		}
		if len(chosen) > size {
			chosen = chosen[:size]
			reply.NextPageToken = chosen[size-1]
		}
		for _, name := range chosen {
			reply.Namespaces = append(reply.Namespaces, view.Usage().Namespace(name))
		}
		return reply, nil
	})
}

// settingsNamespace refuses to set something for a pattern such as "team-*". API keys take those, so the caller would
// believe that "team-a" is covered. A setting that was stored under such a name can still be read and removed.
func (f *form) settingsNamespace(value string, sets bool) string {
	if sets && strings.HasSuffix(value, "*") {
		f.reject("namespace", "a setting is for one namespace, and takes no pattern; name each namespace")
	}
	return f.namespace(value)
}

func (f *form) account(scope *api.QuotaScope, sets bool) (a tenants.Account) {
	switch _, isHost := scope.GetScope().(*api.QuotaScope_Host); {
	case scope.GetNamespaceDefault():
		a = tenants.NamespaceDefault
	case scope.GetHostDefault():
		a = tenants.HostDefault
	case isHost && strings.Contains(scope.GetHost(), "/"):
		f.reject("scope.host", "name the machine without a slash; its parts share its quota")
	case isHost && sets && strings.HasSuffix(scope.GetHost(), "*"):
		f.reject("scope.host", "a quota is for one machine, and takes no pattern; name each, or set the default for hosts")
	case isHost:
		a = tenants.Host(f.text("scope.host", scope.GetHost(), 1, maxName))
	default:
		if _, isNamespace := scope.GetScope().(*api.QuotaScope_Namespace); !isNamespace {
			f.reject("scope", "name a namespace or a host, or one of the two defaults")
		}
		a = tenants.Namespace(f.settingsNamespace(scope.GetNamespace(), sets))
	}
	f.see(string(a))
	return a
}

// GetQuota describes the limits of a namespace or a host, or the defaults.
func (s Tenants) GetQuota(ctx context.Context, req *api.GetQuotaRequest) (*api.GetQuotaResponse, error) {
	f := newForm("get")
	account := f.account(req.Scope, false)
	if f.err != nil {
		return nil, f.err
	}
	return decide(ctx, s, func(tx *catalog.Tx) (*api.GetQuotaResponse, error) { return tx.Tenants().Quota(account), nil })
}

// SetQuota records a quota. The other shards hear of it with their next report.
func (s Tenants) SetQuota(ctx context.Context, req *api.SetQuotaRequest) (*api.SetQuotaResponse, error) {
	f := newForm("quota")
	account := f.account(req.Scope, proto.Size(req.Quota) > 0)
	if err := tenants.CheckQuota(account, req.Quota); err != nil {
		f.reject("quota", "%v", err)
	}
	f.message(req.Quota)
	for _, name := range req.Only {
		if !tenants.IsLimit(name) {
			f.reject("only", "a quota has no field %.40q", name)
		}
		f.see(name)
	}
	setting := catalog.Setting("quota " + account)
	return &api.SetQuotaResponse{}, s.changePolicy(ctx, f, req.Token, setting, func(tx *catalog.Tx) error {
		tx.Tenants().SetQuota(account, req.Quota, req.Only...)
		return nil
	})
}

// SetRetention records a namespace's rule. The other shards hear of it with their next report.
func (s Tenants) SetRetention(ctx context.Context, req *api.SetRetentionRequest) (*api.SetRetentionResponse, error) {
	f := newForm("retention")
	namespace := f.settingsNamespace(req.Namespace, req.Rule != nil)
	f.rule(req.Rule)
	encoded := f.message(req.Rule)
	setting := catalog.Setting("rule " + namespace)
	if req.SkipTrash {
		f.see("skip_trash")
	}
	return &api.SetRetentionResponse{}, s.changePolicy(ctx, f, req.Token, setting, func(tx *catalog.Tx) error {
		if req.Rule != nil {
			if err := policy.AdmitRule(&tx.Tx, namespace); err != nil {
				return err
			}
		}
		expiry.SetRule(tx, namespace, encoded, req.SkipTrash)
		return nil
	})
}

func (s Tenants) changePolicy(ctx context.Context, f *form, token string, setting catalog.Setting, change func(*catalog.Tx) error) error {
	request := f.fingerprint(token)
	if f.err != nil {
		return f.err
	}
	_, err := decide(ctx, s, func(tx *catalog.Tx) (struct{}, error) {
		return struct{}{}, registry.ChangePolicy(tx, request, setting, change)
	})
	return err
}
