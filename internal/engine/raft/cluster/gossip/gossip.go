// Package gossip keeps a node's view of the cluster. Each node keeps a long poll open to every
// other node, which is answered as soon as something changes there.
package gossip

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

// Path is where a node serves its report.
const Path = "/cluster/report"

const (
	timeout      = 1500 * time.Millisecond // a node whose reply is this late counts as silent
	ownPause     = 100 * time.Millisecond  // a timer that is this late shows that this node has stood still
	minInterval  = 20 * time.Millisecond   // the pause between two requests, so that changes are batched
	pausePerPeer = 2 * time.Millisecond    // the pause after a change, for each node in the cluster
	maxInterval  = 200 * time.Millisecond  // the longest pause after failed requests
)

// One report in rosterEvery includes the roster (see message.Roster) even though it has not
// changed.
const rosterEvery = 64

// Options configure Peers.
type Options struct {
	Self  Caller
	Seeds []string // nodes that are polled for ever, unless they are removed
	File  string   // keeps what was heard across restarts
	// ForgetAfter is how long a silent node that has no replicas stays known.
	ForgetAfter time.Duration
	// Report describes this node, all but its URL and Members.
	Report func() cluster.Report
	// ShardReport is Report with only one shard's replica.
	ShardReport func(ids.Shard) cluster.Report
	Log         *slog.Logger
	// OnLapse is called when Lapses has risen. It must not block, and may be nil.
	OnLapse func()
	// Jitter returns how long healthy nodes have lately stalled. It may be nil.
	Jitter func() time.Duration
}

// Peers is what one node knows of all the others.
type Peers struct {
	opts    Options
	leaders atomic.Pointer[map[ids.Shard]string]
	lists   atomic.Pointer[map[ids.Shard]cluster.Members] // the same map as members, for readers that take no lock
	lapses  atomic.Uint64                                 // those that other nodes' clocks have shown
	pauses  atomic.Uint64                                 // the other lapses
	awakeAt atomic.Int64                                  // an uptime at which this node ran
	hinting sync.Mutex                                    // keeps an older set of leaders from replacing a newer

	mu          sync.Mutex
	peers       map[string]*peer
	members     map[ids.Shard]cluster.Members // replaced, never changed
	orders      map[string]cluster.Order      // replaced, never changed
	serial      uint64                        // changes whenever our own report does
	roster      uint64                        // changes whenever members, or the set of live peers, does
	firstRoster uint64
	learnedAt   map[ids.Shard]uint64 // how far roster was past firstRoster when each list last changed
	news        chan struct{}        // closed when serial changes
	changed     chan struct{}        // closed when the view does
	ended       chan struct{}        // closed when Run ends
}

type peer struct {
	node        cluster.Node
	orders      map[string]cluster.Order // the orders that it last reported
	silentSince time.Time
	forgetAt    time.Time // when to forget it, if it stays silent and has no replicas
	watched     bool
	clocks      comparison // from its last report, or from another node's

	attendedUntil time.Time
	giveUp        context.CancelCauseFunc // ends a request that it may hold for long, or is nil
}

// A message is a report as it is sent to another node.
type message struct {
	cluster.Report
	Serial uint64
	// Asked and Sent are what the sender's clock showed when the request came, and at the answer.
	Asked, Sent reading
	// Roster is a version number for Live and Members. Those are most of a message in a large
	// cluster and seldom change, so they are left out for a caller that already has this version.
	Roster uint64
	Live   []string `json:",omitempty"`
	// Clocks has the most that each live node's clock can show, for a caller that has not reached that node itself.
	Clocks map[string]reading `json:",omitempty"`
	// OnlyChanges says that Members has only the lists that have changed since the roster which the caller named.
	OnlyChanges bool `json:",omitempty"`
	// Missed has the silent nodes, and how much longer each stays known. Without it, a new node
	// would never hear of a node that a recovery took off the member lists.
	Missed map[string]time.Duration `json:",omitempty"`
	Orders map[string]cluster.Order `json:",omitempty"`
}

// Open recalls what the node knew when it last ran.
func Open(opts Options) (*Peers, error) {
	p := &Peers{
		opts: opts, peers: map[string]*peer{}, members: map[ids.Shard]cluster.Members{},
		orders: map[string]cluster.Order{},
		serial: rand.Uint64(), roster: rand.Uint64(), news: make(chan struct{}), changed: make(chan struct{}), ended: make(chan struct{}),
	}
	p.firstRoster, p.learnedAt = p.roster, map[ids.Shard]uint64{}
	p.leaders.Store(new(map[ids.Shard]string))
	p.lists.Store(new(p.members))
	p.meet(opts.Seeds...)
	return p, p.recall()
}

// Run watches the other nodes until ctx ends.
func (p *Peers) Run(ctx context.Context) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer close(p.ended)
	watchers.Go(func() { p.remember(ctx) })
	watchers.Go(func() { p.watchPauses(ctx) })
	for ctx.Err() == nil {
		changed := p.Changed()
		p.mu.Lock()
		for url, peer := range p.peers {
			if !peer.watched {
				peer.watched = true
				watchers.Go(func() { p.watch(ctx, url) })
			}
		}
		p.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// Changed returns a channel that is closed when the view next changes in more
// than the replicas' progress.
func (p *Peers) Changed() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.changed
}

func signal(c *chan struct{}) {
	close(*c)
	*c = make(chan struct{})
}

// Announce tells the others at once that this node's report has changed.
func (p *Peers) Announce() {
	p.mu.Lock()
	p.announce()
	p.mu.Unlock()
	p.hint()
}

func (p *Peers) announce() {
	p.serial++
	signal(&p.news)
	signal(&p.changed)
}

// Learn takes note of a committed member list, or of a bootstrap configuration.
func (p *Peers) Learn(shard ids.Shard, members cluster.Members) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.learn(shard, members)
}

// LearnAll is Learn for several shards.
func (p *Peers) LearnAll(lists map[ids.Shard]cluster.Members) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for shard, members := range lists {
		p.learn(shard, members)
	}
}

func (p *Peers) learn(shard ids.Shard, members cluster.Members) {
	if members.Supersedes(p.members[shard]) {
		p.members = maps.Clone(p.members)
		p.members[shard] = members
		p.lists.Store(new(p.members))
		p.roster++
		p.learnedAt[shard] = p.roster - p.firstRoster
		p.meet(slices.Collect(maps.Values(members.Voters))...)
		p.meet(slices.Collect(maps.Values(members.Learners))...)
		p.announce()
	}
}

func (p *Peers) meet(urls ...string) {
	for _, url := range urls {
		if url != "" && url != p.opts.Self.URL && p.peers[url] == nil {
			p.peers[url] = new(peer)
			signal(&p.changed)
		}
	}
}

// Members returns the latest list of every shard. The caller must not change it.
// It takes no lock, because every Raft message asks.
func (p *Peers) Members() map[ids.Shard]cluster.Members { return *p.lists.Load() }

// Removed returns the nodes that have been ordered removed.
func (p *Peers) Removed() map[string]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	removed := map[string]bool{}
	for url, order := range p.orders {
		removed[url] = order.NodeState == cluster.Removed
	}
	return removed
}

// URLs returns the known nodes, this one included, in order.
func (p *Peers) URLs() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	urls := append(slices.Collect(maps.Keys(p.peers)), p.opts.Self.URL)
	slices.Sort(urls)
	return urls
}

// View returns what is known now.
func (p *Peers) View() cluster.View { return p.view(p.opts.Report) }

// ShardView is View for questions about one shard. It leaves out this node's other replicas, since every
// replica would otherwise keep asking all the others.
func (p *Peers) ShardView(shard ids.Shard) cluster.View {
	return p.view(func() cluster.Report { return p.opts.ShardReport(shard) })
}

func (p *Peers) view(report func() cluster.Report) cluster.View {
	// The lists are read second, so that they are no older than the replicas.
	now := time.Now()
	own := report()
	p.mu.Lock()
	defer p.mu.Unlock()
	own.URL = p.opts.Self.URL
	own.Members = p.members
	nodes := map[string]cluster.Node{own.URL: {Report: own, NodeState: p.orders[own.URL].NodeState, Asked: now, Live: true}}
	for url, peer := range p.peers {
		node := peer.node
		node.NodeState = p.orders[url].NodeState
		if !peer.silentSince.IsZero() {
			node.Silent = max(now.Sub(peer.silentSince), 1)
		}
		nodes[url] = node
	}
	return cluster.View{Nodes: nodes, Members: p.members}
}

// Poll returns a view in which every other node's report was asked for during the
// call. A node that has not answered when ctx ends is not live in it.
func (p *Peers) Poll(ctx context.Context) cluster.View {
	view := p.View()
	polled := maps.Clone(view.Nodes)
	var mu sync.Mutex
	var calls sync.WaitGroup
	for url, node := range view.Nodes {
		if url == p.opts.Self.URL {
			continue
		}
		calls.Go(func() {
			var m message
			node.Asked = time.Now()
			err := p.opts.Self.Call(ctx, http.MethodGet, url+Path, &m)
			node.Report = m.Report
			node.Live = err == nil && m.URL == url
			mu.Lock()
			defer mu.Unlock()
			polled[url] = node
		})
	}
	calls.Wait()
	view.Nodes = polled
	return view
}

// Leader returns the node that probably leads a shard, or "". It takes no lock.
func (p *Peers) Leader(shard ids.Shard) string { return (*p.leaders.Load())[shard] }

func (p *Peers) hint() {
	p.hinting.Lock()
	defer p.hinting.Unlock()
	leaders := p.View().Leading()
	p.leaders.Store(&leaders)
}

// ServeHTTP answers with this node's report, once it is newer than the one that the caller has. A
// new node also makes itself known by making this request.
func (p *Peers) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	asked := p.opts.Self.Clock.read()
	p.mu.Lock()
	p.meet(CallerOf(r).URL)
	serial := p.serial
	news := p.news
	p.mu.Unlock()
	if r.FormValue("after") == strconv.FormatUint(serial, 10) {
		hold, _ := time.ParseDuration(r.FormValue("hold")) // a bad value is clamped below
		select {
		case <-news:
		case <-time.After(min(max(hold, refresh), longestRefresh)):
		case <-r.Context().Done():
		case <-p.ended:
		}
	}
	p.mu.Lock()
	m := message{Serial: p.serial, Missed: map[string]time.Duration{}, Orders: p.orders}
	for url, peer := range p.peers {
		if left := time.Until(peer.forgetAt); left > 0 && p.orders[url].NodeState != cluster.Removed {
			m.Missed[url] = left
		}
	}
	p.mu.Unlock()
	// The lists are read second, so that they are no older than the replicas.
	m.Report = p.opts.Report()
	m.URL = p.opts.Self.URL
	p.mu.Lock()
	m.Roster = p.roster
	if r.FormValue("roster") != strconv.FormatUint(p.roster, 10) {
		m.Members, m.OnlyChanges = p.listsSince(r.FormValue("since"))
		m.Live, m.Clocks = []string{m.URL}, map[string]reading{}
		for url, peer := range p.peers {
			if peer.node.Live {
				m.Live = append(m.Live, url)
				m.Clocks[url] = peer.clocks.mostAt(asked)
			}
		}
	}
	p.mu.Unlock()
	m.Asked, m.Sent = asked, p.opts.Self.Clock.read()
	Answer(w, m, nil)
}

// listsSince returns the member lists that have changed since one of this run's rosters, or else all. The caller has locked mu.
func (p *Peers) listsSince(roster string) (_ map[ids.Shard]cluster.Members, onlyChanges bool) {
	number, err := strconv.ParseUint(roster, 10, 64)
	since := number - p.firstRoster
	if err != nil || since > p.roster-p.firstRoster {
		return p.members, false
	}
	changed := map[ids.Shard]cluster.Members{}
	for shard, at := range p.learnedAt {
		if at > since {
			changed[shard] = p.members[shard]
		}
	}
	return changed, true
}

// allLists returns the sender's member lists, given those from its last message.
func (m message) allLists(last map[ids.Shard]cluster.Members) map[ids.Shard]cluster.Members {
	if len(m.Live) > 0 && !m.OnlyChanges {
		return m.Members
	}
	if len(m.Members) == 0 {
		return last
	}
	all := make(map[ids.Shard]cluster.Members, len(last))
	maps.Copy(all, last)
	maps.Copy(all, m.Members)
	return all
}

func (p *Peers) watch(ctx context.Context, url string) {
	var last message
	var excused bool
	for pause := minInterval; ; {
		// Two nodes that have forgotten each other meet again through a third one's roster.
		roster := last.Roster
		if rand.N(rosterEvery) == 0 {
			roster = 0
		}
		var m message
		asked, lapses, ownClock := time.Now(), p.Lapses(), p.opts.Self.Clock.read()
		wanted, giveUp := context.WithCancelCause(ctx)
		hold := p.nextHold(last, giveUp)
		call, cancel := context.WithTimeout(wanted, hold+p.timeout())
		query := fmt.Sprintf("?after=%d&roster=%d&since=%d&hold=%dms", last.Serial, roster, last.Roster, hold.Milliseconds())
		err := p.opts.Self.Call(call, http.MethodGet, url+Path+query, &m)
		deadline, _ := call.Deadline()
		cancel()
		giveUp(nil)
		// The answer may have come while this node stood still. That excuse holds once, or a starved node would miss nobody.
		excused = err != nil && !excused && time.Since(deadline) > ownPause
		if err == nil && m.URL != url {
			err = fmt.Errorf("it calls itself %s", m.URL)
		}
		switch {
		case ctx.Err() != nil:
			return
		case err == nil:
			// A leader that hears of a higher term changes its report without changing its serial.
			news := m.Serial != last.Serial || !maps.EqualFunc(m.Hosted, last.Hosted, sameLead)
			p.compareClocks(m, ownClock, lapses)
			p.heard(m, asked, news)
			if news {
				p.hint()
			}
			last = m
			pause = p.pauseAfter(news)
		case excused, errors.Is(context.Cause(wanted), errNeededSooner):
			continue
		case p.missed(url, err):
			p.hint()
			return
		default:
			if last.URL != "" {
				p.hint()
			}
			last = message{}
			pause = min(2*pause, maxInterval)
		}
		clock.Sleep(ctx, pause)
	}
}

// pauseAfter bounds the rate of requests while all nodes have news, as they do in an overload. In a
// test, sixty nodes that each polled the others fifty times a second never recovered from one.
func (p *Peers) pauseAfter(news bool) time.Duration {
	if !news {
		return minInterval
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(minInterval, time.Duration(len(p.peers))*pausePerPeer)
}

func sameLead(a, b cluster.Replica) bool { return a.Leads == b.Leads && a.Term == b.Term }

func (p *Peers) heard(m message, asked time.Time, news bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	peer := p.peers[m.URL]
	if !peer.node.Live {
		p.opts.Log.Info("node is up", "node", m.URL)
		p.roster++
	}
	report := m.Report
	report.Members = m.allLists(peer.node.Members)
	peer.node = cluster.Node{Report: report, Asked: asked, Live: true}
	peer.silentSince = time.Time{}
	peer.forgetAt = time.Time{}
	for shard, members := range m.Members {
		p.learn(shard, members)
	}
	peer.orders = m.Orders
	p.obey(m.Orders)
	p.meet(m.Live...)
	for url, left := range m.Missed {
		// Forget it no later than the sender does. Otherwise two nodes could keep reminding each
		// other of it for ever.
		if p.peers[url] == nil && url != "" && url != p.opts.Self.URL {
			p.meet(url)
			p.peers[url].forgetAt = asked.Add(left)
		}
	}
	if news {
		signal(&p.changed)
	}
}

// missed notes a failed request, and reports whether the node was forgotten.
func (p *Peers) missed(url string, err error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	peer := p.peers[url]
	if peer.silentSince.IsZero() {
		p.opts.Log.Warn("node is silent", "node", url, "error", err)
		peer.node.Live = false
		peer.silentSince = time.Now()
		p.roster++
		signal(&p.changed)
	}
	if peer.forgetAt.IsZero() {
		peer.forgetAt = peer.silentSince.Add(p.opts.ForgetAfter)
	}
	expected := time.Now().Before(peer.forgetAt) || slices.Contains(p.opts.Seeds, url)
	if expected && p.orders[url].NodeState != cluster.Removed {
		return false
	}
	for _, members := range p.members {
		if members.At(url) != 0 {
			return false
		}
	}
	delete(p.peers, url)
	return true
}
