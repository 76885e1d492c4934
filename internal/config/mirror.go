package config

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// leastMirrorDelay is as long as a salvage waits for late DELETEs.
const leastMirrorDelay = 20 * time.Minute

// Mirror is the configuration of `tidemark mirror`. All processes of one mirror have the same.
type Mirror struct {
	// From are the repository's stores, which are only read. To are as many others.
	From []Store `toml:"from"`
	To   []Store `toml:"to"`
	// Delay is how long the mirror keeps what the repository has deleted, and so how far back it can go.
	Delay time.Duration `toml:"delay"`
	// Every is the least time between two rounds. Each costs about ten writes, and one for each shard that has changed.
	Every time.Duration `toml:"every"`
	// Parallel is how many objects one process copies at once.
	Parallel int `toml:"parallel"`
	// Testing has only RequestLife, which also takes the place of the least Delay.
	Testing Testing `toml:"testing,omitempty"`
}

// DefaultMirror returns the settings that a file need not state.
func DefaultMirror() Mirror {
	return Mirror{Delay: 24 * time.Hour, Every: 5 * time.Second, Parallel: 256}
}

// LoadMirror reads a file, and checks its settings.
func LoadMirror(path string) (Mirror, error) {
	m := DefaultMirror()
	err := decode(path, &m)
	if err == nil {
		err = m.check()
	}
	if err != nil {
		return Mirror{}, fmt.Errorf("config %s: %w", path, err)
	}
	return m, nil
}

// Save writes a file that only its owner can read, because it has secrets.
func (m Mirror) Save(path string) error { return encode(path, m) }

func (m Mirror) check() error {
	switch {
	case len(m.From) < 1 || len(m.From) > ids.HashPrefixes:
		return errors.New("from: give a [[from]] table for each [[store]] of the nodes, in the same order")
	case len(m.To) != len(m.From):
		return fmt.Errorf("to: give as many [[to]] tables as [[from]] tables, which is %d", len(m.From))
	case m.Delay < leastMirrorDelay && m.Testing.RequestLife == 0:
		return errors.New(`delay: use a duration of "20m" or more`)
	case m.Every < 100*time.Millisecond || m.Every > time.Minute:
		return errors.New(`every: use a duration from "100ms" to "1m"`)
	case m.Parallel < 1 || m.Parallel > 4096:
		return errors.New("parallel: use 1 to 4096")
	}
	seen := map[string]bool{}
	for _, s := range append(m.From[:len(m.From):len(m.From)], m.To...) {
		if err := s.check(); err != nil {
			return err
		}
		if seen[s.Place()] {
			return fmt.Errorf("%s is there twice; give each table its own bucket or prefix", s.Place())
		}
		seen[s.Place()] = true
	}
	return nil
}

// Place returns where the store is, for people.
func (s Store) Place() string {
	return strings.TrimSuffix(s.URL+"/"+s.Bucket+"/"+s.Prefix, "/")
}
