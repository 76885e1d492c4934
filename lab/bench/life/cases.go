// Package life offers a local cluster the traffic that it handles worst, in the shape that production has: TLS,
// grants, quotas, tickets and a retention rule. Its main load is the life of a sandbox, which is forked from a
// template, opened, checkpointed, closed and deleted. Every answer is checked. lab/bench/README.md has the method.
package life

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidemark/tidemark/lab/bench/flood"
	"github.com/tidemark/tidemark/lab/bench/memstore"
)

// A Case is a cluster, its loads, and the events that befall it. A number that is left at 0 has its default.
type Case struct {
	Name, About string

	Nodes, Shards int
	// Zones puts the nodes in three zones, in turn.
	Zones bool
	// Store, if set, is the cloud's store to imitate. Otherwise each request takes 20 ms.
	Store memstore.Model

	// Each host and each scheduler has its own credential and its own connections.
	Hosts, Schedulers int
	// Open is how many sandboxes stay open, for the load "checkpoint".
	Open int
	// Doomed is how many sandboxes of three checkpoints there are, for the event "purge".
	Doomed int

	// Rest is the time between the setup and the first step.
	Rest time.Duration
	Step time.Duration
	// Steps defaults to the length of the longest list of rates, or what the floods need.
	Steps int
	// Loads has the arrivals a second of each load, in each step. The last rate goes on.
	Loads  map[string][]float64
	Events []Event
	// Floods run in turn, each for two steps. They come from a third tenant, unless FloodAsBystander is set.
	Floods           []string
	FloodAsBystander bool
	// Patience is how long each call may take.
	Patience time.Duration
}

type rates = map[string][]float64

// Cases are sized for nodes that have four cores between them.
var Cases = []Case{
	{
		Name: "lives", About: "Raise the rate of lives to beyond the capacity",
		Step: 7 * time.Second, Loads: rates{"life": {700, 900, 1100, 1300, 1500, 2000, 700, 700, 700}, "pin": {100}},
	},
	{
		Name: "waits", About: "Time each call of a life, at low rates",
		Step: 8 * time.Second, Loads: rates{"life": {5, 200, 500}, "pin": {100}},
	},
	{
		Name: "retention", About: "Checkpoint forks of templates under a rule that keeps the last three",
		Open: 10_000, Step: 10 * time.Second, Steps: 15, Loads: rates{"checkpoint": {1500}, "pin": {200}},
	},
	{
		Name: "retention-throttled", About: "Checkpoint forks under that rule, in a bucket that S3 has not split yet",
		Store: memstore.UnsplitS3, Open: 3000, Step: 20 * time.Second, Steps: 13, Loads: rates{"checkpoint": {200}, "pin": {200}},
	},
	{
		Name: "overload", About: "Offer twice the capacity in lives, and then less than it",
		Step: 7 * time.Second, Patience: 10 * time.Second, Loads: rates{"life": {1000, 3000, 3000, 3000, 1000, 1000, 1000}, "pin": {100}},
	},
	{
		Name: "overload-pins", About: "Have 2,000 hosts offer more pins than the nodes can serve",
		Shards: 9, Hosts: 2000, Step: 5 * time.Second, Patience: 5 * time.Second, Loads: rates{"pin": {8000, 32_000, 32_000, 32_000, 4000, 4000}},
	},
	{
		Name: "kill", About: "Kill one node of four at 80% of the capacity, and start it again",
		Nodes: 4, Step: 4 * time.Second, Steps: 15, Loads: rates{"life": {680}, "pin": {200}},
		Events: []Event{{12 * time.Second, "kill", 1}, {36 * time.Second, "start", 1}},
	},
	{
		Name: "frozen", About: "Freeze a leader for good, in a cluster so large that most calls are relayed",
		Nodes: 12, Hosts: 1000, Step: 2 * time.Second, Steps: 10, Patience: 5 * time.Second, Loads: rates{"life": {100}, "pin": {2000}},
		Events: []Event{{10 * time.Second, "freeze-leader", 1}},
	},
	{
		Name: "crowded", About: "Take two thirds of a busy leader's cores; give each node cores of its own",
		Nodes: 4, Shards: 2, Hosts: 1000, Step: 3 * time.Second, Steps: 10, Patience: 5 * time.Second, Loads: rates{"life": {200}, "pin": {7000}},
		Events: []Event{{9 * time.Second, "crowd-leader", 1}},
	},
	{
		Name: "zone", About: "Kill a zone of two nodes in six",
		Nodes: 6, Shards: 12, Zones: true, Step: 3 * time.Second, Steps: 12, Loads: rates{"life": {400}, "pin": {200}},
		Events: []Event{{12 * time.Second, "kill", 1}, {12 * time.Second, "kill", 4}},
	},
	{
		Name: "one-key-names", About: "Set names with one API key",
		Schedulers: 1, Step: 6 * time.Second, Patience: 5 * time.Second, Loads: rates{"name": {100, 200, 300, 450, 450, 450, 100}},
	},
	{
		Name: "one-key-forks", About: "Fork and delete sandboxes with one API key",
		Schedulers: 1, Step: 6 * time.Second, Patience: 5 * time.Second, Loads: rates{"fork": {300, 600, 1200}},
	},
	{
		Name: "outage", About: "Have the store answer nothing for a minute",
		Step: 5 * time.Second, Steps: 22, Patience: 2 * time.Minute, Loads: rates{"life": {400}, "pin": {500}},
		Events: []Event{{10 * time.Second, "freeze-store", 1}, {70 * time.Second, "thaw-store", 1}},
	},
	{
		Name: "storm", About: "Begin 10,000 lives from one new checkpoint within a second",
		Step: 2 * time.Second, Steps: 10, Loads: rates{"pin": {200}}, Events: []Event{{2 * time.Second, "storm", 10_000}},
	},
	{
		Name: "hot", About: "Pin one snapshot more often than its shard can answer",
		Nodes: 4, Shards: 8, Step: 6 * time.Second,
		Loads: rates{"hot": {0, 2000, 4000, 6000, 9000, 14_000, 14_000, 0, 0, 0}, "pin": {400}, "life": {30}},
	},
	{
		Name: "forks", About: "Fork and delete sandboxes with 32 API keys",
		Schedulers: 32, Step: 6 * time.Second, Patience: 5 * time.Second, Loads: rates{"fork": {2000, 3000, 4500}},
	},
	{
		Name: "names", About: "Set names with 32 API keys",
		Schedulers: 32, Step: 6 * time.Second, Patience: 5 * time.Second, Loads: rates{"name": {1500, 3000, 4500}},
	},
	{
		Name: "purge", About: "Delete 20,000 sandboxes at once",
		Doomed: 20_000, Step: 3 * time.Second, Steps: 9, Loads: rates{"life": {200}, "pin": {1000}}, Events: []Event{{6 * time.Second, "purge", 512}},
	},
	{
		Name: "purge-throttled", About: "Delete 20,000 sandboxes at once, in a bucket that S3 has not split yet",
		Store: memstore.UnsplitS3, Doomed: 20_000, Step: 3 * time.Second, Steps: 12, Loads: rates{"life": {200}, "pin": {1000}},
		Events: []Event{{6 * time.Second, "purge", 128}},
	},
	{
		Name: "floods", About: "Have one host or tenant repeat each sort of call as fast as it can",
		Hosts: 20, Step: 4 * time.Second, Patience: 5 * time.Second, Loads: rates{"life": {20}, "pin": {100}}, Floods: flood.Names(),
	},
	{
		Name: "idle", About: "Measure the cores and the store's bill of 48 nodes that nobody calls",
		Nodes: 48, Shards: 256, Rest: time.Minute, Step: 30 * time.Second,
	},
}

// Scaled returns the case with its rates, its sandboxes and its storms multiplied by a factor.
func (c Case) Scaled(factor float64) Case {
	scale := func(n int) int { return int(math.Ceil(float64(n) * factor)) }
	c.Open = scale(c.Open)
	c.Doomed = scale(c.Doomed)
	c.Loads = maps.Clone(c.Loads)
	for name, unscaled := range c.Loads {
		c.Loads[name] = nil
		for _, rate := range unscaled {
			c.Loads[name] = append(c.Loads[name], rate*factor)
		}
	}
	c.Events = slices.Clone(c.Events)
	for i, e := range c.Events {
		if e.Verb == "storm" {
			c.Events[i].N = scale(e.N)
		}
	}
	return c
}

// WithDefaults fills in the numbers that are 0.
func (c Case) WithDefaults() Case {
	c.Nodes = cmp.Or(c.Nodes, 3)
	c.Shards = cmp.Or(c.Shards, 4)
	c.Hosts = cmp.Or(c.Hosts, 200)
	c.Schedulers = cmp.Or(c.Schedulers, 4)
	c.Step = cmp.Or(c.Step, 10*time.Second)
	c.Patience = cmp.Or(c.Patience, 30*time.Second)
	if c.Steps == 0 {
		c.Steps = max(1, stepsForAFlood*len(c.Floods))
		for _, list := range c.Loads {
			c.Steps = max(c.Steps, len(list))
		}
	}
	return c
}

// Validate says what is wrong with a case that has its defaults.
func (c Case) Validate() error {
	if min(c.Nodes, c.Shards, c.Hosts, c.Schedulers, c.Steps) < 1 || min(c.Open, c.Doomed) < 0 || min(c.Step, c.Patience) <= 0 {
		return errors.New("counts and times must be positive")
	}
	for name, list := range c.Loads {
		if loads[name] == nil {
			return fmt.Errorf("there is no load %q; use one of %v", name, slices.Sorted(maps.Keys(loads)))
		}
		isInvalid := func(rate float64) bool { return !(rate >= 0 && rate <= mostArrivals) }
		if len(list) == 0 || slices.ContainsFunc(list, isInvalid) {
			return fmt.Errorf("give the load %s rates from 0 to %d", name, mostArrivals)
		}
	}
	if c.Loads["checkpoint"] != nil && c.Open == 0 {
		return errors.New("the load checkpoint needs open sandboxes")
	}
	if stepsForAFlood*len(c.Floods) > c.Steps {
		return errors.New("each flood needs two steps")
	}
	for _, name := range c.Floods {
		if err := flood.Check(name); err != nil {
			return err
		}
	}
	for _, e := range c.Events {
		if err := e.validate(c); err != nil {
			return err
		}
	}
	return c.storeSettings().Validate()
}

func (c Case) storeSettings() memstore.Settings {
	if c.Store != "" {
		return memstore.Settings{Like: c.Store}
	}
	return memstore.Settings{Delay: 20 * time.Millisecond}
}

const mostArrivals = 1_000_000

func (c Case) rate(load string, step int) float64 {
	list := c.Loads[load]
	return list[min(step, len(list)-1)]
}

func (c Case) length() time.Duration { return time.Duration(c.Steps) * c.Step }

func (c Case) isIdle() bool { return len(c.Loads) == 0 && len(c.Events) == 0 && len(c.Floods) == 0 }
