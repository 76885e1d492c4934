package audit

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

type target struct {
	name      string
	processes func() []*local.Process
	harms     []harm
}

type harm struct {
	name     string
	do, undo func(*local.Process) error
}

var harms = []harm{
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
	leader := target{"shard 0's leader", a.firstLeader, harms}
	a.storm(random, leader, leader, target{"all nodes", a.cluster.Nodes, harms},
		target{"a node", func() []*local.Process { return a.cluster.Nodes()[random.IntN(len(a.nodes)):][:1] }, harms})
}

// breakNodesAndDisks adds, on the built-in engine, the two ways for a disk to forget.
func (a *audit) breakNodesAndDisks() {
	random := rand.New(rand.NewPCG(*seed, 3))
	some := func() []*local.Process { return a.cluster.Nodes()[random.IntN(3):][:1] }
	targets := []target{{"a node", some, harms}, {"all nodes", a.cluster.Nodes, harms}}
	if *engine == config.EngineRaft {
		old := target{"a node", some, []harm{{"outvote with the old disk of", a.outvote, a.startAll}}}
		targets = append(targets, old, target{"a node", some, []harm{{"empty the disk of", emptyDisk, (*local.Process).Start}}})
		time.Sleep(time.Second)
		a.strike(random, old) // no run is without it
	}
	a.storm(random, targets...)
}

func emptyDisk(p *local.Process) error {
	p.Kill()
	return os.RemoveAll(p.Dir)
}

// outvote is the case that the start gate is for: A and B commit while C is
// down, both die, and B returns with an old disk. B and C are then a majority
// that knows too little.
func (a *audit) outvote(b *local.Process) error {
	others := slices.DeleteFunc(a.cluster.Nodes(), func(p *local.Process) bool { return p == b })
	b.Kill()
	err := errors.Join(copyDisk(b), b.Start(), b.Ready(a.ctx))
	others[1].Kill()
	time.Sleep(2 * time.Second)
	others[0].Kill()
	err = errors.Join(err, rollBackDisk(b), b.Start(), others[1].Start())
	time.Sleep(2 * time.Second)
	return err
}

func (a *audit) startAll(*local.Process) (err error) {
	for _, p := range a.cluster.Nodes() {
		err = errors.Join(err, p.Start())
	}
	for _, p := range a.cluster.Nodes() {
		err = errors.Join(err, p.Ready(a.ctx))
	}
	return err
}

func (a *audit) breakStore() {
	if a.ceph != nil {
		a.breakCeph()
		return
	}
	a.storm(rand.New(rand.NewPCG(*seed, 2)), target{"the store", a.cluster.Stores, harms})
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
	time.Sleep(time.Second)
	for struck := false; !struck || a.stormy(); struck = true { // setting up may have taken all the time
		a.strike(random, targets[random.IntN(len(targets))])
		time.Sleep(spell(random))
	}
}

func spell(random *rand.Rand) time.Duration {
	f := random.Float64()
	return time.Duration(f * f * float64(2*silence))
}

func (a *audit) strike(random *rand.Rand, t target) {
	h := t.harms[random.IntN(len(t.harms))]
	e := a.begin(event{Op: "fault", Name: h.name + " " + t.name})
	processes := t.processes()
	all := func(step func(*local.Process) error) {
		for _, p := range processes {
			if err := step(p); err != nil {
				e.Err = err.Error()
			}
		}
	}
	all(h.do)
	time.Sleep(spell(random))
	all(h.undo)
	all(func(p *local.Process) error { return p.Ready(a.ctx) })
	a.end(e)
}
