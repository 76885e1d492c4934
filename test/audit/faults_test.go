package audit

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/local"
)

type target struct {
	name      string
	processes func() []*local.Process
}

var harms = []struct {
	name     string
	do, undo func(*local.Process) error
}{
	{"kill", signal((*local.Process).Kill), (*local.Process).Start},
	{"freeze", signal((*local.Process).Freeze), signal((*local.Process).Thaw)},
	{"restart", signal((*local.Process).Stop), (*local.Process).Start},
}

func signal(send func(*local.Process)) func(*local.Process) error {
	return func(p *local.Process) error { send(p); return nil }
}

// breakNodes favours shard 0's leader, which has the names and the heartbeats.
func (a *audit) breakNodes() {
	random := rand.New(rand.NewPCG(*seed, 1))
	leader := target{"shard 0's leader", a.firstLeader}
	a.storm(random, leader, leader, target{"all nodes", a.cluster.Nodes},
		target{"a node", func() []*local.Process { return a.cluster.Nodes()[random.IntN(len(a.nodes)):][:1] }})
}

func (a *audit) breakStore() {
	a.storm(rand.New(rand.NewPCG(*seed, 2)), target{"the store", a.cluster.Stores})
}

func (a *audit) firstLeader() (leader []*local.Process) {
	a.until(func() bool {
		var topology struct{ Leaders [1]string }
		a.must("GetTopology", fields{}, &topology)
		leader = slices.DeleteFunc(a.cluster.Nodes(), func(p *local.Process) bool { return p.URL != topology.Leaders[0] })
		return len(leader) > 0
	})
	return leader
}

// storm harms one target at a time. Some faults, and some gaps between them,
// are longer than the silence that makes a suspect.
func (a *audit) storm(random *rand.Rand, targets ...target) {
	spell := func() time.Duration {
		f := random.Float64()
		return time.Duration(f * f * float64(2*silence))
	}
	for time.Sleep(time.Second); a.stormy(); time.Sleep(spell()) {
		t, h := targets[random.IntN(len(targets))], harms[random.IntN(len(harms))]
		e, processes := a.begin(event{Op: "fault", Name: h.name + " " + t.name}), t.processes()
		each := func(step func(*local.Process) error) {
			for _, p := range processes {
				if err := step(p); err != nil {
					e.Err = err.Error()
				}
			}
		}
		each(h.do)
		time.Sleep(spell())
		each(h.undo)
		each(func(p *local.Process) error { return p.Ready(a.ctx) })
		a.end(e)
	}
}
