package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/backup"
	"github.com/tidemark/tidemark/internal/catalog/mend"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/salvage/scratch"
	"github.com/tidemark/tidemark/internal/store"
)

// A shard is one shard's part of a plan.
type shard struct {
	id ids.Shard
	// seen has its ownership records from before its log was read.
	seen []store.Record
	// newest is nil unless it is later than chosen. It may have only the rows that outlast a salvage.
	chosen, newest *Version
	// superseded is nil, or the log in place of which a disk was chosen.
	superseded *Version
	// ends is as in mend.Shard.
	ends []engine.Reader
	// oldBases are those of its last head. The new head names them too, so they stay for as long as they would have.
	oldBases []bucketlog.Base
	account  []string

	// Carry sets these.
	absent      *scratch.Table
	firstSerial uint64
}

func (s *shard) latest() *Version { return cmp.Or(s.newest, s.chosen) }

func (s *shard) hasRecord() bool {
	return slices.ContainsFunc(s.seen, func(r store.Record) bool { return r.Data != nil })
}

// say adds a line to the shard's account, once.
func (s *shard) say(format string, args ...any) {
	line := fmt.Sprint("Shard ", s.id, fmt.Sprintf(format, args...), ".")
	if !slices.Contains(s.account, line) {
		s.account = append(s.account, line)
	}
}

func (s *shard) sayDamage(damage []error) {
	for _, err := range damage {
		s.say(": %v", err)
	}
}

func (p *Plan) survey(ctx context.Context, id ids.Shard) (*shard, error) {
	records, err := p.Store.ReadRecords(ctx, id)
	return &shard{id: id, seen: records}, err
}

func logOf(layers *store.Layers, keys bucketlog.Keys, id ids.Shard) Log {
	return Log{Archive: layers.Archive(id, keys), List: layers.Log(id).List}
}

// salvagesSince returns none for the zero time, which stands for the present.
func (p *Plan) salvagesSince(t time.Time) []store.Salvage {
	return slices.DeleteFunc(slices.Clone(p.salvages), func(s store.Salvage) bool { return t.IsZero() || s.At.Before(t) })
}

func (p *Plan) find(ctx context.Context, id ids.Shard, q Query) (*Version, error) {
	q.Unfinished = p.Store.UnfinishedSalvage()
	if later := p.salvagesSince(q.Before); len(later) > 0 {
		q.Unfinished = later[0].Name
	}
	return Find(ctx, logOf(p.Store, p.Keys, id), p.space, q)
}

// findLatest returns the rows at the end of a shard's log. They are not whole if another bucket knows of later ones.
func (p *Plan) findLatest(ctx context.Context, s *shard, wanted func(key []byte) bool) (*Version, error) {
	latest, err := p.find(ctx, s.id, Query{Wanted: wanted})
	if err != nil {
		return nil, err
	}
	if behind := store.LogIsBehind(s.id, s.seen); behind != nil {
		latest.Whole = false
		latest.Damage = append(latest.Damage, behind)
	}
	return latest, nil
}

// choose reads the rows with which a shard is to start.
func (p *Plan) choose(ctx context.Context, s *shard) (err error) {
	s.chosen, s.newest, s.superseded, s.ends, s.account = nil, nil, nil, nil, nil
	if p.Mirror != nil {
		return p.chooseMirrored(ctx, s)
	}
	p.Progress(fmt.Sprintf("reading shard %d", s.id))
	s.sayDamage(p.diskDamage[s.id])
	if p.To.IsZero() {
		err = p.chooseLatest(ctx, s)
	} else {
		err = p.chooseEarlier(ctx, s)
	}
	if !errors.Is(err, ErrNothing) {
		return err
	}
	s.chosen = &Version{Rows: p.space.NewTable()}
	switch {
	case p.isYoungerThanChosenTime(s.id):
		s.say(" starts empty, because it was added after that time")
	case slices.Contains(p.GiveUp, s.id):
		s.say(" starts EMPTY, because nothing of it can be read")
	default:
		if len(p.backups) > 0 && p.To.IsZero() {
			err = fmt.Errorf("%w; an earlier version's latest backup is used with --to %s", err, slices.Max(p.backups))
		}
		return errors.Join(err, errors.Join(p.diskDamage[s.id]...))
	}
	return nil
}

func (p *Plan) isYoungerThanChosenTime(id ids.Shard) bool {
	if p.To.IsZero() {
		return false
	}
	first := p.shards[0].chosen.state()
	return first.Ready && int(id) >= first.Shards
}

// chooseLatest takes the later of the log and the disks. A disk of another cluster is taken in any
// case, because that is how a salvage is undone if the log does not reach back before it.
func (p *Plan) chooseLatest(ctx context.Context, s *shard) error {
	logged, err := p.findLatest(ctx, s, nil)
	disk, onDisk := p.replicas[s.id]
	if err != nil && !(onDisk && errors.Is(err, ErrNothing)) {
		return err
	}
	if logged != nil {
		s.sayDamage(logged.Damage)
		s.oldBases = logged.bases
	}
	switch {
	case !onDisk:
		s.takeLog(logged)
	case disk.origin.givenUp:
		s.chosen, s.newest = disk.Version, logged
		s.say(" goes on from %s, as of %s, and LOSES all that was done since that was given up", disk.origin.where, lastWrite(s.chosen))
	case logged == nil, supersedesLog(disk.Version, logged):
		s.chosen, s.superseded = disk.Version, logged
		s.say(" goes on from %s, as of %s, and LOSES whatever that lacks", disk.origin.where, lastWrite(s.chosen))
	case !ofOneCluster(disk.Version, logged):
		s.chosen, s.newest = disk.Version, logged
		s.say(" goes BACK to %s, because %s is from before the last salvage", lastWrite(s.chosen), disk.origin.where)
	default:
		s.takeLog(logged)
	}
	return nil
}

func (s *shard) takeLog(logged *Version) {
	s.chosen = logged
	if logged.Whole {
		s.say(" keeps all that its log has")
	} else {
		s.say(" goes BACK to %s", lastWrite(logged))
	}
}

func lastWrite(v *Version) string {
	at := v.state().Shipping.WrittenAt
	if at == 0 {
		return "a time that its version did not record"
	}
	return backup.ID(time.UnixMilli(at))
}

func (p *Plan) chooseEarlier(ctx context.Context, s *shard) (err error) {
	if s.newest, err = p.findNewest(ctx, s); err != nil {
		return err
	}
	if s.newest != nil {
		s.sayDamage(s.newest.Damage)
		s.oldBases = s.newest.bases
	}
	if s.ends, err = p.findEnds(ctx, s.id); err != nil {
		return err
	}
	id := backup.ID(p.To)
	if slices.Contains(p.backups, id) {
		s.chosen, err = p.readBackup(ctx, id, s.id, nil)
		if err == nil {
			s.say(" goes BACK to backup %s", id)
		}
		return err
	}
	if s.chosen, err = p.find(ctx, s.id, Query{Before: p.To}); err != nil {
		return err
	}
	s.sayDamage(s.chosen.Damage)
	if s.chosen.Whole {
		s.say(" goes BACK to %s", id)
	} else {
		s.say(" goes BACK to %s, because its log cannot be read any further", lastWrite(s.chosen))
	}
	return nil
}

// findEnds returns the rows that outlast a salvage, as they were just before each salvage that this one undoes.
func (p *Plan) findEnds(ctx context.Context, id ids.Shard) (ends []engine.Reader, _ error) {
	for _, undone := range p.salvagesSince(p.To) {
		end, err := p.find(ctx, id, Query{Before: undone.At, Wanted: mend.Outlasts})
		if err == nil {
			ends = append(ends, end.Rows)
		} else if !errors.Is(err, ErrNothing) {
			return nil, err
		}
	}
	return ends, nil
}

// findNewest returns the latest of the rows that outlast a salvage, or nil.
func (p *Plan) findNewest(ctx context.Context, s *shard) (*Version, error) {
	newest, err := p.findLatest(ctx, s, mend.Outlasts)
	if !errors.Is(err, ErrNothing) {
		return newest, err
	}
	for _, later := range slices.Backward(p.backups) {
		if later == backup.ID(p.To) {
			break
		}
		newest, err := p.readBackup(ctx, later, s.id, mend.Outlasts)
		if !errors.Is(err, ErrNothing) {
			return newest, err
		}
	}
	return nil, nil
}

func (p *Plan) readBackup(ctx context.Context, id string, shard ids.Shard, wanted func([]byte) bool) (*Version, error) {
	v := &Version{Rows: p.space.NewTable()}
	err := backup.Read(ctx, p.Store, id, shard, func(rows *engine.Batch) error { return v.Rows.Apply(rows, wanted) })
	if errors.Is(err, backup.ErrDamaged) {
		return nil, fmt.Errorf("shard %d: %w: %w", shard, ErrNothing, err)
	}
	return v, err
}
