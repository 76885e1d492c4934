// Package beacon shows that most nodes have the buckets in which this node has found some new objects (I15).
//
// A beacon is a small object that the node writes to those buckets after those objects were uploaded. If most nodes find it,
// the buckets were no copy when it was written. No layer can stand in for a beacon, since it may be older than the copy,
// or in another bucket. One round serves all who wait, so the cost depends on neither the rate of seals nor the number of nodes.
//
// The model "chair" checks these steps, and journal/the-committees-chair.md has the reasons.
package beacon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/gather"
	"github.com/tidemark/tidemark/internal/base/panics"
)

const (
	// In a round, half of the nodes each send a HEAD to each bucket. A chair's rounds are spaced so that
	// a bucket gets about 1,000 of those a second at most, and a node sends about 250.
	spacingPerNode, spacingPerBucket = 500 * time.Microsecond, 2 * time.Millisecond
	// A seal must not wait for its round for longer than its call may last.
	leastSpacing, mostSpacing = 10 * time.Millisecond, 4 * time.Second
	// usualRounds is how many rounds are in progress, at the least spacing, on a store that does not stall.
	usualRounds = 6
)

var (
	// ErrUnwritten means that a round has decided nothing, because it had no beacon.
	ErrUnwritten = errors.New("this node could not write a beacon")

	errMissedRound = errors.New("the objects were found too late for this round")
)

// A Cluster is the buckets and the peers of one node.
type Cluster interface {
	// WriteBeacon writes a new beacon, and sees to it that it is deleted later.
	WriteBeacon(buckets []int) (key string, err error)
	// ProbeChecksums begins to test that some buckets refuse wrong bytes. The function that it returns waits for the outcome.
	ProbeChecksums(buckets []int) (passed func() bool)
	// FindBeacon fails unless this node finds a beacon.
	FindBeacon(key string, buckets []int) error
	// AskMajority fails if most nodes do not find a beacon and one object. So many callers wait for it.
	AskMajority(key string, buckets []int, sample string, callers int) error
	// Size returns how many nodes and buckets there are.
	Size() (nodes, buckets int)
}

// Rounds are one node's beacons. They overlap, so nobody waits for an earlier one to end.
type Rounds struct {
	cluster Cluster
	claims  gather.Batcher[*claim]

	forOneNode bool
}

// A Claim is about some objects whose uploads have ended.
type Claim struct {
	Buckets []int
	// Sample is the key of one of the objects.
	Sample string
	// Look fails unless this node finds them all.
	Look func() error
}

// A claim is one caller's part in a round.
type claim struct {
	Claim
	looked  chan struct{}
	found   bool // it is set before looked is closed
	outcome chan outcome
}

type outcome struct {
	checksumsChecked bool
	err              error
}

// ForChair returns rounds that serve a whole cluster.
func ForChair(cluster Cluster) *Rounds {
	r := &Rounds{cluster: cluster}
	r.claims = gather.Batcher[*claim]{Run: r.run, Spacing: r.spacing, InStep: r.isOneOfSeveral, IsDear: true, Usual: usualRounds}
	return r
}

// ForOneNode returns rounds that are so far apart that those of all nodes together cost as much as one chair's.
func ForOneNode(cluster Cluster) *Rounds {
	r := ForChair(cluster)
	r.forOneNode = true
	return r
}

// isOneOfSeveral reports whether a seal of several layers may wait for other chairs' rounds too.
func (r *Rounds) isOneOfSeveral() bool { return !r.forOneNode && Seats(r.cluster.Size()) > 1 }

func (r *Rounds) spacing() time.Duration {
	nodes, buckets := r.cluster.Size()
	spacing := max(time.Duration(nodes)*spacingPerNode, time.Duration(buckets)*spacingPerBucket, leastSpacing)
	if r.forOneNode {
		spacing *= time.Duration(nodes)
	}
	return min(spacing, mostSpacing)
}

// Vouch returns nil once this node has found the objects, and most nodes have shown that they have the same buckets. The beacon is
// written during the look. The round also tries those buckets with wrong bytes, which spares each caller a probe of its own.
func (r *Rounds) Vouch(ctx context.Context, objects Claim) (checksumsChecked bool, _ error) {
	c := &claim{Claim: objects, looked: make(chan struct{}), outcome: make(chan outcome, 1)}
	r.claims.Add(c)
	err := c.Look()
	c.found = err == nil
	close(c.looked)
	if err != nil {
		return false, err
	}
	for {
		select {
		case o := <-c.outcome:
			if !errors.Is(o.err, errMissedRound) {
				return o.checksumsChecked, o.err
			}
			r.claims.Add(c)
		case <-ctx.Done():
			return false, fmt.Errorf("most other nodes have yet to look in their buckets: %w", ctx.Err())
		}
	}
}

func (r *Rounds) run(claims []*claim) {
	var o outcome
	defer func() {
		for _, c := range claims {
			c.outcome <- o
		}
	}()
	defer panics.Recover("a round of beacons", &o.err)
	buckets := bucketsOf(claims)
	checksumsPassed := r.cluster.ProbeChecksums(buckets)
	began := time.Now()
	key, err := r.cluster.WriteBeacon(buckets)
	if err != nil {
		o.err = fmt.Errorf("%w: %w", ErrUnwritten, err)
		return
	}
	claims = foundWithin(time.Since(began)/4, claims)
	if len(claims) > 0 {
		o.err = r.poll(key, claims)
		o.checksumsChecked = o.err == nil && checksumsPassed()
	}
}

func bucketsOf(claims []*claim) (buckets []int) {
	for _, c := range claims {
		buckets = append(buckets, c.Buckets...)
	}
	slices.Sort(buckets)
	return slices.Compact(buckets)
}

// foundWithin returns the claims whose looks succeed in time, and dismisses the others. One slow look must not hold up a whole cluster's seals.
func foundWithin(patience time.Duration, claims []*claim) (found []*claim) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for _, c := range claims {
		select {
		case <-c.looked:
		case <-ctx.Done():
		}
	}
	for _, c := range claims {
		if c.isFound() {
			found = append(found, c)
		} else {
			c.outcome <- outcome{err: errMissedRound}
		}
	}
	return found
}

func (c *claim) isFound() bool {
	select {
	case <-c.looked:
		return c.found
	default:
		return false
	}
}

// poll has this node look for its beacon too, in case its address changed between the write and the looks.
// The majority also looks for one of the objects, since the beacon may have gone over an old connection, which still leads to the original.
func (r *Rounds) poll(beacon string, claims []*claim) error {
	buckets, sample := bucketsOf(claims), claims[len(claims)-1].Sample
	own := make(chan error, 1)
	go func() {
		var err error
		defer func() { own <- err }()
		defer panics.Recover("looking for a beacon", &err)
		err = r.cluster.FindBeacon(beacon, buckets)
	}()
	if err := r.cluster.AskMajority(beacon, buckets, sample, len(claims)); err != nil {
		return err
	}
	return <-own
}
