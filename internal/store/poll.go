package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const (
	// witnessLate is the longest that a witness has before others are asked as well.
	witnessLate = 250 * time.Millisecond
	// witnessTimeout is how long the peers have once all are asked, before a node goes by the votes that it has.
	// Each gets that time, however it has fared before, because it may just have come back.
	witnessTimeout = 3 * time.Second
	// lateAnswers is how long a node still listens to a witness that it has stopped waiting for.
	lateAnswers = 10 * time.Second
)

// An earlyDenial is the URL of a witness that has denied something which this node had yet to find.
type earlyDenial string

func (d earlyDenial) Error() string { return string(d) + " must be asked again" }

// A testimony is one witness's answer.
type testimony struct {
	url   string
	found bool
	err   error
}

func (t testimony) agrees() bool { return t.err == nil && t.found }
func (t testimony) denies() bool { return t.err == nil && !t.found }

// A poll puts one question to a committee, and to all peers if that is not enough.
type poll struct {
	committee
	witnesses *witnesses
	sought    Sought
	// early says that this node has yet to find the objects itself. A denial then means nothing, because they may never have been uploaded.
	early     atomic.Bool
	succeeded atomic.Bool     // enough witnesses have agreed
	looked    <-chan struct{} // nil unless this node is still looking
	lateAfter atomic.Int64    // how long a witness may take without counting as troubled
	listening context.Context
	answers   chan testimony

	isForSeals         bool // its questions are charged to the node's seals
	hedged             bool // the committee's spare members have been asked
	awaited, deniers   []string
	asked, found, busy int
	foundElsewhere     bool
}

// confirm returns nil once enough peers have found something. If too few can look, it is enough
// that no more of them deny it than have found it. A peer that is busy or late is at work, so the caller must try again
// when it has time to look. A nil witnesses has no peers. Seals need more than this (sealCheck).
func (w *witnesses) confirm(ctx context.Context, sought Sought) error {
	if w == nil {
		return nil
	}
	return w.newPoll(sought).run(ctx)
}

func (w *witnesses) newPoll(sought Sought) *poll {
	p := &poll{committee: w.choose(), witnesses: w, sought: sought}
	p.lateAfter.Store(int64(min(p.delay, witnessLate)))
	return p
}

func (p *poll) askFirst(url string) {
	if i := slices.Index(p.unasked, url); i >= 0 {
		p.unasked = slices.Insert(slices.Delete(p.unasked, i, i+1), 0, url)
	}
}

// beginBefore makes the poll one that runs beside this node's own look, which closes a channel when it ends.
// No witness is late before then. So a store that is slow for everybody gets no further requests.
func (p *poll) beginBefore(looked <-chan struct{}) {
	p.early.Store(true)
	p.looked = looked
	p.lateAfter.Store(math.MaxInt64)
}

// countOn takes the agreement of one witness for granted, whose part some chairs divide among them.
// The poll's outcome counts only if they all agree. This node is no witness of its own, so then the committee stays whole.
func (p *poll) countOn(chairs []string) {
	if slices.Contains(chairs, p.witnesses.peers.Self()) {
		return
	}
	p.unasked = slices.DeleteFunc(p.unasked, func(url string) bool { return slices.Contains(chairs, url) })
	p.first--
	p.spares--
	p.found++
	p.foundElsewhere = !slices.ContainsFunc(chairs, func(url string) bool { return !p.isElsewhere(url) })
}

func (p *poll) run(ctx context.Context) error {
	var stopListening func()
	p.listening, stopListening = context.WithCancel(context.Background())
	p.answers = make(chan testimony, len(p.unasked))
	err := p.collect(ctx)
	if len(p.awaited) == 0 || err != nil && p.early.Load() {
		stopListening()
	} else {
		time.AfterFunc(max(lateAnswers, p.witnesses.timeout()), stopListening)
	}
	if err != nil {
		return err
	}
	p.early.Store(false) // The caller would have ended the poll by now if an object were missing.
	p.succeeded.Store(p.hasEnough())
	deniers := append(p.deniers, p.witnesses.recentDeniers(p.awaited)...)
	switch {
	case p.hasEnough(), len(deniers)+p.busy+p.lateVoters(deniers) <= p.found:
		return nil
	case len(deniers) > p.found:
		return fmt.Errorf("%w; it differs from %s", errUnwitnessed, strings.Join(deniers, ", "))
	default:
		return ErrBusy
	}
}

// lateVoters counts the peers that are at work and have not answered, but for some that are counted already.
// Each may be about to deny, so a few nodes that share a copy must not win because the rest are slow.
func (p *poll) lateVoters(counted []string) (late int) {
	for _, url := range p.awaited {
		if !slices.Contains(counted, url) && !p.witnesses.peers.IsSilent(url) {
			late++
		}
	}
	return late
}

func (p *poll) hasEnough() bool {
	if p.found >= p.majority {
		return true
	}
	return p.found >= p.needed && p.foundElsewhere
}

// collect asks peers until enough have agreed, or all have had their time.
func (p *poll) collect(ctx context.Context) error {
	began := time.Now()
	late := time.NewTimer(p.delay)
	defer late.Stop()
	// The waits are counted in ticks, so that a pause of this node does not use up its witnesses' time.
	ticker := time.NewTicker(witnessLate)
	defer ticker.Stop()
	var waited, waitedForAll time.Duration
	if p.looked != nil {
		late.Stop()
		ticker.Stop()
	}
	p.ask(p.first)
	if p.expectsTrouble {
		p.askSpares(p.needed)
	}
	for !p.hasEnough() && len(p.awaited)+len(p.unasked) > 0 && waitedForAll <= p.witnesses.timeout() {
		select {
		case answer := <-p.answers:
			if answer.denies() && p.early.Load() {
				return earlyDenial(answer.url)
			}
			p.count(answer)
		case <-p.looked:
			p.looked, waited = nil, time.Since(began)
			allowed := waited + min(waited, witnessLate)
			p.lateAfter.Store(int64(max(min(p.delay, witnessLate), allowed)))
			late.Reset(max(p.delay, allowed) - waited)
			ticker.Reset(witnessLate)
		case <-late.C:
			p.hedge()
		case <-ticker.C:
			p.hedge()
			waited += witnessLate
			if len(p.unasked) > 0 && waited > max(lateAnswers, p.witnesses.timeout()) { // Its callers have gone, and it would use up the rations of later polls.
				return ErrBusy
			}
			if waited >= p.delay { // A store that is always slow is no reason to ask everybody.
				p.askFurther(len(p.unasked))
			}
			if len(p.unasked) == 0 {
				waitedForAll += witnessLate
			}
		case <-ctx.Done():
			return fmt.Errorf("other nodes have yet to look in their buckets: %w", ctx.Err())
		}
	}
	return nil
}

// count takes one answer, and asks as many more peers as that makes necessary.
func (p *poll) count(answer testimony) {
	p.awaited = slices.DeleteFunc(p.awaited, func(url string) bool { return url == answer.url })
	switch {
	case answer.agrees():
		p.found++
		p.foundElsewhere = p.foundElsewhere || p.isElsewhere(answer.url)
	case answer.denies():
		p.deniers = append(p.deniers, answer.url)
		p.needed = p.majority
	case errors.Is(answer.err, ErrBusy):
		p.busy++
	}
	if p.hasEnough() {
		return
	}
	more := p.needed - p.found - len(p.awaited)
	if !answer.agrees() || len(p.awaited) == 0 {
		more = max(more, 1)
	}
	if answer.err != nil {
		p.askFurther(more)
	} else {
		p.ask(max(more, 0))
	}
}

// askFurther asks up to n peers in the place of some that are late or cannot look. It may ask fewer, by the rations.
func (p *poll) askFurther(n int) {
	n = min(n, len(p.unasked))
	if n <= 0 {
		return
	}
	if !p.liveCanMakeCommittee() {
		p.ask(n)
		return
	}
	members := min(n, max(p.first+p.spares-p.asked, 0))
	p.askSpares(members)
	p.ask(p.witnesses.further.take(n-members, furtherEvery, time.Now()))
}

// askSpares asks up to n of the committee's spare members.
func (p *poll) askSpares(n int) {
	n = min(n, len(p.unasked), p.first+p.spares-p.asked)
	p.ask(p.witnesses.spare.take(n, time.Duration(1+p.size)*spareEveryPerNode, time.Now()))
}

// liveCanMakeCommittee is false if, for example, the only other zone is down or has lost the store. Each poll must
// then ask every peer before it can end, so a ration would stop nearly all seals and records.
func (p *poll) liveCanMakeCommittee() bool {
	live := slices.DeleteFunc(p.witnesses.peers.Others(), p.witnesses.cannotLook)
	return len(live) >= quorum && slices.ContainsFunc(live, p.isElsewhere)
}

func (p *poll) hedge() {
	if !p.hedged {
		p.hedged = true
		p.witnesses.noteLate(p.awaited)
		p.askSpares(quorum * len(p.awaited))
	}
}

// ask asks the next n peers. The questions outlive the poll, so that a late denial still counts.
func (p *poll) ask(n int) {
	n = min(n, len(p.unasked))
	for _, url := range p.unasked[:n] {
		go func() { p.answers <- p.question(url) }()
	}
	p.awaited = append(p.awaited, p.unasked[:n]...)
	p.unasked = p.unasked[n:]
	p.asked += n
	if p.isForSeals {
		p.witnesses.chargeSeals(n, p.size)
	}
}

func (p *poll) question(url string) (answer testimony) {
	answer.url = url
	defer panics.Recover("asking a witness", &answer.err)
	began := time.Now()
	answer.found, answer.err = p.witnesses.peers.Witness(p.listening, url, p.sought)
	if answer.err != nil && !errors.Is(answer.err, ErrBusy) && p.listening.Err() == nil {
		// The connection may have been closed because the peer was silent before this call.
		answer.found, answer.err = p.witnesses.peers.Witness(p.listening, url, p.sought)
	}
	blameless := answer.denies() || p.listening.Err() != nil
	if blameless && p.early.Load() {
		return answer
	}
	if answer.denies() && p.isDeleted() {
		return answer
	}
	p.witnesses.note(answer, time.Since(began), time.Duration(p.lateAfter.Load()))
	return answer
}

// isDeleted reports whether the poll has succeeded, and one of its objects has since left this node's buckets too.
// A short-lived sandbox's layer can be reclaimed before a slow witness looks for it, and that denial shows no copy.
func (p *poll) isDeleted() bool {
	return p.succeeded.Load() && errors.Is(p.witnesses.layers.findAll(p.listening, p.sought), s3.ErrMissing)
}
