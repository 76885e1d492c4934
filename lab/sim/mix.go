package sim

import (
	"time"

	"github.com/tidemark/tidemark/internal/collector"
)

// A mix has the settings that a seed chooses for its schedule. Each seed leaves out about half of
// the faults and actions, which is known as swarm testing. Some bugs show only when the other
// faults stay out of the way.
type mix struct {
	Shards, Hosts, Actions int
	Joins                  bool          // one more shard joins under load
	Template               bool          // there is a popular parent from the start
	Span                   time.Duration // how long the part with faults lasts
	Window, Pace           time.Duration
	InFlight               int // groups that an arbiter may be committing
	Sizes                  collector.Sizes
	FullMarkOnly           bool

	NodesAhead, ClientsAhead bool // whose clocks may be ahead; any clock may be behind

	Faults  faults
	Weights map[string]int // how likely each action is
}

// faults has the probability of each fault. It is drawn anew at every point where the fault could
// happen.
type faults struct {
	Slow, Late               float64 // a step takes seconds, or up to maxLate
	Lose, Repeat, Impatient  float64 // a message is lost or repeated, or its caller stops waiting
	LateBetweenShards        float64
	StaleRoute               float64 // a call goes to a deposed arbiter
	CommitFails, ReadFails   float64
	ReadWaits                float64
	StoreFails, ShortListing float64
	WildToken, GiveUp        float64

	FalseNotFound, StaleListing float64
	RecordLost                  float64 // a write of the ownership record fails, and may take effect later
}

const (
	maxShards = 4

	maxHop  = 100 * time.Millisecond
	maxSlow = 5 * time.Second
	maxLate = 90 * time.Second
)

func (w *world) drawMix() mix {
	rate := func(most float64) float64 {
		return float64(int(oneOf(w, 0, 1000*most*w.rand.Float64()))) / 1000
	}
	m := mix{
		Shards: oneOf(w, 1, 2, 2, 3), Hosts: 1 + w.rand.IntN(3), Actions: 10 + w.rand.IntN(60),
		Joins: w.chance(0.25), Template: w.chance(0.5),
		Span:         oneOf[time.Duration](w, 5, 20, 60) * time.Second,
		Window:       oneOf[time.Duration](w, 2, 10, 30, 3600) * time.Second,
		InFlight:     oneOf(w, 1, 2, 4),
		Sizes:        collector.Sizes{Batch: oneOf(w, 1, 2, 3, 128), Page: oneOf(w, 2, 5, 16, 2048)},
		FullMarkOnly: w.chance(0.2),
		NodesAhead:   w.chance(0.5), ClientsAhead: w.chance(0.5),
		Faults: faults{
			Slow: rate(0.1), Late: rate(0.04), Lose: rate(0.2), Repeat: rate(0.3), Impatient: rate(0.1),
			LateBetweenShards: rate(0.3), StaleRoute: rate(0.5), CommitFails: rate(0.05), ReadFails: rate(0.01), ReadWaits: rate(0.2),
			StoreFails: rate(0.4), ShortListing: rate(0.5), WildToken: rate(0.3), GiveUp: rate(1),
		},
		Weights: map[string]int{},
	}
	m.Pace = m.Span / oneOf[time.Duration](w, 2, 4, 8)
	for _, a := range actions {
		m.Weights[a.name] = a.weight * oneOf(w, 0, 0, 1, 3)
	}
	m.Weights["checkpoint"]++
	if w.chance(0.25) {
		m.favourLinks(w)
	} else if w.chance(0.08) {
		m.favourClocks(w)
	}
	return m
}

// favourLinks makes the races of links likely. They need a slow network between
// shards, and a parent that loses all its other references meanwhile.
func (m *mix) favourLinks(w *world) {
	m.Shards = max(m.Shards, 2)
	m.Template = true
	m.Actions = 5 + w.rand.IntN(20)
	m.Span = time.Minute
	m.Pace = 4 * time.Second
	m.Window = oneOf[time.Duration](w, 10, 30, 3600) * time.Second
	m.Faults.LateBetweenShards = oneOf(w, 0.1, 0.3, 0.5)
	m.Weights["fork"] = 50
	m.Weights["purge"] = oneOf(w, 5, 20)
}

// favourClocks tries to make the horizon move too far. The node's clock and some clients' clocks
// are ahead, while enough tokens with the right time arrive to contradict them.
func (m *mix) favourClocks(w *world) {
	m.Shards = 1
	m.Joins = false
	m.Template = false
	m.Actions = 60
	m.Span = 30 * time.Second
	m.Pace = time.Second
	m.Window = oneOf[time.Duration](w, 10, 3600) * time.Second
	m.NodesAhead = true
	m.ClientsAhead = true
	m.Faults = faults{WildToken: 0.3}
	m.Weights["checkpoint"] = 50
	m.Weights["clock"] = 15
}

// favourLosses gives a recovery something to lose: links, names and fences, on several shards.
// The number of actions that it sets is for one period of faults.
func (m *mix) favourLosses(w *world) {
	m.Shards = oneOf(w, 1, 2, 2, 2, 3, 3)
	m.Template = true
	m.Actions = 8 + w.rand.IntN(25)
	m.Span = oneOf[time.Duration](w, 10, 20, 40) * time.Second
	m.Pace = m.Span / oneOf[time.Duration](w, 4, 8, 16)
	m.Weights["fork"] = oneOf(w, 10, 40)
	m.Weights["purge"] = oneOf(w, 0, 5, 15)
	m.Weights["rename"] = oneOf(w, 0, 5, 20)
}

// distrustStore makes the store give false answers, and often adds a second bucket.
func (m *mix) distrustStore(w *world) {
	w.bucket.count = oneOf(w, 1, maxBuckets)
	m.Faults.FalseNotFound = oneOf(w, 0, 0.05, 0.5)
	m.Faults.StaleListing = oneOf(w, 0, 0.3, 1)
	m.Faults.RecordLost = oneOf(w, 0, 0.1, 0.4)
}

func oneOf[T any](w *world, choices ...T) T { return choices[w.rand.IntN(len(choices))] }

// pickRecent picks from a list, and prefers the newest entries, because those are the ones in
// races. It returns nil if the list is empty.
func pickRecent[T any](w *world, list []*T) *T {
	if len(list) == 0 {
		return nil
	}
	return list[len(list)-1-w.rand.IntN(min(len(list), oneOf(w, 2, 6, len(list))))]
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *world) upTo(most time.Duration) time.Duration {
	return 1 + time.Duration(w.rand.Int64N(int64(most)))
}

// hop draws the time that one step takes. So do stall and delay, each with a longer tail than the
// last.
func (w *world) hop() time.Duration { return w.upTo(maxHop) }

func (w *world) stall() time.Duration {
	if w.chance(w.faults.Slow) {
		return w.due(maxSlow)
	}
	return w.hop()
}

func (w *world) delay() time.Duration {
	if w.chance(w.faults.Late) {
		return w.late()
	}
	return w.stall()
}

func (w *world) late() time.Duration { return w.due(oneOf(w, maxSlow, w.mix.Span, maxLate)) }

// due draws a long delay, and notes when it ends so that endFaults can wait for it.
func (w *world) due(most time.Duration) time.Duration {
	d := w.upTo(most)
	w.lastDue = max(w.lastDue, w.now+d)
	return d
}

// skew draws how far a wrong clock is from the true time.
func (w *world) skew(mayBeAhead bool) time.Duration {
	d := w.upTo(oneOf(w, min(3*w.mix.Window, 10*time.Minute), 10*time.Minute))
	if mayBeAhead && w.chance(0.7) {
		return d
	}
	return -d
}
