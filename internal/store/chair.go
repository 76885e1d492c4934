package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/store/beacon"
	"github.com/tidemark/tidemark/internal/store/hedge"
	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// This file has a node's part as a chair. It gives package beacon the buckets and the peers.

const (
	// beaconTimeout is how long seals wait for a beacon to be written.
	beaconTimeout = time.Second
	// A majority nearly always has a slow member. So one more witness is asked for every spareVoterPer that it needs,
	// but only one for each further caller that shares the poll.
	spareVoterPer = 3
)

var (
	errLateBeacon = errors.New("the store is too slow")
	// errFewVotes is enough for a node's own seals, since a peer that cannot look has no vote. It is not
	// enough for a chair's word, because the node that asks may be able to reach peers that would object.
	errFewVotes = errors.New("most other nodes cannot look in their buckets")
)

// Chair is Witness for the keys of new layers, and also shows that most nodes have the buckets in which it finds them.
func (l *Layers) Chair(ctx context.Context, keys []string) (Vouched, error) {
	if err := errors.Join(l.mayUseLayers(), l.Unusable()); err != nil {
		return Vouched{}, err
	}
	if l.witnesses == nil || len(keys) == 0 {
		return Vouched{}, errors.New("this node has nothing to vouch for")
	}
	checked, err := l.witnesses.rounds.Vouch(ctx, l.claimOn(keys, func() error { return l.findAll(ctx, Sought{Keys: keys}) }))
	if errors.Is(err, s3.ErrMissing) && !errors.Is(err, beacon.ErrUnwritten) {
		return Vouched{}, nil
	}
	vouched := Vouched{Found: err == nil}
	if checked {
		vouched.ProbedAt = l.addresses
	}
	return vouched, err
}

// Vouched is a chair's answer.
type Vouched struct {
	Found bool
	// ProbedAt is 0 unless the objects' buckets have refused wrong bytes since the question came. It then has the chair's addresses.
	// Hosts upload to those of the node that has signed their URLs, so a probe through another gateway shows nothing.
	ProbedAt uint64
}

func (l *Layers) digestAddresses() uint64 {
	digest := fnv.New64a()
	for _, g := range l.guards {
		if bucket, isS3 := g.client(); isS3 {
			fmt.Fprintln(digest, bucket.Address())
		}
	}
	return digest.Sum64()
}

func (l *Layers) claimOn(keys []string, look func() error) beacon.Claim {
	c := beacon.Claim{Sample: keys[len(keys)-1], Look: look}
	for _, key := range keys {
		c.Buckets = append(c.Buckets, l.bucketOfKey(key))
	}
	return c
}

func (l *Layers) bucketOfKey(key string) int {
	id, _ := l.repository.ParseKey(key)
	return l.guardOf(id).index
}

func (l *Layers) checkBuckets(buckets []int) error {
	if i := slices.IndexFunc(buckets, func(b int) bool { return b < 0 || b >= len(l.guards) }); i >= 0 {
		return fmt.Errorf("this node has no store %d", buckets[i]+1)
	}
	return nil
}

// A beaconNode implements beacon.Cluster.
type beaconNode struct {
	*witnesses
	writes hedge.Hedger
}

func (n *beaconNode) Size() (nodes, buckets int) {
	return len(n.peers.Others()) + 1, len(n.layers.guards)
}

func (n *beaconNode) AskMajority(key string, buckets []int, sample string, callers int) error {
	return n.askMajority(context.Background(), Sought{Keys: []string{sample, key}, Buckets: buckets}, callers)
}

func (w *witnesses) askMajority(ctx context.Context, sought Sought, callers int) error {
	p := w.newPoll(sought)
	p.needMajority()
	p.first += min(p.majority/spareVoterPer, callers-1)
	p.spares = len(p.unasked)
	if err := p.run(ctx); err != nil || p.hasEnough() {
		return err
	}
	return errFewVotes
}

func (n *beaconNode) ProbeChecksums(buckets []int) (passed func() bool) {
	probes := checksumProbes{}
	for _, b := range buckets {
		probes.join(n.layers.guards[b])
	}
	return probes.passed
}

func (n *beaconNode) FindBeacon(key string, buckets []int) error {
	ctx, cancel := context.WithTimeout(context.Background(), n.timeout())
	defer cancel()
	found, err := n.layers.Witness(ctx, Sought{Keys: []string{key}, Buckets: buckets})
	if err == nil && !found {
		n.doubt()
		return errUnwitnessed
	}
	return err
}

// WriteBeacon writes another if one is late, since all the cluster's seals may be waiting.
func (n *beaconNode) WriteBeacon(buckets []int) (key string, err error) {
	type attempt struct {
		key string
		err error
	}
	ctx, cancel := context.WithTimeout(context.Background(), n.layers.TimeLimit(beaconTimeout, 1))
	defer cancel()
	first := hedge.Do(ctx, &n.writes, func(ctx context.Context) attempt {
		key := probe.Prefix + rand.Text()
		errs := make([]error, len(buckets))
		inParallel(len(buckets), func(i int) { errs[i] = n.layers.guards[buckets[i]].writeBeacon(ctx, key) })
		return attempt{key, cmp.Or(errs...)}
	})
	if first.err != nil && ctx.Err() != nil {
		return "", errLateBeacon
	}
	return first.key, first.err
}

// writeBeacon gives up no ballast, which deletions may need. The beacon stays until the
// late witnesses have looked, whose denials would count. probe.RemoveOld deletes what this leaves.
func (g *guard) writeBeacon(ctx context.Context, key string) error {
	if err := g.ballast.full.err(); err != nil {
		return err
	}
	defer time.AfterFunc(2*lateAnswers, func() {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		g.Bucket.Delete(ctx, []string{key})
	})
	return ignoreVersioning(g.Bucket.Create(ctx, key, []byte{0}))
}
