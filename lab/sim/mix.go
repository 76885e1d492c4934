package sim

import (
	"time"

	"github.com/tidemark/tidemark/internal/collector"
)

// A mix is one seed's setting. Each seed leaves out about half of the faults
// and actions, because some bugs show only when the others keep out of the way.
type mix struct {
	Shards, Hosts, Actions int
	Joins                  bool          // one more shard joins under load
	Template               bool          // there is a popular parent from the start
	Span                   time.Duration // of the part with faults
	Window, Pace           time.Duration
	InFlight               int // groups that an arbiter may be committing
	Sizes                  collector.Sizes
	FullMarkOnly           bool

	NodesAhead, ClientsAhead bool // any wall clock may be behind

	Faults  faults
	Weights map[string]int // of the actions
}

// faults are chances, each taken wherever it can apply.
type faults struct {
	Slow, Late               float64 // a step takes seconds, or up to maxLate
	Lose, Repeat, Impatient  float64 // messages, and the waits for them
	LateBetweenShards        float64
	StaleRoute               float64 // a call goes to a deposed arbiter
	CommitFails, ReadFails   float64
	ReadWaits                float64
	StoreFails, ShortListing float64
	WildToken, GiveUp        float64

	FalseNotFound, StaleListing float64
	RecordLost                  float64 // its write fails, and may land later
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

// favourClocks tempts the horizon: the node and some clients are ahead, while
// enough right tokens get through to contradict them.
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

// favourLosses gives a forced start something to lose: links, names and fences,
// on several shards. Its actions are those of one spell.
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

// distrustStore adds the faults of a store that lies, and often a second bucket.
func (m *mix) distrustStore(w *world) {
	w.bucket.count = oneOf(w, 1, maxBuckets)
	m.Faults.FalseNotFound = oneOf(w, 0, 0.05, 0.5)
	m.Faults.StaleListing = oneOf(w, 0, 0.3, 1)
	m.Faults.RecordLost = oneOf(w, 0, 0.1, 0.4)
}

func oneOf[T any](w *world, choices ...T) T { return choices[w.rand.IntN(len(choices))] }

// lately picks from a list, most often near its end, where the action is. It
// returns nil if the list is empty.
func lately[T any](w *world, list []*T) *T {
	if len(list) == 0 {
		return nil
	}
	return list[len(list)-1-w.rand.IntN(min(len(list), oneOf(w, 2, 6, len(list))))]
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *world) upTo(most time.Duration) time.Duration {
	return 1 + time.Duration(w.rand.Int64N(int64(most)))
}

// hop, stall and delay are the time of one step, with ever longer tails.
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

// due draws a long delay, which healing must wait out.
func (w *world) due(most time.Duration) time.Duration {
	d := w.upTo(most)
	w.lastDue = max(w.lastDue, w.now+d)
	return d
}

// skew draws how far off a wild clock is.
func (w *world) skew(mayBeAhead bool) time.Duration {
	d := w.upTo(oneOf(w, min(3*w.mix.Window, 10*time.Minute), 10*time.Minute))
	if mayBeAhead && w.chance(0.7) {
		return d
	}
	return -d
}
