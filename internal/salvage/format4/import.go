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

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/salvage/scratch"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// originLabel has the old ID of each copy. A second run finds the copies by it.
const originLabel = "imported-from"

// errLost wraps the reason why one snapshot cannot be copied. The import goes on with the others.
var errLost = errors.New("it is not whole")

// Options say what to import.
type Options struct {
	Buckets []s3.Bucket
	// Backup is the ID of one of the old repository's backups. The default is the newest.
	Backup string
	// Host is a holder in the new repository.
	Host *client.Host
	// Copied is told of each snapshot, and Note of all else.
	Copied func(old, copied string)
	Note   func(string)
}

type importer struct {
	Options
	source
	dir      string
	failures int
}

// Import copies every snapshot with its namespace, labels and names, oldest first. Layers that were shared stay so.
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
	const page = 1024
	view, table := schema.NewView(0, i.rows), schema.Table(tableSnapshot)
	for from := table; ; {
		keys := view.Keys(from, table.End(), page)
		for _, k := range keys {
			row, _ := view.GetBytes(k)
			old, err := decodeSnapshot(ids.Snapshot{Shard: k.ShardAt(1 + 8), Serial: k.LastSerial()}, row)
			if err == nil {
				err = i.copyWithNames(ctx, old)
			}
			if errors.Is(err, errLost) {
				i.leaveOut("snapshot %v is left out, because %v", old.id, err)
			} else if err != nil {
				return errors.Join(view.Err(), fmt.Errorf("snapshot %v: %w", old.id, err))
			}
			from = k.Tag(0)
		}
		if len(keys) < page {
			return view.Err()
		}
	}
}

func (i *importer) leaveOut(format string, args ...any) {
	i.failures++
	i.Note(fmt.Sprintf(format, args...))
}

func (i *importer) copyWithNames(ctx context.Context, old oldSnapshot) error {
	copied, err := i.copy(ctx, old)
	if err != nil {
		return err
	}
	i.Copied(old.id.String(), copied)
	names, err := i.names(old.id)
	for _, name := range names {
		err = errors.Join(err, i.setName(ctx, name, copied))
	}
	return err
}

// setName takes no name from another snapshot.
func (i *importer) setName(ctx context.Context, name, copied string) error {
	sdk := i.Host.Client()
	present, err := sdk.Resolve(ctx, name)
	if errors.Is(err, api.NotFound) {
		return sdk.MoveName(ctx, name, "", copied)
	}
	if err == nil && present != copied {
		i.leaveOut("name %q is left out, because it points to %s", name, present)
	}
	return err
}

// copy returns the ID of a snapshot's copy, which an earlier run may have made.
func (i *importer) copy(ctx context.Context, old oldSnapshot) (string, error) {
	sdk := i.Host.Client()
	chain, err := i.chain(old.head)
	if err != nil {
		return "", err
	}
	copied, err := i.findCopy(ctx, old)
	if copied == nil && err == nil {
		copied, err = i.publish(ctx, old, chain)
	}
	if err != nil {
		return "", err
	}
	_, layers, err := sdk.Snapshot(ctx, copied.Id)
	if len(layers) == len(chain) { // Otherwise it has been squashed since.
		for depth, l := range chain {
			i.rows.Put(layerKey(tableCopied, l.id), []byte(layers[depth].Id))
		}
	}
	return copied.Id, err
}

func (i *importer) findCopy(ctx context.Context, old oldSnapshot) (*api.Snapshot, error) {
	req := &api.ListSnapshotsRequest{Namespace: old.namespace, Labels: map[string]string{originLabel: old.id.String()}}
	for {
		page, err := i.Host.Client().Raw().ListSnapshots(ctx, req)
		if len(page.GetSnapshots()) > 0 {
			return page.Snapshots[0], nil
		}
		if req.PageToken = page.GetNextPageToken(); req.PageToken == "" {
			return nil, err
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
	old.labels[originLabel] = old.id.String()
	if len(sources) == 0 {
		reply, err := i.Host.Client().Raw().Publish(ctx, &api.PublishRequest{
			Token: ids.NewToken().String(), Holder: i.Host.ID(), Head: parent, Namespace: old.namespace, Labels: old.labels,
		})
		return reply.GetSnapshot(), err
	}
	draft, err := i.Host.AddLayersIn(ctx, old.namespace, parent, sources...)
	if err != nil {
		return nil, err
	}
	snapshot, err := draft.Publish(ctx, old.namespace, old.labels)
	return snapshot, errors.Join(err, draft.Release(ctx))
}
