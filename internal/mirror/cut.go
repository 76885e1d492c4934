package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/mirror/page"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const (
	// historyFolder has the plan of each round that the record has accepted, until its garbage is deleted.
	historyFolder = "history/"
	wholeSuffix   = ".whole"
)

// A Cut is a round at which the mirror has the whole repository.
type Cut struct {
	Round  uint64 `json:"round"`
	UnixMs int64  `json:"unix_ms"`
}

// String returns the cut's time.
func (c Cut) String() string {
	if c.Round == 0 {
		return "never"
	}
	return time.UnixMilli(c.UnixMs).UTC().Format("2006-01-02T15:04:05.000Z")
}

func (c Cut) name(whole bool) string {
	name := fmt.Sprintf("%020d-%d", c.Round, c.UnixMs)
	if whole {
		return name + wholeSuffix
	}
	return name
}

func parseCut(name string) (c Cut, whole bool) {
	name, whole = strings.CutSuffix(name, wholeSuffix)
	if _, err := fmt.Sscanf(name, "%d-%d", &c.Round, &c.UnixMs); err != nil {
		return Cut{Round: 1 << 63}, false // It is not the mirror's, and is never deleted.
	}
	return c, whole
}

// A Copy is a mirror as one reads it: for a drill, or to start a cluster on it.
type Copy struct {
	copier
	record record
	chains []chain
	// Cut is the one that Choose has chosen.
	Cut Cut
}

// Open reads the record in a mirror's buckets.
func Open(ctx context.Context, all []s3.Bucket) (*Copy, error) {
	const requestsAtOnce = 128
	c := &Copy{}
	c.to.all, c.places = all, make(chan struct{}, requestsAtOnce)
	var err error
	c.record, err = c.to.readRecord(ctx)
	c.to.repository = c.record.Repository
	return c, err
}

// Repository returns the one of which this is a mirror.
func (c *Copy) Repository() ids.Repository { return c.record.Repository }

// Keyring returns the first site's, as it is stored.
func (c *Copy) Keyring() []byte { return c.record.Keyring }

// Promoted reports whether Promote had been called when the mirror was opened.
func (c *Copy) Promoted() bool { return c.record.Promoted }

// Cuts returns those that are kept, oldest first.
func (c *Copy) Cuts(ctx context.Context) (cuts []Cut, _ error) {
	objects, err := c.to.list(ctx, historyFolder, "")
	for _, o := range objects {
		if cut, whole := parseCut(o.Key); whole && c.record.Ripe <= cut.Round && cut.Round <= c.record.Whole.Round {
			cuts = append(cuts, cut)
		}
	}
	return cuts, err
}

// Choose takes the last cut that is no later than a time, or the last of all if that is zero.
func (c *Copy) Choose(ctx context.Context, latest time.Time) error {
	c.Cut = c.record.Whole
	if c.Cut.Round == 0 {
		return errors.New("the mirror has no whole copy, since its first copy has not ended")
	}
	if !latest.IsZero() && latest.UnixMilli() < c.Cut.UnixMs {
		cuts, err := c.Cuts(ctx)
		if err != nil {
			return err
		}
		earlier := slices.DeleteFunc(slices.Clone(cuts), func(cut Cut) bool { return cut.UnixMs > latest.UnixMilli() })
		if len(earlier) == 0 {
			return fmt.Errorf("the mirror reaches back only to %v", append(cuts, c.Cut)[0])
		}
		c.Cut = earlier[len(earlier)-1]
	}
	var round plan
	err := c.to.readJSON(ctx, historyFolder+c.Cut.name(true), &round)
	c.chains = round.Chains
	return err
}

// Shards returns how many the cut has.
func (c *Copy) Shards() int { return len(c.chains) }

// Load gives apply a shard's rows at the cut, as bucketlog.Archive.Load does.
func (c *Copy) Load(ctx context.Context, archive bucketlog.Archive, apply bucketlog.Apply) error {
	const partsAtOnce, pagesAtOnce = 2, 16 // for each of several shards
	chain := c.chains[archive.Shard]
	var base []string
	for part := range int(chain.Parts) {
		base = append(base, page.BaseName(chain.ID, chain.Base, part))
	}
	log, err := c.pagesOf(ctx, chain)
	if err != nil {
		return fmt.Errorf("shard %d: %w", archive.Shard, err)
	}
	for _, names := range slices.Concat(slices.Collect(slices.Chunk(base, partsAtOnce)), slices.Collect(slices.Chunk(log, pagesAtOnce))) {
		pages, err := c.readPages(ctx, archive, names)
		if err != nil {
			return fmt.Errorf("shard %d: %w", archive.Shard, err)
		}
		for _, writes := range pages {
			if err := apply(writes); err != nil {
				return err
			}
		}
	}
	return nil
}

// pagesOf names the fewest pages that lead from a chain's base to its end.
func (c *Copy) pagesOf(ctx context.Context, chain chain) (names []string, _ error) {
	prefix := c.to.key(pagesFolder)
	var stored []page.Span
	err := each(ctx, c.to.all[0], prefix+chain.ID+"/", prefix+page.Boundary(chain.ID, chain.Base), func(o s3.Object) bool {
		after, through, isLog := page.ParseLogName(o.Key)
		if isLog && through <= chain.Place.Index {
			stored = append(stored, page.Span{After: after, Through: through})
		}
		return through <= chain.Place.Index
	})
	if err != nil {
		return nil, err
	}
	path, gap := page.Cover(stored, chain.Base, chain.Place.Index)
	if gap != 0 {
		return nil, fmt.Errorf("the mirror lacks the page %s%s.*; try an earlier time", prefix, page.Boundary(chain.ID, gap))
	}
	for _, span := range path {
		names = append(names, page.LogName(chain.ID, span.After, span.Through))
	}
	return names, nil
}

func (c *Copy) readPages(ctx context.Context, archive bucketlog.Archive, names []string) ([]*engine.Batch, error) {
	pages := make([]*engine.Batch, len(names))
	group, ctx := errgroup.WithContext(ctx)
	for i, name := range names {
		group.Go(func() error {
			key := c.to.key(pagesFolder + name)
			data, err := readAll(ctx, c.to.all[0], key)
			if err == nil {
				data, err = archive.OpenOther(name, data)
			}
			if damage, damaged := errors.AsType[*bucketlog.DamageError](err); damaged {
				damage.Key = key
			}
			pages[i] = engine.BatchOf(data)
			return err
		})
	}
	err := group.Wait()
	return pages, err
}

// Absent returns those of some layers that the mirror lacks, or has with other bytes.
func (c *Copy) Absent(ctx context.Context, layers []schema.Layer, readBytes bool) ([]schema.Layer, error) {
	lacks := make([]bool, len(layers))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cap(c.places))
	for i, l := range layers {
		group.Go(func() error {
			err := c.check(ctx, layer{Shard: l.ID.Shard, Serial: l.ID.Serial, Size: l.Spec.Size, SHA256: l.Spec.SHA256[:], PartShift: l.Spec.PartShift}, readBytes)
			if lacks[i] = isDefinite(err); lacks[i] {
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	var absent []schema.Layer
	for i, l := range layers {
		if lacks[i] {
			absent = append(absent, l)
		}
	}
	return absent, err
}

// CheckKept fails if the cut may have been reclaimed since it was chosen.
func (c *Copy) CheckKept(ctx context.Context) error {
	r, err := c.to.readRecord(ctx)
	return errors.Join(err, c.keptBy(r))
}

func (c *Copy) keptBy(r record) error {
	if r.Ripe > c.Cut.Round {
		return fmt.Errorf("the mirror has meanwhile let go of %v; choose a later time, or raise its delay", c.Cut)
	}
	return nil
}

// Promote ends the mirror, so that no process deletes anything that the cut needs (M7). It then gives the buckets
// their keyring. It can be repeated.
func (c *Copy) Promote(ctx context.Context) error {
	const tries = 20 // A process that still runs may win the race a few times.
	for try := 0; ; try++ {
		r, err := c.to.readRecord(ctx)
		if err = errors.Join(err, c.keptBy(r)); err != nil {
			return err
		}
		if r.Promoted {
			return createOnce(ctx, c.to.all[0], store.KeyringKey(r.Repository), r.Keyring)
		}
		r.Promoted, r.Keyring = true, c.record.Keyring
		if err := c.to.writeRecord(ctx, r); err != nil && try >= tries {
			return err
		}
	}
}

// Clear deletes the mirror's own objects but for its record, once a cluster has logs of its own in these buckets.
func (c *Copy) Clear(ctx context.Context) error { return c.to.deleteBefore(ctx, "", "") }
