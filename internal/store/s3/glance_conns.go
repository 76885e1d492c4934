package s3

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

const (
	// A connection is closed once it has been idle for idleLife, or at most for twice that. Stores close theirs later.
	idleLife = 5 * time.Second
	// paceMemory is how long the quickest reply decides the length of runs.
	paceMemory = time.Second
	// After so many runs have failed in a row, the store or a proxy may not support pipelining. It is then left off for pipeliningPause.
	maxFailedRuns   = 8
	pipeliningPause = 10 * time.Second
)

// glanceConns has the idle connections for Glance, and knows how quickly the store answers on them.
type glanceConns struct {
	// origin returns the store's scheme and host, or nil if it is reached through a proxy.
	origin  func() *url.URL
	tls     *tls.Config   // nil for the system's roots
	inUse   chan struct{} // bounds the connections
	reading chan struct{} // bounds those of HasBytes, which leaves seals three quarters

	mu       sync.Mutex
	idle     []*glanceConn // the latest last
	sweeping bool
	// quickest has the least time that a request has taken in this period of paceMemory, and in the one before.
	quickest      [2]time.Duration
	periodBegan   time.Time
	failedRuns    int
	unpipedBefore time.Time
}

type glanceConn struct {
	net.Conn
	requests  []byte
	replies   *bufio.Reader
	idleSince time.Time
}

func (s *Client) directOrigin() *url.URL {
	origin, err := url.Parse(s.place.origin)
	if err != nil {
		return nil
	}
	if proxy, err := s.transport.Proxy(&http.Request{URL: origin}); proxy != nil || err != nil {
		return nil
	}
	return origin
}

func (g *glanceConns) take(ctx context.Context) (*glanceConn, error) {
	g.mu.Lock()
	if last := len(g.idle) - 1; last >= 0 {
		defer g.mu.Unlock()
		conn := g.idle[last]
		g.idle = slices.Delete(g.idle, last, last+1)
		return conn, nil
	}
	g.mu.Unlock()

	origin := g.origin()
	dialer := &net.Dialer{Timeout: 10 * time.Second}
	dial, port := dialer.DialContext, "80"
	if origin.Scheme == "https" {
		dial, port = (&tls.Dialer{NetDialer: dialer, Config: g.tls}).DialContext, "443"
	}
	conn, err := dial(ctx, "tcp", net.JoinHostPort(origin.Hostname(), cmp.Or(origin.Port(), port)))
	if err != nil {
		return nil, err
	}
	return &glanceConn{Conn: conn, replies: bufio.NewReaderSize(conn, 8<<10)}, nil
}

// giveBack keeps a connection whose run has succeeded, in so much time for each request.
func (g *glanceConns) giveBack(conn *glanceConn, each time.Duration) {
	now := time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if now.Sub(g.periodBegan) > paceMemory {
		g.quickest = [2]time.Duration{each, cmp.Or(g.quickest[0], each)}
		g.periodBegan = now
	}
	g.quickest[0] = min(g.quickest[0], each)
	conn.idleSince = now
	g.idle = append(g.idle, conn)
	if !g.sweeping {
		g.sweeping = true
		time.AfterFunc(idleLife, g.sweep)
	}
}

func (g *glanceConns) sweep() {
	g.mu.Lock()
	stale := 0
	for stale < len(g.idle) && time.Since(g.idle[stale].idleSince) >= idleLife {
		stale++
	}
	closing := slices.Clone(g.idle[:stale])
	g.idle = slices.Delete(g.idle, 0, stale)
	g.sweeping = len(g.idle) > 0
	if g.sweeping {
		time.AfterFunc(idleLife, g.sweep)
	}
	g.mu.Unlock()
	for _, conn := range closing {
		conn.Close()
	}
}

// noteRun records whether a run whose first reply has come has had all the others too.
func (g *glanceConns) noteRun(succeeded bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.failedRuns++
	if succeeded {
		g.failedRuns = 0
	}
	if g.failedRuns >= maxFailedRuns {
		g.unpipedBefore = time.Now().Add(pipeliningPause)
	}
}

func (g *glanceConns) runLength() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	each := min(g.quickest[0], g.quickest[1])
	paused := g.failedRuns >= maxFailedRuns && time.Now().Before(g.unpipedBefore)
	if each == 0 || paused {
		return 1
	}
	return int(min(max(runTime/each, 1), maxRunLength))
}
