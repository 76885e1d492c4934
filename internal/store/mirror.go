package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// MirrorSalvage names the salvage that a mirror's buckets show as unfinished. So no node starts on them until a promotion has finished it.
const MirrorSalvage = "mirror"

// CheckFitForMirror fails unless some buckets have never had a repository, and honour the conditions of writes.
func CheckFitForMirror(ctx context.Context, buckets []s3.Bucket) error {
	for i, bucket := range buckets {
		m, err := readMarker(ctx, bucket)
		if err == nil {
			return fmt.Errorf("%w: store %d has repository %s; mirror into an empty bucket or prefix", ErrForeign, i+1, m.Repository)
		}
		if errors.Is(err, s3.ErrMissing) {
			err = checkUnused(ctx, bucket)
		}
		if err == nil {
			err = bucket.CheckVersioning(ctx)
		}
		if err == nil {
			err = probe.New(bucket).Run(ctx)
		}
		if err != nil {
			return fmt.Errorf("store %d: %w", i+1, err)
		}
	}
	return nil
}

// MarkAsMirror gives as many other buckets this repository's markers, under MirrorSalvage. It can be repeated.
func (l *Layers) MarkAsMirror(ctx context.Context, buckets []s3.Bucket) error {
	text, _ := json.Marshal(Restore{Unfinished: MirrorSalvage}) // these fields cannot fail
	if err := createAgain(ctx, buckets[0], l.ownKey(restoreName(1)), text); err != nil {
		return err
	}
	for i, bucket := range buckets {
		m, err := readMarker(ctx, l.buckets[i])
		if err == nil {
			err = createMarker(ctx, bucket, m)
		}
		if err != nil {
			return err
		}
	}
	return CheckOrder(ctx, buckets)
}

// IsFull reports whether any bucket refuses uploads for lack of room.
func (l *Layers) IsFull() bool {
	return slices.ContainsFunc(l.guards, func(g *guard) bool { return g.ballast.full.err() != nil })
}

// KeyringKey returns the key of a repository's keyring, in its first bucket.
func KeyringKey(repository ids.Repository) string {
	return NewLayers(repository, nil).ownKey(keyringName)
}

// WithdrawalsPrefix begins the keys of a repository's Withdrawals.
func WithdrawalsPrefix(repository ids.Repository) string {
	return NewLayers(repository, nil).ownKey(withdrawalPrefix)
}
