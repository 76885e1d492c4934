// Package format4 copies the snapshots of a repository with row formats 3 to 5 into one of today, from its backup and its buckets.
//
// Such a repository cannot be salvaged in place. Its layers have another format, and a large one is a single object.
// So they must be written again, and no key is ever written twice (I4).
package format4

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/salvage/scratch"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// originLabel has the old ID of each copy. A second run finds the copies by it.
const originLabel = api.ImportedFromLabel

// ownOriginLabel takes the value of a snapshot's own label of that name.
const ownOriginLabel = "tidemark.old." + originLabel

// errLost wraps the reason why one snapshot cannot be copied. The import goes on with the others.
var errLost = errors.New("it is not whole")

var errDeletedSince = errors.New("an earlier run imported it, and that copy has gone since")

// Options say what to import.
type Options struct {
	Buckets []s3.Bucket
	// Backup is the ID of one of the old repository's backups. The default is the newest.
	Backup string
	// Host is a holder in the new repository.
	Host *client.Host
	// StateDir keeps the record of what has been imported into the new repository.
	StateDir string
	// Copied is told of each snapshot, and Note of all else.
	Copied func(old, copied string)
	Note   func(string)
}

type importer struct {
	Options
	source
	dir      string
	done     record
	failures int
}

// Import copies every snapshot with its namespace, labels, names and time, oldest first. Layers that were shared stay so.
// It only reads the old repository, and can be repeated.
func Import(ctx context.Context, o Options) error {
	dir, err := os.MkdirTemp("", "tidemark-import")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	space, err := scratch.Open(filepath.Join(dir, "rows"), func(err error) { o.Note(fmt.Sprintf("waiting for the disk of %s: %v", dir, err)) })
	if err != nil {
		return err
	}
	defer space.Close()
	i := importer{Options: o, source: source{buckets: o.Buckets, rows: space.NewTable()}, dir: dir}
	id, err := i.load(ctx, o.Backup)
	if err != nil {
		return err
	}
	i.done, err = openRecord(o.StateDir, i.repository)
	if err != nil {
		return err
	}
	defer i.done.Close()
	o.Note("importing backup " + id)
	if err := i.copyAll(ctx); err != nil {
		return fmt.Errorf("%w; run the command again, which skips what it has copied", err)
	}
	if i.failures > 0 {
		return fmt.Errorf("snapshots and names left out: %d; all others are imported", i.failures)
	}
	return nil
}

func (i *importer) copyAll(ctx context.Context) error {
	err := i.eachRow(tableSnapshot, func(k schema.Key, row []byte) error {
		old, err := decodeSnapshot(ids.Snapshot{Shard: k.ShardAt(1 + 8), Serial: k.LastSerial()}, row)
		if err == nil {
			err = i.copyWithNames(ctx, old)
		}
		return i.outlast(old, err)
	})
	if err != nil {
		return err
	}
	return i.copyHeld(ctx)
}

func (i *importer) eachRow(letter byte, visit func(schema.Key, []byte) error) error {
	const page = 1024
	view, table := schema.NewView(0, i.rows), schema.Table(letter)
	for from := table; ; {
		keys := view.Keys(from, table.End(), page)
		for _, k := range keys {
			row, _ := view.GetBytes(k)
			if err := visit(k, row); err != nil {
				return errors.Join(view.Err(), err)
			}
			from = k.Tag(0)
		}
		if len(keys) < page {
			return view.Err()
		}
	}
}

// outlast lets the import go on after a failure that is one snapshot's own, and that no repeat would mend.
func (i *importer) outlast(old oldSnapshot, err error) error {
	if errors.Is(err, errLost) || errors.Is(err, api.InvalidArgument) {
		i.leaveOut("snapshot %v is left out, because %v", old.origin(), err)
	} else if err != nil {
		return fmt.Errorf("snapshot %v: %w", old.origin(), err)
	}
	return nil
}

func (i *importer) leaveOut(format string, args ...any) {
	i.failures++
	i.Note(fmt.Sprintf(format, args...))
}

func (i *importer) copyWithNames(ctx context.Context, old oldSnapshot) error {
	copied, err := i.copy(ctx, old)
	if errors.Is(err, errDeletedSince) {
		i.Note(fmt.Sprintf("snapshot %v is skipped, because %v; to import all such again, remove %s", old.origin(), err, i.done.path))
		return nil
	}
	if err != nil {
		return err
	}
	i.Copied(old.origin(), copied)
	names, err := i.names(old.id)
	for _, name := range names {
		err = errors.Join(err, i.setName(ctx, name, copied))
	}
	return err
}

// setName takes no name from another snapshot, and sets none twice.
func (i *importer) setName(ctx context.Context, name, copied string) error {
	if i.done.has(name) {
		return nil
	}
	sdk := i.Host.Client()
	present, err := sdk.Resolve(ctx, name)
	if errors.Is(err, api.NotFound) {
		present, err = copied, sdk.MoveName(ctx, name, "", copied)
	}
	if err != nil {
		return err
	}
	if present != copied {
		i.leaveOut("name %q is left out, because it points to %s", name, present)
		return nil
	}
	return i.done.add(name)
}

// copy returns the ID of a snapshot's copy, which an earlier run may have made.
func (i *importer) copy(ctx context.Context, old oldSnapshot) (string, error) {
	sdk := i.Host.Client()
	chain, err := i.chain(old.head)
	if err != nil {
		return "", err
	}
	for _, l := range chain {
		i.rows.Put(layerKey(tableCovered, l.id), nil)
	}
	copied, err := i.findCopy(ctx, old)
	switch {
	case err != nil:
	case copied == nil && i.done.has(old.origin()):
		err = errDeletedSince
	case copied == nil, copied.Missing:
		copied, err = i.publish(ctx, old, chain)
	}
	if err == nil {
		err = i.done.add(old.origin())
	}
	if err != nil {
		return "", err
	}
	_, layers, err := sdk.Snapshot(ctx, copied.Id)
	if len(layers) == len(chain) && !slices.ContainsFunc(layers, isEncrypted) { // Otherwise it has been squashed since.
		for depth, l := range chain {
			i.rows.Put(layerKey(tableCopied, l.id), []byte(layers[depth].Id))
		}
	}
	return copied.Id, err
}

func isEncrypted(l *api.Layer) bool { return ids.CheckInKind(l.Spec.Kind) != "" }

// findCopy prefers a copy that is whole.
func (i *importer) findCopy(ctx context.Context, old oldSnapshot) (found *api.Snapshot, _ error) {
	req := &api.ListSnapshotsRequest{Namespace: old.namespace, Labels: map[string]string{originLabel: old.origin()}, WithMissing: true}
	for {
		page, err := i.Host.Client().Raw().ListSnapshots(ctx, req)
		for _, found = range page.GetSnapshots() {
			if !found.Missing {
				return found, nil
			}
		}
		if req.PageToken = page.GetNextPageToken(); req.PageToken == "" {
			return found, err
		}
	}
}

// publish converts the layers of a chain that have no copy yet, and makes a snapshot of them.
func (i *importer) publish(ctx context.Context, old oldSnapshot, chain []oldLayer) (*api.Snapshot, error) {
	c := converter{source: &i.source, dir: i.dir}
	defer c.close()
	var parent string
	var sources []client.Source
	for _, l := range chain {
		copied, found, err := i.rows.Get(layerKey(tableCopied, l.id))
		if err != nil {
			return nil, err
		}
		if found {
			parent = string(copied)
			continue
		}
		converted, err := c.convert(ctx, l)
		if err != nil {
			return nil, err
		}
		sources = append(sources, converted)
	}
	if own, has := old.labels[originLabel]; has {
		old.labels[ownOriginLabel] = own
		i.Note(fmt.Sprintf("the label %s of snapshot %v is now called %s", originLabel, old.id, ownOriginLabel))
	}
	old.labels[originLabel] = old.origin()
	created := time.UnixMilli(int64(old.created)) // With the present time, the copy would displace newer work.
	if len(sources) == 0 {
		reply, err := i.Host.Client().Raw().Publish(ctx, &api.PublishRequest{
			Token: ids.NewToken().String(), Holder: i.Host.ID(), Head: parent, Namespace: old.namespace, Labels: old.labels,
			CreatedUnixMs: created.UnixMilli(), BeganUnixMs: created.UnixMilli(), BeganConfirmed: true,
		})
		return reply.GetSnapshot(), err
	}
	draft, err := i.Host.AddLayersIn(ctx, old.namespace, parent, sources...)
	if err != nil {
		return nil, err
	}
	snapshot, err := draft.PublishWith(ctx, client.PublishOptions{
		Namespace: old.namespace, Labels: old.labels, Created: created, Began: created, BeganConfirmed: true,
	})
	return snapshot, draft.ReleaseAfter(ctx, err)
}
