// Package clusterfile reads and writes cluster.json, which tells clients and
// people where the processes of a local cluster are.
package clusterfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/tidemark/tidemark/internal/base/textfile"
	"github.com/tidemark/tidemark/internal/config"
)

// Name is the name of the file in a cluster's directory.
const Name = "cluster.json"

// A File describes a running cluster.
type File struct {
	Nodes      []Node  `json:"nodes"`
	Store      Store   `json:"store"`
	MoreStores []Store `json:"more_stores,omitempty"`
	// Databases are the PostgreSQL servers, if that is the engine, the primary first.
	Databases []Process `json:"databases,omitempty"`
}

// A Process has what is needed to kill a node or store and to start it again.
type Process struct {
	PID     int      `json:"pid"`
	Dir     string   `json:"dir"`
	Command []string `json:"command"`
}

// A Node is a process that serves the catalog.
type Node struct {
	URL string `json:"url"`
	Process
}

// A Store is a process that serves one bucket. An object is the file Dir/Bucket/key.
type Store struct {
	config.Store
	Process
}

// URLs returns the addresses of the nodes.
func (f File) URLs() []string {
	urls := make([]string, len(f.Nodes))
	for i, n := range f.Nodes {
		urls[i] = n.URL
	}
	return urls
}

// Stores returns all the stores, in the repository's order.
func (f File) Stores() []Store { return append([]Store{f.Store}, f.MoreStores...) }

// Load reads a file.
func Load(path string) (File, error) {
	text, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return File{}, fmt.Errorf("%w; `tidemark up` keeps this file only while its cluster runs", err)
	} else if err != nil {
		return File{}, err
	}
	var f File
	if err := json.Unmarshal(text, &f); err != nil {
		return File{}, fmt.Errorf("%s is not a %s: %w", path, Name, err)
	}
	if len(f.Nodes) == 0 {
		return File{}, fmt.Errorf("%s lists no nodes; name the %s that `tidemark up` wrote", path, Name)
	}
	return f, nil
}

// Save replaces a file in one step, so that whoever waits for it never reads
// half. Only its owner can read it, because it has secrets.
func (f File) Save(path string) error {
	text, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(text, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
