package store

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
)

// transferLife is how long a presigned URL works.
const transferLife = time.Hour

// Layers is one repository's objects, over all its buckets. It is the only
// part of a node that can delete, and it wants proof (I6).
type Layers struct {
	repository ids.Repository
	generation int
	buckets    []Bucket
}

// Repository returns the repository's ID.
func (l *Layers) Repository() ids.Repository { return l.repository }

// Key returns the key of a layer's object.
func (l *Layers) Key(id ids.Layer) string { return l.repository.Key(id) }

func (l *Layers) bucket(id ids.Layer) Bucket { return l.buckets[id.Bucket(len(l.buckets))] }

// PresignPut allows the upload of exactly the declared bytes.
func (l *Layers) PresignPut(layer catalog.Layer) (Transfer, error) {
	return l.bucket(layer.ID).PresignPut(l.Key(layer.ID), layer.Spec.Size, layer.Spec.SHA256, transferLife)
}

// PresignGet allows a layer to be read.
func (l *Layers) PresignGet(layer catalog.Layer) (Transfer, error) {
	return l.bucket(layer.ID).PresignGet(l.Key(layer.ID), transferLife)
}

// Verify asks about up to a chain's worth of layers at once. A layer that the
// store gave no clear answer about has no verdict, and the error says why.
func (l *Layers) Verify(ctx context.Context, layers []catalog.Layer) (catalog.Verdicts, error) {
	return judge(layers, func(layer catalog.Layer) error {
		spec := layer.Spec
		return l.bucket(layer.ID).VerifyParts(ctx, l.Key(layer.ID), spec.Size, spec.PartSize(), spec.SHA256)
	})
}

// Present is like Verify for up to 256 layers, but never reads their bytes. It
// compares the size, and the checksum if the store keeps one.
func (l *Layers) Present(ctx context.Context, layers []catalog.Layer) (catalog.Verdicts, error) {
	return judge(layers, func(layer catalog.Layer) error {
		head, err := l.bucket(layer.ID).Head(ctx, l.Key(layer.ID))
		if err != nil {
			return err
		}
		if head.Size != layer.Spec.Size || head.HasChecksum && head.SHA256 != layer.Spec.SHA256 {
			return ErrMismatch
		}
		return nil
	})
}

// judge checks layers side by side, and turns each clear answer into a verdict.
func judge(layers []catalog.Layer, check func(catalog.Layer) error) (catalog.Verdicts, error) {
	answers := make([]error, len(layers))
	together(len(layers), func(i int) { answers[i] = check(layers[i]) })
	verdicts := make(catalog.Verdicts, len(layers))
	var unclear error
	for i, err := range answers {
		if err == nil || errors.Is(err, ErrMissing) || errors.Is(err, ErrMismatch) {
			verdicts[layers[i].ID] = err == nil
		} else {
			unclear = err
		}
	}
	return verdicts, unclear
}

// Exists reports whether there is any object under a layer's key.
func (l *Layers) Exists(ctx context.Context, id ids.Layer) (bool, error) {
	const noSuchSize = -1
	switch err := l.bucket(id).Verify(ctx, l.Key(id), noSuchSize, [32]byte{}); {
	case errors.Is(err, ErrMismatch):
		return true, nil
	case errors.Is(err, ErrMissing):
		return false, nil
	default:
		return false, err
	}
}

// Delete returns the layers that the store says are gone, and one of the
// errors of the others.
func (l *Layers) Delete(ctx context.Context, doomed []catalog.Doomed) ([]catalog.Doomed, error) {
	type batch struct {
		doomed  []catalog.Doomed
		keys    []string
		answers []error
	}
	batches := make([]batch, len(l.buckets))
	for _, d := range doomed {
		b := &batches[d.Layer().Bucket(len(batches))]
		b.doomed, b.keys = append(b.doomed, d), append(b.keys, l.Key(d.Layer()))
	}
	together(len(batches), func(i int) {
		if b := &batches[i]; len(b.keys) > 0 {
			b.answers = l.buckets[i].Delete(ctx, b.keys)
		}
	})
	var gone []catalog.Doomed
	var failed error
	for _, b := range batches {
		for i, err := range b.answers {
			if err == nil {
				gone = append(gone, b.doomed[i])
			} else {
				failed = fmt.Errorf("deleting %s: %w", b.keys[i], err)
			}
		}
	}
	return gone, failed
}

// A Listed is a layer's object, as a listing shows it.
type Listed struct {
	ID            ids.Layer
	Size, Written int64
}

// List returns the next objects of one shard and spread after a serial, in
// order. It skips keys that are not this repository's layers, and returns
// nothing only at the end.
func (l *Layers) List(ctx context.Context, after ids.Layer, spread int) (listed []Listed, more bool, err error) {
	prefix := l.repository.Prefix(after.Shard, spread)
	for last := prefix + after.String(); ; {
		objects, more, err := l.buckets[spread%len(l.buckets)].List(ctx, prefix, last)
		if err != nil {
			return nil, false, err
		}
		for _, o := range objects {
			if id, ours := l.repository.ParseKey(o.Key); ours {
				listed = append(listed, Listed{id, o.Size, o.Written})
			}
		}
		if len(listed) > 0 || !more {
			return listed, more, nil
		}
		if len(objects) == 0 {
			return nil, false, fmt.Errorf("listing %s: the store returned an empty page", prefix)
		}
		last = objects[len(objects)-1].Key
	}
}

// AbortUploads aborts the unfinished multipart uploads of a shard's layers,
// if abandoned says that they can never be needed.
func (l *Layers) AbortUploads(ctx context.Context, shard ids.Shard, abandoned func(ids.Layer) (bool, error)) error {
	for _, bucket := range l.buckets {
		uploads, err := bucket.Uploads(ctx, l.repository.ShardPrefix(shard))
		if err != nil {
			return err
		}
		for _, upload := range uploads {
			id, abort := l.repository.ParseKey(upload.Key)
			if abort {
				abort, err = abandoned(id)
			}
			if abort && err == nil {
				err = bucket.Abort(ctx, upload)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// together calls f for 0 to n-1 side by side, the last on this goroutine.
func together(n int, f func(i int)) {
	var wg sync.WaitGroup
	for i := range n {
		if i < n-1 {
			wg.Go(func() { f(i) })
		} else {
			f(i)
		}
	}
	wg.Wait()
}
