package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/store/probe"
)

// A committee is not enough for a seal: a find is quicker than a denial, so a few nodes that share a copy would be each
// other's committee. So most peers must find a *beacon*, which is a small object that this node has just written to
// each of its buckets. No layer can stand in for that, since it may be older than the copy, or in another bucket.

// beaconTimeout is how long seals wait for a beacon to be written.
const beaconTimeout = time.Second

var errNoBeacon = errors.New("this node could not write a beacon")

// confirmByMajority shares one poll among the node's present seals.
func (w *witnesses) confirmByMajority(ctx context.Context, keys []string) error {
	turn := w.majorities.Join(func() error {
		beacon := probe.Prefix + rand.Text()
		defer w.layers.deleteBeacon(beacon)
		if w.layers.writeBeacon(beacon) != nil {
			return errNoBeacon
		}
		// The beacon may have gone over an old connection, which still leads to the original.
		return w.askMajority(context.Background(), []string{keys[len(keys)-1], beacon})
	})
	select {
	case <-turn.Done:
	case <-ctx.Done():
		return fmt.Errorf("most other nodes have yet to look in their buckets: %w", ctx.Err())
	}
	if errors.Is(turn.Err, errNoBeacon) { // A bucket that is full or slow must not stop seals.
		return w.askMajority(ctx, keys)
	}
	return turn.Err
}

func (w *witnesses) askMajority(ctx context.Context, keys []string) error {
	p := &poll{committee: w.choose(), witnesses: w, sought: Sought{Keys: keys}}
	p.first += p.majority - p.needed
	p.needed, p.spares = p.majority, len(p.unasked)
	return p.run(ctx)
}

// writeBeacon gives up no ballast, which deletions may need.
func (l *Layers) writeBeacon(key string) error {
	ctx, cancel := context.WithTimeout(context.Background(), beaconTimeout)
	defer cancel()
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
