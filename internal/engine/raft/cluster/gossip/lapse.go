package gossip

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/api"
)

// A node that is resumed from a snapshot of its memory has forgotten votes and acknowledgements, and has not restarted.
// But its monotonic clock has gone back too, so the others' clocks seem to have leapt ahead. That is a lapse.
// Nodes state their uptime whenever they call each other or connect, so a node finds its lapse before it reads a message.
const (
	uptimeHeader = "Tidemark-Uptime"
	// shortestLapse is how far another clock must have leapt. It may also gain one part in driftsOneIn.
	shortestLapse = time.Second
	driftsOneIn   = 500
)

// A Clock has the uptime of one run of a node.
type Clock struct {
	run    uint64
	uptime func() time.Duration
}

// NewClock begins a run. Its argument reads the monotonic clock.
func NewClock(uptime func() time.Duration) *Clock { return &Clock{rand.Uint64() | 1, uptime} }

// A reading is what a Clock showed. It is zero from a version that sends none.
type reading struct {
	Run    uint64
	Uptime time.Duration
}

func (c *Clock) read() reading {
	if c == nil {
		return reading{}
	}
	return reading{c.run, c.uptime()}
}

func (c *Clock) stamp(header http.Header) {
	if now := c.read(); now.Run != 0 {
		header.Set(uptimeHeader, fmt.Sprintf("%d %d", now.Run, now.Uptime))
	}
}

// A comparison says that another node's clock had not passed a reading when this node's showed own.
type comparison struct{ own, other reading }

// leapTo returns by how much more than drift the other clock has since gained. A message that is late only lessens that.
func (c comparison) leapTo(own, other reading) time.Duration {
	if other.Run == 0 || other.Run != c.other.Run {
		return 0
	}
	return other.Uptime - c.mostAt(own).Uptime
}

// mostAt returns the most that the other clock can show, unless there has been a lapse.
func (c comparison) mostAt(own reading) reading {
	passed := own.Uptime - c.own.Uptime
	return reading{c.other.Run, c.other.Uptime + passed + passed/driftsOneIn}
}

// Lapses counts the times that this node has found that it may have forgotten something. It takes no lock.
func (p *Peers) Lapses() uint64 {
	p.checkPause(p.opts.Self.Clock.read().Uptime)
	return p.lapses.Load() + p.pauses.Load()
}

// CheckClock looks for a lapse, given the Header of another node.
func (p *Peers) CheckClock(header http.Header) {
	var other reading
	if _, err := fmt.Sscan(header.Get(uptimeHeader), &other.Run, &other.Uptime); err != nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.checkClock(header.Get(api.FromHeader), other)
}

// checkClock is called with mu locked.
func (p *Peers) checkClock(url string, other reading) {
	sender := p.peers[url]
	if sender == nil {
		return
	}
	leap := sender.clocks.leapTo(p.opts.Self.Clock.read(), other)
	if leap < shortestLapse {
		return
	}
	p.lapses.Add(1)
	// The others would all show the same lapse. Their comparisons stay, since one that is cut off gives no new one.
	for _, peer := range p.peers {
		peer.clocks.other.Uptime += leap
	}
	p.opts.Log.Warn("this machine was suspended, or resumed from a snapshot, so its replicas start again", "lost", leap, "against", url)
	p.announceLapse()
}

// announceLapse is called with mu locked.
func (p *Peers) announceLapse() {
	signal(&p.changed)
	if p.opts.OnLapse != nil {
		p.opts.OnLapse()
	}
}

// compareClocks takes a report, and what this node's clock and Lapses showed before it asked for that.
func (p *Peers) compareClocks(m message, own reading, lapses uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.checkClock(m.URL, m.Sent)
	if p.Lapses() != lapses { // A request from before a lapse would show it a second time.
		return
	}
	p.peers[m.URL].clocks = comparison{own, m.Asked}
	for url, most := range m.Clocks {
		p.meet(url)
		if third := p.peers[url]; third != nil && !third.node.Live && most.Run != 0 && third.clocks.other.Run != most.Run {
			third.clocks = comparison{own, most}
		}
	}
}
