package raft

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
)

// A digestCheck compares a replica's digests with those of the other replicas, to detect rows that
// differ. Followers do it too, so that a difference is not forgotten when the leader changes. Each
// also saves the differences in a file, because after a restart it could take hours to find them
// again.
type digestCheck struct {
	file  string
	saved map[string][]byte // the content of the file; only the replica's run uses this

	mu      sync.Mutex
	differs map[string][]byte // by node, the start of the range that differs
}

func (a *digestCheck) recall(file string) error {
	a.file = file
	a.differs = map[string][]byte{}
	data, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = json.Unmarshal(data, &a.saved)
	}
	maps.Copy(a.differs, a.saved)
	return err
}

// remember saves the differences to the file. It does not hold the lock while it syncs, because the
// arbiter calls trouble and must not wait.
func (a *digestCheck) remember() error {
	a.mu.Lock()
	differs := maps.Clone(a.differs)
	a.mu.Unlock()
	if maps.EqualFunc(differs, a.saved, bytes.Equal) {
		return nil
	}
	data, err := json.Marshal(differs)
	if err == nil {
		err = dirs.WriteFile(a.file, data)
	}
	if err == nil {
		a.saved = differs
	}
	return err
}

func (a *digestCheck) compare(view cluster.View, r *replica) {
	a.mu.Lock()
	defer a.mu.Unlock()
	members := view.Members[r.k.shard]
	own := r.rows.Digests()
	maps.DeleteFunc(a.differs, func(url string, _ []byte) bool { return members.At(url) == 0 })
	for url, node := range view.Nodes {
		theirs := node.Hosted[r.k.shard].Digest
		i := slices.IndexFunc(own, func(d rows.Digest) bool { return d.Index == theirs.Index })
		if i < 0 || members.At(url) != node.Hosted[r.k.shard].ID {
			continue
		}
		from, known := a.differs[url]
		switch same := own[i].Sum == theirs.Sum; {
		case !same && !known:
			r.k.log.Error("replicas differ; deletion stops on this shard", "node", url, "index", theirs.Index, "from", fmt.Sprintf("%q", own[i].From))
			a.differs[url] = own[i].From
		case same && known && bytes.Equal(from, own[i].From):
			r.k.log.Info("replicas agree again", "node", url)
			delete(a.differs, url)
		}
	}
}

// next returns where the next digest starts: at a range that differs, for as
// long as it does, or else where the last one ended.
func (a *digestCheck) next(own []rows.Digest) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, from := range a.differs {
		return from
	}
	if len(own) == 0 {
		return nil
	}
	return own[len(own)-1].Next
}

func (a *digestCheck) trouble() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.differs) == 0 {
		return nil
	}
	return fmt.Errorf("this node's rows differ from those on %v; see docs/internals/replication.md", slices.Sorted(maps.Keys(a.differs)))
}
