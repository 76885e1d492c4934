package local

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/internal/local/localpg"
	"github.com/tidemark/tidemark/internal/security/keyring"
)

// The shape of a new cluster, where Options do not say.
const (
	DefaultNodes  = 3
	DefaultShards = 4
)

const (
	planName      = "plan.json"
	masterKeyName = "master.key"
)

// A plan is the record, in a cluster's directory, of how the cluster was made, so that it resumes
// in the same shape. It includes the ports because a node's URL is its name.
type plan struct {
	Founders      int    `json:"founders"`
	Shards        int    `json:"shards"`
	Port          int    `json:"port"`
	NodePorts     []int  `json:"node_ports"`
	StorePorts    []int  `json:"store_ports"`
	AccessKey     string `json:"access_key"`
	SecretKey     string `json:"secret_key"`
	HostAccessKey string `json:"host_access_key"`
	HostSecretKey string `json:"host_secret_key"`
	Secure        bool   `json:"secure,omitempty"`

	// These are for the PostgreSQL engine only.
	DatabasePorts []int  `json:"database_ports,omitempty"`
	Password      string `json:"password,omitempty"`
}

// makePlan reads the directory's plan or makes a new one, and reserves its ports.
func makePlan(o Options, held ports) (plan, error) {
	text, err := os.ReadFile(filepath.Join(o.Dir, planName))
	if errors.Is(err, fs.ErrNotExist) {
		return newPlan(o, held)
	} else if err != nil {
		return plan{}, err
	}
	var p plan
	if err := json.Unmarshal(text, &p); err != nil {
		return plan{}, fmt.Errorf("%s: %w", filepath.Join(o.Dir, planName), err)
	}
	for _, s := range []struct {
		name      string
		want, has int
	}{{"nodes", o.Nodes, p.Founders}, {"shards", o.Shards, p.Shards}, {"stores", o.Stores, len(p.StorePorts)}, {"port", o.Port, p.Port}} {
		if s.want != 0 && s.want != s.has {
			return plan{}, fmt.Errorf("the cluster in %s was made with --%s %d, not %d; leave the flag out to resume it, or choose another directory", o.Dir, s.name, s.has, s.want)
		}
	}
	if o.Engine != "" && o.Engine != p.engine() {
		return plan{}, fmt.Errorf("the cluster in %s was made with --engine %s; leave the flag out to resume it, or choose another directory", o.Dir, p.engine())
	}
	if o.Secure && !p.Secure {
		return plan{}, fmt.Errorf("the cluster in %s was made without --secure; leave the flag out to resume it, or choose another directory", o.Dir)
	}
	if err := p.reserve(held); err != nil {
		return plan{}, fmt.Errorf("%w; the cluster in %s needs that port, so stop the process that has it", err, o.Dir)
	}
	return p, nil
}

func newPlan(o Options, held ports) (plan, error) {
	p := plan{
		Founders:      cmp.Or(o.Nodes, DefaultNodes),
		Shards:        cmp.Or(o.Shards, DefaultShards),
		Port:          o.Port,
		Secure:        o.Secure,
		AccessKey:     rand.Text(),
		SecretKey:     rand.Text(),
		HostAccessKey: rand.Text(),
		HostSecretKey: rand.Text(),
	}
	stores := cmp.Or(o.Stores, 1)
	switch {
	case o.Engine != "" && o.Engine != config.EngineRaft && o.Engine != config.EnginePostgres:
		return plan{}, fmt.Errorf("engine: use %s or %s", config.EngineRaft, config.EnginePostgres)
	case p.Founders < 1:
		return plan{}, errors.New("nodes: use 1 or more")
	case p.Shards < 1 || p.Shards > ids.MaxShards:
		return plan{}, fmt.Errorf("shards: use 1 to %d", ids.MaxShards)
	case stores < 1 || stores > ids.HashPrefixes:
		return plan{}, fmt.Errorf("stores: use 1 to %d", ids.HashPrefixes)
	case p.Port != 0 && (p.Port < stores || p.Port+p.Founders > 65535):
		return plan{}, fmt.Errorf("port: use %d to %d", stores, 65535-p.Founders)
	}
	for i := range stores {
		p.StorePorts = append(p.StorePorts, p.port(-i))
	}
	for i := range p.Founders {
		p.NodePorts = append(p.NodePorts, p.port(1+i))
	}
	if o.Engine == config.EnginePostgres {
		p.DatabasePorts = make([]int, localpg.Servers)
		p.Password = rand.Text()
	}
	if err := p.reserve(held); err != nil {
		return plan{}, fmt.Errorf("%w; stop the process that has it, or choose another --port", err)
	}
	// Only a new cluster gets a master key. One that has lost its key must not be given another.
	if _, err := keyring.AddMaster(filepath.Join(o.Dir, masterKeyName)); err != nil {
		return plan{}, err
	}
	return p, p.save(o.Dir)
}

func (p plan) engine() string {
	if len(p.DatabasePorts) > 0 {
		return config.EnginePostgres
	}
	return config.EngineRaft
}

// port returns the port at a distance from the first store's, or 0 for any.
func (p plan) port(offset int) int {
	if p.Port == 0 {
		return 0
	}
	return p.Port + offset
}

// reserve takes the plan's ports, and fills in those that are 0.
func (p plan) reserve(held ports) (err error) {
	for _, list := range [][]int{p.StorePorts, p.NodePorts, p.DatabasePorts} {
		for i := range list {
			list[i], err = held.take(list[i])
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// save writes the plan durably, because the nodes cannot be started again without it.
func (p plan) save(dir string) error {
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return dirs.WriteFile(filepath.Join(dir, planName), text)
}

// Exists reports whether a directory has a cluster to resume.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, planName))
	return err == nil
}

// checkOwnDirectory refuses a directory with the files of a cluster that this
// package did not make, because a new cluster would overwrite or remove them.
func checkOwnDirectory(dir string) error {
	if Exists(dir) {
		return nil
	}
	for _, pattern := range []string{clusterfile.Name, masterKeyName, "node[0-9]*", "store[0-9]*.toml", "store[0-9]*/*", "postgres[0-9]*"} {
		found, err := fs.Glob(os.DirFS(dir), pattern)
		if err != nil {
			return err
		}
		if len(found) > 0 {
			return fmt.Errorf("%s has %s but no %s, so it belongs to another cluster; choose another directory", dir, found[0], planName)
		}
	}
	return nil
}
