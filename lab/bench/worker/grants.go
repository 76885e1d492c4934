package worker

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/lab/bench/forest"
)

// With grants, each of a worker's clients is a machine with a host's certificate of its
// own, and the worker is also their scheduler. It signs a grant for each pin, open and
// new chain, and resolves names, forks and deletes with its API key.

// grantLife outlasts any run.
const grantLife = 24 * time.Hour

type scheduler struct {
	signer *client.Signer
	client *client.Client
	// machines has the name in each client's certificate.
	machines map[*client.Client]string
	// credentials is the directory of those certificates.
	credentials string
}

// newScheduler makes an API key with the admin's credential.
func newScheduler(ctx context.Context, s Setup) (*scheduler, error) {
	admin, err := client.Config{Credential: s.Credential}.HTTP()
	if err != nil {
		return nil, err
	}
	defer admin.CloseIdleConnections()
	// A key with a pattern has a share of each node to itself, as one of several schedulers would.
	key := &api.ApiKey{
		Name: "bench", Write: []string{Namespace + "*", forest.FillerKind}, SignsGrants: true,
		ExpiresUnixMs: time.Now().Add(grantLife).UnixMilli(),
	}
	made, err := api.NewAccessServiceClient(admin, s.Nodes[s.Index%len(s.Nodes)]).CreateApiKey(ctx, &api.CreateApiKeyRequest{Key: key})
	if err != nil {
		return nil, fmt.Errorf("making the scheduler's API key: %w", err)
	}
	sch := &scheduler{machines: map[*client.Client]string{}}
	sch.signer, err = client.NewSigner(made.Secret)
	if err != nil {
		return nil, err
	}
	sch.client, err = client.New(client.Config{Nodes: s.Nodes, APIKey: made.Secret, Authority: filepath.Join(s.Authority, certs.PublicFile)})
	if err != nil {
		return nil, err
	}
	sch.credentials, err = os.MkdirTemp("", "tidemark-bench-hosts-")
	return sch, err
}

// newMachine returns a client with a new host's certificate.
func (s *scheduler) newMachine(authority, name string, config client.Config) (*client.Client, error) {
	config.Credential = filepath.Join(s.credentials, name+".pem")
	_, err := certs.Issue(authority, certs.Order{Role: certs.Host, Name: name, Valid: grantLife}, config.Credential)
	if err != nil {
		return nil, err
	}
	c, err := client.New(config)
	s.machines[c] = name
	return c, err
}

func (s *scheduler) close() {
	if s != nil {
		_ = os.RemoveAll(s.credentials) // they expire in a day
	}
}

// hostName returns the name under which a client registers a holder.
func (s *scheduler) hostName(c *client.Client, name string) string {
	if s == nil {
		return name
	}
	return s.machines[c] + "/" + name
}

// schedule returns a host with a grant, to which it adds the host's name and a deadline. Without a scheduler it needs none.
func (s *scheduler) schedule(host *client.Host, g client.Grant) (*client.Host, error) {
	if s == nil {
		return host, nil
	}
	g.Host = s.machines[host.Client()]
	g.Deadline = time.Now().Add(grantLife)
	grant, err := s.signer.Sign(g)
	return host.WithGrant(grant), err
}

// open has a host open the sandbox with an ID.
func (s *scheduler) open(ctx context.Context, host *client.Host, sandbox string) (*client.Hold, error) {
	host, err := s.schedule(host, client.Grant{Sandbox: sandbox, Namespace: SandboxNamespace})
	if err != nil {
		return nil, err
	}
	return host.OpenSandbox(ctx, sandbox, 0)
}

// openNew has a host create a sandbox from a snapshot, and open it.
func (s *scheduler) openNew(ctx context.Context, host *client.Host, name, snapshot string) (*client.Hold, error) {
	host, err := s.schedule(host, client.Grant{NewSandbox: name, Source: snapshot})
	if err != nil {
		return nil, err
	}
	return host.OpenNewSandbox(ctx, name, client.SandboxOptions{Source: snapshot})
}

// pin has a host pin a snapshot, which is given by its ID or its name.
func (s *scheduler) pin(ctx context.Context, host *client.Host, snapshot string) (*client.Hold, error) {
	if s == nil {
		return host.Pin(ctx, snapshot)
	}
	id, err := s.client.Resolve(ctx, snapshot)
	if err != nil {
		return nil, err
	}
	host, err = s.schedule(host, client.Grant{Snapshot: id, Namespace: Namespace, Token: s.client.TokenToGrant(ctx, id)})
	if err != nil {
		return nil, err
	}
	return host.Pin(ctx, id)
}

// addLayers has a host add layers on one of its holds, or start a chain if that is nil.
func (s *scheduler) addLayers(ctx context.Context, host *client.Host, on held, sources []client.Source) (*client.Draft, error) {
	if on != nil {
		return host.Citing(on.ID()).AddLayersIn(ctx, Namespace, on.Head(), sources...)
	}
	host, err := s.schedule(host, client.Grant{Namespace: Namespace})
	if err != nil {
		return nil, err
	}
	return host.AddLayersIn(ctx, Namespace, "", sources...)
}

// manager returns the client that forks sandboxes and deletes things, which no host with a certificate may.
func (w *worker) manager() *client.Client {
	if w.scheduler == nil {
		return w.anyClient()
	}
	return w.scheduler.client
}

// actingFor returns a client that may repeat a host's requests, or fence it.
func (w *worker) actingFor(host *host) *client.Client {
	if w.scheduler == nil {
		return w.anyClient()
	}
	return host.Client()
}
