// Package flood has one host or tenant call a local cluster as fast as it can, with no backing off. The case "floods"
// of package life measures how much that delays another tenant.
package flood

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// A Stage is what a tenant's processes need to reach the cluster. The flood's process reads it as
// JSON.
type Stage struct {
	Nodes     []string
	Authority string
	Dir       string
	Namespace string
	APIKey    string
	// Snapshot is the tenant's own, and 58 layers deep.
	Snapshot string
}

// A stage has a full page of each listing, which it makes some at once.
const fullPage, atOnce = 1000, 64

// NewStage gives a tenant an API key, and the snapshots and names that its floods use.
func NewStage(ctx context.Context, cluster *local.Cluster, namespace string) (Stage, error) {
	s := Stage{Nodes: cluster.File().URLs(), Authority: cluster.Authority(), Dir: filepath.Dir(cluster.Path()), Namespace: namespace}
	admin, err := client.Config{Credential: cluster.Admin()}.HTTP()
	if err != nil {
		return s, err
	}
	key := &api.ApiKey{Name: namespace, Write: []string{namespace}, SignsGrants: true}
	made, err := api.NewAccessServiceClient(admin, s.Nodes[0]).CreateApiKey(ctx, &api.CreateApiKeyRequest{Key: key})
	if err != nil {
		return s, err
	}
	s.APIKey = made.Secret
	user, err := client.New(s.asUser())
	if err != nil {
		return s, err
	}
	defer user.Close(ctx)
	host, err := user.Register(ctx, "setup", "1")
	if err != nil {
		return s, err
	}
	draft, err := host.AddLayers(ctx, "", layers(58)...)
	if err != nil {
		return s, err
	}
	first, err := draft.Publish(ctx, "", nil)
	if err != nil {
		return s, err
	}
	s.Snapshot = first.Id
	err = worker.Each(ctx, fullPage, atOnce, func(ctx context.Context, i int) error {
		snapshot, err := draft.Publish(ctx, "", map[string]string{"copy": fmt.Sprint(i)})
		if err == nil {
			_, err = user.SetName(ctx, fmt.Sprintf("%s/app:%d", namespace, i), snapshot.Id)
		}
		return err
	})
	if err != nil {
		return s, err
	}
	return s, errors.Join(publishLargePage(ctx, draft), draft.Release(ctx))
}

func layers(n int) []client.Source {
	return slices.Repeat([]client.Source{client.Bytes("disk", []byte("flood"))}, n)
}

func (s Stage) asUser() client.Config {
	return client.Config{Nodes: s.Nodes, APIKey: s.APIKey, Authority: filepath.Join(s.Authority, certs.PublicFile)}
}

// A machine is a host with a certificate of its own.
type machine struct {
	*client.Host
	name   string
	config client.Config
}

func (s Stage) newHost(ctx context.Context) (machine, error) {
	m := machine{name: fmt.Sprint(s.Namespace, time.Now().UnixNano())}
	m.config = client.Config{Nodes: s.Nodes, Credential: filepath.Join(s.Dir, m.name+".pem")}
	if _, err := certs.Issue(s.Authority, certs.Order{Role: certs.Host, Name: m.name}, m.config.Credential); err != nil {
		return m, err
	}
	c, err := client.New(m.config)
	if err != nil {
		return m, err
	}
	m.Host, err = c.Register(ctx, m.name, "1")
	return m, err
}

// schedule pins the tenant's snapshot on a machine.
func (s Stage) schedule(ctx context.Context, m machine, labels map[string]string) (*client.Hold, error) {
	signer, err := client.NewSigner(s.APIKey)
	if err != nil {
		return nil, err
	}
	grant, err := signer.Sign(client.Grant{Host: m.name, Snapshot: s.Snapshot, Namespace: s.Namespace, Labels: labels, Deadline: time.Now().Add(time.Hour)})
	if err != nil {
		return nil, err
	}
	return m.WithGrant(grant).Pin(ctx, s.Snapshot)
}
