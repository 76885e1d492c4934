// Package client is Tidemark's Go SDK. The safe order of calls is the only
// order it offers:
//
//	Client.Register → Host.Pin       → Hold.Read            → Hold.Release
//	                → Host.AddLayers → Draft.Publish or Seal → Draft.Release
//
// It needs no store credentials. Every call is repeated under one token until
// its answer is final or its context ends, so give contexts a deadline. A
// refusal matches its reason, as in errors.Is(err, api.SnapshotDeleted).
// All types are safe for concurrent use.
package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client/route"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/store/hedge"
)

// The errors that do not come from a node.
var (
	ErrReleased = errors.New("the hold was released, perhaps because its holder was fenced")
	ErrDeleted  = errors.New("the snapshot was published, and has since been deleted")
	ErrCorrupt  = errors.New("the bytes do not match the layer's size and SHA-256")
	ErrMissing  = errors.New("the store has no object for a held layer; run tidemark fsck")
	ErrClosed   = route.ErrClosed
)

// Config says how to reach a repository. Only Nodes is required.
type Config struct {
	// Nodes are the URLs of some of the cluster's nodes.
	Nodes []string
	// Credential is the path of a file from `tidemark certs issue`. When a renewed one replaces
	// that file, the Client starts to use it.
	Credential string
	// APIKey is the secret from `tidemark api-key create`. If it is set, nodes identify the caller
	// by the key, even if there is a Credential too.
	APIKey string
	// Authority is the path of the authority's certificate, by which a caller with no
	// Credential trusts the nodes. The default is the system's authorities.
	Authority string
	// NodeHTTP and StoreHTTP replace the default HTTP clients. NodeHTTP cannot be combined with
	// Credential, APIKey or Authority, because those configure the default client.
	NodeHTTP, StoreHTTP *http.Client
}

// A Client is a connection to one repository.
type Client struct {
	rpc   *route.Router
	store *http.Client
	// writes is the scope of its API key, if it has one.
	writes apikey.Scope
	// uploads hedges the PUTs to the store.
	uploads hedge.Transfers
	// grantsInUse is the set of tokens of the grants that a request in progress is using.
	grantsInUse sync.Map
	// grantsAbandoned has those whose callers have given up, and whose holds are yet to be released.
	grantsAbandoned sync.Map
	refused         refusedRequests
	// registrations has the RegisterHostRequest of each holder that Register has returned.
	registrations sync.Map
	// reading has each Hold that is being renewed, by its *held.
	reading sync.Map
	// ledger serves the Hosts that have no journal. ledgers is the set of that one and those of the open journals.
	ledger  *ledger
	ledgers sync.Map

	mu       sync.Mutex
	pending  int // the number of unfinished requests that could leave a hold behind
	closing  bool
	resolved chan struct{} // closed once Close has been called and no request is unfinished
}

// New returns a Client. It does not wait for the cluster.
func New(cfg Config) (*Client, error) {
	nodeHTTP, err := cfg.HTTP()
	if err != nil {
		return nil, err
	}
	rpc, err := route.New(cfg.Nodes, nodeHTTP)
	if err != nil {
		return nil, err
	}
	if cfg.StoreHTTP == nil {
		cfg.StoreHTTP = defaultStoreHTTP()
	}
	c := &Client{rpc: rpc, store: cfg.StoreHTTP, writes: writeScopeOf(nodeHTTP), resolved: make(chan struct{})}
	c.ledger = newLedger(c, nil, "", "a process with no journal")
	return c, nil
}

// Raw returns the bare API and the admin API, with routing and retries but
// with tokens and holds left to the caller.
func (c *Client) Raw() *route.Router { return c.rpc }

// Register returns the holder for one boot of one host. Calling it again with the same host and
// bootID returns the same holder.
func (c *Client) Register(ctx context.Context, host, bootID string) (*Host, error) {
	holder, _, err := c.RegisterWith(ctx, &api.RegisterHostRequest{Host: host, BootId: bootID})
	return holder, err
}

// RegisterWith is Register with the whole request. It also reports whether the holder is fenced.
func (c *Client) RegisterWith(ctx context.Context, req *api.RegisterHostRequest) (_ *Host, fenced bool, _ error) {
	resp, err := c.rpc.RegisterHost(ctx, req)
	if err != nil {
		return nil, false, err
	}
	c.registrations.Store(resp.Holder, &api.RegisterHostRequest{Host: req.Host, BootId: req.BootId})
	return c.Host(resp.Holder), resp.Fenced, nil
}

// Host returns the Host of a holder that was registered earlier.
func (c *Client) Host(holder string) *Host { return &Host{c: c, id: holder} }

// Holders lists the holders that a host has registered, or those of all hosts if host is empty.
func (c *Client) Holders(ctx context.Context, host string) iter.Seq2[*api.Holder, error] {
	return pages(func(token string) ([]*api.Holder, string, error) {
		resp, err := c.rpc.ListHolders(ctx, &api.ListHoldersRequest{Host: host, PageSize: pageSize, PageToken: token})
		return resp.GetHolders(), resp.GetNextPageToken(), err
	})
}

// MachineHolders lists the holders of a host, and also those registered under names below it, such
// as "web-17/cli" for "web-17". When a machine is dead, all of these have to be fenced.
func (c *Client) MachineHolders(ctx context.Context, host string) iter.Seq2[*api.Holder, error] {
	if host == "" || strings.HasSuffix(host, "/") {
		return c.Holders(ctx, host)
	}
	return func(yield func(*api.Holder, error) bool) {
		for _, name := range []string{host, host + "/"} {
			for holder, err := range c.Holders(ctx, name) {
				if !yield(holder, err) || err != nil {
					return
				}
			}
		}
	}
}

// Fence attests that the holder can no longer run its VMs. All its holds end, so fencing a host
// that still runs can let the collector delete layers that its VMs are using.
// It fails with api.HolderAlive if the holder goes on sending heartbeats, and waits up to two of their intervals to find out.
func (c *Client) Fence(ctx context.Context, holder, reason string) error {
	_, err := c.rpc.FenceHost(ctx, &api.FenceHostRequest{Token: ids.NewToken().String(), Holder: holder, Reason: reason})
	return err
}

// FenceEvenIfAlive is Fence without the check of the heartbeats, as for a host that has been stolen.
func (c *Client) FenceEvenIfAlive(ctx context.Context, holder, reason string) error {
	_, err := c.rpc.FenceHost(ctx, &api.FenceHostRequest{Holder: holder, Reason: reason, EvenIfAlive: true})
	return err
}

// FenceAll is Fence for up to api.MaxFenced holders, and needs an admin or a key that names their hosts. It fences none if one is unknown or alive.
func (c *Client) FenceAll(ctx context.Context, holders []string, reason string) error {
	_, err := c.rpc.FenceHosts(ctx, &api.FenceHostsRequest{Token: ids.NewToken().String(), Holders: holders, Reason: reason})
	return err
}

// FenceAllEvenIfAlive is FenceAll without the check of the heartbeats.
func (c *Client) FenceAllEvenIfAlive(ctx context.Context, holders []string, reason string) error {
	_, err := c.rpc.FenceHosts(ctx, &api.FenceHostsRequest{Holders: holders, Reason: reason, EvenIfAlive: true})
	return err
}

// Snapshot returns a snapshot and its chain, root first, by ID or by name. It takes no hold, so the
// chain may be deleted at any time.
func (c *Client) Snapshot(ctx context.Context, snapshot string) (*api.Snapshot, []*api.Layer, error) {
	return c.snapshot(ctx, snapshot, nil)
}

func (c *Client) snapshot(ctx context.Context, snapshot string, cited []string) (*api.Snapshot, []*api.Layer, error) {
	resp, err := following(ctx, c, snapshot, cited, func(id string) (*api.GetSnapshotResponse, error) {
		return c.rpc.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: id, CitedHolds: cited})
	})
	return resp.GetSnapshot(), resp.GetChain(), err
}

// Snapshots lists a namespace. An empty name means "default".
func (c *Client) Snapshots(ctx context.Context, namespace string) iter.Seq2[*api.Snapshot, error] {
	return c.Find(ctx, Query{Namespace: namespace})
}

// A Query selects the snapshots of a namespace that have all of some labels.
type Query struct {
	Namespace string
	Labels    map[string]string
	// Sizes saves a call for each snapshot, a gain that was not measured. It is off because a page of 1,000 then
	// costs a node several thousand reads. Set it if you show or add up the sizes. See journal/names.md.
	Sizes bool // fill in each one's size and depth
	// OnlyIfIntact makes the listing fail if it could show a snapshot that cannot be
	// restored. Set it if you delete some snapshots because others exist.
	//
	// It keeps such a caller from deleting a good snapshot in favour of a lost one, which is not a gain that was
	// measured. It is off because the listing then waits or fails while any layer of a shard is in doubt. See
	// journal/bugs/a-snapshot-was-deleted-in-favour-of-one-that-was-not-there.md.
	OnlyIfIntact bool
	// Trashed lists the namespace's trash instead.
	Trashed bool
}

// Find lists the snapshots that a Query selects, shard by shard.
func (c *Client) Find(ctx context.Context, q Query) iter.Seq2[*api.Snapshot, error] {
	return pages(func(token string) ([]*api.Snapshot, string, error) {
		resp, err := c.rpc.ListSnapshots(ctx, &api.ListSnapshotsRequest{
			Namespace: q.Namespace, Labels: q.Labels, Sizes: q.Sizes, OnlyIfIntact: q.OnlyIfIntact,
			Trashed: q.Trashed, PageSize: 5 * pageSize, PageToken: token,
		})
		return resp.GetSnapshots(), resp.GetNextPageToken(), err
	})
}

// DeleteSnapshot deletes a snapshot by its ID, unless it has a name. Holds on
// its chain stay in force. If a squash has replaced the snapshot, its data lives on
// under another ID, and the error is a *ReplacedError that has that ID. An ID that
// is forgotten, unknown or not the caller's to read is no error, and nothing changes.
func (c *Client) DeleteSnapshot(ctx context.Context, id string) error {
	_, err := c.Delete(ctx, id, Deletion{})
	return err
}

// Close waits until every abandoned request and failed release has a final answer, or until ctx
// ends. It does not release the holds that callers have, because their VMs may keep running.
// It then hands back any tickets; see Journal.ReturnTickets.
func (c *Client) Close(ctx context.Context) error {
	defer c.store.CloseIdleConnections()
	defer c.rpc.Close()
	c.mu.Lock()
	if !c.closing && c.pending == 0 {
		close(c.resolved)
	}
	c.closing = true
	c.mu.Unlock()
	select {
	case <-c.resolved:
	case <-ctx.Done():
	}
	var unreturned error
	for key := range c.ledgers.Range {
		l := key.(*ledger)
		unreturned = errors.Join(unreturned, l.returnTickets(ctx))
		l.stop()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pending > 0 {
		return fmt.Errorf("unanswered requests (%d) may have left holds; list the holder's holds and release them: %w", c.pending, ctx.Err())
	}
	return unreturned
}

const pageSize = 1000

// pages iterates over the items of a paginated listing. It stops after it has yielded an error. Items that
// come with an error are yielded before it, since they may report work that was done.
func pages[T any](fetch func(token string) ([]*T, string, error)) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		for token := ""; ; {
			items, next, err := fetch(token)
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if err != nil {
				yield(nil, err)
				return
			}
			token = next
			if token == "" {
				return
			}
		}
	}
}
