package agent_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	restoring "github.com/tidemark/tidemark/files"
)

// A fleet is two agents that open, change, save and close volumes all the time. They are the cluster's only holders.
type fleet struct {
	*world
	hosts    []*busyHost
	template string
	content  []byte
	stopped  atomic.Bool
	hurried  atomic.Bool // the hosts do not rest between rounds
	churning sync.WaitGroup
}

type busyHost struct {
	host
	rounds atomic.Int64
	saved  map[string][]byte // what each of its snapshots must have
}

func (w *world) startFleet() *fleet {
	f := &fleet{world: w, content: noise(16 * page)}
	f.template = w.push(files{"disk": f.content})
	for _, name := range []string{"web-1", "web-2"} {
		h := &busyHost{host: w.startEnrolledHost(name), saved: map[string][]byte{}}
		f.hosts = append(f.hosts, h)
		f.churning.Go(func() { f.churn(h) })
	}
	w.Cleanup(f.stop)
	return f
}

func (f *fleet) stop() {
	f.stopped.Store(true)
	f.churning.Wait()
}

func (f *fleet) churn(h *busyHost) {
	const pace = 100 * time.Millisecond // Each snapshot is read back at the end.
	for !f.stopped.Load() {
		name := fmt.Sprint("churn-", h.rounds.Load())
		want := slices.Clone(f.content)
		h.open(name, f.template)
		f.writeAt(h.Path(name, "disk"), want, noise(page), page)
		h.saved[h.checkpoint(name)] = want
		f.wantFile(h.Path(name, "disk"), want)
		h.close(name)
		h.rounds.Add(1)
		if !f.hurried.Load() {
			time.Sleep(pace)
		}
	}
}

// awaitRounds waits until each host has begun and finished a round.
func (f *fleet) awaitRounds() {
	f.Helper()
	from := map[*busyHost]int64{}
	for _, h := range f.hosts {
		from[h] = h.rounds.Load()
	}
	for _, h := range f.hosts {
		f.eventually("both hosts save volumes", func() bool { return h.rounds.Load() > from[h]+1 })
	}
}

// A trial is one fault. Its VMs have a snapshot that only their holds keep once the fault is over.
type trial struct {
	*fleet
	name     string
	snapshot string
	disk     []byte
	vms      []trialVM
}

type trialVM struct {
	host
	volume string
	want   []byte
}

// startVMs opens a volume on each host, and leaves a write in it.
func (t *trial) startVMs() {
	t.Helper()
	for _, h := range t.hosts {
		vm := trialVM{h.host, fmt.Sprint(t.name, len(t.vms)), slices.Clone(t.disk)}
		vm.open(vm.volume, t.snapshot)
		t.writeAt(vm.Path(vm.volume, "disk"), vm.want, noise(page), 0)
		t.vms = append(t.vms, vm)
	}
}

// survive runs a fault, which must start the VMs. It then checks that work and deletion go on with no command, and that no VM has lost a byte.
func (f *fleet) survive(name string, fault func(*trial)) {
	f.Helper()
	t := &trial{fleet: f, name: name, disk: noise(8 * mib)}
	t.snapshot = f.push(files{"disk": t.disk})
	held := f.chainOf(t.snapshot)[0]
	garbage := f.push(files{"disk": noise(page)})
	unheld := f.chainOf(garbage)[0]
	f.awaitRounds()

	f.Log(name, "begins")
	fault(t)
	ended := time.Now()
	f.awaitRounds()
	served := time.Since(ended)
	f.deleteNow(t.snapshot)
	f.deleteNow(garbage)
	f.eventually("a layer from before the fault is deleted", func() bool { return !f.isStored(unheld) })
	f.Logf("%s: checkpoints went on after %.1f s, and deletion after %.1f s", name, served.Seconds(), time.Since(ended).Seconds())

	if len(t.vms) == 0 || !f.isStored(held) {
		f.Fatalf("the layer of %d running VMs is not kept", len(t.vms))
	}
	for _, vm := range t.vms {
		f.wantFile(vm.Path(vm.volume, "disk"), vm.want)
		last := vm.checkpoint(vm.volume)
		if chain := f.chainOf(last); chain[0].Id != held.Id {
			f.Fatalf("the checkpoint has had to do without its base: %v", chain)
		}
		vm.close(vm.volume)
		f.wantSnapshot(last, files{"disk": vm.want})
		f.deleteNow(last)
	}
}

// finish checks every checkpoint that was acknowledged, and that no hold or layer is left once they are deleted.
func (f *fleet) finish() {
	f.Helper()
	f.stop()
	f.run("fsck")
	reader, err := f.sdk.Register(f.ctx, "reader", "boot")
	f.check(err)
	var checking errgroup.Group
	checking.SetLimit(32)
	for _, h := range f.hosts {
		for snapshot, want := range h.saved {
			checking.Go(func() error { return f.compareAndDelete(reader, snapshot, want) })
		}
		f.Logf("a host has made %d checkpoints", len(h.saved))
	}
	f.check(checking.Wait())
	f.deleteNow(f.template)
	topology, err := f.sdk.Raw().GetTopology(f.ctx, &api.GetTopologyRequest{})
	f.check(err)
	for shard := range topology.Leaders {
		f.eventually(fmt.Sprint("shard ", shard, " has no layer"), func() bool {
			state, err := f.sdk.Raw().GetCollector(f.ctx, &api.GetCollectorRequest{Shard: uint32(shard)})
			f.check(err)
			return state.Layers == 0
		})
	}
}

func (f *fleet) compareAndDelete(reader *client.Host, snapshot string, want []byte) error {
	hold, err := reader.Pin(f.ctx, snapshot)
	if err != nil {
		return err
	}
	dir := f.TempDir()
	if _, err := restoring.Restore(f.ctx, hold, dir, restoring.RestoreOptions{}); err != nil {
		return err
	}
	if got, err := os.ReadFile(filepath.Join(dir, "disk")); err != nil || !bytes.Equal(got, want) {
		return errors.Join(err, fmt.Errorf("snapshot %s has wrong bytes", snapshot))
	}
	return errors.Join(hold.Release(f.ctx), f.sdk.DeleteSnapshot(f.ctx, snapshot))
}
