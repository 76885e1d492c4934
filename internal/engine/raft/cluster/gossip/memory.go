package gossip

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

// A memory is what a node keeps on disk, as a line of JSON and its checksum. Every node remembers
// every shard's members, so that replicas which return with an outdated list are told so by any
// node that they can reach.
type memory struct {
	Self    Caller
	Nodes   []string
	Members map[ids.Shard]cluster.Members
	Orders  map[string]cluster.Order `json:",omitempty"`
}

func withChecksum(line []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", line, crc32.ChecksumIEEE(line))
}

func (p *Peers) recall() error {
	data, err := os.ReadFile(p.opts.File)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var m memory
	line, _, _ := bytes.Cut(data, []byte("\n"))
	err = json.Unmarshal(line, &m)
	if err != nil || !bytes.Equal(withChecksum(line), data) {
		p.opts.Log.Warn("ignoring a damaged file; the logs and the other nodes have the same facts", "file", p.opts.File)
		return nil
	}
	if m.Self.URL == strings.Replace(p.opts.Self.URL, "https://", "http://", 1) && m.Self.URL != p.opts.Self.URL {
		return fmt.Errorf("url: this node was founded as %s, and a URL is a node's name; keep its dir, put the config back, and follow \"From http to TLS\" in docs/how-to/security.md", m.Self.URL)
	}
	if m.Self.URL != p.opts.Self.URL || m.Self.Repository != p.opts.Self.Repository {
		return fmt.Errorf("%s belongs to the node %s of repository %s; use that url and bucket, or an empty dir",
			filepath.Dir(p.opts.File), m.Self.URL, m.Self.Repository)
	}
	p.meet(m.Nodes...)
	p.obey(m.Orders)
	for shard, members := range m.Members {
		p.learn(shard, members)
	}
	return nil
}

// remember saves the memory whenever it changes, and a last time when ctx ends.
func (p *Peers) remember(ctx context.Context) {
	var saved []byte
	var lists *map[ids.Shard]cluster.Members
	var last memory
	for {
		changed := p.Changed()
		ending := ctx.Err() != nil
		var retry <-chan time.Time
		latest := p.lists.Load()
		now := memory{p.opts.Self, p.URLs(), *latest, p.allOrders()}
		sameNodes := slices.Equal(now.Nodes, last.Nodes) && maps.Equal(now.Orders, last.Orders)
		line := saved
		var err error
		if latest != lists || !sameNodes { // Most news changes neither, and the lists are long.
			line, err = json.Marshal(now)
		}
		lists, last = latest, now
		if err == nil && !bytes.Equal(line, saved) {
			err = dirs.WriteFile(p.opts.File, withChecksum(line))
		}
		saved = line
		if err != nil {
			p.opts.Log.Warn("cannot save the member lists", "error", err)
			saved, lists = nil, nil
			changed = nil
			retry = time.After(5 * time.Second)
		}
		if ending {
			return
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}
