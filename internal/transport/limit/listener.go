// Package limit bounds what callers can take from a node: its connections, and the memory of their
// calls in progress. When there is too little of either, the caller that uses the most is refused
// or disconnected. docs/internals/admission.md lists the limits.
package limit

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/transport/poll"
)

const (
	// A quarter of the process's file descriptors, up to maxReserved, is never
	// given to callers. Replicas and the connections to peers and stores need them.
	maxReserved = 16384
	// These bound the memory of connections, however many descriptors there are.
	maxConnections = 65536
	maxStrangers   = 8192
	maxPerClient   = 8192

	// strangerLife is how long a connection stays open without a valid credential.
	strangerLife = 20 * time.Second
)

// A Rank says how far a caller is trusted with the node's resources.
type Rank int

const (
	// A stranger has shown no valid credential, and is known only by its address.
	stranger Rank = iota
	// A Client is a host or a user.
	Client
	// An Admin is bounded only so that a mistake cannot exhaust the node.
	Admin
	// A Peer is another node. Its connections are never closed to make room.
	Peer
)

// A Caller is who is at the other end of a connection.
type Caller struct {
	Rank Rank
	Name string
}

// A group is the open connections of one caller.
type group struct {
	Caller
	conns   list.List // of *conn, oldest first
	account *Account
	check   func() error  // if not nil, it returns an error once the credential is no longer valid
	pace    *rate.Limiter // nil if there is no limit
}

// A pool is the groups of the strangers, or those of all other callers.
type pool struct {
	groups map[Caller]*group
	conns  int
}

// largest returns the group with the most connections, or nil. It skips peers.
func (p *pool) largest() *group {
	var largest *group
	for _, g := range p.groups {
		if g.Rank != Peer && (largest == nil || g.conns.Len() > largest.conns.Len()) {
			largest = g
		}
	}
	return largest
}

// A Listener accepts every connection, and closes others to make room. If it stopped accepting, a
// peer would wait behind the strangers. A connection counts as a stranger's until Identify is
// called for it, and a new stranger can displace only other strangers.
type Listener struct {
	net.Listener
	descriptors func() int
	accounts    accounts
	shed        atomic.Pointer[Incident]

	mu               sync.Mutex
	strangers, known pool
}

// An Incident records when a known caller ran into a limit.
type Incident struct {
	When   time.Time
	Caller Caller
}

// NewListener limits the connections of a TCP listener.
func NewListener(inner net.Listener) *Listener {
	return &Listener{
		Listener:    inner,
		descriptors: descriptorLimit,
		strangers:   pool{groups: map[Caller]*group{}},
		known:       pool{groups: map[Caller]*group{}},
	}
}

// descriptorLimit returns the process's limit of open files. It asks the system each time, because
// an operator can change the limit of a running process.
func descriptorLimit() int {
	const ample = maxConnections + maxReserved
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return ample
	}
	return int(min(limit.Cur, ample))
}

// room returns how many connections each pool may have. Strangers may use what
// is free, and always have some room, because every peer starts as one.
func (l *Listener) room() (strangers, known int) {
	descriptors := l.descriptors()
	all := descriptors - min(descriptors/4, maxReserved)
	least := max(all/8, 1)
	return min(max(all-l.known.conns, least), maxStrangers), all - least
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{TCPConn: accepted.(*net.TCPConn), listener: l}
	c.address, _, _ = net.SplitHostPort(accepted.RemoteAddr().String()) // if this fails, all strangers are one group

	l.mu.Lock()
	room, _ := l.room()
	var victims []*conn
	for l.strangers.conns >= room {
		victims = append(victims, l.removeOldest(l.strangers.largest()))
	}
	l.add(c, Caller{stranger, c.address}, nil)
	l.mu.Unlock()

	hangUp(victims)
	return c, nil
}

// Identify records who is calling on the connection of a request. Once check returns an error,
// Sweep treats the caller as a stranger again. check may be nil.
func Identify(ctx context.Context, who Caller, check func() error) {
	c := connOf(ctx)
	if c != nil && c.account.Load() == nil {
		hangUp(c.listener.identify(c, who, check))
	}
}

func (l *Listener) identify(c *conn, who Caller, check func() error) (victims []*conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.group == nil || c.group.Rank != stranger { // it is closed, or another request was first
		return nil
	}
	l.remove(c)
	l.add(c, who, check)

	shed := func(g *group) {
		l.shed.Store(&Incident{When: time.Now(), Caller: g.Caller})
		victims = append(victims, l.removeOldest(g))
	}
	if who.Rank == Client && c.group.conns.Len() > maxPerClient {
		shed(c.group)
	}
	_, room := l.room()
	for l.known.conns > room {
		largest := l.known.largest()
		if largest == nil {
			break
		}
		shed(largest)
	}
	return victims
}

// Sweep closes the connections that have gone without a valid credential for too long. It must be
// called every few seconds. If a caller's credential is revoked, its connections are first only
// demoted to strangers, so that it has time to be told why.
func (l *Listener) Sweep(now time.Time) {
	l.mu.Lock()
	for _, g := range l.known.groups {
		if g.check == nil || g.check() == nil {
			continue
		}
		for g.conns.Len() > 0 {
			c := l.removeOldest(g)
			l.add(c, Caller{stranger, c.address}, nil)
		}
	}
	var victims []*conn
	for _, g := range l.strangers.groups {
		for g.conns.Len() > 0 && now.Sub(g.oldest().joined) > strangerLife {
			victims = append(victims, l.removeOldest(g))
		}
	}
	l.mu.Unlock()
	hangUp(victims)
}

// LastClosed says whose connection was last closed to make room, or returns nil.
func (l *Listener) LastClosed() *Incident { return l.shed.Load() }

// LastRefused says whose call was last refused for lack of memory, or returns nil.
func (l *Listener) LastRefused() *Incident { return l.accounts.refused.Load() }

func (l *Listener) poolOf(who Caller) *pool {
	if who.Rank == stranger {
		return &l.strangers
	}
	return &l.known
}

func (l *Listener) add(c *conn, who Caller, check func() error) {
	p := l.poolOf(who)
	g := p.groups[who]
	if g == nil {
		g = &group{Caller: who, check: check, account: l.accounts.open(who), pace: newPace(who)}
		p.groups[who] = g
	}
	p.conns++
	c.group = g
	c.place = g.conns.PushBack(c)
	c.joined = time.Now()
	c.account.Store(g.account)
	c.pace.Store(g.pace)
}

func (l *Listener) remove(c *conn) {
	g := c.group
	p := l.poolOf(g.Caller)
	p.conns--
	g.conns.Remove(c.place)
	if g.conns.Len() == 0 {
		delete(p.groups, g.Caller)
	}
	c.group = nil
}

func (g *group) oldest() *conn { return g.conns.Front().Value.(*conn) }

func (l *Listener) removeOldest(g *group) *conn {
	c := g.oldest()
	l.remove(c)
	return c
}

// hangUp closes connections that have already been removed from their groups.
func hangUp(conns []*conn) {
	for _, c := range conns {
		c.closeSocket()
	}
}

// A conn is a connection that leaves its group when it is closed, even if it has been hijacked from
// the HTTP server.
type conn struct {
	*net.TCPConn
	listener *Listener
	address  string
	account  atomic.Pointer[Account] // nil for a stranger
	// pace is the rate limiter of the connection's group. It applies only if paced is set.
	pace  atomic.Pointer[rate.Limiter]
	paced atomic.Bool
	// polled takes the place of TCPConn after TakeSocket. The mutex keeps that from undoing a close.
	polled  atomic.Pointer[poll.Conn]
	closing sync.Mutex

	// The listener's mutex guards these.
	group  *group
	place  *list.Element
	joined time.Time
}

func (c *conn) Close() error {
	c.listener.mu.Lock()
	if c.group != nil {
		c.listener.remove(c)
	}
	c.listener.mu.Unlock()
	return c.closeSocket()
}

type connKey struct{}

// ConnContext is for the http.Server that serves a Listener.
func ConnContext(ctx context.Context, c net.Conn) context.Context {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	return context.WithValue(ctx, connKey{}, c)
}

func connOf(ctx context.Context) *conn {
	c, _ := ctx.Value(connKey{}).(*conn)
	return c
}
