package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/store/beacon"
	"github.com/tidemark/tidemark/internal/store/hedge"
	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A committee is not enough for a seal: a find is quicker than a denial, so a few nodes that share a copy would be each
// other's committee. So a majority must take part. Where that is cheap, it looks for the objects themselves. Otherwise one member of
// the committee, its *chair*, has the majority look for a beacon. All nodes choose the same chair, so one beacon serves them all.
// Nothing but the cost depends on that. Only a few nodes are ever asked to be the chair, and a node writes beacons
// itself only if they all fail, and then seldom. So lateness, which more beacons would only add to, cannot multiply the work.

const (
	// beaconTimeout is how long seals wait for a beacon to be written.
	beaconTimeout = time.Second
	// mostChairs is how many nodes may be the chair.
	mostChairs = 3
	// Once the rest of the committee has answered, a chair that is not silent has chairPatience times as long
	// again, and at least as long as two witnesses in a row. Its own poll may take that long.
	chairPatience = 3
	// busyChairRests is how long the next chair takes the place of one that has too many calls.
	busyChairRests = 2 * time.Second
	// directHeadCost is the time in which the cluster may spend one HEAD, beyond its committees', on having a majority
	// look for the objects themselves. That is what a chair's rounds would cost. A node may be directBurst ahead.
	directHeadCost, directBurst = 500 * time.Microsecond, 500 * time.Millisecond
)

var (
	errLateBeacon = errors.New("the store is too slow")
	errLateChair  = errors.New("the chair has not answered")
)

// confirmSeal is confirm for new layers. It makes each of its polls with newPoll.
func (w *witnesses) confirmSeal(ctx context.Context, newPoll func() *poll) error {
	p := newPoll()
	keys := p.sought.Keys
	if w.affordsMajority(p) {
		p.needMajority()
		return p.run(ctx)
	}
	for range mostChairs {
		chair, exists := w.chair()
		if !exists {
			break
		}
		if outcome, settled := w.confirmWithChair(ctx, p, chair); settled {
			return outcome
		}
		p = newPoll()
	}
	if err := p.run(ctx); err != nil || !p.hasEnough() || p.found >= p.majority {
		return err
	}
	err := w.ownBeacons.Vouch(ctx, keys[len(keys)-1], func() error { return nil })
	// A full bucket must not stop seals. A store that is only slow or throttled gets no further load.
	isStrained := errors.Is(err, errLateBeacon) || s3.IsThrottled(err)
	if errors.Is(err, beacon.ErrUnwritten) && !isStrained {
		err = w.AskMajority(ctx, keys)
	} else if isStrained {
		return fmt.Errorf("%w: %v", ErrBusy, err)
	}
	if errors.Is(err, errFewVotes) {
		return nil
	}
	return err
}

// affordsMajority reports whether a majority should look for a poll's objects themselves, which saves a round trip.
// It counts what that would cost even if it says no, so a node that stays busy never does so.
func (w *witnesses) affordsMajority(p *poll) bool {
	further := p.majority - p.needed
	if further <= 1 {
		return true
	}
	nodes := len(p.unasked) + 1
	now := time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	owed := max(w.directPaidAt.Sub(now), 0) + time.Duration(further*len(p.sought.Keys)*nodes)*directHeadCost
	w.directPaidAt = now.Add(min(owed, 2*directBurst))
	return owed <= directBurst
}

// confirmWithChair runs a poll as if the chair had agreed, while it asks the chair. It settles nothing if the chair then fails.
func (w *witnesses) confirmWithChair(ctx context.Context, p *poll, chair string) (outcome error, settled bool) {
	early := p.early.Load()
	began := time.Now()
	asking, stop := context.WithCancel(ctx)
	defer stop()
	answers := make(chan testimony, 1)
	go func() { answers <- w.askChair(asking, chair, p.sought.Keys) }()
	p.countOn(chair)
	outcome = p.run(ctx)
	if _, denied := errors.AsType[earlyDenial](outcome); denied {
		return outcome, true
	}
	switch answer := w.awaitChair(chair, answers, max(chairPatience*time.Since(began), 2*w.timeout())); {
	case answer.agrees():
		return outcome, true
	case ctx.Err() != nil:
		return cmp.Or(outcome, ctx.Err()), true
	case answer.denies() && early:
		return earlyDenial(chair), true
	case answer.denies():
		w.note(answer, 0, 0)
		w.passOver(chair, troubleLasts)
	case errors.Is(answer.err, ErrBusy):
		w.passOver(chair, busyChairRests)
	default:
		w.passOver(chair, troubleLasts)
	}
	return nil, false
}

// awaitChair counts its patience in ticks, so that a pause of this node does not use it up.
func (w *witnesses) awaitChair(chair string, answers <-chan testimony, patience time.Duration) testimony {
	ticker := time.NewTicker(witnessLate)
	defer ticker.Stop()
	for ; patience > 0 && !w.isSilent(chair); patience -= witnessLate {
		select {
		case answer := <-answers:
			return answer
		case <-ticker.C:
		}
	}
	return testimony{url: chair, err: errLateChair}
}

func (w *witnesses) isSilent(url string) bool { return url != w.peers.Self() && w.peers.IsSilent(url) }

// chair returns the first that is fit of the few running nodes with the highest URLs. That may be this node.
func (w *witnesses) chair() (url string, exists bool) {
	running := slices.DeleteFunc(append(w.peers.Others(), w.peers.Self()), w.isSilent)
	slices.Sort(running)
	for _, url := range slices.Backward(running[max(len(running)-mostChairs, 0):]) {
		if !w.isPassedOver(url) {
			return url, true
		}
	}
	return "", false
}

func (w *witnesses) passOver(chair string, duration time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.passedOver[chair] = time.Now().Add(duration)
}

func (w *witnesses) isPassedOver(url string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Now().Before(w.passedOver[url])
}

func (w *witnesses) askChair(ctx context.Context, url string, keys []string) (answer testimony) {
	answer.url = url
	defer panics.Recover("asking the chair", &answer.err)
	sought := Sought{Keys: keys, AsChair: true}
	if url == w.peers.Self() {
		answer.found, answer.err = w.layers.Witness(ctx, sought)
	} else {
		answer.found, answer.err = w.peers.Witness(ctx, url, sought)
	}
	return answer
}

// errFewVotes is enough for a node's own seals, since a peer that cannot look has no vote. It is not
// enough for a chair's word, because the node that asks may be able to reach peers that would object.
var errFewVotes = errors.New("most other nodes cannot look in their buckets")

// AskMajority implements beacon.Cluster.
func (w *witnesses) AskMajority(ctx context.Context, keys []string) error {
	p := &poll{committee: w.choose(), witnesses: w, sought: Sought{Keys: keys}}
	p.needMajority()
	p.spares = len(p.unasked)
	if err := p.run(ctx); err != nil || p.hasEnough() {
		return err
	}
	return errFewVotes
}

// Size implements beacon.Cluster.
func (w *witnesses) Size() (nodes, buckets int) {
	return len(w.peers.Others()) + 1, len(w.layers.guards)
}

// FindBeacon implements beacon.Cluster.
func (w *witnesses) FindBeacon(key string) error {
	ctx, cancel := context.WithTimeout(context.Background(), w.timeout())
	defer cancel()
	found, err := w.layers.Witness(ctx, Sought{Keys: []string{key}})
	if err == nil && !found {
		w.doubt()
		return errUnwitnessed
	}
	return err
}

// WriteBeacon implements beacon.Cluster. All the cluster's seals may be waiting, so it writes another if one is late.
func (w *witnesses) WriteBeacon() (key string, err error) {
	type attempt struct {
		key string
		err error
	}
	ctx, cancel := context.WithTimeout(context.Background(), w.layers.TimeLimit(beaconTimeout, 1))
	defer cancel()
	first := hedge.Do(ctx, &w.beaconWrites, func(ctx context.Context) attempt {
		key := probe.Prefix + rand.Text()
		defer w.layers.deleteBeacon(key)
		return attempt{key, w.layers.writeBeacon(ctx, key)}
	})
	if first.err != nil && ctx.Err() != nil {
		return "", errLateBeacon
	}
	return first.key, first.err
}

// writeBeacon gives up no ballast, which deletions may need.
func (l *Layers) writeBeacon(ctx context.Context, key string) error {
	errs := make([]error, len(l.guards))
	inParallel(len(l.guards), func(i int) {
		if errs[i] = l.guards[i].ballast.full.err(); errs[i] == nil {
			errs[i] = ignoreVersioning(l.guards[i].Bucket.Create(ctx, key, []byte{0}))
		}
	})
	return cmp.Or(errs...)
}

// deleteBeacon waits for the late witnesses, whose denials would count. probe.RemoveOld deletes what it leaves.
func (l *Layers) deleteBeacon(key string) {
	time.AfterFunc(2*lateAnswers, func() {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		for _, g := range l.guards {
			g.Bucket.Delete(ctx, []string{key})
		}
	})
}
