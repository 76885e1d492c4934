package config

import "fmt"

// The engines.
const (
	EngineRaft     = "raft"
	EnginePostgres = "postgres"
)

// Postgres is the database of a node whose engine is EnginePostgres.
type Postgres struct {
	// URL is a connection string, and may have a password. Never log it.
	URL string `toml:"url"`
	// Readers bounds the node's connections for reading. It has one more for
	// each shard that it leads, and one for its leases.
	Readers int `toml:"readers"`
}

func (n *Node) checkEngine() error {
	switch {
	case n.Engine != EngineRaft && n.Engine != EnginePostgres:
		return fmt.Errorf("engine: use %q or %q", EngineRaft, EnginePostgres)
	case (n.Engine == EnginePostgres) != (n.Postgres.URL != ""):
		return fmt.Errorf("postgres.url: give it with engine = %q, and only then", EnginePostgres)
	case n.Postgres.Readers < 2:
		return fmt.Errorf("postgres.readers: use 2 or more")
	}
	return nil
}

// LocalPostgres is the configuration of one PostgreSQL server of a local cluster.
type LocalPostgres struct {
	Name   string `toml:"name"`
	Listen string `toml:"listen"`
	Dir    string `toml:"dir"`
	// Primary is the address of the server to follow, if this one is a standby.
	Primary  string `toml:"primary,omitempty"`
	Password string `toml:"password"`
}

// LoadLocalPostgres reads a file that Save wrote.
func LoadLocalPostgres(path string) (LocalPostgres, error) {
	var s LocalPostgres
	if err := decode(path, &s); err != nil {
		return s, fmt.Errorf("config %s: %w", path, err)
	}
	return s, nil
}

// Save writes a file that only its owner can read.
func (s LocalPostgres) Save(path string) error { return encode(path, s) }
