// Package local runs a cluster on this machine, each node and store as a process of its own. It is
// used by `tidemark up`, the benchmark, the fault tests and the integration tests.
//
// A cluster's directory has, for each process, its data (node1/), its configuration (node1.toml)
// and its log (node1.log).
package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/internal/security/certs"
)

const bucket = "tidemark"

// A start calls every shard through every node, or through as many nodes as this many calls allow.
const mostStartCalls = 512

// Options describe a cluster. A number left at 0 means what the directory's
// cluster was made with, or for a new one 3 nodes, 4 shards, 1 store and free ports.
type Options struct {
	// Binary is the tidemark program. It defaults to the running one.
	Binary string
	// NodeBinary, if set, chooses the program of each node by its configuration.
	NodeBinary func(config.Node) string
	Dir        string

	Nodes, Shards, Stores int
	// Port is the port of the first store. The nodes' ports count up from it, and those of further
	// stores count down.
	Port int
	// Engine is the engine of a new cluster, and defaults to Raft. With PostgreSQL, the cluster has
	// a primary and two standbys, on free ports.
	Engine string
	// Secure gives a new cluster an authority, and its nodes credentials.
	//
	// It gains what config.Node.Credential does, which was not measured. It is off because a local cluster listens
	// only on loopback, and every command would need a credential. Turn it on to try out roles and grants, or if
	// you do not trust the machine's other users. See journal/security.md.
	Secure bool
	// StoresOnly starts no nodes, for those who need only buckets and databases.
	StoresOnly bool

	// Recover, if set, has the shards recovered that cannot start by themselves, and is told of their progress.
	Recover func(raft.ShardRecovery)

	// Configure may change the configuration of Nodes()[i] before it is written.
	Configure func(i int, c *config.Node)
	// NodeCores, if set, lists the cores on which the nodes run, as taskset takes them. Slashes separate the lists of single nodes.
	NodeCores string
	// SaveNode, if set, writes a node's configuration file in place of config.Node.Save.
	SaveNode func(c config.Node, path string) error
	// NodeEnvironment, if set, is the nodes' whole environment.
	NodeEnvironment []string
	// Front may put a proxy before a process. It is given the process's name
	// and the address that it will bind, and returns the URL that all others
	// are to use. A node's URL must be the same when the cluster resumes.
	Front func(name, listen string) (url string, err error)
}

// A Cluster is a set of running processes. None of them outlives this program.
type Cluster struct {
	options Options
	lock    *os.File

	mu            sync.Mutex
	plan          plan
	ports         ports
	nodes, stores []*Process
	databases     []*Process
	admin         *certs.Credential // if the cluster is secure
	published     bool              // cluster.json exists and must be kept current
}

// Start starts the cluster that the directory has, or a new one. It returns
// once every process is ready, every shard commits and cluster.json is written.
// The context bounds only that wait.
func Start(ctx context.Context, o Options) (_ *Cluster, err error) {
	if o.Dir == "" {
		return nil, errors.New("name a directory for the cluster")
	}
	o.Dir, err = filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	if o.Binary == "" {
		o.Binary, err = os.Executable()
	} else {
		o.Binary, err = filepath.Abs(o.Binary)
	}
	if err != nil {
		return nil, err
	}
	c := &Cluster{options: o, ports: ports{}}
	c.lock, err = dirs.Lock(o.Dir, "a running cluster")
	if err != nil {
		return nil, err
	}
	if err := checkOwnDirectory(o.Dir); err != nil {
		return nil, errors.Join(err, dirs.Unlock(c.lock))
	}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if err := c.withdraw(); err != nil { // a cluster that was killed may have left the file
		return err
	}
	c.plan, err = makePlan(c.options, c.ports)
	if err != nil {
		return err
	}
	if err := c.prepare(); err != nil {
		return err
	}
	if err := startAll(ctx, slices.Concat(c.stores, c.databases)); err != nil {
		return err
	}
	if err := c.startNodes(ctx); err != nil {
		return err
	}
	for _, node := range c.nodes[:min(len(c.nodes), max(mostStartCalls/c.plan.Shards, 1))] {
		if err := c.AwaitShards(ctx, node); err != nil {
			return err
		}
	}
	c.published = true
	return c.publish()
}

// prepare describes every process of the plan and writes its configuration.
func (c *Cluster) prepare() error {
	for i, port := range c.plan.StorePorts {
		p, err := c.describe(fmt.Sprint("store", i+1), "store", "/healthz", port)
		if err != nil {
			return err
		}
		settings := config.LocalStore{Listen: p.Listen, Dir: p.Dir, Bucket: bucket, AccessKey: c.plan.AccessKey, SecretKey: c.plan.SecretKey}
		settings.HostAccessKey = c.plan.HostAccessKey
		settings.HostSecretKey = c.plan.HostSecretKey
		if err := settings.Save(p.Config); err != nil {
			return err
		}
		c.stores = append(c.stores, p)
	}
	if err := c.prepareDatabases(); err != nil || c.options.StoresOnly {
		return err
	}
	if err := c.prepareCredentials(); err != nil {
		return err
	}
	for _, port := range c.plan.NodePorts {
		if err := c.appendNode(port); err != nil {
			return err
		}
	}
	for i := range c.nodes {
		if err := c.configureNode(i, nil); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) newProcess(name, command string, port int) *Process {
	base := filepath.Join(c.options.Dir, name)
	p := &Process{
		Name: name, Listen: address(port),
		Dir: base, Config: base + ".toml", Log: base + ".log",
		started: c.publish,
	}
	p.Command = []string{c.options.Binary, command, "--config", p.Config}
	return p
}

// describe returns a process that serves HTTP.
func (c *Cluster) describe(name, command, readyPath string, port int) (_ *Process, err error) {
	p := c.newProcess(name, command, port)
	p.URL = "http://" + p.Listen
	if c.admin != nil && command == "serve" {
		p.URL = "https://" + p.Listen
	}
	ready := p.URL + readyPath
	p.probe = func(ctx context.Context) error { return probe(ctx, c.admin, ready) }
	if c.options.Front != nil {
		p.URL, err = c.options.Front(name, p.Listen)
		if err != nil {
			return nil, fmt.Errorf("put a proxy before %s: %w", name, err)
		}
	}
	return p, nil
}

func (c *Cluster) appendNode(port int) error {
	p, err := c.describe(fmt.Sprint("node", len(c.nodes)+1), "serve", "/readyz", port)
	if err == nil {
		p.environment = c.options.NodeEnvironment
		c.nodes = append(c.nodes, p)
	}
	return err
}

func (c *Cluster) configureNode(i int, join []string) error {
	p := c.nodes[i]
	settings := config.Default()
	settings.URL = p.URL
	settings.Listen = p.Listen
	settings.Dir = p.Dir
	settings.MasterKey = c.MasterKey()
	if c.plan.Secure {
		settings.Credential = c.credential(certs.Node)
	}
	settings.Shards = c.plan.Shards
	settings.Stores = c.Buckets()
	settings.Join = join
	settings.BallastMiB = 1 // a cluster on one machine should start quickly, and take little room
	for _, founder := range c.nodes[:c.plan.Founders] {
		settings.Founders = append(settings.Founders, founder.URL)
	}
	settings.Engine = c.plan.engine()
	if settings.Engine == config.EnginePostgres {
		settings.Postgres.URL = c.DatabaseURL(c.databases[0])
	}
	if c.options.Configure != nil {
		c.options.Configure(i, &settings)
	}
	if c.options.NodeBinary != nil {
		p.Command[0] = c.options.NodeBinary(settings)
	}
	if c.options.NodeCores != "" {
		lists := strings.Split(c.options.NodeCores, "/")
		p.Command = append([]string{"taskset", "--cpu-list", lists[i%len(lists)]}, p.Command...)
	}
	if c.options.SaveNode != nil {
		return c.options.SaveNode(settings, p.Config)
	}
	return settings.Save(p.Config)
}

func (c *Cluster) startNodes(ctx context.Context) error {
	if c.options.Recover == nil {
		return startAll(ctx, c.nodes)
	}
	if err := launch(c.nodes); err != nil {
		return err
	}
	if err := c.Recover(ctx); err != nil {
		return err
	}
	return awaitReady(ctx, c.nodes)
}

func startAll(ctx context.Context, processes []*Process) error {
	if err := launch(processes); err != nil {
		return err
	}
	return awaitReady(ctx, processes)
}

func launch(processes []*Process) error {
	for _, p := range processes {
		if err := p.Start(); err != nil {
			return err
		}
	}
	return nil
}

func awaitReady(ctx context.Context, processes []*Process) error {
	waits, ctx := errgroup.WithContext(ctx)
	for _, p := range processes {
		waits.Go(func() error { return p.Ready(ctx) })
	}
	return waits.Wait()
}

// AddNode starts a node that joins through the founders and any others. It does
// not wait for the node to be Ready. The node is part of the cluster when that resumes.
func (c *Cluster) AddNode(join ...string) (*Process, error) {
	p, err := c.extend(join)
	if err != nil {
		return nil, err
	}
	return p, p.Start()
}

func (c *Cluster) extend(join []string) (*Process, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := len(c.nodes)
	port, err := c.ports.take(c.plan.port(1 + i))
	if err != nil {
		return nil, err
	}
	if err := c.appendNode(port); err != nil {
		return nil, err
	}
	c.plan.NodePorts = append(c.plan.NodePorts, port)
	return c.nodes[i], errors.Join(c.plan.save(c.options.Dir), c.configureNode(i, join))
}

// Nodes returns the nodes, running or not, the founders first.
func (c *Cluster) Nodes() []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Stores returns the stores, in the repository's order.
func (c *Cluster) Stores() []*Process { return slices.Clone(c.stores) }

// Processes returns the nodes, the stores and the databases.
func (c *Cluster) Processes() []*Process { return slices.Concat(c.Nodes(), c.stores, c.databases) }

// Buckets returns the way to reach each store's bucket.
func (c *Cluster) Buckets() []config.Store {
	buckets := make([]config.Store, len(c.stores))
	for i, p := range c.stores {
		buckets[i] = config.Store{URL: p.URL, Bucket: bucket, AccessKey: c.plan.AccessKey, SecretKey: c.plan.SecretKey}
	}
	return buckets
}

// MasterKey returns the path of the file that has the nodes' master key.
func (c *Cluster) MasterKey() string { return filepath.Join(c.options.Dir, masterKeyName) }

// Path returns the path of cluster.json.
func (c *Cluster) Path() string { return filepath.Join(c.options.Dir, clusterfile.Name) }

// File returns what cluster.json says.
func (c *Cluster) File() clusterfile.File {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.file()
}

func (c *Cluster) file() clusterfile.File {
	var nodes []clusterfile.Node
	for _, p := range c.nodes {
		nodes = append(nodes, clusterfile.Node{URL: p.URL, Process: p.entry()})
	}
	var stores []clusterfile.Store
	for i, b := range c.Buckets() {
		stores = append(stores, clusterfile.Store{Store: b, Process: c.stores[i].entry()})
	}
	var databases []clusterfile.Process
	for _, p := range c.databases {
		databases = append(databases, p.entry())
	}
	return clusterfile.File{Nodes: nodes, Store: stores[0], MoreStores: stores[1:], Databases: databases}
}

func (c *Cluster) publish() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.published {
		return nil
	}
	return c.file().Save(c.Path())
}

// withdraw removes cluster.json, so that nobody acts on old process IDs.
func (c *Cluster) withdraw() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.published = false
	if err := os.Remove(c.Path()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Close stops the nodes, then the rest. Their data stays. It may be called again.
func (c *Cluster) Close() error {
	if c.lock == nil {
		return nil
	}
	err := c.withdraw()
	for _, processes := range [][]*Process{c.Nodes(), slices.Concat(c.stores, c.databases)} {
		var stops sync.WaitGroup
		for _, p := range processes {
			stops.Go(p.Stop)
		}
		stops.Wait()
	}
	c.ports.release()
	err = errors.Join(err, dirs.Unlock(c.lock))
	c.lock = nil
	return err
}
