package raft

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster/gossip"
	"github.com/tidemark/tidemark/internal/engine/raft/raftlog"
	"github.com/tidemark/tidemark/internal/ids"
)

// A node is asked what it has set aside until it answers or counts as down, but for no longer than
// setAsideTimeout. One call may take a third of that.
const setAsideTimeout = 9 * time.Second

// listSetAside describes all the files of a shard that this node keeps, but for its present replica's.
func (e *Engine) listSetAside(shard ids.Shard) (all []cluster.SetAside, _ error) {
	k := e.supervisor(shard)
	if k == nil {
		return nil, nil
	}
	now := k.phase.Load()
	members := k.members()
	// No poll waits for a replica that is not a member, so a forced start could miss its log.
	if now.id != 0 && now.id != members.At(e.self.URL) && now.state == cluster.Opening && k.starting(now) {
		return nil, errors.New("it is still opening a replica")
	}
	entries, err := os.ReadDir(k.dir(""))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		dir := k.dir(entry.Name())
		if _, err := os.Stat(raftlog.StreamDir(dir)); dir == k.replicaDir(now.id) || entry.Type().IsRegular() || errors.Is(err, os.ErrNotExist) {
			continue
		}
		files := cluster.SetAside{URL: e.self.URL}
		files.Dir, _ = filepath.Abs(dir) // it fails only if the working directory is gone
		files.Log, err = raftlog.ReadEnd(dir, k.log)
		if err != nil {
			files.Error = err.Error()
		}
		// A node opens the replica with the highest ID.
		id := max(members.UnusedID(files.Log), now.id+1)
		files.BringBackAs = filepath.Join(filepath.Dir(files.Dir), fmt.Sprintf(replicaDir, id))
		all = append(all, files)
	}
	if k.phase.Load().id != now.id {
		return nil, errors.New("it is setting a replica aside")
	}
	return all, nil
}

// withSetAside returns an override that also tells what the nodes in reach have set aside.
func (e *Engine) withSetAside(ctx context.Context, o cluster.Override) cluster.Override {
	ctx, cancel := context.WithTimeout(ctx, setAsideTimeout)
	defer cancel()
	urls := e.peers.URLs()
	found := make([][]cluster.SetAside, len(urls))
	errs := make([]error, len(urls))
	var calls sync.WaitGroup
	for i, url := range urls {
		calls.Go(func() { found[i], errs[i] = e.askSetAside(ctx, url, o.Shard) })
	}
	calls.Wait()
	o.SetAside = slices.Concat(found...)
	if err := errors.Join(errs...); err != nil {
		o.SetAsideError = err.Error()
	}
	return o
}

func (e *Engine) askSetAside(ctx context.Context, url string, shard ids.Shard) (found []cluster.SetAside, err error) {
	for {
		if url == e.self.URL {
			found, err = e.listSetAside(shard)
		} else if node, known := e.peers.View().Nodes[url]; !known || !node.Live && node.Silent > 0 {
			return nil, nil
		} else {
			call, cancel := context.WithTimeout(ctx, setAsideTimeout/3)
			err = e.self.Call(call, http.MethodGet, fmt.Sprint(url, setAsidePath, shard), &found)
			cancel()
		}
		if err == nil || errors.Is(err, gossip.ErrUnknownCall) { // an earlier version cannot tell
			return found, nil
		}
		if !clock.Sleep(ctx, tick) {
			return nil, fmt.Errorf("%s may have set aside a later log; run this again, or stop that node if its disk hangs: %w", url, err)
		}
	}
}
