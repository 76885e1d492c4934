package peers

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/volume/cache"
)

const (
	// A peer that is waiting for bytes itself says so every beatInterval. One that is silent for longer than silence is taken for dead.
	beatInterval = 100 * time.Millisecond
	silence      = 500 * time.Millisecond
	// sendPatience is how long a peer may take to send the bytes once it has them, and relayPatience how long for everything.
	// The latter is long, because if the store is the slow one, all who gave up would add to its load. Reads hedge meanwhile.
	sendPatience  = 2 * time.Second
	relayPatience = 10 * time.Second
	// maxTries is how many peers are asked for some bytes, at most.
	maxTries = 5

	// These are how long a peer is first set aside for. One that was silent must then answer a ping too.
	silentPause  = time.Second
	slowPause    = 5 * time.Second
	wrongPause   = 15 * time.Second
	passivePause = 200 * time.Millisecond // it may be about to open another volume
)

var (
	errSilent = errors.New("it does not answer")
	errSlow   = errors.New("it is too slow")
	errWrong  = errors.New("it has sent wrong bytes")
)

// A patience has the constants silence and sendPatience. Tests lengthen them, so that no peer passes for dead on a busy machine.
type patience struct{ silence, sending time.Duration }

// A peer is another host. The Swarm's lock guards all but address and hash.
type peer struct {
	address string
	hash    uint64

	// isAside is set from a failure until the pause is over and the peer has answered a ping. So no read waits twice for a dead peer.
	isAside, isPinged bool
	pause             pause
	line              *line // or nil
}

func newPeer(address string) *peer { return &peer{address: address, hash: hashOf(address)} }

// Fetch implements cache.Peers.
func (s *Swarm) Fetch(ctx context.Context, layer string, p []byte, offset int64) (filled bool) {
	g := s.groupOf(ctx, layer, false)
	if g == nil {
		return false
	}
	stripe := offset / cache.StripeSize
	// Those that have failed count as gone. Those that only lack the bytes keep their ranks.
	var failed, lacking []*member
	for began := time.Now(); len(failed)+len(lacking) < maxTries && time.Since(began) < 2*s.patience.silence; {
		candidates, relay, permit := s.choose(g, stripe, failed)
		candidates = slices.DeleteFunc(candidates, func(m *member) bool { return slices.Contains(lacking, m) })
		if len(candidates) == 0 {
			return false
		}
		to := candidates[0]
		r := request{kind: kindCached, offset: offset, layer: layer, permit: permit}
		if relay {
			r.kind = kindRelayed
		}
		switch err := s.get(ctx, to.peer, r, p); {
		case err == nil:
			s.noteGift(g, to.peer, offset, int64(len(p)))
			return true
		case ctx.Err() != nil:
			return false
		case err == statusNotCached, err == statusBusy:
			lacking = append(lacking, to)
		default:
			s.noteFailure(g, to, err)
			failed = append(failed, to)
		}
	}
	return false
}

func (s *Swarm) choose(g *group, stripe int64, failed []*member) (to []*member, relay bool, permit []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	usable := make([]*member, 0, len(g.members))
	for _, m := range g.members {
		if m.isAside && !m.isPinged && m.pause.isOver() {
			m.isPinged = true
			go s.ping(m.peer)
		}
		if !m.isAside && !slices.Contains(failed, m) {
			usable = append(usable, m)
		}
	}
	to, relay = g.route(s.self, stripe, usable)
	return to, relay, g.permit
}

func (s *Swarm) ping(p *peer) {
	err := s.get(context.Background(), p, request{kind: kindPing}, nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	p.isPinged, p.isAside = false, err != nil
	if err != nil {
		p.pause.begin(silentPause)
	}
}

// get fills p with the answer to one request.
func (s *Swarm) get(ctx context.Context, from *peer, r request, p []byte) error {
	s.mu.Lock()
	if !from.line.isUsable() {
		from.line = dial(from.address, s.tls)
	}
	l := from.line
	s.mu.Unlock()
	return l.get(ctx, r, p, s.patience)
}

// noteFailure takes the error of a request that a peer should have served.
func (s *Swarm) noteFailure(g *group, m *member, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch err {
	case statusNoPermit: // one of the two may not have heard of a new leader
		g.isOutdated = true
		fallthrough
	case statusNotReading:
		if m.passive.isOver() {
			m.passive.begin(passivePause)
		}
	case errSlow:
		s.setAside(m.peer, slowPause, err)
	default:
		s.setAside(m.peer, silentPause, err)
	}
}

// setAside keeps requests away from a peer. The caller holds the lock.
func (s *Swarm) setAside(p *peer, least time.Duration, why error) {
	if p.isAside {
		return
	}
	p.isAside = true
	p.pause.begin(least)
	s.failures.Add(1)
	s.log.Info("fetching nothing from a peer for a while", "peer", p.address, "why", why)
}
