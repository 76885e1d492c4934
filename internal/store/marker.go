package store

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/ids"
)

// markerKey is the object that says whose bucket this is. A catalog that took
// over another's bucket would see every layer in it as a stray.
const markerKey = "tidemark/repository.json"

type marker struct {
	Repository ids.Repository `json:"repository"`
	Founders   []string       `json:"founders"`
	Bucket     int            `json:"bucket"`
	Buckets    int            `json:"buckets"`
}

// ErrForeign means that buckets and catalog do not belong together, and that
// trying again will not help.
var ErrForeign = errors.New("wrong bucket")

// Claim is for a node that has no catalog yet. It returns the repository that
// these founders have made in the buckets, and makes one if they are unclaimed.
// Founders that race agree, because the marker can be created only once.
func Claim(ctx context.Context, buckets []Bucket, founders []string) (*Layers, error) {
	m := marker{
		Repository: ids.Repository(strings.ToLower(rand.Text()[:12])),
		Founders:   slices.Sorted(slices.Values(founders)),
		Buckets:    len(buckets),
	}
	var layers *Layers
	for i, bucket := range buckets {
		m.Bucket = i
		_, err := readMarker(ctx, bucket)
		if errors.Is(err, ErrMissing) {
			text, _ := json.Marshal(m)
			err = bucket.Create(ctx, markerKey, text)
		}
		if err != nil && !errors.Is(err, ErrExists) {
			return nil, err
		}
		if i == 0 {
			if layers, founders, err = Find(ctx, buckets); err != nil {
				return nil, err
			}
			if !slices.Equal(founders, m.Founders) {
				return nil, fmt.Errorf("%w: it belongs to repository %s, founded by %s; to join that one, use the same founders, or else use an empty bucket",
					ErrForeign, layers.repository, strings.Join(founders, ", "))
			}
			m.Repository = layers.repository
		}
	}
	return layers, layers.CheckMarkers(ctx)
}

// CheckMarkers returns ErrForeign unless the buckets are this repository's, in their order.
func (l *Layers) CheckMarkers(ctx context.Context) error {
	for i, bucket := range l.buckets {
		switch m, err := readMarker(ctx, bucket); {
		case errors.Is(err, ErrMissing):
			return fmt.Errorf("%w: this node's directory belongs to repository %s, and store %d has no %s; use that repository's bucket, or an empty directory",
				ErrForeign, l.repository, i+1, markerKey)
		case err != nil:
			return err
		case m.Repository != l.repository:
			return fmt.Errorf("%w: store %d belongs to another repository, %s, and this node's directory to %s; use a bucket and a directory that belong together",
				ErrForeign, i+1, m.Repository, l.repository)
		case m.Bucket != i || m.Buckets != len(l.buckets):
			return fmt.Errorf("%w: store %d of %d was store %d of %d when the repository was made; list the same stores in the same order",
				ErrForeign, i+1, len(l.buckets), m.Bucket+1, m.Buckets)
		}
	}
	return l.CheckGeneration(ctx)
}

func readMarker(ctx context.Context, bucket Bucket) (m marker, err error) {
	body, err := bucket.Open(ctx, markerKey)
	if err != nil {
		return m, err
	}
	defer body.Close()
	return m, json.NewDecoder(io.LimitReader(body, 1<<20)).Decode(&m)
}

func (l *Layers) foundedKey(shard ids.Shard) string {
	return fmt.Sprintf("tidemark/%s/founded/%d", l.Cluster(), shard)
}

// RecordFounded notes, outside every node's disk, that a shard is about to
// serve. From then on empty disks mean a loss, and not a new shard.
func (l *Layers) RecordFounded(ctx context.Context, shard ids.Shard) error {
	if err := l.buckets[0].Create(ctx, l.foundedKey(shard), []byte("founded\n")); !errors.Is(err, ErrExists) {
		return err
	}
	return nil
}

// Founded reports whether RecordFounded has been called for a shard.
func (l *Layers) Founded(ctx context.Context, shard ids.Shard) (bool, error) {
	body, err := l.buckets[0].Open(ctx, l.foundedKey(shard))
	if errors.Is(err, ErrMissing) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, body.Close()
}

// ClaimHolders claims the first block of holder numbers, from lowest on, that
// no earlier call has claimed.
func (l *Layers) ClaimHolders(ctx context.Context, lowest uint32) (block uint32, err error) {
	for block = lowest; ; block++ {
		if err := l.CreateOwn(ctx, fmt.Sprint("holders/", block), []byte("claimed\n")); !errors.Is(err, ErrExists) {
			return block, err
		}
	}
}
