package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// markerKey is the object that says whose bucket this is. Without it, a node with
// a mistake in its config would seal and delete layers in the wrong place.
const markerKey = s3.OwnPrefix + "repository.json"

// markerFormat is the only format that this version reads. Format 1 had no ownership records.
const markerFormat = 2

// ImportAdvice tells an operator how to bring over a repository from before markerFormat.
const ImportAdvice = "keep its bucket and its directories, run the old version's tidemark backup take, " +
	"and copy the snapshots to a new cluster with buckets of its own by tidemark salvage import"

type marker struct {
	Format     int            `json:"format"`
	Repository ids.Repository `json:"repository"`
	Founders   []string       `json:"founders"`
	Bucket     int            `json:"bucket"`
	Buckets    int            `json:"buckets"`
	// Shards is how many shards the repository has if its nodes' settings do not say.
	Shards int `json:"shards,omitempty"`
}

// ErrForeign means that buckets and catalog do not belong together, and that
// trying again will not help.
var ErrForeign = errors.New("wrong bucket")

// Claim is for a node that has no catalog yet. It returns the repository that
// these founders have made in the buckets, and makes one if they are unclaimed.
// Founders that race agree, because the marker can be created only once. For shards, see FoundedShards.
func Claim(ctx context.Context, buckets []s3.Bucket, founders []string, shards int) (*Layers, error) {
	m := marker{
		Repository: ids.Repository(strings.ToLower(rand.Text()[:12])),
		Founders:   slices.Sorted(slices.Values(founders)),
		Buckets:    len(buckets),
		Shards:     shards,
	}
	var layers *Layers
	for i, bucket := range buckets {
		m.Bucket = i
		_, err := readMarker(ctx, bucket)
		if errors.Is(err, s3.ErrMissing) {
			err = markUnused(ctx, bucket, m)
		}
		if err != nil {
			return nil, err
		}
		if i == 0 {
			layers, founders, err = Find(ctx, buckets)
			if err != nil {
				return nil, err
			}
			if err := layers.CheckNoSalvage(); err != nil {
				return nil, err
			}
			if !slices.Equal(founders, m.Founders) {
				return nil, fmt.Errorf("%w: it belongs to repository %s, founded by %s; to join or recover that one, use the same founders, "+
					"even if they are gone, and list the new nodes under join; or else use an empty bucket",
					ErrForeign, layers.repository, strings.Join(founders, ", "))
			}
			m.Repository = layers.repository
		}
	}
	for _, g := range layers.guards {
		if err := g.checkMarker(ctx); err != nil {
			return nil, err
		}
	}
	return layers, nil
}

// markUnused writes the marker of a bucket that has never had one. It first checks that the bucket
// really is unused, which a missing marker does not prove. It also checks that create-only writes
// work, because they decide the race between founders.
func markUnused(ctx context.Context, bucket s3.Bucket, m marker) error {
	if err := checkUnused(ctx, bucket); err != nil {
		return fmt.Errorf("store %d: %w", m.Bucket+1, err)
	}
	if err := probe.New(bucket).Run(ctx); err != nil {
		return fmt.Errorf("store %d: %w", m.Bucket+1, err)
	}
	return createMarker(ctx, bucket, m)
}

// createMarker writes the marker. It also succeeds if somebody else has written one first.
func createMarker(ctx context.Context, bucket s3.Bucket, m marker) error {
	m.Format = markerFormat
	text, _ := json.Marshal(m)
	err := bucket.Create(ctx, markerKey, text)
	if errors.Is(err, s3.ErrExists) {
		return nil
	}
	return err
}

// checkMarker returns ErrForeign if the marker is another repository's, or has
// another place among the buckets, and ErrMissing if there is none.
func (g *guard) checkMarker(ctx context.Context) error {
	m, err := readMarker(ctx, g.Bucket)
	if err != nil {
		return err
	}
	return g.accept(m)
}

func (g *guard) accept(m marker) error {
	switch l := g.layers; {
	case m.Repository != l.repository:
		return fmt.Errorf("%w: %s belongs to another repository, %s, and this node's directory to %s; use a bucket and a directory that belong together",
			ErrForeign, g.name(), m.Repository, l.repository)
	case m.Bucket != g.index || m.Buckets != len(l.buckets):
		return fmt.Errorf("%w: %s of %d was store %d of %d when the repository was made; list the same stores in the same order",
			ErrForeign, g.name(), len(l.buckets), m.Bucket+1, m.Buckets)
	}
	return nil
}

// CheckOrder fails if the markers that the buckets have are not those of one repository, each in its place.
func CheckOrder(ctx context.Context, buckets []s3.Bucket) error {
	var layers *Layers
	for i, bucket := range buckets {
		m, err := readMarker(ctx, bucket)
		if errors.Is(err, s3.ErrMissing) {
			continue
		} else if err != nil {
			return err
		}
		if layers == nil {
			layers = NewLayers(m.Repository, buckets)
		}
		if err := layers.guards[i].accept(m); err != nil {
			return err
		}
	}
	return nil
}

// checkTraces is for a bucket with no marker. It returns ErrForeign if the bucket
// has nothing else of this repository either.
func (g *guard) checkTraces(ctx context.Context) error {
	users, err := repositoriesIn(ctx, g.Bucket)
	if err != nil || slices.Contains(users, g.layers.repository) {
		return err
	}
	return fmt.Errorf("%w: this node's directory belongs to repository %s, and %s has no %s, nor anything else of it; use that repository's bucket, or an empty directory",
		ErrForeign, g.layers.repository, g.name(), markerKey)
}

func readMarker(ctx context.Context, bucket s3.Bucket) (m marker, err error) {
	text, _, err := bucket.Read(ctx, markerKey)
	if err != nil {
		return m, err
	}
	if err := json.Unmarshal(text, &m); err != nil {
		return m, err
	}
	if m.Repository != "" && m.Format != markerFormat {
		advice := "use the version that made it"
		if m.Format < markerFormat {
			advice = ImportAdvice
		}
		return m, fmt.Errorf("%w: its repository has format %d, and this version reads only format %d; %s",
			ErrForeign, m.Format, markerFormat, advice)
	}
	return m, nil
}

// ownedKey matches a key that names its repository.
var ownedKey = regexp.MustCompile(`^(?:tidemark|layers)/([a-z2-7]{12})(?:\.[0-9]+)?/(?:[0-9]+/./|owners/|serials/|founded/|holders/|backups/|restores/)`)

// repositoriesIn returns the repositories that have objects in a bucket. It looks
// only at the first page of each listing.
func repositoriesIn(ctx context.Context, bucket s3.Bucket) ([]ids.Repository, error) {
	var found []ids.Repository
	for _, prefix := range []string{s3.OwnPrefix, s3.LayersPrefix} {
		objects, _, err := bucket.List(ctx, prefix, "")
		if err != nil {
			return nil, err
		}
		for _, o := range objects {
			match := ownedKey.FindStringSubmatch(o.Key)
			if match != nil && !slices.Contains(found, ids.Repository(match[1])) {
				found = append(found, ids.Repository(match[1]))
			}
		}
	}
	return found, nil
}

// checkUnused is for a bucket with no marker. It fails if the bucket must have had one.
func checkUnused(ctx context.Context, bucket s3.Bucket) error {
	users, err := repositoriesIn(ctx, bucket)
	if err != nil || len(users) == 0 {
		return err
	}
	return fmt.Errorf("it has objects of repository %s, but no %s; remove any lifecycle rule that expires objects, and run tidemark doctor --restore-marker",
		users[0], markerKey)
}

// RestoreMarkers writes the markers that are missing, and returns how many were.
// The other objects in the buckets must show that they are one repository's.
func RestoreMarkers(ctx context.Context, buckets []s3.Bucket, founders []string) (restored int, err error) {
	m := marker{Founders: slices.Sorted(slices.Values(founders)), Buckets: len(buckets)}
	var unmarked []int
	for i, bucket := range buckets {
		present, err := readMarker(ctx, bucket)
		if errors.Is(err, s3.ErrMissing) {
			unmarked = append(unmarked, i)
			present, err = inferMarker(ctx, bucket, i, len(buckets))
		} else if err == nil {
			m.Founders, m.Shards = present.Founders, present.Shards
		}
		if err != nil {
			return 0, fmt.Errorf("store %d: %w", i+1, err)
		}
		m.Repository = cmp.Or(m.Repository, present.Repository)
		if present.Repository != m.Repository || present.Bucket != i || present.Buckets != len(buckets) {
			return 0, fmt.Errorf("%w: store %d is not store %d of %d in repository %s; use the stores that the nodes have, in the same order",
				ErrForeign, i+1, i+1, len(buckets), m.Repository)
		}
	}
	for _, i := range unmarked {
		m.Bucket = i
		if err := createMarker(ctx, buckets[i], m); err != nil {
			return restored, err
		}
		restored++
	}
	return restored, nil
}

// inferMarker works out which repository a bucket belongs to, and checks that its layers fit this
// position among the buckets.
func inferMarker(ctx context.Context, bucket s3.Bucket, index, count int) (marker, error) {
	users, err := repositoriesIn(ctx, bucket)
	if err != nil {
		return marker{}, err
	}
	if len(users) != 1 {
		return marker{}, fmt.Errorf("%w: it has objects of %d repositories, so whose it is cannot be told", ErrForeign, len(users))
	}
	if err := checkBucketCount(ctx, bucket, users[0], count); err != nil {
		return marker{}, err
	}
	objects, _, err := bucket.List(ctx, s3.LayersPrefix+string(users[0])+"/", "")
	if err != nil {
		return marker{}, err
	}
	for _, o := range objects {
		id, ours := users[0].ParseKey(o.Key)
		if ours && id.Bucket(count) != index {
			return marker{}, fmt.Errorf("%w: it has layer %s, which belongs in store %d; use the stores that the nodes have, in the same order",
				ErrForeign, id, id.Bucket(count)+1)
		}
	}
	return marker{Repository: users[0], Bucket: index, Buckets: count}, nil
}

// checkBucketCount compares the number of buckets with shard 0's ownership record, if there is one.
// The layers alone cannot show that a bucket was left out: the layers in the first of two buckets
// would also be in place if it were the only one.
func checkBucketCount(ctx context.Context, bucket s3.Bucket, repository ids.Repository, count int) error {
	text, _, err := bucket.Read(ctx, NewLayers(repository, nil).recordKey(0))
	if errors.Is(err, s3.ErrMissing) {
		return nil
	}
	if err != nil {
		return err
	}
	record, _ := recovery.ParseRecord(string(RecordIn(text, "").Data)) // a damaged record is ignored
	if record.Buckets != 0 && record.Buckets != count {
		return fmt.Errorf("%w: the repository has %d stores, and the file lists %d; use the stores that the nodes have, in the same order",
			ErrForeign, record.Buckets, count)
	}
	return nil
}

// ClaimHolders claims the first block of holder numbers, from lowest on, that
// no earlier call has claimed.
func (l *Layers) ClaimHolders(ctx context.Context, lowest uint32) (block uint32, err error) {
	for block = lowest; ; block++ {
		if err := l.CreateOwn(ctx, fmt.Sprint("holders/", block), []byte("claimed\n")); !errors.Is(err, s3.ErrExists) {
			return block, err
		}
	}
}
