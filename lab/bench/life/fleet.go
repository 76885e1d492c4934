package life

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

const (
	// The tenant owns the sandboxes and the names. The bystander only pins, on the same hosts.
	tenant, bystander = "acme", "other"

	templateCount, bystanderCount = 64, 256
	templateDepth                 = 20
	keepLast                      = 3
	validity                      = 24 * time.Hour
)

// A fleet is the hosts and the schedulers, and the snapshots that they start from.
type fleet struct {
	schedulers []scheduler
	hosts      []host
	templates  []source
	bystanders []source

	stopHeartbeats context.CancelFunc
	heartbeats     sync.WaitGroup
}

type scheduler struct {
	*client.Client
	signer *client.Signer
}

type host struct {
	*client.Host
	name string
}

// A source is a snapshot or a sandbox, and the chain that it must have.
type source struct {
	id    string
	chain []*api.Layer
}

func pick[T any](items []T) T { return items[rand.N(len(items))] }

// join fills in the fleet. Call close even if it fails.
func (f *fleet) join(ctx context.Context, c Case, cluster *local.Cluster, admin *client.Client) error {
	for range c.Schedulers {
		s, err := newScheduler(ctx, cluster)
		if err != nil {
			return fmt.Errorf("making a scheduler: %w", err)
		}
		f.schedulers = append(f.schedulers, s)
	}
	if err := f.registerHosts(ctx, c.Hosts, cluster); err != nil {
		return fmt.Errorf("registering the hosts: %w", err)
	}
	quota := &api.Quota{Bytes: new(int64(1 << 50)), Snapshots: new(int64(1 << 32)), Names: new(int64(1 << 20)), OpenUploads: new(int64(1 << 24))}
	_, err := admin.SetQuota(ctx, client.NamespaceScope(tenant), quota)
	if err := errors.Join(err, admin.SetRetentionNow(ctx, tenant, &api.RetentionRule{KeepLast: keepLast})); err != nil {
		return fmt.Errorf("setting the quota and the rule: %w", err)
	}
	f.templates = make([]source, templateCount)
	f.bystanders = make([]source, bystanderCount)
	return worker.Each(ctx, templateCount+bystanderCount, 64, func(ctx context.Context, i int) (err error) {
		if i >= templateCount {
			f.bystanders[i-templateCount], err = f.publish(ctx, bystander)
			return err
		}
		f.templates[i], err = f.publish(ctx, tenant)
		if err == nil {
			_, err = admin.SetName(ctx, fmt.Sprint(tenant, "/template:", i), f.templates[i].id)
		}
		return err
	})
}

func newScheduler(ctx context.Context, cluster *local.Cluster) (s scheduler, _ error) {
	nodes := cluster.File().URLs()
	asAdmin, err := client.Config{Credential: cluster.Admin()}.HTTP()
	if err != nil {
		return s, err
	}
	defer asAdmin.CloseIdleConnections()
	key := &api.ApiKey{Name: "scheduler", Write: []string{"*"}, SignsGrants: true, ExpiresUnixMs: time.Now().Add(validity).UnixMilli()}
	made, err := api.NewAccessServiceClient(asAdmin, nodes[0]).CreateApiKey(ctx, &api.CreateApiKeyRequest{Key: key})
	if err != nil {
		return s, err
	}
	s.signer, err = client.NewSigner(made.Secret)
	if err != nil {
		return s, err
	}
	s.Client, err = client.New(client.Config{Nodes: nodes, APIKey: made.Secret, Authority: filepath.Join(cluster.Authority(), certs.PublicFile)})
	return s, err
}

func (f *fleet) registerHosts(ctx context.Context, count int, cluster *local.Cluster) error {
	const storeConnections = 1024 // The hosts share them, to spare the process's descriptors.
	store := &http.Client{Transport: &http.Transport{DisableCompression: true, MaxConnsPerHost: storeConnections, MaxIdleConnsPerHost: storeConnections}}
	var alive context.Context
	alive, f.stopHeartbeats = context.WithCancel(ctx)
	f.hosts = make([]host, count)
	return worker.Each(ctx, count, 32, func(ctx context.Context, i int) error {
		name := fmt.Sprint("vm-", i)
		credential := filepath.Join(filepath.Dir(cluster.Path()), name+".pem")
		if _, err := certs.Issue(cluster.Authority(), certs.Order{Role: certs.Host, Name: name, Valid: validity}, credential); err != nil {
			return err
		}
		c, err := client.New(client.Config{Nodes: cluster.File().URLs(), Credential: credential, StoreHTTP: store})
		if err != nil {
			return err
		}
		h, err := c.Register(ctx, name+"/agent", "1")
		if err != nil {
			return errors.Join(err, c.Close(ctx))
		}
		f.hosts[i] = host{h, name}
		f.heartbeats.Go(func() { _ = h.KeepAlive(alive) }) // A fence would show in the host's other calls.
		return h.TakeTicket(ctx)
	})
}

// granted returns a host with a grant that one of the schedulers has signed for it.
func (f *fleet) granted(h host, g client.Grant) (*client.Host, error) {
	g.Host = h.name
	if g.Namespace != "" {
		g.Deadline = time.Now().Add(validity)
	}
	signed, err := pick(f.schedulers).signer.Sign(g)
	return h.WithGrant(signed), err
}

func (f *fleet) publish(ctx context.Context, namespace string) (source, error) {
	h, err := f.granted(pick(f.hosts), client.Grant{Namespace: namespace})
	if err != nil {
		return source{}, err
	}
	layers := worker.FreshLayers(templateDepth)
	draft, err := h.AddLayersIn(ctx, namespace, "", layers...)
	if err != nil {
		return source{}, err
	}
	published, err := draft.Publish(ctx, namespace, nil)
	return source{published.GetId(), expected(draft, layers)}, errors.Join(err, draft.Release(ctx))
}

// expected returns a draft's layers, with the IDs that they were given and the specs that were asked for.
func expected(draft *client.Draft, asked []client.Source) (chain []*api.Layer) {
	for i, l := range draft.Layers() {
		chain = append(chain, &api.Layer{Id: l.Id, Spec: asked[i].Spec})
	}
	return chain
}

// close does not wait for unanswered requests, since the cluster ends too.
func (f *fleet) close() {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	if f.stopHeartbeats != nil {
		f.stopHeartbeats()
	}
	f.heartbeats.Wait()
	for _, s := range f.schedulers {
		_ = s.Close(ended)
	}
	for _, h := range f.hosts {
		if h.Host != nil {
			_ = h.Client().Close(ended)
		}
	}
}
