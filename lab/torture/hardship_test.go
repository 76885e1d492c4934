//go:build hardship

package torture

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/torture/history"
	"github.com/tidemark/tidemark/lab/torture/proxy"
	"github.com/tidemark/tidemark/lab/torture/workload"
)

// These tests need root or a large machine, so `make hardship` runs them and
// `make test` does not.

// Disks fill to the last byte with no warning: one node's, the store's, and
// then every node's. No process may exit, and freeing space must be enough.
// While the store's is full, pins are refused.
func TestFullDisks(t *testing.T) {
	o := small(t)
	o.Rate = 50
	disks := map[string]string{}
	o.mount = func(dir string) error {
		if err := errors.Join(os.MkdirAll(dir, 0o700), syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=1g")); err != nil {
			return fmt.Errorf("mount a small disk, which needs root: %w", err)
		}
		t.Cleanup(func() { syscall.Unmount(dir, syscall.MNT_DETACH) })
		disks[filepath.Base(dir)] = dir
		return nil
	}
	stage(t, o, func(ctx context.Context, r *run, s *workload.Session) error {
		snapshot, _ := s.Build(nil, 1)
		served := func() error { return await(ctx, "every shard commits", func() bool { return r.users.Probe(ctx) }) }
		refused := func() error {
			request := s.Request(history.Pin, snapshot.Head)
			return await(ctx, "a node says that it is unavailable", func() bool {
				a := s.Attempt(ctx, request)
				return a.Stated && !a.Answered()
			})
		}
		withFullStore := func() error { return awaitRefusalForTheBucket(ctx, s, snapshot.Head) }
		for _, step := range []struct {
			full   []string
			expect func() error
		}{
			{[]string{"node1"}, served},
			{[]string{"store1"}, withFullStore},
			{[]string{"node1", "node2", "node3"}, refused},
			{[]string{"node2", "node3"}, refused},
		} {
			var hogs sync.WaitGroup
			hogging, free := context.WithCancel(ctx)
			for _, name := range step.full {
				if disks[name] == "" {
					t.Errorf("%s has no disk of its own to fill", name)
					continue
				}
				hogs.Go(func() { hog(hogging, t, disks[name]) })
			}
			time.Sleep(8 * time.Second)
			err := step.expect()
			free()
			hogs.Wait()
			if err != nil || !r.injector.Recover(ctx) {
				return fmt.Errorf("with or after full disks on %v (error: %v)", step.full, err)
			}
		}
		return nil
	})
}

// awaitRefusalForTheBucket pins a layer until a node refuses, blames the bucket and says what to do.
// Each pin is a new one, since a write may get the room of a deleted object before the hog does.
func awaitRefusalForTheBucket(ctx context.Context, s *workload.Session, layer *workload.Layer) error {
	return await(ctx, "a node says that it cannot write to the bucket", func() bool {
		a := s.Attempt(ctx, s.Request(history.Pin, layer))
		isClear := strings.Contains(a.Detail, "bucket") && strings.Contains(a.Detail, "retry with the same token")
		return a.Stated && a.Result == history.Unavailable && isClear
	})
}

// hog takes all of a disk's space, and all that becomes free, until ctx ends.
func hog(ctx context.Context, t *testing.T, dir string) {
	file, err := os.CreateTemp(dir, "hog")
	if err != nil {
		t.Error(err)
		return
	}
	defer file.Close()
	defer os.Remove(file.Name())
	for taken := int64(0); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		var disk syscall.Statfs_t
		if err := syscall.Statfs(dir, &disk); err != nil {
			t.Error(err)
			return
		}
		if size := min(int64(disk.Bavail)*disk.Bsize, 64<<20); size > 0 && syscall.Fallocate(int(file.Fd()), 0, taken, size) == nil {
			taken += size
		}
	}
}

// More callers than a node admits all pin one layer while its replicas are
// slow. The node must refuse some, stay small, and in the end serve them all.
func TestOverload(t *testing.T) {
	const callers, memoryLimitMiB = 20000, 2048
	o := small(t)
	o.TokenWindow = time.Hour
	v := stage(t, o, func(ctx context.Context, r *run, s *workload.Session) error {
		snapshot, _ := s.Build(nil, 1)
		shard, _ := ids.ShardOf(snapshot.Head.ID)
		leader := leaderOf(ctx, r, shard)
		if leader == nil {
			return errors.New("the shard has no leader")
		}
		// Past the proxy, which would need three sockets for each call.
		r.users.SetNodes([]string{"http://" + leader.Listen})
		defer r.users.SetNodes(r.cluster.File().URLs())
		time.AfterFunc(10*time.Second, r.network.Disturb(proxy.Disturbance{MessageFault: proxy.Lag, Share: 1, Delay: 80 * time.Millisecond}))
		var crowd sync.WaitGroup
		var served atomic.Int64
		for range callers {
			request := s.Request(history.Pin, snapshot.Head)
			crowd.Go(func() {
				caller := r.users.Session(ctx, nil)
				if hold := caller.Call(request).Live(); hold != "" && caller.Call(history.Event{Op: history.Release, Hold: hold}).OK() {
					served.Add(1)
				}
			})
		}
		crowd.Wait()
		peak := peakMiB(t, leader)
		t.Logf("the leader's memory peaked at %d MiB", peak)
		if served.Load() < callers || peak > memoryLimitMiB {
			return fmt.Errorf("served %d of %d callers, in %d MiB", served.Load(), callers, peak)
		}
		return nil
	})
	t.Log(v.Results[history.Pin])
	if v.Results[history.Pin][history.Overloaded] == 0 {
		t.Error("no call was refused as overloaded")
	}
}

func peakMiB(t *testing.T, p *local.Process) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID()))
	match := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)
	if match == nil {
		t.Errorf("no memory figure for %s: %v", p.Name, err)
		return 0
	}
	kib, _ := strconv.Atoi(string(match[1]))
	return kib >> 10
}

// A paused collector stays paused when each node in turn dies, and marks run.
func TestPauseOutlastsFailover(t *testing.T) {
	o := small(t)
	stage(t, o, func(ctx context.Context, r *run, s *workload.Session) error {
		snapshot, _ := s.Build(nil, 3)
		shard, _ := ids.ShardOf(snapshot.Head.ID)
		if _, err := r.users.Admin().PauseCollector(ctx, &api.PauseCollectorRequest{Shard: uint32(shard), Reason: "test"}); err != nil {
			return err
		}
		s.Delete(snapshot)
		for _, node := range r.cluster.Nodes() {
			if !r.injector.FailOver(ctx, node.Name) {
				return fmt.Errorf("the cluster did not recover from the loss of %s", node.Name)
			}
			time.Sleep(3 * time.Second)
		}
		a := s.Call(history.Event{Op: history.GetLayer, Layer: snapshot.Head.ID})
		if !a.OK() || a.Layers[0].State != history.Sealed || s.Read(ctx, snapshot.Head, a) != history.OK {
			return fmt.Errorf("garbage was collected during the pause: %+v", a.Event)
		}
		return errors.Join(
			await(ctx, "the collector is resumed", func() bool {
				seen, _ := r.users.Admin().GetCollector(ctx, &api.GetCollectorRequest{Shard: uint32(shard)})
				_, err := r.users.Admin().ResumeCollector(ctx, &api.ResumeCollectorRequest{Shard: uint32(shard), PauseVersion: seen.GetPauseVersion()})
				return err == nil
			}),
			await(ctx, "the chain is reclaimed", func() bool { return isDeleted(s, snapshot.Head.Chain()[0].ID) }))
	})
}

// A caller whose clock is a day ahead is told to try again, gets nothing, and
// does the others no harm, for longer than the token window.
func TestTokensFromTheFuture(t *testing.T) {
	o := small(t)
	o.TokenWindow = 5 * time.Second
	stage(t, o, func(ctx context.Context, r *run, s *workload.Session) error {
		snapshot, _ := s.Build(nil, 1)
		request := s.Request(history.Pin, snapshot.Head)
		for i := range uint64(150) {
			request.Token = ids.TokenAt(time.Now().Add(24*time.Hour).UnixMilli(), 0, i).String()
			if a := s.Attempt(ctx, request); a.Answered() {
				return fmt.Errorf("a token from tomorrow was answered %q", a.Result)
			}
			time.Sleep(100 * time.Millisecond)
		}
		holds := s.Call(history.Event{Op: history.ListHolds, Holder: request.Holder}).Things
		if slices.ContainsFunc(holds, func(h history.Thing) bool { return !h.Gone }) {
			return fmt.Errorf("tokens from tomorrow made holds: %v", holds)
		}
		return nil
	})
}
