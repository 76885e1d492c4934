package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/store/beacon"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A committee is not enough for a seal: a find is quicker than a denial, so a few nodes that share a copy would be each other's
// committee. So a majority must take part. Where that is cheap, it looks for the objects themselves. Otherwise one member of
// the committee, its *chair*, looks for them, and has the majority look for a beacon.

const (
	// directHeadCost is the time in which the cluster may spend one HEAD, beyond its committees', on having a majority
	// look for the objects themselves. That is what a chair's rounds would cost. A node may be directBurst ahead.
	directHeadCost, directBurst = 500 * time.Microsecond, 500 * time.Millisecond
	// Once the rest of the committee has answered, a chair is late after chairPatience times as long again.
	// Unless it is silent, it is given up only after as long as two witnesses in a row, which its own poll may take.
	chairPatience = 3
	// leastChairDelay leaves a new chair the time to replace a late witness of its own.
	leastChairDelay = 2 * witnessLate
	// busyChairRests is how long the next chair takes the place of one that has too many calls.
	busyChairRests = 2 * time.Second
)

var errLateChair = errors.New("the chair has not answered")

// A sealCheck is the other nodes' part in the seal of some objects, whose uploads have ended.
type sealCheck struct {
	witnesses *witnesses // nil if the node has no peers
	keys      []string
	byBeacon  bool
	// looked is closed once this node has looked for the objects itself.
	looked chan struct{}
}

func (w *witnesses) newSealCheck(keys []string) *sealCheck {
	return &sealCheck{witnesses: w, keys: keys, byBeacon: w != nil && !w.affordsMajority(len(keys)), looked: make(chan struct{})}
}

// affordsMajority reports whether a majority should look for so many objects themselves, which saves a round trip.
// It counts what that would cost even if it says no, so a node that stays busy never does so.
func (w *witnesses) affordsMajority(objects int) bool {
	nodes := len(w.peers.Others()) + 1
	further := nodes/2 - quorum
	if further <= 1 {
		return true
	}
	now := time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	owed := max(w.directPaidAt.Sub(now), 0) + time.Duration(further*objects*nodes)*directHeadCost
	w.directPaidAt = now.Add(min(owed, 2*directBurst))
	return owed <= directBurst
}

// confirmFound is for objects that this node has found. It begins with the witness of an early denial, if there was one.
func (w *witnesses) confirmFound(ctx context.Context, keys []string, denial earlyDenial) error {
	if w == nil {
		return nil
	}
	c := w.newSealCheck(keys)
	close(c.looked)
	_, err := c.run(ctx, func(p *poll) { p.askFirst(string(denial)) })
	return err
}

// confirmAlone is confirmFound for a seal that has left its batch.
func (w *witnesses) confirmAlone(ctx context.Context, keys []string) error {
	if w == nil {
		return nil
	}
	if err := w.awaitSealRation(ctx); err != nil {
		return err
	}
	return w.confirmFound(ctx, keys, "")
}

// confirmEarly is for objects that this node is still looking for, which saves a round trip to the store.
// After an earlyDenial, or if this node does not find them all, the caller must use confirmFound.
func (c *sealCheck) confirmEarly(ctx context.Context) (checksumsChecked bool, _ error) {
	if c.witnesses == nil {
		return false, nil
	}
	return c.run(ctx, func(p *poll) { p.beginBefore(c.looked) })
}

// run calls prepare for each of its polls.
func (c *sealCheck) run(ctx context.Context, prepare func(*poll)) (checksumsChecked bool, _ error) {
	newPoll := func() *poll {
		p := c.witnesses.newPoll(Sought{Keys: c.keys})
		p.isForSeals = true
		prepare(p)
		return p
	}
	if !c.byBeacon {
		p := newPoll()
		p.needMajority()
		return false, p.run(ctx)
	}
	for range beacon.Candidates {
		shares, exist := c.shares()
		if !exist {
			break
		}
		if checked, outcome, settled := c.runWithChairs(ctx, newPoll(), shares); settled {
			return checked, outcome
		}
	}
	return c.runAlone(ctx, newPoll())
}

// shares divides the keys among their buckets' chairs, if each has one.
func (c *sealCheck) shares() (keysOf map[string][]string, exist bool) {
	w := c.witnesses
	nodes := append(w.peers.Others(), w.peers.Self())
	size := len(nodes)
	chairs := w.chairs.Choose(slices.DeleteFunc(nodes, w.isSilent), w.peers.Burden, size, len(w.layers.guards))
	keysOf = map[string][]string{}
	for _, key := range c.keys {
		chair := chairs[w.layers.bucketOfKey(key)]
		if chair == "" {
			return nil, false
		}
		keysOf[chair] = append(keysOf[chair], key)
	}
	return keysOf, true
}

// runWithChairs runs a poll as if the chairs had agreed, while it asks them. It settles nothing if one of them then fails.
func (c *sealCheck) runWithChairs(ctx context.Context, p *poll, shares map[string][]string) (checksumsChecked bool, outcome error, settled bool) {
	w := c.witnesses
	early := p.early.Load()
	began := time.Now()
	asking, stop := context.WithCancel(ctx)
	defer stop()
	answers := make(chan chairsAnswer, len(shares))
	for chair, keys := range shares {
		go func() { answers <- w.askChair(asking, chair, keys) }()
	}
	awaited := slices.Collect(maps.Keys(shares))
	w.chargeSeals(len(shares), p.size)
	p.countOn(awaited)
	outcome = p.run(ctx)
	if _, denied := errors.AsType[earlyDenial](outcome); denied {
		return false, outcome, true
	}
	switch answer := w.awaitChairs(awaited, answers, time.Since(began)); {
	case answer.agrees():
		return answer.checksumsChecked, outcome, true
	case ctx.Err() != nil:
		return false, cmp.Or(outcome, ctx.Err()), true
	case answer.denies() && early:
		return false, earlyDenial(answer.url), true
	case answer.denies():
		w.note(answer.testimony, 0, 0)
		w.chairs.PassOver(answer.url, troubleLasts)
	case errors.Is(answer.err, ErrBusy):
		w.chairs.PassOver(answer.url, busyChairRests)
	default:
		w.chairs.PassOver(answer.url, troubleLasts)
	}
	return false, outcome, errors.Is(outcome, ErrBusy) // Another chair would need the same witnesses.
}

// runAlone has this node write the beacon itself, once it and its committee have found the objects.
func (c *sealCheck) runAlone(ctx context.Context, p *poll) (checksumsChecked bool, _ error) {
	if err := p.run(ctx); err != nil || !p.hasEnough() || p.found >= p.majority {
		return false, err
	}
	w := c.witnesses
	checked, err := w.ownRounds.Vouch(ctx, w.layers.claimOn(c.keys, func() error {
		<-c.looked
		return ctx.Err()
	}))
	switch {
	case errors.Is(err, errLateBeacon), s3.IsThrottled(err): // A store that is only slow or throttled gets no further load.
		return false, fmt.Errorf("%w: %v", ErrBusy, err)
	case errors.Is(err, beacon.ErrUnwritten): // A full bucket must not stop seals.
		err = w.askMajority(ctx, Sought{Keys: c.keys}, 1)
	}
	if errors.Is(err, errFewVotes) {
		return false, nil
	}
	return checked, err
}

type chairsAnswer struct {
	testimony
	checksumsChecked bool
}

// awaitChairs returns the first answer that does not agree, or else one for them all.
// It counts its patience in ticks, so that a pause of this node does not use it up.
func (w *witnesses) awaitChairs(awaited []string, answers <-chan chairsAnswer, committeeTook time.Duration) chairsAnswer {
	var waited time.Duration
	patience := max(chairPatience*committeeTook, 2*w.timeout())
	ticker := time.NewTicker(witnessLate)
	defer ticker.Stop()
	all := chairsAnswer{testimony: testimony{found: true}, checksumsChecked: true}
	for len(awaited) > 0 {
		if i := slices.IndexFunc(awaited, w.isSilent); i >= 0 || waited >= patience {
			return chairsAnswer{testimony: testimony{url: awaited[max(i, 0)], err: errLateChair}}
		}
		select {
		case answer := <-answers:
			if !answer.agrees() {
				return answer
			}
			all.checksumsChecked = all.checksumsChecked && answer.checksumsChecked
			awaited = slices.DeleteFunc(awaited, func(url string) bool { return url == answer.url })
		case <-ticker.C:
			waited += witnessLate
			if waited >= max(chairPatience*committeeTook, leastChairDelay) { // This seal goes on waiting, but later ones try another.
				for _, url := range awaited {
					w.chairs.NoteLate(url, troubleLasts)
				}
			}
		}
	}
	return all
}

func (w *witnesses) isSilent(url string) bool { return url != w.peers.Self() && w.peers.IsSilent(url) }

func (w *witnesses) askChair(ctx context.Context, url string, keys []string) (answer chairsAnswer) {
	answer.url = url
	defer panics.Recover("asking the chair", &answer.err)
	began := time.Now()
	var vouched Vouched
	if url == w.peers.Self() {
		vouched, answer.err = w.layers.Chair(ctx, keys)
	} else {
		vouched, answer.err = w.peers.Chair(ctx, url, keys)
	}
	if vouched.Found {
		w.chairs.Note(url, time.Since(began))
	}
	answer.found, answer.checksumsChecked = vouched.Found, vouched.ProbedAt == w.layers.addresses
	return answer
}
