package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// Renew does what an operator does over a year: it adds two nodes, restarts all
// one at a time, and removes the two oldest. Storms may go on meanwhile. It is
// for scripted tests, and fails if ctx ends first.
func (in *Injector) Renew(ctx context.Context) (err error) {
	f := in.scriptedFault(ctx, kind{name: "renew", cause: func(f *fault) {
		err = f.renew()
	}})
	f.run()
	return err
}

func (f *fault) renew() error {
	old := f.live()
	newest := old[len(old)-1].URL
	f.disks.Lock()
	added := slices.Concat(f.addNode(newest), f.addNode(newest))
	f.disks.Unlock()
	f.release(added...)
	for _, n := range added {
		if err := f.until(n.Name+" has a replica", func() bool { return len(f.order(n, api.Duty_DUTY_IN_SERVICE).GetShards()) > 0 }); err != nil {
			return err
		}
	}
	for _, n := range f.live() {
		if err := f.roll(n); err != nil {
			return err
		}
	}
	for _, n := range old[:2] {
		if err := f.retire(n); err != nil {
			return err
		}
	}
	return nil
}

// roll restarts a node, and waits for /readyz as the manual says.
func (f *fault) roll(n *process) error {
	if err := f.until(n.Name+" is free", func() bool { return f.claim(n) }); err != nil {
		return err
	}
	f.terminate(n)
	f.restart(n)
	f.release(n)
	return f.until(n.Name+" is ready", func() bool { return n.Ready(f.ctx) == nil })
}

// retire removes a node, and kills it for good as soon as it is told that it may.
func (f *fault) retire(n *process) error {
	f.say("remove %s", n.Name)
	if err := f.until(n.Name+" is drained", func() bool {
		reply := f.order(n, api.Duty_DUTY_REMOVED)
		return reply != nil && len(reply.Shards) == 0
	}); err != nil {
		return err
	}
	f.disks.Lock()
	defer f.disks.Unlock()
	if err := f.until(n.Name+" is free", func() bool { return f.claim(n) }); err != nil {
		return err
	}
	f.crash(n)
	f.setNodes(func(all []*process) []*process {
		return slices.DeleteFunc(all, func(other *process) bool { return other == n })
	})
	return n.supervise(f.record)
}

// order returns nil if the node that it asked did not take the order.
func (f *fault) order(n *process, duty api.Duty) *api.SetNodeDutyResponse {
	ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	reply, _ := f.users.Admin().SetNodeDuty(ctx, &api.SetNodeDutyRequest{Node: n.URL, Duty: duty})
	return reply
}

func (f *fault) until(what string, happened func() bool) error {
	for !happened() {
		if !clock.Sleep(f.ctx, 100*time.Millisecond) {
			return fmt.Errorf("gave up waiting until %s\n%s", what, f.describe())
		}
	}
	f.say("%s", what)
	return nil
}
