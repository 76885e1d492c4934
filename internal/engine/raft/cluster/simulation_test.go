//go:build !race

package cluster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/delay"
	"github.com/tidemark/tidemark/internal/ids"
)

// A simulation runs the placement of leaders against a rough model of machines. A
// machine's delay grows as a queue's does with its share of the work, a follower does a
// fifth of a leader's, and a leader does half as much again until its cache is warm.
type simulation struct {
	View
	random   *rand.Rand
	now      time.Time
	measured bool // the nodes measure their speed

	capacity  float64            // of a sound machine, in bytes a second
	weakness  map[string]float64 // the share of its capacity that a machine has lost
	added     map[string]time.Duration
	histories map[string]*SpeedHistory
	elections map[ids.Shard][]time.Time

	moves         int
	calls, missed float64
}

func newSimulation(nodes int, utilization float64, measured bool) *simulation {
	s := &simulation{
		View:   View{Nodes: map[string]Node{}, Members: map[ids.Shard]Members{}},
		random: rand.New(rand.NewPCG(uint64(nodes), 1)), now: time.Unix(1e6, 0), measured: measured,
		histories: map[string]*SpeedHistory{}, elections: map[ids.Shard][]time.Time{},
	}
	for i := range nodes {
		url := fmt.Sprint("node", i)
		s.Nodes[url] = Node{Live: true, Report: Report{Shards: 3 * nodes, Replicas: 3, Hosted: map[ids.Shard]Replica{}}}
		s.histories[url] = new(SpeedHistory)
	}
	var total float64
	for shard, members, ok := s.NextBootstrapConfig(); ok; shard, members, ok = s.NextBootstrapConfig() {
		s.Members[shard] = members
		load := int((0.7 + 0.3*s.random.ExpFloat64()) * (1 << 20))
		total += float64(load)
		for id, url := range members.Voters {
			s.Nodes[url].Hosted[shard] = Replica{ID: id, State: Running, Ready: true, Term: 1, Leads: id == 1, Load: load}
		}
	}
	s.capacity = 1.4 * total / float64(nodes) / utilization
	return s
}

func (s *simulation) led(shard ids.Shard) time.Duration {
	if elections := s.elections[shard]; len(elections) > 0 {
		return s.now.Sub(elections[len(elections)-1])
	}
	return time.Hour
}

// useOf returns the share of a sound machine that a node's work needs.
func (s *simulation) useOf(url string) float64 {
	var work float64
	for shard, r := range s.Nodes[url].Hosted {
		switch {
		case !r.Leads:
			work += float64(r.Load) / 5
		case s.led(shard) < 2*time.Second:
			work += float64(r.Load) * 1.5
		default:
			work += float64(r.Load)
		}
	}
	return work / s.capacity
}

func (s *simulation) delayOf(url string) time.Duration {
	idle := max(1-s.useOf(url)/(1-s.weakness[url]), 0.005)
	noise := math.Exp(0.3 * s.random.NormFloat64())
	return s.added[url] + time.Duration(noise*float64(ms)/idle)
}

// step simulates one delay.Period.
func (s *simulation) step() {
	s.now = s.now.Add(delay.Period)
	urls := sortedKeys(s.Nodes)
	delays := map[string]time.Duration{}
	for _, url := range urls {
		delays[url] = s.delayOf(url)
	}
	for _, url := range urls {
		node := s.Nodes[url]
		acks := map[string]time.Duration{}
		for shard, r := range node.Hosted {
			if !r.Leads {
				continue
			}
			r.WarmedUp = s.led(shard) > 3*time.Second
			r.Tenured = s.led(shard) > Tenure(s.recentLeaders(shard))
			node.Hosted[shard] = r
			s.calls += float64(r.Load)
			if 3*delays[url] > 50*ms { // a call waits for about two commits and a reply
				s.missed += float64(r.Load)
			}
			for _, follower := range s.Members[shard].Voters {
				if follower != url {
					acks[follower] = time.Duration(delay.Average(node.Speed.Acks[follower]).Next(delays[follower] + delays[url]/3))
				}
			}
		}
		speed := Speed{Delay: noticeableDelay + 1, CPU: busyCPU} // every imbalance counts, and nothing else
		if s.measured {
			cpu := min(s.useOf(url), 1-s.weakness[url])
			speed = s.histories[url].Observe(s.now, s.View, url, Speed{Acks: acks, CPU: int(100 * cpu)})
		}
		s.setSpeed(url, speed)
	}
	leading := s.Leading()
	for shard, to := range s.Leaders() {
		if from := leading[shard]; from != to && s.led(shard) >= time.Second {
			s.setLeads(shard, from, false)
			s.setLeads(shard, to, true)
			s.elections[shard] = append(s.elections[shard], s.now)
			s.moves++
		}
	}
}

func (s *simulation) recentLeaders(shard ids.Shard) (n int) {
	for _, at := range s.elections[shard] {
		if s.now.Sub(at) < s.led(shard)+TenureWindow {
			n++
		}
	}
	return max(n, 1)
}

func (s *simulation) setLeads(shard ids.Shard, url string, leads bool) {
	r := s.Nodes[url].Hosted[shard]
	r.Leads = leads
	s.Nodes[url].Hosted[shard] = r
}

func (s *simulation) run(d time.Duration) {
	for range d / delay.Period {
		s.step()
	}
}

// afflict makes a new tenth of the machines slow.
func (s *simulation) afflict(weakness float64, added time.Duration) {
	s.weakness = map[string]float64{}
	s.added = map[string]time.Duration{}
	urls := sortedKeys(s.Nodes)
	for _, i := range s.random.Perm(len(urls))[:max(1, len(urls)/10)] {
		s.weakness[urls[i]] = weakness
		s.added[urls[i]] = added
	}
}

// With -v this prints the table in journal/slow-machines.md.
func TestSimulatedSlowMachines(t *testing.T) {
	const minutes = 5
	for _, test := range []struct {
		name        string
		nodes       int
		utilization float64
		weakness    float64
		added       time.Duration
		// The most calls in a hundred that may be late, and moves for each shard.
		late, moves float64
	}{
		{"sound", 60, 0.6, 0, 0, 0, 0.2},
		{"late packets", 60, 0.6, 0, 40 * ms, 1, 3},
		{"half the cores", 60, 0.6, 0.5, 0, 1, 3},
		{"half the cores", 20, 0.6, 0.5, 0, 1, 3},
		// A sixth of all calls are late until the node has been noticed.
		{"late packets", 6, 0.6, 0, 40 * ms, 1.5, 3},
		// No node has room for another shard, and moving makes things worse than staying.
		{"half the cores, near the peak", 20, 0.8, 0.5, 0, 15, 10},
	} {
		t.Run(fmt.Sprint(test.name, " ", test.nodes), func(t *testing.T) {
			t.Parallel()
			var late [2]float64
			var moves [2]int
			for i, measured := range []bool{false, true} {
				s := newSimulation(test.nodes, test.utilization, measured)
				s.run(time.Minute)
				s.moves = 0
				s.calls = 0
				s.missed = 0
				for range minutes {
					s.afflict(test.weakness, test.added)
					s.run(time.Minute)
				}
				late[i] = 100 * s.missed / s.calls
				moves[i] = s.moves
			}
			t.Logf("by load alone %.2f%% late, %d moves; by speed %.2f%% late, %d moves", late[0], moves[0], late[1], moves[1])
			if late[1] > test.late || float64(moves[1]) > test.moves*float64(3*test.nodes) {
				t.Error("too many calls were late, or too many leaders moved")
			}
		})
	}
}

// Every machine has cores to spare, and a delay that callers notice. That delay and the shards' loads wander.
func TestLeadersStayOnNoisyMachinesWithIdleCores(t *testing.T) {
	const nodes, minutes = 18, 13
	s := newSimulation(nodes, 0.35, true)
	usual := map[ids.Shard]int{}
	for shard, url := range s.Leading() {
		usual[shard] = s.Nodes[url].Hosted[shard].Load
	}
	s.added = map[string]time.Duration{}
	s.run(time.Minute)
	s.moves = 0
	for range minutes * 12 {
		for _, shard := range sortedKeys(usual) {
			load := int(float64(usual[shard]) * math.Exp(0.25*s.random.NormFloat64()))
			for _, url := range s.Members[shard].Voters {
				r := s.Nodes[url].Hosted[shard]
				r.Load = load
				s.Nodes[url].Hosted[shard] = r
			}
		}
		for _, url := range sortedKeys(s.Nodes) {
			s.added[url] = time.Duration(4 * float64(ms) * math.Exp(0.4*s.random.NormFloat64()))
		}
		s.run(5 * time.Second)
	}
	t.Logf("%d moves, and %.2f%% of the calls were late", s.moves, 100*s.missed/s.calls)
	if s.moves > nodes*minutes/10 {
		t.Error("that is over one for each node in ten minutes")
	}
}
