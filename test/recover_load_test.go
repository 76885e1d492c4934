package test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// acknowledged is what some users have been told. A call whose outcome is unknown leaves nothing in it.
type acknowledged struct {
	*world
	mu      sync.Mutex
	live    map[string]saved
	deleted []string
	names   map[string]string
	fenced  []string
}

// startUsers publishes, forks, deletes, names and fences until stop is called.
func (w *world) startUsers() (a *acknowledged, stop func()) {
	a = &acknowledged{world: w, live: map[string]saved{}, names: map[string]string{}}
	ctx, cancel := context.WithCancel(w.ctx)
	var users sync.WaitGroup
	for range 6 {
		users.Go(func() {
			for parent := ""; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				parent = a.work(ctx, parent)
			}
		})
	}
	stop = func() { cancel(); users.Wait() }
	w.Cleanup(stop)
	return a, stop
}

func (a *acknowledged) note(err error, change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil {
		change()
	}
}

// work publishes a snapshot, does one more thing, and returns the parent of the next.
func (a *acknowledged) work(ctx context.Context, parent string) (next string) {
	draft, err := a.host.AddLayers(ctx, parent, randomLayers(1)...)
	if err != nil {
		return ""
	}
	defer draft.Release(ctx)
	s, err := draft.Publish(ctx, a.namespace(), nil)
	if err != nil {
		return ""
	}
	if rand.N(4) == 0 {
		a.note(a.sdk.DeleteSnapshot(ctx, s.Id), func() { a.deleted = append(a.deleted, s.Id) })
		return ""
	}
	a.note(nil, func() { a.live[s.Id] = saved{s, draft.Layers()} })
	switch rand.N(3) {
	case 0:
		name := "load:" + strings.ToLower(token())
		_, err := a.sdk.SetName(ctx, name, s.Id)
		a.note(err, func() { a.names[name] = s.Id })
	case 1:
		if host, err := a.sdk.Register(ctx, token(), "first"); err == nil {
			a.note(a.sdk.FenceEvenIfAlive(ctx, host.ID(), "a test"), func() { a.fenced = append(a.fenced, host.ID()) })
		}
	default:
		return s.Head
	}
	return ""
}

// awaitMore waits until a few more calls of each kind have been acknowledged.
func (a *acknowledged) awaitMore() {
	counts := func() []int {
		a.mu.Lock()
		defer a.mu.Unlock()
		return []int{len(a.live), len(a.deleted), len(a.names), len(a.fenced)}
	}
	for i, before := range counts() {
		eventually(a.world, fmt.Sprint("the users have more ", []string{"snapshots", "deletions", "names", "fences"}[i]), func() bool { return counts()[i] >= before+5 })
	}
}

// wantAll is called once the users have stopped.
func (a *acknowledged) wantAll() {
	a.Logf("checking %d snapshots, %d deletions, %d names and %d fences", len(a.live), len(a.deleted), len(a.names), len(a.fenced))
	var checks errgroup.Group
	checks.SetLimit(32)
	wantRefusal := func(holder, snapshot string, want error) {
		checks.Go(func() error {
			if err := a.pinAs(holder, snapshot); !errors.Is(err, want) {
				return fmt.Errorf("a pin of %s by %s gave %v, want %v", snapshot, holder, err, want)
			}
			return nil
		})
	}
	for _, s := range a.live {
		checks.Go(func() error { return a.readBack(s) })
	}
	for _, id := range a.deleted {
		wantRefusal(a.host.ID(), id, api.SnapshotDeleted)
	}
	for name, want := range a.names {
		checks.Go(func() error {
			if got, err := a.sdk.Raw().GetName(a.ctx, &api.GetNameRequest{Name: name}); got.GetSnapshot() != want {
				return fmt.Errorf("%s is %v (%v), want %s", name, got, err, want)
			}
			return nil
		})
	}
	some := slices.Collect(maps.Keys(a.live))[0]
	for _, holder := range a.fenced {
		wantRefusal(holder, some, api.HolderFenced)
	}
	a.check(checks.Wait())
}

func (a *acknowledged) readBack(s saved) error {
	hold, err := a.host.Pin(a.ctx, s.Id)
	if err != nil {
		return fmt.Errorf("%s: %w", s.Id, err)
	}
	if head := hold.Chain()[len(hold.Chain())-1]; head.Id != s.Head || head.Spec.Sha256 != s.layers[0].Spec.Sha256 {
		return fmt.Errorf("%s has the head %v, and was made of %v", s.Id, head, s.layers)
	}
	return errors.Join(readAll(a.ctx, hold), hold.Release(a.ctx))
}

func (w *world) pinAs(holder, snapshot string) error {
	_, err := w.sdk.Raw().Pin(w.ctx, &api.PinRequest{Token: token(), Holder: holder, Target: &api.PinRequest_Snapshot{Snapshot: snapshot}})
	return err
}

// loseDisks kills the nodes, and starts them with empty directories.
func (w *world) loseDisks(nodes ...*local.Process) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		w.check(os.RemoveAll(node.Dir))
		w.start(node)
	}
}

// replaceFrozenNodes freezes all nodes and starts three others. It returns the arguments of an operator
// who takes the frozen ones for gone.
func (w *world) replaceFrozenNodes() (command []string, thaw func()) {
	old := w.cluster.Nodes()
	command = []string{"recover", "--yes"}
	for _, node := range old {
		node.Freeze()
		command = append(command, "--without", node.URL)
	}
	thaw = func() {
		for _, node := range old {
			node.Thaw()
		}
	}
	w.Cleanup(thaw)
	var join []string
	for range 3 {
		fresh, err := w.cluster.AddNode(join...)
		w.check(err)
		join = append(join, fresh.URL)
		command = append(command, "--node", fresh.URL)
	}
	return command, thaw
}

func TestARecoveryUnderLoadLosesNothingThatWasAcknowledged(t *testing.T) {
	t.Parallel()
	for name, disaster := range map[string]func(*acknowledged){
		"AllDisksAreDestroyed": func(a *acknowledged) {
			a.loseDisks(a.cluster.Nodes()...)
			a.wantText(a.recover(), "shard 0: recovered from the bucket", "shard 2: recovered from the bucket")
		},
		"TwoDisksOfThreeAreDestroyed": func(a *acknowledged) {
			nodes := a.cluster.Nodes()
			nodes[0].Kill()
			a.awaitMore()
			a.loseDisks(nodes[1:]...)
			a.start(nodes[0])
			a.recover()
		},
		"AllDisksAreRolledBack": func(a *acknowledged) {
			a.copyRunningDirs(".old")
			a.awaitMore()
			a.rollBack(".old")
			a.recover()
		},
		"TheOldClusterWakesAfterwards": func(a *acknowledged) {
			command, thaw := a.replaceFrozenNodes()
			a.wantText(a.cli(0, command...), "shard 0: recovered from the bucket")
			thaw()
		},
		"TheOldClusterWakesAsTheFirstClaimLands": func(a *acknowledged) {
			command, thaw := a.replaceFrozenNodes()
			recovering := a.command(localtest.Binary(a), command...)
			a.check(recovering.Start())
			eventually(a.world, "a shard is claimed", func() bool {
				return slices.ContainsFunc(a.cluster.Nodes()[3:], func(node *local.Process) bool {
					log, _ := os.ReadFile(node.Log)
					return strings.Contains(string(log), "the shard regroups")
				})
			})
			thaw()
			_ = recovering.Wait() // The other shards' recovery may be refused, and those then serve as before.
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, _ := startOwned(t, local.Options{Nodes: 3, Shards: 3, Stores: 2})
			a, stopUsers := w.startUsers()
			a.awaitMore()
			disaster(a)
			a.awaitMore()
			stopUsers()
			a.wantAll()

			w.cli(0, "fsck")
			w.cli(0, "gc", "resume", "--unclean-stop")
			w.waitForMarks()
			a.wantAll()
		})
	}
}
