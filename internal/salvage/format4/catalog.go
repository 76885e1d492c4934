package format4

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/backup"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/salvage/scratch"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// The rows of all shards are kept in one table, under these letters. The first four are also those of the old tables.
const (
	tableLayer    = 'l' // shard, serial → the old row
	tableSnapshot = 's' // time of creation, shard, serial → the old row
	tableNamed    = 'S' // shard and serial of a snapshot, one of its names, 0
	tableHeld     = 'h' // shard and serial of a layer that has a hold
	tableCovered  = 'v' // shard and serial of a layer in a chain that the import has come to
	tableCopied   = 'c' // shard and serial of a layer → the ID of its copy
)

func layerKey(table byte, id ids.Layer) schema.Key {
	return schema.Table(table).Shard(id.Shard).Serial(id.Serial)
}

// A source is the old repository, which is only read.
type source struct {
	repository ids.Repository
	buckets    []s3.Bucket
	rows       *scratch.Table
}

// findRepository reads the first bucket's marker, which had no format number then.
func (s *source) findRepository(ctx context.Context) error {
	var marker struct {
		Format, Bucket, Buckets int
		Repository              ids.Repository
	}
	text, _, err := store.Patient(s.buckets)[0].Read(ctx, s3.OwnPrefix+"repository.json")
	if err == nil {
		err = json.Unmarshal(text, &marker)
	}
	switch {
	case err != nil:
		return fmt.Errorf("looking for the old repository: %w", err)
	case marker.Format != 0:
		return errors.New("that repository is of a later version, which needs no import; start today's nodes on it, or see tidemark salvage --help")
	case marker.Bucket != 0 || marker.Buckets != len(s.buckets):
		return fmt.Errorf("the old repository has %d stores; list them all, in their order", marker.Buckets)
	}
	s.repository = marker.Repository
	return nil
}

// load reads a backup, or the newest if id is "". It returns the ID.
func (s *source) load(ctx context.Context, id string) (string, error) {
	if err := s.findRepository(ctx); err != nil {
		return "", err
	}
	own := store.NewLayers(s.repository, store.Patient(s.buckets))
	backups, err := backup.List(ctx, own)
	if err != nil {
		return "", err
	}
	if id == "" && len(backups) > 0 {
		id = slices.Max(backups)
	}
	if !slices.Contains(backups, id) {
		return "", fmt.Errorf("there is no such backup; the old repository has %q", backups)
	}
	for shard, shards := ids.Shard(0), uint64(1); uint64(shard) < shards; shard++ {
		err := backup.Read(ctx, own, id, shard, func(rows *engine.Batch) error {
			return rows.Each(func(_ engine.Op, key, value []byte) error {
				if string(key) != string(rune(schema.TableState)) {
					return s.keep(shard, key, value)
				}
				known, err := shardsIn(value)
				shards = max(shards, known)
				return err
			})
		})
		if err != nil {
			return "", fmt.Errorf("shard %d of backup %s: %w", shard, id, err)
		}
	}
	return id, nil
}

func (s *source) keep(shard ids.Shard, key schema.Key, value []byte) error {
	switch key[0] {
	case tableLayer:
		s.rows.Put(layerKey(tableLayer, ids.Layer{Shard: shard, Serial: key.LastSerial()}), value)
	case tableHeld:
		s.rows.Put(layerKey(tableHeld, ids.Layer{Shard: shard, Serial: key.SerialAt(1)}), nil)
	case tableNamed:
		s.rows.Put(key, nil)
	case tableSnapshot:
		found, err := decodeSnapshot(ids.Snapshot{Shard: shard, Serial: key.LastSerial()}, value)
		if err == nil && !found.deleted {
			s.rows.Put(schema.Table(tableSnapshot).Serial(found.created).Shard(shard).Serial(found.id.Serial), value)
		}
		return err
	}
	return nil
}

// chain returns the layers up to a head, root first.
func (s *source) chain(head ids.Layer) (chain []oldLayer, _ error) {
	for id := head; id.Serial != 0; {
		row, found, err := s.rows.Get(layerKey(tableLayer, id))
		if err != nil {
			return nil, err
		}
		if !found || len(chain) == schema.MaxDepth {
			return nil, fmt.Errorf("%w: the backup lacks %v", errLost, id)
		}
		l, err := decodeLayer(id, row)
		if err != nil {
			return nil, fmt.Errorf("%w: the row of %v: %w", errLost, id, err)
		}
		chain = append(chain, l)
		id = l.parent
	}
	slices.Reverse(chain)
	return chain, nil
}

func (s *source) names(id ids.Snapshot) (names []string, _ error) {
	view := schema.NewView(0, s.rows)
	prefix := schema.Table(tableNamed).Shard(id.Shard).Serial(id.Serial)
	for _, k := range view.Keys(prefix, prefix.End(), math.MaxInt) {
		names = append(names, k.TextAt(len(prefix)))
	}
	return names, view.Err()
}

var errMalformed = errors.New("it is malformed")

// A reader takes fields from a row or an index. After its first error it returns only zeros.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) upTo(most uint64) uint64 {
	n, size := binary.Uvarint(r.rest)
	if r.err != nil || size <= 0 || n > most {
		r.err = errMalformed
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *reader) number() uint64 { return r.upTo(math.MaxUint64) }

func (r *reader) fill(field []byte) {
	n := copy(field, r.rest)
	if r.rest = r.rest[n:]; n < len(field) {
		r.err = errMalformed
	}
}

func (r *reader) text() string {
	text := make([]byte, r.upTo(uint64(len(r.rest))))
	r.fill(text)
	return string(text)
}

// shardsIn returns how many shards a state knows of.
func shardsIn(state []byte) (uint64, error) {
	const oldestFormat, newestFormat, recovered = 3, 5, 1 << 1
	r := reader{rest: state}
	if format := r.number(); format < oldestFormat || format > newestFormat {
		return 0, fmt.Errorf("it has row format %d, and only %d to %d can be imported", format, oldestFormat, newestFormat)
	}
	if flags := r.number(); flags&recovered != 0 {
		for range 8 { // the numbers of its last recovery
			r.number()
		}
	}
	r.text() // the secret
	return r.upTo(ids.MaxShards), r.err
}

type oldLayer struct {
	id, parent ids.Layer
	sealed     bool
	kind       string
	size       int64
	partSize   int64 // 0 unless the object was uploaded in parts, whose checksums sum is then made of
	sum        [32]byte
}

func decodeLayer(id ids.Layer, row []byte) (oldLayer, error) {
	const child, foreign, copies, skips = 1 << 3, 1 << 4, 1 << 5, 1 << 6
	const sizeBits = 42
	l, r := oldLayer{id: id}, reader{rest: row}
	const stateSealed = 2
	l.sealed = r.number() == stateSealed
	flags := r.number()
	r.number() // its depth
	if flags&child != 0 {
		l.parent = ids.Layer{Shard: id.Shard, Serial: id.Serial - r.number()}
	}
	if flags&skips != 0 {
		r.number()
	}
	if flags&copies != 0 {
		r.text()
	}
	if flags&foreign != 0 {
		l.parent.Shard = ids.Shard(r.upTo(ids.MaxShards))
		l.parent.Serial = r.number()
	}
	if l.kind = []string{"", "memory", "disk", "filler"}[r.upTo(3)]; l.kind == "" {
		l.kind = r.text()
	}
	packed := r.number()
	l.size, l.partSize = int64(packed&(1<<sizeBits-1)), 1<<(packed>>sizeBits)&^1
	r.fill(l.sum[:])
	return l, r.err
}

type oldSnapshot struct {
	id        ids.Snapshot
	head      ids.Layer
	deleted   bool
	created   uint64 // in Unix milliseconds
	namespace string
	labels    map[string]string
}

func decodeSnapshot(id ids.Snapshot, row []byte) (oldSnapshot, error) {
	const deleted, late, named = 1 << 0, 1 << 1, 1 << 2
	s, r := oldSnapshot{id: id, labels: map[string]string{}}, reader{rest: row}
	flags := r.number()
	s.deleted = flags&deleted != 0
	if flags&late != 0 {
		s.created = r.number()
	}
	if flags&named != 0 {
		r.number()
	}
	s.head = ids.Layer{Shard: id.Shard, Serial: id.Serial - r.number()}
	var token ids.Token
	r.fill(token[:])
	s.created += uint64(token.UnixMilli())
	s.namespace = r.text()
	for range r.upTo(uint64(len(row))) {
		name := r.text()
		s.labels[name] = r.text()
	}
	return s, r.err
}
