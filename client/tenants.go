package client

import (
	"context"
	"iter"
	"time"

	"github.com/tidemark/tidemark/api"
)

// Namespaces lists the namespaces that start with a prefix, with their usage. A user is
// shown only their own.
func (c *Client) Namespaces(ctx context.Context, prefix string) iter.Seq2[*api.Namespace, error] {
	return pages(func(token string) ([]*api.Namespace, string, error) {
		resp, err := c.rpc.ListNamespaces(ctx, &api.ListNamespacesRequest{Prefix: prefix, PageSize: pageSize, PageToken: token})
		return resp.GetNamespaces(), resp.GetNextPageToken(), err
	})
}

// NamespacesWithSnapshots lists the names of the namespaces that start with a prefix and have snapshots. Unlike
// Namespaces, it is never behind. A name may come more than once.
func (c *Client) NamespacesWithSnapshots(ctx context.Context, prefix string) iter.Seq2[*api.Namespace, error] {
	return c.namespacesWith(ctx, prefix, false)
}

// NamespacesWithTrash is NamespacesWithSnapshots for the snapshots in the trash.
func (c *Client) NamespacesWithTrash(ctx context.Context, prefix string) iter.Seq2[*api.Namespace, error] {
	return c.namespacesWith(ctx, prefix, true)
}

func (c *Client) namespacesWith(ctx context.Context, prefix string, trashed bool) iter.Seq2[*api.Namespace, error] {
	return pages(func(token string) ([]*api.Namespace, string, error) {
		resp, err := c.rpc.ListNamespaces(ctx, &api.ListNamespacesRequest{Prefix: prefix, WithSnapshots: true, Trashed: trashed, PageSize: pageSize, PageToken: token})
		return resp.GetNamespaces(), resp.GetNextPageToken(), err
	})
}

// Namespace returns a namespace's usage, limits and retention rule. The usage can be a second behind.
func (c *Client) Namespace(ctx context.Context, name string) (*api.Namespace, error) {
	resp, err := c.rpc.GetNamespace(ctx, &api.GetNamespaceRequest{Namespace: name})
	return resp.GetNamespace(), err
}

// NamespaceScope returns the scope of one namespace's quota.
func NamespaceScope(name string) *api.QuotaScope {
	return &api.QuotaScope{Scope: &api.QuotaScope_Namespace{Namespace: name}}
}

// HostScope returns the scope of one machine's quota.
func HostScope(name string) *api.QuotaScope {
	return &api.QuotaScope{Scope: &api.QuotaScope_Host{Host: name}}
}

// NamespaceDefaults returns the scope of the limits that namespaces inherit.
func NamespaceDefaults() *api.QuotaScope {
	return &api.QuotaScope{Scope: &api.QuotaScope_NamespaceDefault{NamespaceDefault: true}}
}

// HostDefaults returns the scope of the limits that hosts inherit.
func HostDefaults() *api.QuotaScope {
	return &api.QuotaScope{Scope: &api.QuotaScope_HostDefault{HostDefault: true}}
}

// Quota returns the limits of a scope, and its usage. It is only for admins.
func (c *Client) Quota(ctx context.Context, scope *api.QuotaScope) (*api.GetQuotaResponse, error) {
	return c.rpc.GetQuota(ctx, &api.GetQuotaRequest{Scope: scope})
}

// SetQuota replaces the limits of a scope. Requests beyond them then fail with
// api.QuotaExceeded. It returns the shards that are down, and so do not have them yet.
func (c *Client) SetQuota(ctx context.Context, scope *api.QuotaScope, quota *api.Quota) (pending []uint32, err error) {
	return c.SetLimits(ctx, scope, quota, nil)
}

// SetLimits is SetQuota for only some of the quota's fields, such as "open_uploads". The others stay as they are.
func (c *Client) SetLimits(ctx context.Context, scope *api.QuotaScope, quota *api.Quota, only []string) (pending []uint32, err error) {
	resp, err := changeSetting(ctx, c, nil, func(token string) (*api.SetQuotaResponse, error) {
		return c.rpc.SetQuota(ctx, &api.SetQuotaRequest{Token: token, Scope: scope, Quota: quota, Only: only})
	})
	return resp.GetPendingShards(), err
}

// SetRetention replaces a namespace's retention rule, or removes it if rule is nil. Once it
// has returned nil, nothing more is deleted under the earlier rule. Try PlanRetention first.
func (c *Client) SetRetention(ctx context.Context, namespace string, rule *api.RetentionRule) error {
	return c.setRetention(ctx, namespace, rule, false)
}

// SetRetentionNow is SetRetention for a rule whose first deletions need not go to the trash.
func (c *Client) SetRetentionNow(ctx context.Context, namespace string, rule *api.RetentionRule) error {
	return c.setRetention(ctx, namespace, rule, true)
}

func (c *Client) setRetention(ctx context.Context, namespace string, rule *api.RetentionRule, skipTrash bool) error {
	_, err := changeSetting(ctx, c, nil, func(token string) (*api.SetRetentionResponse, error) {
		return c.rpc.SetRetention(ctx, &api.SetRetentionRequest{Token: token, Namespace: namespace, Rule: rule, SkipTrash: skipTrash})
	})
	return err
}

// PlanRetention says what a rule and the snapshots' own expiries would delete, and changes
// nothing. A nil rule means the namespace's present one.
func (c *Client) PlanRetention(ctx context.Context, namespace string, rule *api.RetentionRule) (*api.PlanRetentionResponse, error) {
	return c.rpc.PlanRetention(ctx, &api.PlanRetentionRequest{Namespace: namespace, Rule: rule})
}

// SetExpiry makes a snapshot expire after ttl from now, or never if ttl is 0. It takes an ID
// or a name. An expired snapshot is deleted once it has no name, and holds on its chain stay.
//
// A ttl of 0 fails with api.InvalidArgument if the namespace's retention rule could then delete the
// snapshot. To keep a snapshot for good, give it a name.
func (c *Client) SetExpiry(ctx context.Context, snapshot string, ttl time.Duration) (*api.Snapshot, error) {
	return c.setExpiry(ctx, snapshot, ttl, false)
}

// HandToRetention is SetExpiry with a ttl of 0, but accepts that the namespace's retention rule may then delete the snapshot.
func (c *Client) HandToRetention(ctx context.Context, snapshot string) (*api.Snapshot, error) {
	return c.setExpiry(ctx, snapshot, 0, true)
}

func (c *Client) setExpiry(ctx context.Context, snapshot string, ttl time.Duration, acceptRetention bool) (*api.Snapshot, error) {
	resp, err := following(ctx, c, snapshot, nil, func(id string) (*api.SetExpiryResponse, error) {
		return changeSetting(ctx, c, &api.BeginChangeRequest{ExpiryOf: id}, func(token string) (*api.SetExpiryResponse, error) {
			return c.rpc.SetExpiry(ctx, &api.SetExpiryRequest{Token: token, Snapshot: id, TtlMs: milliseconds(ttl), AcceptRetention: acceptRetention})
		})
	})
	return resp.GetSnapshot(), err
}
