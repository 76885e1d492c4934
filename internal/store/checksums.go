package store

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/base/gather"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A store may begin at any time to repeat checksums that it has not checked, as after its upgrade. So a seal goes
// by a checksum only if the store has refused wrong bytes since the upload. Otherwise it reads the layer.

// checksumProbeTimeout is how long a seal waits for that refusal.
const checksumProbeTimeout = time.Second

var errChecksumsUnchecked = errors.New("the store takes bytes that do not match their checksum")

// checksumProbes has a probe of each bucket that some new layers are in.
type checksumProbes map[*guard]*gather.Turn

// probesAtOnce lets each batch of seals have a probe at once, unless the store is slow.
const probesAtOnce = 8

// begin must be called after the layers' uploads have ended.
func (p checksumProbes) begin(l *Layers, layers []schema.Layer) {
	for _, layer := range layers {
		if g := l.guardOf(layer.ID); p[g] == nil {
			p[g] = g.checksumProbes.JoinAmong(probesAtOnce, g.requireCheckedChecksums)
		}
	}
}

// apply removes from the layers' heads the checksums that no probe vouches for.
func (p checksumProbes) apply(l *Layers, layers []schema.Layer, heads [][]s3.Head) {
	for i := range heads {
		probe := p[l.guardOf(layers[i].ID)]
		<-probe.Done
		for n := range heads[i] {
			heads[i][n].HasChecksum = heads[i][n].HasChecksum && probe.Err == nil
		}
	}
}

func (g *guard) requireCheckedChecksums() error {
	ctx, cancel := context.WithTimeout(context.Background(), checksumProbeTimeout)
	defer cancel()
	bucket, isS3 := g.client()
	if !isS3 {
		return nil
	}
	if err := g.layers.mayUseLayers(); err != nil {
		return err
	}
	err := bucket.ProbeChecksums(ctx, probe.Prefix+rand.Text())
	if bucket.IgnoresChecksums() {
		return errChecksumsUnchecked
	}
	return err
}

func (g *guard) client() (_ *s3.Client, isS3 bool) {
	inner := g.Bucket
	if patient, isWrapped := inner.(patientBucket); isWrapped {
		inner = patient.Bucket
	}
	bucket, isS3 := inner.(*s3.Client)
	return bucket, isS3
}
