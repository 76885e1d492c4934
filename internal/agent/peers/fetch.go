package peers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/security/certs"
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

// A refusal is the status of an answer that has no bytes.
type refusal int

func (r refusal) Error() string { return http.StatusText(int(r)) }

// A peer is another host. The Swarm's lock guards all but address and hash.
type peer struct {
	address string
	hash    uint64

	// isAside is set from a failure until the pause is over and the peer has answered a ping. So no read waits twice for a dead peer.
	isAside, isPinged bool
	pause             pause
}

func newPeer(address string) *peer { return &peer{address: address, hash: hashOf(address)} }

func newClient(credential *certs.Credential) *http.Client {
	transport := &http.Transport{
		DisableCompression: true, MaxIdleConnsPerHost: 64, MaxIdleConns: 1024, IdleConnTimeout: idleTimeout / 2,
		TLSHandshakeTimeout: relayPatience, MaxResponseHeaderBytes: maxHeader,
	}
	if credential != nil {
		transport.TLSClientConfig = credential.HostsTLS()
	}
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// Fetch implements cache.Peers.
func (s *Swarm) Fetch(ctx context.Context, layer string, p []byte, offset int64) (filled bool) {
	g := s.groupOf(ctx, layer, false)
	if g == nil {
		return false
	}
	stripe := offset / cache.StripeSize
	// Those that have failed count as gone. Those that only lack the bytes keep their ranks.
	var failed, lacking []*member
	for began := time.Now(); len(failed)+len(lacking) < maxTries && time.Since(began) < 2*s.silence; {
		candidates, relay, permit := s.choose(g, stripe, failed)
		candidates = slices.DeleteFunc(candidates, func(m *member) bool { return slices.Contains(lacking, m) })
		if len(candidates) == 0 {
			return false
		}
		to := candidates[0]
		path := fmt.Sprintf("/layers/%s?offset=%d&length=%d&relay=%t", layer, offset, len(p), relay)
		switch err := s.get(ctx, to.peer, path, permit, p); {
		case err == nil:
			s.noteGift(g, to.peer, offset, int64(len(p)))
			return true
		case ctx.Err() != nil:
			return false
		case err == refusal(statusNotCached), err == refusal(statusBusy):
			lacking = append(lacking, to)
		default:
			s.noteFailure(g, to, err)
			failed = append(failed, to)
		}
	}
	return false
}

func (s *Swarm) choose(g *group, stripe int64, failed []*member) (to []*member, relay bool, permit string) {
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
	err := s.get(context.Background(), p, "/ping", "", nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	p.isPinged, p.isAside = false, err != nil
	if err != nil {
		p.pause.begin(silentPause)
	}
}

// get fills p with the answer to one request.
func (s *Swarm) get(ctx context.Context, from *peer, path, permit string, p []byte) (err error) {
	ctx, cancelLate := context.WithTimeoutCause(ctx, relayPatience, errSlow)
	defer cancelLate()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
	}()
	silent := time.AfterFunc(s.silence, func() { cancel(errSilent) })
	defer silent.Stop()
	onBeat := &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		silent.Reset(s.silence)
		return nil
	}}
	scheme := "https://"
	if s.o.Credential == nil {
		scheme = "http://"
	}
	req, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, onBeat), http.MethodGet, scheme+from.address+path, nil)
	if err != nil {
		return err
	}
	req.Header.Set(permitHeader, permit)
	resp, err := s.http.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return refusal(resp.StatusCode)
	}
	if resp.ContentLength != int64(len(p)) {
		return errWrong
	}
	silent.Stop()
	slow := time.AfterFunc(s.sendPatience, func() { cancel(errSlow) })
	defer slow.Stop()
	_, err = io.ReadFull(resp.Body, p)
	return err
}

// noteFailure takes the error of a request that a peer should have served.
func (s *Swarm) noteFailure(g *group, m *member, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch err {
	case refusal(statusNoPermit): // one of the two may not have heard of a new leader
		g.isOutdated = true
		fallthrough
	case refusal(statusNotReading):
		if m.passive.isOver() {
			m.passive.begin(passivePause)
		}
	case errSlow:
		s.setAside(m.peer, slowPause, err)
	case errWrong:
		s.setAside(m.peer, wrongPause, err)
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
