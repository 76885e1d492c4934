package cluster

import (
	"slices"
	"time"
)

// An Impairment says how much of a leader's job a node cannot do. A higher one is worse.
type Impairment int

// The PostgreSQL engine stores and compares these numbers, and takes 0 for a fit node.
const (
	// Unimpaired is a node that is fit to lead.
	Unimpaired Impairment = iota
	// Slow is a node that callers wait for much longer than for the others.
	Slow
	// Throttled is a node that can do the whole job, but should leave it to another, because its
	// disk is nearly full or it is leaving the cluster.
	Throttled
	// NoStore is a node that grants pins, but cannot seal or delete layers.
	NoStore
	// NoService is a node under which a shard would answer nothing.
	NoService
)

// Fitness is what a node says about its ability to lead. The zero value is a fit node.
//
// A leader hands over only to a node whose Recent is below its own Lasting. Nodes
// notice the start and the end of a common fault at slightly different times, and
// this rule keeps shards from moving in between (journal/unfit-leaders.md).
type Fitness struct {
	// Lasting is the least that the node has been impaired in the last FitnessWindow,
	// and Recent is the most.
	Lasting Impairment `json:",omitempty"`
	Recent  Impairment `json:",omitempty"`
	Why     string     `json:",omitempty"` // why it is impaired now
}

// FitnessWindow must be longer than the largest difference between the times at which two nodes
// notice the same fault.
const FitnessWindow = 8 * time.Second

// AtLeast adds an impairment that is known to last, and so counts at once.
func (f Fitness) AtLeast(floor Impairment, why string) Fitness {
	if floor > f.Lasting {
		f.Lasting = floor
		f.Recent = max(f.Recent, floor)
		f.Why = why
	}
	return f
}

// A FitnessHistory turns regular observations of a node into its Fitness. Its zero
// value is ready.
type FitnessHistory struct {
	observations []observation
}

type observation struct {
	at         time.Time
	impairment Impairment
}

// Observe notes how the node is doing now.
func (h *FitnessHistory) Observe(now time.Time, impairment Impairment, why string) Fitness {
	h.observations = slices.DeleteFunc(h.observations, func(o observation) bool { return now.Sub(o.at) > FitnessWindow })
	h.observations = append(h.observations, observation{now, impairment})
	f := Fitness{Lasting: impairment, Why: why}
	for _, o := range h.observations {
		f.Lasting = min(f.Lasting, o.impairment)
		f.Recent = max(f.Recent, o.impairment)
	}
	return f
}

// Fitness returns the fitness that a node reports, lowered if the node is slow, its disk is nearly
// full, or it is leaving.
func (v View) Fitness(url string) Fitness {
	f := v.Nodes[url].Fitness
	if speed := v.Nodes[url].Speed; speed.Slow && !speed.Stays {
		f = f.AtLeast(Slow, "the node is slow")
	}
	if v.Nodes[url].Full {
		f = f.AtLeast(Throttled, "the disk is nearly full")
	}
	if v.leaving(url) {
		f = f.AtLeast(Throttled, "the node is leaving")
	}
	return f
}
