package audit

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
)

// TestMainJobThroughLostDisks has no caller without a ticket: hosts either take one, or ask for durable
// answers. So no rule excuses anything, and the operator's only command is recover.
func TestMainJobThroughLostDisks(t *testing.T) {
	a := &audit{storms: 4 * time.Minute, onlyTickets: true}
	a.start(t, local.Options{}) // With TLS, the connections that the race for names drops would take several cores.
	a.raceForNames()
	c := a.newChurn()
	a.users.Go(func() {
		defer a.done.Store(true)
		for _, l := range diskLosses {
			a.survive(l)
		}
	})
	a.mainJob(t, c, "fault", "recovery", "set")
}

// A diskLoss is what happens to the disks while all nodes are dead.
type diskLoss struct {
	name         string
	disks        int
	harm         func(*local.Process) error
	needsRecover bool
}

var diskLosses = []diskLoss{
	{"kill all nodes", 3, copyDisk, false},
	{"roll back all disks", 3, rollBackDisk, true},
	{"destroy two disks", 2, emptyDisk, true},
	{"destroy all disks", 3, emptyDisk, true},
}

func copyDisk(p *local.Process) error { return os.CopyFS(p.Dir+".old", os.DirFS(p.Dir)) }

func rollBackDisk(p *local.Process) error {
	return errors.Join(emptyDisk(p), os.Rename(p.Dir+".old", p.Dir))
}

// host returns an SDK's host for a new holder.
func (a *audit) host(sdk *client.Client, name string) *client.Host {
	host := sdk.Host(a.register(name, token()))
	if a.onlyTickets {
		a.noteCall("TakeTicket", host.TakeTicket(a.ctx))
	}
	return host
}

func (a *audit) noteCall(name string, err error) (ok bool) {
	a.note(event{Op: "call", Name: name, Err: message(err)})
	return err == nil
}

// survive loses disks just after a pin and an add that the bucket cannot have. Their snapshots are then deleted,
// so only their receipts can save their layers.
func (a *audit) survive(l diskLoss) {
	host := a.host(a.sdk, "survivor")
	defer a.fence(host.ID())
	pinned, parent, unheld := a.publishRoot(host), a.publishRoot(host), a.publishRoot(host)
	vm, draft := a.grantWithoutStore(host, pinned.Snapshot.ID, parent.Snapshot.Head)
	if a.ctx.Err() != nil {
		return
	}
	a.loseDisks(l)
	for _, s := range []granted{pinned, parent, unheld} {
		a.remove(s.Snapshot.ID)
	}
	a.await("deletion resumes with no operator", func() bool {
		found, err := a.objects()
		_, left := found[unheld.Chain[0].Key]
		return err == nil && !left && a.status().ailments() == ""
	})
	a.expect("recovery", "a ticket's hold is kept", slices.Contains(a.holds(host.ID()), vm.ID()), true)
	a.readAndRelease(vm)

	a.noteCall("Draft.Upload", draft.Upload(a.ctx))
	child, err := draft.Publish(a.ctx, "", nil)
	if !a.noteCall("Draft.Publish", err) {
		return
	}
	resumed, err := host.Pin(a.ctx, child.Id)
	if !a.noteCall("Host.Pin", err) {
		return
	}
	root, err := resumed.Read(a.ctx, 0)
	a.note(event{Op: "read", Snapshot: parent.Snapshot.ID, Got: string(root), Err: message(err)})
}

func (a *audit) publishRoot(host *client.Host) (published granted) {
	a.must("GetSnapshot", fields{"snapshot": a.publish(host.ID(), "", nil)}, &published)
	return published
}

// grantWithoutStore returns with the store dead.
func (a *audit) grantWithoutStore(host *client.Host, snapshot, parent string) (vm *client.Hold, draft *client.Draft) {
	store := a.cluster.Stores()[0]
	a.await("a pin and an add are granted while the bucket is down", func() bool {
		store.Kill()
		ctx, cancel := context.WithTimeout(a.ctx, 5*time.Second)
		defer cancel()
		var pinErr, addErr error
		vm, pinErr = host.Pin(ctx, snapshot)
		draft, addErr = host.AddLayers(ctx, parent, client.Bytes("disk", []byte(token())))
		if pinErr == nil && addErr == nil {
			return true
		}
		// A shard has just changed its leader, which adds nothing until it has reached the bucket.
		a.local(store.Start())
		a.shipAll()
		return false
	})
	return vm, draft
}

func (a *audit) loseDisks(l diskLoss) {
	e := a.begin(event{Op: "fault", Name: l.name})
	nodes := a.cluster.Nodes()
	for _, p := range nodes {
		p.Kill()
	}
	for _, p := range nodes[:l.disks] {
		a.local(l.harm(p))
	}
	for _, p := range a.cluster.Processes() {
		a.local(p.Start())
	}
	if l.needsRecover {
		a.runRecover()
	}
	a.end(e)
}

// runRecover repeats the command, which fails until the nodes have heard of each other.
func (a *audit) runRecover(flags ...string) {
	a.awaitMatchAs("recovery", "recover succeeds", func() string {
		_, failure := a.command(nil, append([]string{"recover", "--yes"}, flags...)...)
		return failure
	})
}
