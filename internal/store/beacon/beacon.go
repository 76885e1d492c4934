// Package beacon shows that most nodes have the buckets in which this node has found some new objects (I15).
//
// A beacon is a small object that the node writes to each bucket after those objects were uploaded. If most nodes find it,
// the buckets were no copy when it was written. No layer can stand in for a beacon, since it may be older than the copy,
// or in another bucket. One round serves all who wait, so the cost depends on neither the rate of seals nor the number of nodes.
//
// The model "chair" checks these steps, and journal/the-committees-chair.md has the reasons.
package beacon

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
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
	// Each round in progress beyond usualRounds doubles the spacing, so that they do not pile up on a store that stalls.
	usualRounds, mostDoublings = 6, 6
)

var (
	// ErrUnwritten means that a round has decided nothing, because it had no beacon.
	ErrUnwritten = errors.New("this node could not write a beacon")

	errMissedRound = errors.New("the objects were found too late for this round")
)

// A Cluster is the buckets and the peers of one node.
type Cluster interface {
	// WriteBeacon writes a new beacon to each bucket, and sees to it that it is deleted later.
	WriteBeacon() (key string, err error)
	// FindBeacon fails unless this node finds a beacon in each bucket.
	FindBeacon(key string) error
	// AskMajority fails if most nodes do not find some objects.
	AskMajority(ctx context.Context, keys []string) error
	// Size returns how many nodes and buckets there are.
	Size() (nodes, buckets int)
}

// Rounds are one node's beacons. They overlap, so nobody waits for an earlier one to end.
type Rounds struct {
	cluster Cluster
	claims  gather.Batcher[*claim]
	running atomic.Int32

	forOneNode bool
}

// A claim is one caller's part in a round.
type claim struct {
	sample  string
	looked  chan struct{}
	found   bool // it is set before looked is closed
	outcome chan error
}

// ForChair returns rounds that serve a whole cluster.
func ForChair(cluster Cluster) *Rounds {
	r := &Rounds{cluster: cluster}
	r.claims = gather.Batcher[*claim]{Run: r.run, Spacing: r.spacing, IsDear: true}
	return r
}

// ForOneNode returns rounds that are so far apart that those of all nodes together cost as much as one chair's.
func ForOneNode(cluster Cluster) *Rounds {
	r := ForChair(cluster)
	r.forOneNode = true
	return r
}

func (r *Rounds) spacing() time.Duration {
	nodes, buckets := r.cluster.Size()
	spacing := max(time.Duration(nodes)*spacingPerNode, time.Duration(buckets)*spacingPerBucket, leastSpacing)
	if r.forOneNode {
		spacing *= time.Duration(nodes)
	}
	return min(spacing<<min(max(r.running.Load()-usualRounds, 0), mostDoublings), mostSpacing)
}

// Vouch calls look, which must fail unless this node finds some objects whose uploads have ended. The sample is the key
// of one of those. Vouch returns nil once most nodes have shown that they have the same buckets. The beacon is written during the look.
func (r *Rounds) Vouch(ctx context.Context, sample string, look func() error) error {
	c := &claim{sample: sample, looked: make(chan struct{}), outcome: make(chan error, 1)}
	r.claims.Add(c)
	err := look()
	c.found = err == nil
	close(c.looked)
	if err != nil {
		return err
	}
	for {
		select {
		case err := <-c.outcome:
			if !errors.Is(err, errMissedRound) {
				return err
			}
			r.claims.Add(c)
		case <-ctx.Done():
			return fmt.Errorf("most other nodes have yet to look in their buckets: %w", ctx.Err())
		}
	}
}

func (r *Rounds) run(claims []*claim) {
	r.running.Add(1)
	defer r.running.Add(-1)
	var err error
	defer func() {
		for _, c := range claims {
			c.outcome <- err
		}
	}()
	defer panics.Recover("a round of beacons", &err)
	began := time.Now()
	key, err := r.cluster.WriteBeacon()
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrUnwritten, err)
		return
	}
	claims = foundWithin(time.Since(began)/4, claims)
	if len(claims) > 0 {
		err = r.poll(key, claims[len(claims)-1].sample)
	}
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
			c.outcome <- errMissedRound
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
func (r *Rounds) poll(beacon, sample string) error {
	own := make(chan error, 1)
	go func() {
		var err error
		defer func() { own <- err }()
		defer panics.Recover("looking for a beacon", &err)
		err = r.cluster.FindBeacon(beacon)
	}()
	if err := r.cluster.AskMajority(context.Background(), []string{sample, beacon}); err != nil {
		return err
	}
	return <-own
}
