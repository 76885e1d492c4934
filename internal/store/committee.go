package store

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/store/beacon"
	"github.com/tidemark/tidemark/internal/store/hedge"
)

// This file chooses whom a node asks to be its witnesses. journal/witness-committee.md has the reasons.

const (
	// quorum is how many witnesses are enough, however large the cluster. As many again are asked if
	// those are late, so with the node itself the committee has five members.
	quorum = 2
	// troubleLasts is how long a witness that was late or has failed is asked last, before it gets another try.
	// It is also how long a denial calls for a majority, and stands in for the answers that come too late.
	troubleLasts = 15 * time.Second
)

// witnesses asks a node's peers what they find, and remembers which of them do not answer well.
type witnesses struct {
	further, spare, sealing ration

	rounds    *beacon.Rounds // as the chair
	ownRounds *beacon.Rounds
	chairs    beacon.Chairs
	layers    *Layers
	peers     Peers
	doubt     func() // has the buckets compared again

	mu           sync.Mutex
	directPaidAt time.Time // see affordsMajority

	// These are by the peers' URLs, and under mu too.
	troubled map[string]time.Time     // when a peer last did not simply agree
	denied   map[string]time.Time     // when a peer last denied something
	blind    map[string]time.Time     // when a peer said that it cannot look, unless it has looked since
	speeds   map[string]*hedge.Hedger // how long a peer takes to agree
}

func newWitnesses(layers *Layers, peers Peers, doubt func()) *witnesses {
	w := &witnesses{
		layers: layers, peers: peers, doubt: doubt,
		troubled: map[string]time.Time{}, denied: map[string]time.Time{}, blind: map[string]time.Time{}, speeds: map[string]*hedge.Hedger{},
	}
	node := &beaconNode{witnesses: w, writes: hedge.Hedger{Rationed: true, Latency: layers.Latency}}
	w.rounds, w.ownRounds = beacon.ForChair(node), beacon.ForOneNode(node)
	return w
}

// A committee is the plan for one poll of the witnesses.
type committee struct {
	size    int      // how many peers there are
	unasked []string // all peers, in the order in which to ask them
	first   int      // how many to ask at once
	spares  int      // how many more to ask if those are late
	// expectsTrouble says that any of the first may hang, so the spares are asked with them.
	expectsTrouble bool
	// It is enough if needed peers find something, unless they are all neighbours. A majority is always enough.
	needed, majority int
	// neighbours are the peers in this node's zone. It is empty if no peer is elsewhere.
	neighbours []string
	// delay is how long the quickest peer may take before it is late.
	delay time.Duration
}

// choose draws a new committee, so a few nodes that share a copy soon meet one that does not.
// One troubled peer may get another try. It is asked besides the others, so that nobody waits for it.
func (w *witnesses) choose() committee {
	urls := w.peers.Others()
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	c := committee{size: len(urls), majority: (len(urls) + 1) / 2, delay: w.quickest(urls)}
	c.needed = min(c.majority, quorum)
	again, well, troubled := w.sortByTrouble(urls)
	if c.needed < c.majority {
		own, zones := w.peers.Zones()
		c.neighbours = neighbours(urls, own, zones)
		switch {
		case len(w.recentDeniers(urls)) > 0:
			c.needed = c.majority
		case slices.ContainsFunc(well, c.isElsewhere):
		case len(well) >= c.majority: // The other zones are down, and this one can do without them.
			c.needed = c.majority
		default: // The neighbours are of no use without a peer that is troubled.
			troubled = append(troubled, well...)
			well = nil
		}
		spread(well, own, zones)
		spread(troubled, own, zones)
	}
	c.unasked = slices.Concat(again, well, troubled)
	c.first = len(again) + c.needed
	c.spares = c.needed
	c.expectsTrouble = len(well) < c.needed
	return c
}

// needMajority makes the committee a majority.
func (c *committee) needMajority() {
	c.first += c.majority - c.needed
	c.needed = c.majority
}

func (c *committee) isElsewhere(url string) bool { return !slices.Contains(c.neighbours, url) }

// spread orders peers so that the zones take turns, after this node has taken its own zone's first.
// A node with no zone counts as being in one of its own.
func spread(urls []string, own string, zones map[string]string) {
	taken := map[string]int{own: 1}
	turn := map[string]int{}
	for _, url := range urls {
		if zone := zones[url]; zone != "" {
			turn[url] = taken[zone]
			taken[zone]++
		}
	}
	slices.SortStableFunc(urls, func(a, b string) int { return cmp.Compare(turn[a], turn[b]) })
}

func neighbours(urls []string, own string, zones map[string]string) []string {
	near := slices.DeleteFunc(slices.Clone(urls), func(url string) bool { return zones[url] != own })
	if own == "" || len(near) == len(urls) {
		return nil
	}
	return near
}

func (w *witnesses) sortByTrouble(urls []string) (again, well, troubled []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, url := range urls {
		switch last, known := w.troubled[url]; {
		case !known:
			well = append(well, url)
		case time.Since(last) > troubleLasts && len(again) == 0:
			again = append(again, url)
			w.troubled[url] = time.Now()
		default:
			troubled = append(troubled, url)
		}
	}
	return again, well, troubled
}

// timeout is witnessTimeout, or more on a slow store. A witness would otherwise lose its vote while it is still looking.
func (w *witnesses) timeout() time.Duration { return w.layers.TimeLimit(witnessTimeout, 2) }

// quickest returns the least delay of any of some peers. An average over all would let a slow peer hide its own lateness.
func (w *witnesses) quickest(urls []string) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	delay := witnessTimeout / 2
	for _, url := range urls {
		if speed := w.speeds[url]; speed != nil {
			delay = min(delay, speed.Delay())
		}
	}
	return max(delay, w.layers.Latency()*3/2)
}

// note remembers how a peer has answered.
func (w *witnesses) note(answer testimony, took, lateAfter time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case answer.err == nil:
		delete(w.blind, answer.url)
	case took < w.timeout() && !errors.Is(answer.err, ErrBusy): // A late error may be from a store that stalls.
		w.blind[answer.url] = time.Now()
	}
	if answer.agrees() {
		if w.speeds[answer.url] == nil {
			w.speeds[answer.url] = new(hedge.Hedger)
		}
		w.speeds[answer.url].Note(took)
	}
	if answer.agrees() && took < lateAfter {
		delete(w.troubled, answer.url)
		return
	}
	w.troubled[answer.url] = time.Now()
	if answer.denies() {
		w.denied[answer.url] = time.Now()
		w.doubt()
	}
}

// cannotLook reports whether a peer is silent, or has lately said that it cannot use its buckets.
func (w *witnesses) cannotLook(url string) bool {
	w.mu.Lock()
	said, known := w.blind[url]
	w.mu.Unlock()
	return known && time.Since(said) <= troubleLasts || w.peers.IsSilent(url)
}

func (w *witnesses) noteLate(urls []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, url := range urls {
		if _, known := w.troubled[url]; !known {
			w.troubled[url] = time.Now()
		}
	}
}

// recentDeniers returns those of some peers that have lately denied something. A
// peer that always answers too late would otherwise never be able to object.
func (w *witnesses) recentDeniers(urls []string) (deniers []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, url := range urls {
		if last, known := w.denied[url]; known && time.Since(last) <= troubleLasts {
			deniers = append(deniers, url)
		}
	}
	return deniers
}
