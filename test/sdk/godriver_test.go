package sdk

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/client/agentclient"
)

// A goDriver carries out the tests' commands with the Go SDK.
type goDriver struct {
	settings
	cluster *client.Client
	access  api.AccessServiceClient
	agent   *agentclient.Client
	volumes sync.Map // the ID of each, by its name
}

func startGoDriver(t testing.TB, s settings) driver {
	config := client.Config{Nodes: s.nodes, APIKey: s.apiKey, Authority: s.authority, Credential: s.credential}
	cluster, err := client.New(config)
	check(t, err)
	http, err := config.HTTP()
	check(t, err)
	d := &goDriver{settings: s, cluster: cluster, access: api.NewAccessServiceClient(http, s.nodes[0]), agent: agentclient.New(s.agent)}
	t.Cleanup(func() {
		d.agent.Close()
		check(t, cluster.Close(context.Background()))
	})
	return func(c command) result {
		ctx, cancel := context.WithTimeout(t.Context(), s.timeout)
		defer cancel()
		r, err := d.carryOut(ctx, c)
		if err != nil {
			reason, found := api.ReasonIn(err)
			if !found {
				reason = "exception"
			}
			return result{Reason: string(reason), Message: err.Error()}
		}
		return r
	}
}

func (d *goDriver) carryOut(ctx context.Context, c command) (result, error) {
	switch c.Op {
	case "create_volume", "open_volume", "fork", "checkpoint", "extend", "close", "list_volumes":
		return d.onAgent(ctx, c)
	case "sign_grant", "create_api_key", "revoke":
		return d.onAccess(ctx, c)
	}
	return d.onCluster(ctx, c)
}

func (d *goDriver) onAgent(ctx context.Context, c command) (r result, err error) {
	switch c.Op {
	case "create_volume":
		return d.opened(d.agent.CreateVolume(ctx, &api.CreateVolumeRequest{Name: c.Name, Files: map[string]int64{"disk": c.Number}, Grant: c.Grant}))
	case "open_volume", "fork":
		return d.opened(d.agent.OpenVolume(ctx, &api.OpenVolumeRequest{Name: c.Name, Snapshot: c.Snapshot, Grant: c.Grant, ForkOf: c.Volume}))
	case "checkpoint":
		reply, err := d.agent.CheckpointVolume(ctx, &api.CheckpointVolumeRequest{Name: c.Volume, Labels: c.Labels, TtlMs: c.Number})
		return described(reply.GetSnapshot(), err)
	case "extend":
		return d.opened(d.agent.ExtendVolume(ctx, &api.ExtendVolumeRequest{Name: c.Volume, Grant: c.Grant}))
	case "close":
		id, _ := d.volumes.Load(c.Volume)
		_, err = d.agent.CloseVolume(ctx, &api.CloseVolumeRequest{Name: c.Volume, Id: id.(uint64)})
		return r, err
	}
	reply, err := d.agent.ListVolumes(ctx, &api.ListVolumesRequest{})
	for _, v := range reply.GetVolumes() {
		r.Items = append(r.Items, v.Name)
	}
	return r, err
}

func (d *goDriver) onAccess(ctx context.Context, c command) (r result, err error) {
	switch c.Op {
	case "create_api_key":
		key := &api.ApiKey{Name: c.Name, Write: []string{c.Namespace}, SignsGrants: true}
		reply, err := d.access.CreateApiKey(ctx, &api.CreateApiKeyRequest{Key: key})
		return result{Text: reply.GetSecret(), Items: []string{reply.GetKey().GetId()}}, err
	case "revoke":
		_, err = d.access.Revoke(ctx, &api.RevokeRequest{Credential: c.Name})
		return r, err
	}
	signer, err := client.NewSigner(d.apiKey)
	if err != nil {
		return r, err
	}
	snapshot, err := d.cluster.Resolve(ctx, c.Snapshot)
	if err != nil {
		return r, err
	}
	r.Text, err = signer.Sign(client.Grant{
		Host: c.Name, Snapshot: snapshot, Namespace: c.Namespace, Labels: c.Labels, HostLabels: c.HostLabels, Deadline: time.Now().Add(time.Hour),
	})
	return r, err
}

func (d *goDriver) onCluster(ctx context.Context, c command) (r result, err error) {
	rule := &api.RetentionRule{Labels: c.Labels, KeepLast: int32(c.Number)}
	switch c.Op {
	case "get_snapshot":
		snapshot, _, err := d.cluster.Snapshot(ctx, c.Snapshot)
		return described(snapshot, err)
	case "list_snapshots":
		return listed(d.cluster.Find(ctx, client.Query{Namespace: c.Namespace, Labels: c.Labels}), (*api.Snapshot).GetId)
	case "delete_snapshot":
		return r, d.cluster.DeleteSnapshot(ctx, c.Snapshot)
	case "trash_snapshot":
		_, err := d.cluster.Delete(ctx, c.Snapshot, client.Deletion{TrashFor: time.Duration(c.Number) * time.Millisecond, Undeletions: &c.Undeletions})
		return r, err
	case "purge_snapshot":
		_, err := d.cluster.Delete(ctx, c.Snapshot, client.Deletion{Mode: api.TrashMode_TRASH_MODE_PURGE, Undeletions: &c.Undeletions})
		return r, err
	case "undelete_snapshot":
		return described(d.cluster.Undelete(ctx, c.Snapshot))
	case "list_trash":
		return listed(d.cluster.Find(ctx, client.Query{Namespace: c.Namespace, Trashed: true}), (*api.Snapshot).GetId)
	case "set_trash":
		return r, d.cluster.SetTrash(ctx, c.Namespace, time.Duration(c.Number)*time.Millisecond)
	case "set_expiry":
		return described(d.cluster.SetExpiry(ctx, c.Snapshot, time.Duration(c.Number)*time.Millisecond))
	case "set_name", "remove_name":
		if c.Expected != nil {
			return result{Text: *c.Expected}, d.cluster.MoveName(ctx, c.Name, *c.Expected, c.Snapshot)
		}
		r.Text, err = d.cluster.SetName(ctx, c.Name, c.Snapshot)
		return r, err
	case "list_names":
		return listed(d.cluster.Names(ctx, c.Name, ""), (*api.Name).GetName)
	case "list_namespaces":
		return listed(d.cluster.Namespaces(ctx, ""), (*api.Namespace).GetName)
	case "usage":
		n, err := d.cluster.Namespace(ctx, c.Namespace)
		r.Numbers = map[string]int64{"snapshots": n.GetUsage().GetSnapshots(), "bytes": n.GetUsage().GetStoredBytes(), "limit": n.GetQuota().GetNames()}
		return r, err
	case "limit_names":
		_, err = d.cluster.SetQuota(ctx, client.NamespaceScope(c.Namespace), &api.Quota{Names: &c.Number})
		return r, err
	case "plan_retention":
		plan, err := d.cluster.PlanRetention(ctx, c.Namespace, rule)
		for _, snapshot := range plan.GetSnapshots() {
			r.Items = append(r.Items, snapshot.Id)
		}
		return r, err
	case "prune", "prune_dry_run":
		pruned, err := d.cluster.Prune(ctx, &api.PruneRequest{Namespace: c.Namespace, Rule: rule, DryRun: c.Op != "prune"})
		for _, one := range pruned {
			r.Items = append(r.Items, one.Snapshot.Id)
		}
		return r, err
	case "set_retention":
		return r, d.cluster.SetRetention(ctx, c.Namespace, rule)
	}
	return r, fmt.Errorf("unknown operation %q", c.Op)
}

func (d *goDriver) opened(reply interface{ GetVolume() *api.Volume }, err error) (result, error) {
	if err != nil {
		return result{}, err
	}
	v := reply.GetVolume()
	d.volumes.Store(v.Name, v.Id)
	return result{Text: v.Path}, nil
}

func described(s *api.Snapshot, err error) (result, error) {
	return result{Text: s.GetId(), Labels: s.GetLabels(), Numbers: map[string]int64{"expires": s.GetExpiresUnixMs()}}, err
}

func listed[T any](listing iter.Seq2[T, error], nameOf func(T) string) (r result, _ error) {
	for item, err := range listing {
		if err != nil {
			return r, err
		}
		r.Items = append(r.Items, nameOf(item))
	}
	return r, nil
}
