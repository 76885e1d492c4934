package mirror

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/mirror/page"
	"github.com/tidemark/tidemark/internal/store/pace"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// reclaimAtOnce is how many rounds one pass takes. Its DELETEs are all dated from its beginning.
const reclaimAtOnce = 1000

// reclaim deletes what no kept round needs. It never looks at the first site (M5).
func (p *Process) reclaim(ctx context.Context) (more bool, _ error) {
	// A DELETE is dated from before the record that allows it, so the store refuses one that comes much later (M6).
	ctx = s3.WithSigningDate(pace.As(ctx, pace.Deletion), time.Now().Add(-max(p.to.all[0].ClockOffset(), 0)))
	r, err := p.to.readRecord(ctx)
	switch {
	case r.Promoted:
		return false, ErrPromoted
	case err != nil, r.Round.Number == 0:
		return false, err
	}
	var present plan
	if err := p.to.readJSON(ctx, r.Round.name(planName), &present); err != nil {
		return false, err
	}
	if err := p.to.deleteBefore(ctx, roundsFolder, fmt.Sprintf("%020d", r.Round.Number)); err != nil {
		return false, err
	}
	past, err := p.ripen(ctx, r)
	if err != nil {
		return false, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for _, name := range past[:min(len(past), reclaimAtOnce)] {
		group.Go(func() error { return p.reclaimRound(ctx, name, present.Chains) })
	}
	return len(past) > reclaimAtOnce, group.Wait()
}

// ripen proposes the last whole round that is older than the delay as the oldest to keep. It returns the rounds before the record's.
func (p *Process) ripen(ctx context.Context, r record) (past []string, _ error) {
	prefix, old := p.to.key(historyFolder), p.to.now().Add(-p.Config.Delay).UnixMilli()
	err := each(ctx, p.to.all[0], prefix, "", func(o s3.Object) bool {
		cut, whole := parseCut(o.Key[len(prefix):])
		switch {
		case cut.Round < r.Ripe:
			past = append(past, o.Key[len(prefix):])
		case o.Written > old, cut.Round > r.Whole.Round:
			return false
		case whole:
			p.ripe.Store(cut.Round)
		}
		return true
	})
	return past, err
}

func (p *Process) reclaimRound(ctx context.Context, name string, present []chain) error {
	var round plan
	if err := p.to.readJSON(ctx, historyFolder+name, &round); err != nil {
		return err
	}
	keys := make([][]string, len(p.to.all))
	for _, left := range round.Garbage {
		if left.PagesBefore != 0 {
			if err := p.to.deleteBefore(ctx, pagesFolder+left.Chain, page.Boundary("", left.PagesBefore)); err != nil {
				return err
			}
		}
		// A salvage can bring a layer back. The chain that follows it finds its own garbage.
		if present[left.Shard].ID != left.Chain {
			continue
		}
		for _, l := range left.Layers {
			left.Keys = append(left.Keys, l.keys(p.to.repository)...)
		}
		for _, key := range left.Keys {
			if id, ours := p.to.repository.ParseKey(key); ours {
				keys[id.Bucket(len(keys))] = append(keys[id.Bucket(len(keys))], key)
			}
		}
	}
	for i, some := range keys {
		if err := deleteAll(ctx, p.to.all[i], some); err != nil {
			return err
		}
	}
	return deleteAll(ctx, p.to.all[0], []string{p.to.key(historyFolder + name)})
}

// deleteBefore deletes what list returns.
func (b buckets) deleteBefore(ctx context.Context, folder, before string) error {
	objects, err := b.list(ctx, folder, before)
	if err != nil {
		return err
	}
	var keys []string
	for _, o := range objects {
		keys = append(keys, b.key(folder+o.Key))
	}
	return deleteAll(ctx, b.all[0], keys)
}

func deleteAll(ctx context.Context, bucket s3.Bucket, keys []string) error {
	slices.Sort(keys)
	for some := range slices.Chunk(slices.Compact(keys), s3.PageSize) { // A batch that repeats a key can crash Ceph's gateway.
		if err := patiently(ctx, func(ctx context.Context) error { return cmp.Or(bucket.Delete(ctx, some)...) }); err != nil {
			return err
		}
	}
	return nil
}
