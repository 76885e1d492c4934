package salvage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/postgres"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// A replica is the latest version of a shard on the old cluster's disks.
type replica struct {
	*Version
	origin replicaOrigin
}

type replicaOrigin struct {
	where string
	// givenUp says that a recovery has displaced the replica. It is of another history, which the operator has chosen by naming it.
	givenUp bool
}

func (r replica) outranks(other replica) bool {
	if r.origin.givenUp != other.origin.givenUp {
		return r.origin.givenUp
	}
	return isLater(r.Version, other.Version)
}

// readDisks reads the old nodes' directories, or their database. It changes neither.
func (p *Plan) readDisks(ctx context.Context) error {
	for _, dir := range p.Disks {
		p.Progress("reading " + dir)
		if err := p.readDisk(ctx, dir); err != nil {
			return fmt.Errorf("%s: %w", dir, err)
		}
	}
	if p.Database == "" {
		return nil
	}
	unasked, err := postgres.ReadShards(ctx, p.Database, func(s postgres.StoredShard) error {
		if err := p.checkCluster(s.Cluster); err != nil {
			return err
		}
		return p.offer(ctx, s.ID, s.At, replicaOrigin{where: "the database"}, s.Each)
	})
	if err != nil {
		return fmt.Errorf("reading the old database: %w", err)
	}
	p.unaskedServers = unasked
	return nil
}

func (p *Plan) checkCluster(cluster ids.Repository) error {
	if found := store.NewLayers(cluster, nil).Repository(); found != p.Store.Repository() {
		return fmt.Errorf("%w: it belongs to repository %.40q, and the bucket to %s", ErrOptions, found, p.Store.Repository())
	}
	return nil
}

// A Disk is a node's directory, or a replica that the node has given up.
type Disk struct {
	// NodeDir also has the node's root keys and revocations.
	NodeDir string

	files, placeOfCopy string
	givenUp            bool
}

// LocateDisk interprets one of Options.Disks.
func LocateDisk(path string) (Disk, error) {
	absolute, err := filepath.Abs(path)
	if engineDir, placeOfCopy, givenUp := raft.LocateGivenUp(absolute); givenUp {
		return Disk{NodeDir: filepath.Dir(engineDir), files: path, placeOfCopy: placeOfCopy, givenUp: true}, nil
	}
	return Disk{NodeDir: path, files: filepath.Join(path, "catalog")}, err
}

func (p *Plan) readDisk(ctx context.Context, path string) error {
	disk, err := LocateDisk(path)
	if err != nil {
		return err
	}
	// A node of PostgreSQL has revocations and root keys, but no replicas.
	rowsAreElsewhere := !p.To.IsZero() || p.Database != ""
	if _, err := os.Lstat(disk.files); rowsAreElsewhere && errors.Is(err, fs.ErrNotExist) {
		return p.checkNodeDir(disk.NodeDir)
	}
	failures, err := p.visitReplicas(disk, func(shard ids.Shard, at engine.Position, rows engine.Reader) error {
		return p.offer(ctx, shard, at, replicaOrigin{path, disk.givenUp}, func(visit func(key, value []byte) error) (failure error) {
			err := rows.Scan([]byte(" "), []byte("\x7f"), func(key, value []byte) bool {
				failure = visit(key, value)
				return failure == nil
			})
			return errors.Join(err, failure)
		})
	})
	for shard, failure := range failures {
		if disk.givenUp {
			return failure
		}
		p.diskDamage[shard] = append(p.diskDamage[shard], fmt.Errorf("its replica in %s cannot be read: %w", disk.NodeDir, failure))
	}
	return errors.Join(err, ctx.Err())
}

// checkOwnDisk refuses to go on from a log, whole or not, if the node's own directory, which is about to be emptied, knows of a later head.
func (p *Plan) checkOwnDisk() error {
	sourceIsChosen := !p.To.IsZero() || len(p.Disks) > 0 || p.Database != ""
	if sourceIsChosen {
		return nil
	}
	disk, err := LocateDisk(p.Node.Dir)
	if err != nil {
		return err
	}
	if _, err := os.Stat(disk.files); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var behind []ids.Shard
	failures, err := p.visitReplicas(disk, func(id ids.Shard, _ engine.Position, rows engine.Reader) error {
		if int(id) >= len(p.shards) {
			return nil
		}
		view := schema.NewView(id, rows)
		own, logged := view.State(), p.shards[id].chosen.state()
		sameCluster := own.Secret == logged.Secret || !logged.Ready // A shard that is given up has no secret.
		if sameCluster && own.Shipping.Below > logged.NextSerial() {
			behind = append(behind, id)
		}
		return view.Err()
	})
	if len(behind) > 0 {
		return fmt.Errorf("the bucket is damaged, is a copy or has been rolled back, since %s has confirmed writes that the logs of the shards %v lack; "+
			"give --disk for each old node", p.Node.Dir, behind)
	}
	for _, failure := range failures {
		err = errors.Join(err, failure)
	}
	if err != nil {
		p.Progress(fmt.Sprintf("%s cannot be compared with the logs: %v", p.Node.Dir, err))
	}
	return nil
}

// checkOwnRevocations refuses to undo a revocation that the node's own directory has, and the bucket lacks.
// The directory is not simply used, since a revoked root key needs its successor, which may conflict with the bucket's.
func (p *Plan) checkOwnRevocations(ctx context.Context) error {
	if len(p.RevokedHere) == 0 || p.checkNodeDir(p.Node.Dir) != nil {
		return nil
	}
	var stored []string
	err := patiently(ctx, func(ctx context.Context) (err error) {
		stored, err = p.Store.Credentials().Revoked(ctx)
		return err
	})
	if err != nil {
		return err
	}
	kept := slices.Concat(stored, p.Revoked)
	slices.Sort(kept)
	for _, id := range p.RevokedHere {
		if _, found := slices.BinarySearch(kept, id); !found {
			return fmt.Errorf("the bucket is a copy or has been rolled back, since it lacks the revocation of %s that %s has; give --disk for each old node", id, p.Node.Dir)
		}
	}
	return nil
}

// checkNodeDir returns nil if a directory is that of a node of this repository.
func (p *Plan) checkNodeDir(dir string) error {
	text, err := os.ReadFile(filepath.Join(dir, "repository"))
	if err != nil {
		return fmt.Errorf("%w: name the dir of an old node: %w", ErrOptions, err)
	}
	cluster, _, _ := strings.Cut(string(text), " ")
	return p.checkCluster(ids.Repository(cluster))
}

// visitReplicas is raft.ReadReplicas on a copy of a disk.
func (p *Plan) visitReplicas(disk Disk, visit raft.VisitReplica) (failures map[ids.Shard]error, _ error) {
	if err := p.checkNodeDir(disk.NodeDir); err != nil {
		return nil, err
	}
	lock, err := dirs.LockSoon(disk.NodeDir, "a node")
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	copied := filepath.Join(p.dir, "disk")
	defer os.RemoveAll(copied)
	if err := os.CopyFS(filepath.Join(copied, disk.placeOfCopy), followingLinks{os.DirFS(disk.files)}); err != nil {
		return nil, err
	}
	return raft.ReadReplicas(copied, visit)
}

// followingLinks shows each symbolic link as what it leads to. ReadReplicas would write through the copy of a link, to the old disk.
type followingLinks struct{ fs.FS }

func (f followingLinks) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(f.FS, name)
	if err != nil {
		return nil, err
	}
	for i, entry := range entries {
		target, err := fs.Stat(f.FS, filepath.Join(name, entry.Name()))
		if err != nil {
			return nil, err
		}
		entries[i] = fs.FileInfoToDirEntry(target)
	}
	return entries, nil
}

// offer copies the rows of a replica, unless a later one has been found.
func (p *Plan) offer(ctx context.Context, shard ids.Shard, at engine.Position, origin replicaOrigin, each func(func(key, value []byte) error) error) error {
	best, found := p.replicas[shard]
	v := &Version{Rows: p.space.NewTable(), At: at}
	err := each(func(key, value []byte) error {
		v.Rows.Put(key, value)
		return ctx.Err()
	})
	if err == nil {
		_, err = schema.Load(v.Rows)
	}
	superseded := found && !replica{v, origin}.outranks(best)
	if err != nil || superseded || isBlank(shard, v) {
		v.Rows.Clear()
		return err
	}
	if found {
		best.Rows.Clear()
	}
	p.replicas[shard] = replica{v, origin}
	return nil
}

// isBlank reports whether a replica has nothing of the repository. Shard 0 makes its first rows before it has read the
// bucket, so empty disks that were started by mistake have a catalog with nothing in it.
func isBlank(shard ids.Shard, v *Version) bool {
	state := v.state()
	neverServed := !state.Ownership.Founded && state.Serials.Block() == 0
	return !state.Ready || shard == 0 && neverServed
}

// ofOneCluster reports whether no salvage lies between two versions. Each salvage changes the secret.
func ofOneCluster(a, b *Version) bool { return a.state().Secret == b.state().Secret }

// isLater goes by the time only between clusters, whose positions cannot be compared.
func isLater(a, b *Version) bool {
	if ofOneCluster(a, b) {
		return b.At.Before(a.At)
	}
	return a.state().Shipping.WrittenAt > b.state().Shipping.WrittenAt
}

// supersedesLog reports whether a disk has more than the log. Its position does not show that, since an
// old database that was started has gone on in a later term, although it could acknowledge nothing.
func supersedesLog(disk, logged *Version) bool {
	if !isLater(disk, logged) {
		return false
	}
	if !ofOneCluster(disk, logged) || hasRecordsOf(disk, logged) {
		return true
	}
	// What is left of a damaged log may end in a history that was given up.
	return !logged.Whole && disk.state().Ownership.Written > logged.state().Ownership.Written
}

// hasRecordsOf reports whether one version has every commit in which another has prepared an ownership record (I15).
func hasRecordsOf(v, other *Version) bool {
	own, others := schema.NewView(0, v.Rows), schema.NewView(0, other.Rows)
	epochs := schema.EpochKey("")[:1]
	hasAll := true
	others.Scan(epochs, epochs.End(), math.MaxInt, func(k schema.Key, value []byte) {
		var reached, needed schema.Pointer
		own.Get(k, &reached)
		others.DecodeRow(k, value, &needed)
		hasAll = hasAll && reached.To >= needed.To
	})
	return hasAll && others.Err() == nil
}
