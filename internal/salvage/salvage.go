// Package salvage is the one way back in time (B15). It runs in one process, with the cluster off.
//
// [Prepare] reads each shard's rows from its log, an old backup or the nodes' disks, and changes nothing.
// [Plan.Carry] ends the old cluster, has package mend make the shards agree, and writes each as a new lineage
// of its log, which a recovery then loads. All rows are kept on disk.
package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/backup"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/salvage/scratch"
	"github.com/tidemark/tidemark/internal/store"
)

// ErrOptions wraps a mistake in the Options.
var ErrOptions = errors.New("the salvage cannot begin")

// shardsAtOnce bounds the memory where each shard has a few parts of a base in hand. The other steps mostly wait for the store.
const shardsAtOnce, lightShardsAtOnce = 4, 16

// Options say what to salvage, and for which cluster.
type Options struct {
	// Node has the settings of a node of the new cluster.
	Node config.Node
	// Store is the repository in its last generation. Its buckets are patient, and have been checked.
	Store *store.Layers
	Keys  bucketlog.Keys
	// Work is the directory in which the rows are kept meanwhile. The default is the node's.
	Work string

	// To is zero, or the time to go back to. If a backup of an earlier version has that ID, it is used.
	To time.Time
	// Disks are directories of the old nodes, and Database is the URL of their PostgreSQL. With To, their rows are not used.
	Disks    []string
	Database string
	// Mirror is nil, or has the rows in place of the logs. No other source may then be given.
	Mirror Mirror
	// Revoked has credentials that the bucket may have forgotten.
	Revoked []string
	// RevokedHere has those that the node's own directory has noted, which may be of another repository.
	RevokedHere []string
	// GiveUp has the shards that may start empty if nothing is left of them.
	GiveUp []ids.Shard
	// GiveUpOlder skips checkOlderSnapshots.
	GiveUpOlder bool
	// EvenIfRunning skips the check that the old cluster is off.
	EvenIfRunning bool

	// Progress is told of each step, and Report of each loss. Both may be called from any goroutine.
	Progress, Report func(string)
}

// A Plan has the rows with which each shard would start.
type Plan struct {
	Options
	dir   string
	lock  *os.File
	space *scratch.Space

	backups    []string
	salvages   []store.Salvage
	replicas   map[ids.Shard]replica
	diskDamage map[ids.Shard][]error
	shards     []*shard
	// unaskedServers says why some hosts of the Database were passed over.
	unaskedServers []error
}

// Prepare reads all that a salvage needs. The caller closes the plan.
func Prepare(ctx context.Context, o Options) (*Plan, error) {
	p := &Plan{Options: o, replicas: map[ids.Shard]replica{}, diskDamage: map[ids.Shard][]error{}}
	if o.To.After(o.Store.Time().Add(time.Minute)) {
		return nil, fmt.Errorf("%w: %s is in the future", ErrOptions, backup.ID(o.To))
	}
	if err := p.openSpace(); err != nil {
		return nil, fmt.Errorf("making room for the rows: %w", err)
	}
	if err := p.read(ctx); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *Plan) openSpace() (err error) {
	p.dir = filepath.Join(cmp.Or(p.Work, p.Node.Dir), "tidemark-salvage")
	p.lock, err = dirs.LockSoon(p.dir, "another salvage")
	if err != nil {
		return err
	}
	rows := filepath.Join(p.dir, "rows")
	err = errors.Join(os.RemoveAll(rows), os.RemoveAll(filepath.Join(p.dir, "disk"))) // a run that was killed leaves them
	if err == nil {
		p.space, err = scratch.Open(rows, func(err error) { p.Progress(fmt.Sprintf("waiting for the disk of %s: %v", p.dir, err)) })
	}
	if err != nil {
		p.lock.Close()
	}
	return err
}

// Close deletes the plan's files.
func (p *Plan) Close() {
	if err := errors.Join(p.space.Close(), os.RemoveAll(p.dir), p.lock.Close()); err != nil {
		p.Progress(fmt.Sprintf("%s is no longer needed, but could not be deleted: %v", p.dir, err))
	}
}

func (p *Plan) read(ctx context.Context) (err error) {
	if p.Mirror != nil {
		return p.readMirror(ctx)
	}
	if p.backups, err = backup.List(ctx, p.Store); err != nil {
		return err
	}
	if p.salvages, err = p.Store.Salvages(ctx); err != nil {
		return err
	}
	if err := p.readDisks(ctx); err != nil {
		return err
	}
	first, err := p.survey(ctx, 0)
	if err != nil {
		return err
	}
	p.shards = []*shard{first}
	if err := p.choose(ctx, first); err != nil {
		return err
	}
	if err := p.findOtherShards(ctx); err != nil {
		return err
	}
	if p.Node.ShardsUnset {
		p.Node.Shards = max(p.Node.Shards, p.Store.FoundedShards())
	}
	if p.Node.Shards < len(p.shards) {
		return fmt.Errorf("%w: the repository has had %d shards; set shards to at least %[2]d in every node's file", ErrOptions, len(p.shards))
	}
	if err := onEach(ctx, p.shards[1:], shardsAtOnce, p.choose); err != nil {
		return err
	}
	if err := p.checkOlderSnapshots(ctx); err != nil {
		return err
	}
	if err := p.checkOwnDisk(); err != nil {
		return err
	}
	return p.checkOwnRevocations(ctx)
}

// findOtherShards takes any sign of a shard for enough. Nobody would ever report or delete the objects of one that was left out.
func (p *Plan) findOtherShards(ctx context.Context) error {
	known := max(p.shards[0].chosen.state().Shards, p.shards[0].latest().state().Shards)
	for id := range p.replicas {
		known = max(known, int(id)+1)
	}
	known, err := p.Store.CountLogs(ctx, max(known, 1))
	if err != nil {
		return err
	}
	for id := ids.Shard(1); id < ids.MaxShards; id++ {
		s, err := p.survey(ctx, id)
		if err != nil {
			return err
		}
		if int(id) >= known && !s.hasRecord() {
			break
		}
		p.shards = append(p.shards, s)
	}
	return nil
}

// Account returns what an operator must read before the plan is carried out, in lines.
func (p *Plan) Account() (lines []string) {
	if p.Store.UnfinishedSalvage() != "" {
		lines = append(lines, "This takes the place of a salvage that was not finished.")
	}
	for _, err := range p.unaskedServers {
		lines = append(lines, fmt.Sprintf("A host of the database is passed over, and whatever only it has is LOST: %v.", err))
	}
	for _, s := range p.shards {
		lines = append(lines, s.account...)
		if !s.latest().Whole {
			lines = append(lines, fmt.Sprintf("Shard %d may lack the last opens of its sandboxes, so a second host could open one whose VM still runs. "+
				"Check `tidemark sandbox list` against each host's `tidemark volume list`.", s.id))
		}
	}
	if first := p.shards[0]; !first.latest().Whole {
		lines = append(lines, "Shard 0 may lack its last writes, so deletion may not wait for the newest hosts. Check `tidemark holders` against your own list.")
	}
	if len(p.Disks) == 0 {
		return append(lines, "If the bucket is a copy, credentials that were revoked since it was made WORK AGAIN. Add --disk for each old node to keep them revoked.")
	}
	// Nothing on a disk shows that it is an old copy, or that its node was down at the end.
	return append(lines, "If the bucket is a copy, credentials that were revoked since it was made WORK AGAIN, unless one of these disks has noted that. "+
		"An old copy of a disk has not, nor has a node that was down. Revoke those again.")
}

// CanBeUndone reports whether the logs have all that the old cluster had, so that another salvage can go back to it.
func (p *Plan) CanBeUndone() bool {
	return !slices.ContainsFunc(p.shards, func(s *shard) bool { return !s.latest().Whole })
}

func onEach(ctx context.Context, shards []*shard, atOnce int, do func(context.Context, *shard) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, s := range shards {
		group.Go(func() error { return do(ctx, s) })
	}
	return group.Wait()
}

// patiently repeats some requests to the store that may fail or hang.
func patiently(ctx context.Context, try func(context.Context) error) error {
	return store.Patiently(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		return try(ctx)
	})
}
