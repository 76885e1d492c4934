// Package config reads a node's configuration, from a file and from the environment.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/tidemark/tidemark/internal/base/textfile"
	"github.com/tidemark/tidemark/internal/ids"
)

// Node is the configuration of one node.
type Node struct {
	// URL is where clients and other nodes reach this node, and is its name.
	URL string `toml:"url"`
	// Listen is the address to bind. It defaults to the host and port of URL.
	Listen string `toml:"listen,omitempty"`
	Dir    string `toml:"dir"`
	// Credential is the node's file from `tidemark certs issue`. It turns on TLS and authentication.
	//
	// With it, whoever reaches the port can no longer delete snapshots or fence hosts. It is off because somebody
	// must first issue the certificates. Set it on every cluster that listens beyond loopback, and from the start,
	// since a cluster cannot change to TLS in place. The gain is not one that was measured. In two profiles, TLS
	// and its checks took 2.6% and 2.8% of the nodes' CPU. See journal/security.md.
	Credential string `toml:"credential,omitempty"`
	// MasterKey is the file from `tidemark keys add`, which has the same keys on every node. With it, a
	// copy of the bucket reveals no encrypted layer. If it is lost, so is every snapshot.
	MasterKey string `toml:"master_key,omitempty"`
	// WithoutMasterKey lets a node with no credential found a repository that has no master key.
	//
	// There is then no file to keep safe, which is not a gain that was measured. It is off because whoever can read the
	// bucket could read every snapshot. Set it only for a trial, or for data that is public. See journal/first-ten-minutes.md.
	WithoutMasterKey bool `toml:"without_master_key,omitempty"`
	// Aliases are more host names that a node with no credential answers to, such as a load balancer's.
	//
	// They let clients reach the node under another name, which is not a gain that was measured. There are none by
	// default, because a web page's owner could point a name of their own at the node. Add the names that you
	// control and that clients use. No journal entry covers this; docs/how-to/security.md does, under "Web pages".
	Aliases []string `toml:"aliases,omitempty"`

	// Founders are the URLs of the cluster's first nodes, the same on every
	// node. A node that is not among them joins through them.
	Founders []string `toml:"founders"`
	// Join has more nodes to join through, for when the founders have been removed.
	Join []string `toml:"join,omitempty"`
	// Zone names a group of nodes that may fail together, such as a rack. A shard's replicas are
	// spread over zones.
	//
	// With three zones or more, a shard then outlives the loss of one. That gain was not measured. It is off
	// because a node cannot tell what it shares with others. Set it on every node if they stand in several racks
	// or availability zones. See journal/draining.md.
	Zone   string `toml:"zone,omitempty"`
	Shards int    `toml:"shards"`
	// ShardsUnset says that Shards is only the default. The node then takes the number with which the repository
	// was founded, if that is more, and uses only as many as its cluster needs. See journal/how-many-shards.md.
	ShardsUnset bool `toml:"-"`
	// Replicas is how many copies each shard should have, if there are that many nodes.
	Replicas int `toml:"replicas"`
	// ReplaceAfter is how long a node is silent before its replicas move to others.
	ReplaceAfter time.Duration `toml:"replace_after"`
	// ShedWhenSlow has a node hand over the shards that it leads while it is much slower than the others.
	ShedWhenSlow bool `toml:"shed_when_slow"`
	// WaitForStore says which answers about holds wait until the bucket has them. If it is empty, only ticket holders
	// are answered early, and only by shards that have three or more voters and do not use PostgreSQL.
	//
	// WaitAlways makes ticket holders wait too, which spares the shard its doubt after an unclean stop. It is off
	// because every call then waits for the bucket. Use it if the disks of most replicas could be rolled back
	// together. See journal/bugs/all-disks-of-a-replicated-shard-go-back.md.
	WaitForStore string `toml:"wait_for_store,omitempty"`
	// CacheMiB bounds the cache for the rows that are not kept in memory.
	CacheMiB int `toml:"cache_mib"`
	// RowsMiB lowers the memory that the node's rows may take. With 0, only the machine and its cgroups set that limit.
	RowsMiB int `toml:"rows_mib,omitzero"`

	// BallastMiB is how much room is set aside in each bucket at first, so that it
	// can still be emptied when it is full. The ballast grows in steps of this size.
	BallastMiB int `toml:"ballast_mib"`

	// BackupEvery and BackupKeep have no effect. Files that set them must still load, and Log has taken their place.
	BackupEvery time.Duration `toml:"backup_every,omitzero"`
	BackupKeep  int           `toml:"backup_keep,omitzero"`

	// Engine is what stores and replicates the catalog. It never changes.
	//
	// EnginePostgres leaves the nodes with no catalog on their disks, and gains no speed: it held 11,304 to 13,444
	// references a second where Raft held 14,427 to 16,604, before its answers came to wait for the bucket. It is
	// off for that reason, and because it needs a failover of the database. Choose it if you already run
	// PostgreSQL with one that you trust. See journal/postgres.md.
	Engine   string   `toml:"engine"`
	Postgres Postgres `toml:"postgres"`

	// Stores are the repository's buckets. Their number and order never change.
	Stores    []Store   `toml:"store"`
	Collector Collector `toml:"collector"`
	Log       Log       `toml:"log,omitempty"`
	Hosts     Hosts     `toml:"hosts"`
	Access    Access    `toml:"access"`
	Testing   Testing   `toml:"testing,omitempty"`
}

// The values of Node.WaitForStore.
const (
	WaitAlways = "always"
	// WaitOthers means the same as no value.
	WaitOthers = "others"
)

// WaitsForStore reports whether the answers of a shard with this many voters wait for the bucket.
func (n *Node) WaitsForStore(voters int) bool {
	return n.WaitForStore == WaitAlways || voters < 3
}

// Store is a bucket and the way to reach it.
type Store struct {
	URL    string `toml:"url" json:"url"`
	Bucket string `toml:"bucket" json:"bucket"`
	Region string `toml:"region,omitempty" json:"region,omitempty"`
	// Without these, the credentials come from the AWS SDK's usual chain, and are refreshed.
	AccessKey    string `toml:"access_key" json:"access_key"`
	SecretKey    string `toml:"secret_key" json:"secret_key"`
	SessionToken string `toml:"session_token,omitempty" json:"session_token,omitempty"`
	// Prefix is a folder of the bucket that holds all of the repository's keys.
	Prefix string `toml:"prefix,omitempty" json:"prefix,omitempty"`
	// Addressing says whether the bucket's name goes in the host name or in the path of a URL. If
	// it is empty, the name goes in the host name for Amazon S3, and in the path for other stores.
	Addressing string `toml:"addressing,omitempty" json:"addressing,omitempty"`
}

// The values of Store.Addressing.
const (
	AddressingPath          = "path"
	AddressingVirtualHosted = "virtual-hosted"
)

// KeyPrefix returns what comes before each key: nothing, or Prefix with one slash at its end.
func (s Store) KeyPrefix() string {
	if s.Prefix == "" {
		return ""
	}
	return strings.TrimSuffix(s.Prefix, "/") + "/"
}

func (s Store) check() error {
	if _, err := parseURL("store.url", s.URL); err != nil {
		return err
	}
	folder := strings.TrimSuffix(s.Prefix, "/")
	switch {
	case s.Bucket == "":
		return fmt.Errorf("store.bucket: name the bucket at %s", s.URL)
	case (s.AccessKey == "") != (s.SecretKey == ""), s.AccessKey == "" && s.SessionToken != "":
		return errors.New("store.access_key: give it together with secret_key, or neither to use the AWS credential chain")
	case s.Prefix != "" && (!fs.ValidPath(folder) || folder == "."):
		return fmt.Errorf(`store.prefix: %q is not like "team/snapshots"`, s.Prefix)
	case s.Addressing != "" && s.Addressing != AddressingPath && s.Addressing != AddressingVirtualHosted:
		return fmt.Errorf("store.addressing: use %q or %q, or leave it out", AddressingPath, AddressingVirtualHosted)
	}
	return nil
}

// Collector paces the background work. No promise of safety depends on it.
type Collector struct {
	// TokenWindow is how long a request can be retried, at least, and how
	// long a deleted layer or snapshot is remembered.
	TokenWindow time.Duration `toml:"token_window"`
	// KeepDeletions is how much longer than that a deletion stays on record.
	//
	// It lets `why` and `audit` explain older deletions. It is 0 because each deletion keeps a row for that long;
	// neither the gain nor the room was measured. Set it if such questions may come later than TokenWindow. See
	// journal/seeing.md.
	KeepDeletions time.Duration `toml:"keep_deletions"`
	// MarkRest is the pause between two full marks.
	MarkRest time.Duration `toml:"mark_rest"`
	// ReconcileRest is the pause between two scans of the bucket. The pace of a scan is in proportion to it.
	ReconcileRest time.Duration `toml:"reconcile_rest"`
	// RetentionRest is the least pause between two passes over the retention rules. Those over sandboxes are up to six times as frequent.
	RetentionRest time.Duration `toml:"retention_rest,omitzero"`
	// ScrubLayers is how many layers each shard checks per second by reading the ends of their
	// objects. ScrubMiB is how many MiB per second it reads to check whole layers. 0 turns either
	// off.
	ScrubLayers float64 `toml:"scrub_layers_per_second"`
	ScrubMiB    float64 `toml:"scrub_mib_per_second"`
	// ScrubRequests limits the requests per second of both, for all shards together. 0 means the default.
	ScrubRequests float64 `toml:"scrub_requests_per_second,omitzero"`
}

// Testing has the switches that benchmarks and fault tests need. Only
// tidemark-lab accepts them.
type Testing struct {
	// Filler lets an admin load rows that have no objects.
	//
	// A benchmark can then have a large catalog without uploading its layers; the time saved was not measured. It
	// is off because such snapshots cannot be restored. Turn it on only for a benchmark or a fault test. See
	// journal/benchmark-method.md and journal/product-and-lab.md.
	Filler bool `toml:"filler,omitempty"`
	// ClockFile names a file with a duration, such as "-3h", that is added to
	// the node's wall clock. It is read again ten times a second.
	//
	// A test can then give each node of one machine a wrong clock, which is not a gain that was measured. It is
	// off because a wrong clock is a fault. Set it only in tests. journal/product-and-lab.md says why the product
	// refuses it, and no entry is about the setting itself.
	ClockFile string `toml:"clock_file,omitempty"`
	// FullMarkOnly turns the incremental mark off.
	//
	// A test can then show that the full mark finds all garbage by itself, which is not a gain that was measured.
	// It is off because garbage then waits for the next full mark. Turn it on only in such a test.
	// journal/two-phase-deletion.md describes the full mark, and no entry is about the setting itself.
	FullMarkOnly bool `toml:"full_mark_only,omitempty"`
	// RecordEvery changes the period of the ownership records, and with it the
	// wait after a cold start.
	//
	// A test can then stretch or shorten that wait, which is not a gain that was measured. It is off because the
	// wait protects a running cluster from a copy of its disks. Set it only in tests. journal/product-and-lab.md
	// says why the product refuses it, and no entry is about the setting itself.
	RecordEvery time.Duration `toml:"record_every,omitzero"`
	// WithoutLease lets leaders answer with no lease, so that early answers go on while the bucket takes no writes.
	//
	// A test can then lose ticket holders' answers from an outage of any length, with no race against the lease. It is off
	// because deposed nodes then give stale answers. Set it only in tests. See journal/bugs/deposed-nodes-went-on-answering.md.
	WithoutLease bool `toml:"without_lease,omitzero"`
	// SteadyLeaders lets a leader be silent for seconds. One that stops or hands over is replaced as quickly as ever.
	//
	// A test can then freeze its nodes while the bucket takes no writes, when a new leader could add no layer. It is off
	// because a hung leader then stops its shard for seconds. Set it only in tests. See journal/tests-that-failed-by-chance.md.
	SteadyLeaders bool `toml:"steady_leaders,omitempty"`
	// RequestLife replaces the 20 minutes for which a salvage waits for late DELETEs.
	//
	// A test of a salvage then takes seconds. It is off because a layer that the salvage has found could
	// still be deleted afterwards. Set it only in tests. See journal/salvage.md.
	RequestLife time.Duration `toml:"request_life,omitzero"`
	// RebuildKiB makes a small shard behave like a large one: its log is short,
	// and a node sends only this many KiB of rebuilds a second.
	//
	// Faults can then strike during a rebuild: at 64, rebuilds took from 5 s to over a minute. It is off because
	// it leaves a shard short of a replica for that long. Set it only in fault tests. See journal/rebuilds.md.
	RebuildKiB int `toml:"rebuild_kib,omitzero"`
	// ColdRows makes a node behave as if it were short of memory: it takes checkpoints every few
	// hundred commits, and moves tombstones and all tokens' records to its disk.
	//
	// Faults can then strike during those moves, which is not a gain that was measured. It is off because every
	// retry then reads the disk. Set it only in fault tests. See journal/replica-checkpoints.md.
	ColdRows bool `toml:"cold_rows,omitempty"`
}

// Default returns the settings that a file need not state.
func Default() Node {
	return Node{
		Shards:       4,
		Replicas:     3,
		ReplaceAfter: 2 * time.Minute,
		ShedWhenSlow: true,
		CacheMiB:     1024,
		BallastMiB:   64,
		Hosts:        defaultHosts(),
		Access:       Access{Grants: true},
		Engine:       EngineRaft,
		Postgres:     Postgres{Readers: 24},
		Collector: Collector{
			TokenWindow:   time.Hour,
			MarkRest:      5 * time.Minute,
			ReconcileRest: 10 * time.Minute,
			RetentionRest: time.Minute,
			ScrubLayers:   10,
			ScrubMiB:      1,
		},
	}
}

// DefaultPath is the file that commands read if they are given none.
const DefaultPath = "tidemark.toml"

// Load reads a file, overrides its settings with those in the environment, and checks
// them. If the environment has any, the file at DefaultPath need not exist.
func Load(path string) (Node, error) {
	const unset = math.MinInt
	n := Default()
	n.Shards = unset
	variables := variablesIn(os.Environ())
	err := decode(path, &n)
	if errors.Is(err, fs.ErrNotExist) && path == DefaultPath && len(variables) > 0 {
		path = "from the environment"
		err = nil
	}
	if err == nil {
		err = n.override(variables)
	}
	if n.Shards == unset {
		n.Shards, n.ShardsUnset = Default().Shards, true
	}
	if err == nil {
		err = n.complete()
	}
	if err != nil {
		return Node{}, fmt.Errorf("config %s: %w", path, err)
	}
	return n, nil
}

// Save writes a file that only its owner can read, because it has secrets.
func (n Node) Save(path string) error { return encode(path, n) }

func decode(path string, into any) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	meta, err := toml.Decode(string(text), into)
	if unknown := meta.Undecoded(); err == nil && len(unknown) > 0 {
		return fmt.Errorf("%s: no such key; docs/reference/configuration.md lists them", unknown[0])
	}
	return err
}

func encode(path string, settings any) error {
	var text bytes.Buffer
	if err := toml.NewEncoder(&text).Encode(settings); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o600)
}

// complete checks the settings and fills in those that follow from others.
func (n *Node) complete() error {
	self, err := parseURL("url", n.URL)
	if err != nil {
		return err
	}
	if n.Listen == "" {
		n.Listen = self.Host
	}
	if len(n.Founders) == 0 {
		n.Founders = []string{n.URL}
	}
	seen := map[string]bool{}
	for _, founder := range n.Founders {
		if _, err := parseURL("founders", founder); err != nil {
			return err
		}
		if seen[founder] {
			return fmt.Errorf("founders: %s is there twice; list each node once", founder)
		}
		seen[founder] = true
	}
	for _, other := range n.Join {
		if _, err := parseURL("join", other); err != nil {
			return err
		}
	}
	for _, s := range n.Stores {
		if err := s.check(); err != nil {
			return err
		}
	}
	switch {
	case n.WaitForStore == "never":
		return errors.New(`wait_for_store: "never" could lose holds, and no longer exists; delete that line on every node, and start them again`)
	case !slices.Contains([]string{"", WaitAlways, WaitOthers}, n.WaitForStore):
		return fmt.Errorf("wait_for_store: use %q or %q, or leave it out", WaitAlways, WaitOthers)
	case n.WithoutMasterKey && (n.MasterKey != "" || n.Credential != ""):
		return errors.New("without_master_key: remove it; it is only for a node that has neither master_key nor credential")
	case n.Dir == "":
		return fmt.Errorf("dir: name a directory for this node's replicas")
	case n.Shards < 1 || n.Shards > ids.MaxShards:
		return fmt.Errorf("shards: use 1 to %d", ids.MaxShards)
	case n.Replicas != 1 && n.Replicas != 3 && n.Replicas != 5:
		return fmt.Errorf("replicas: use 1, 3 or 5")
	case n.ReplaceAfter < time.Second:
		return fmt.Errorf(`replace_after: use a duration of "1s" or more`)
	case n.BallastMiB < 1 || n.BallastMiB > 1024:
		return fmt.Errorf("ballast_mib: use 1 to 1024")
	case n.RowsMiB < 0 || n.RowsMiB > 1<<30:
		return fmt.Errorf("rows_mib: use a positive number of MiB, or leave it out")
	case n.CacheMiB < 16:
		return fmt.Errorf("cache_mib: use 16 or more")
	case len(n.Stores) < 1 || len(n.Stores) > ids.HashPrefixes:
		return fmt.Errorf("store: give 1 to %d [[store]] tables, each with url and bucket", ids.HashPrefixes)
	case n.Collector.ScrubLayers < 0 || n.Collector.ScrubMiB < 0:
		return fmt.Errorf("collector.scrub_layers_per_second and scrub_mib_per_second: use 0 or more")
	case !(n.Collector.ScrubRequests >= 0):
		return fmt.Errorf("collector.scrub_requests_per_second: use a positive number")
	case n.Collector.KeepDeletions < 0:
		return fmt.Errorf(`collector.keep_deletions: use a duration of "0s" or more`)
	case n.Collector.RetentionRest < 100*time.Millisecond:
		return fmt.Errorf(`collector.retention_rest: use a duration of "100ms" or more`)
	case n.Collector.TokenWindow < time.Second:
		return fmt.Errorf(`collector.token_window: use a duration of "1s" or more`)
	}
	return cmp.Or(n.checkEngine(), n.checkCredential(), n.Hosts.check(), n.Log.check())
}

func parseURL(key, text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || u.Path != "" {
		return nil, fmt.Errorf(`%s: %q is not like "http://host:7401"; give a scheme, a host and no path`, key, text)
	}
	return u, nil
}
