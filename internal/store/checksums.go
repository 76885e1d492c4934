package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/gather"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A store may begin at any time to repeat checksums that it has not checked, as after its upgrade. So a seal goes
// by a checksum only if the store has refused wrong bytes since the upload. If the store takes them, or cannot be tried, the seal reads the layer.

const (
	// checksumProbeTimeout is the least that one probe has, and checksumProbePatience the least for all its repeats.
	checksumProbeTimeout  = time.Second
	checksumProbePatience = 4 * time.Second
	// checksumProbePause keeps a throttled node to ten probes a second, which is fewer than a busy one sends anyway.
	// All of the node's seals wait for them, so the pause does not grow.
	checksumProbePause = 100 * time.Millisecond
)

var (
	errChecksumsUnchecked = errors.New("the store takes bytes that do not match their checksum")
	errNoTimeForProbes    = errors.New("the store is too slow or too busy to show that it checks checksums")
)

// checksumProbes has a probe of each bucket that some new layers are in.
type checksumProbes map[*guard]*gather.Turn

// probesAtOnce lets each batch of seals have a probe at once, unless the store is slow.
const probesAtOnce = 8

// begin must be called after the layers' uploads have ended.
func (p checksumProbes) begin(l *Layers, layers []schema.Layer) {
	for _, layer := range layers {
		p.join(l.guardOf(layer.ID))
	}
}

// join adds a probe of each of some buckets that has none.
func (p checksumProbes) join(guards ...*guard) {
	for _, g := range guards {
		if p[g] == nil {
			most := probesAtOnce
			if g.budget.Throttling() != nil {
				most = 1
			}
			p[g] = g.checksumProbes.JoinAmong(most, g.requireCheckedChecksums)
		}
	}
}

// passed waits for the probes, and reports whether all have vouched for their buckets' checksums.
func (p checksumProbes) passed() bool {
	for _, probe := range p {
		if <-probe.Done; probe.Err != nil {
			return false
		}
	}
	return true
}

// apply removes from the layers' heads the checksums that no probe vouches for. It fails if the
// store has no time for probes, because reading the layers instead would only add to its load.
func (p checksumProbes) apply(l *Layers, layers []schema.Layer, heads [][]s3.Head) (strained error) {
	for i := range heads {
		probe := p[l.guardOf(layers[i].ID)]
		if probe == nil { // The chair has probed it, or the seal has failed.
			continue
		}
		<-probe.Done
		if errors.Is(probe.Err, errNoTimeForProbes) && hasChecksums(heads[i]) {
			strained = probe.Err
		}
		for n := range heads[i] {
			heads[i][n].HasChecksum = heads[i][n].HasChecksum && probe.Err == nil
		}
	}
	return strained
}

// requireCheckedChecksums repeats a probe that is throttled or late, for a few seconds.
func (g *guard) requireCheckedChecksums() error {
	bucket, isS3 := g.client()
	if !isS3 {
		return nil
	}
	if err := g.layers.mayUseLayers(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), g.budget.Limit(checksumProbePatience, 2))
	defer cancel()
	for least := checksumProbeTimeout; ; {
		try, cancel := context.WithTimeout(ctx, g.budget.Limit(least, 1))
		err := bucket.ProbeChecksums(try, probe.Prefix+rand.Text())
		late := try.Err() != nil
		cancel()
		switch {
		case bucket.IgnoresChecksums():
			return errChecksumsUnchecked
		case err == nil, !late && !s3.IsThrottled(err):
			return err
		case late:
			least *= 2
		}
		if !clock.Sleep(ctx, checksumProbePause) {
			return fmt.Errorf("%w: %v", errNoTimeForProbes, err)
		}
	}
}

func (g *guard) client() (_ *s3.Client, isS3 bool) {
	inner := g.Bucket
	if patient, isWrapped := inner.(patientBucket); isWrapped {
		inner = patient.Bucket
	}
	bucket, isS3 := inner.(*s3.Client)
	return bucket, isS3
}
