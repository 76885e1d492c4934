package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// ErrGenerationTaken means that somebody else has begun the next generation.
var ErrGenerationTaken = errors.New("the repository has passed to another cluster")

// Supersede begins the next generation, which ends this one. It returns what Cluster is in the new one.
func (l *Layers) Supersede(ctx context.Context, r Restore) (cluster ids.Repository, _ error) {
	r.Founders = slices.Sorted(slices.Values(r.Founders))
	r.Attempt = 1 + rand.IntN(math.MaxInt32-1)
	text, _ := json.Marshal(r) // these fields cannot fail
	err := Patiently(ctx, func() error { return createAgain(ctx, l.buckets[0], l.ownKey(restoreName(l.generation+1)), text) })
	if errors.Is(err, s3.ErrExists) {
		err = ErrGenerationTaken
	}
	next := Layers{repository: l.repository, generation: l.generation + 1, attempt: r.Attempt}
	return next.Cluster(), err
}

// UnfinishedSalvage returns the name of the salvage that Find has found under way, or "".
func (l *Layers) UnfinishedSalvage() string { return l.unfinished }

// CheckNoSalvage fails if Find has found a salvage under way. Some shards may then be salvaged, and others not.
func (l *Layers) CheckNoSalvage() error {
	if l.unfinished == "" {
		return nil
	}
	if l.unfinished == MirrorSalvage {
		return fmt.Errorf("%w: it is a mirror of repository %s; to start a cluster on it, run tidemark mirror promote", ErrForeign, l.repository)
	}
	return fmt.Errorf("%w: a salvage of repository %s is unfinished; wait for it, or run tidemark salvage again", ErrForeign, l.repository)
}

// A Salvage is one that was finished.
type Salvage struct {
	Name string
	At   time.Time
}

// Salvages returns them, oldest first.
func (l *Layers) Salvages(ctx context.Context) (salvages []Salvage, _ error) {
	var name string
	for generation := 1; generation <= l.generation; generation++ {
		r, err := l.readRestore(ctx, generation)
		if err != nil {
			return nil, err
		}
		if r.At != 0 {
			salvages = append(salvages, Salvage{name, time.UnixMilli(r.At)})
		}
		name = r.Unfinished
	}
	return salvages, nil
}

// NoteFenced records that a salvage has replaced all ownership records. It returns how long ago, at least, that was first recorded.
func (l *Layers) NoteFenced(ctx context.Context, salvage string) (time.Duration, error) {
	const precision = time.Second // of an object's time
	name := "fenced/" + salvage
	err := l.CreateOwn(ctx, name, []byte("fenced\n"))
	if !errors.Is(err, s3.ErrExists) {
		return 0, err
	}
	head, err := l.buckets[0].Head(ctx, l.ownKey(name))
	if err != nil || head.Written == 0 {
		return 0, err
	}
	return max(l.Time().Sub(time.UnixMilli(head.Written))-precision, 0), nil
}

// ClaimSerialsAbove claims a block of a shard's serials that is above a given one, and above every claim that
// is listed. Unlike ClaimSerials it outlasts lost replies, because its claims have bytes of their own.
func (l *Layers) ClaimSerialsAbove(ctx context.Context, shard ids.Shard, used, skip uint64) (block uint64, _ error) {
	prefix := serialsPrefix(shard)
	claims, err := l.ListOwn(ctx, prefix)
	if err != nil {
		return 0, err
	}
	for _, claim := range claims {
		claimed, _ := strconv.ParseUint(claim.Key, 10, 32) // any other name gives 0
		used = max(used, claimed)
	}
	text := fmt.Appendf(nil, "claimed by a salvage, %x\n", rand.Uint64())
	for block = used + 1 + skip; ; block++ {
		var errs error
		for _, bucket := range l.buckets {
			key := l.ownKey(fmt.Sprint(prefix, block))
			errs = errors.Join(errs, Patiently(ctx, func() error { return createAgain(ctx, bucket, key, text) }))
		}
		if !errors.Is(errs, s3.ErrExists) {
			return block, errs
		}
	}
}

// createAgain creates an object, but also succeeds if that is there with the same text, as after a lost reply.
func createAgain(ctx context.Context, bucket s3.Bucket, key string, text []byte) error {
	err := bucket.Create(ctx, key, text)
	if !errors.Is(err, s3.ErrExists) {
		return err
	}
	stored, _, readErr := bucket.Read(ctx, key)
	if readErr == nil && bytes.Equal(stored, text) {
		return nil
	}
	return cmp.Or(readErr, err)
}
