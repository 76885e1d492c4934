// Package events reads what has happened to snapshots and hosts out of the shards' logs in the bucket.
// No decision records an event, and nothing here runs until somebody asks. See journal/events.md.
//
// A [Feed] reads one shard's log, on that shard's leader. A [Reader] joins all shards' feeds under one cursor, on any node.
package events

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// An Event is about either a snapshot or a holder.
type Event struct {
	Kind string
	At   int64 // Unix milliseconds

	Snapshot     *schema.Snapshot
	TrashedUntil int64
	Holder       schema.Watched

	// ifNew marks the publish of a snapshot that its commit deletes. It counts only if that commit also issued the snapshot's ID.
	ifNew bool
}

// size is about how many bytes the event takes, in memory or in a reply.
func (e *Event) size() int {
	const fixed, perLabel = 512, 32
	size := fixed + len(e.Holder.NotFenced)
	if s := e.Snapshot; s != nil {
		size += len(s.Namespace) + len(s.PublishedBy)
		for _, l := range s.Labels {
			size += perLabel + len(l.Name) + len(l.Value)
		}
	}
	return size
}

// A commit has those writes of one batch that show events. A batch has only the last write of each key,
// although its decisions may have published, deleted and undeleted the same snapshot.
type commit struct {
	shard     ids.Shard
	state     schema.State // zero if the commit left it as it was
	snapshots map[uint64]*snapshotWrites
	hosts     []Event
	intended  map[ids.Token]bool // the publishes whose intents it has ended
}

type snapshotWrites struct {
	row, trashRow []byte
	// indexed says that it entered or left its namespace's index. Other changes of its row are no events.
	indexed bool
	// renaming says that the row of the names that it is owed was written, as by every undeletion.
	renaming bool
	// deletions are in order. Each has a row of its own, so none hides another.
	deletions []schema.UndoableDeletion
}

func (c *commit) snapshot(serial uint64) *snapshotWrites {
	if c.snapshots == nil {
		c.snapshots = map[uint64]*snapshotWrites{}
	}
	if c.snapshots[serial] == nil {
		c.snapshots[serial] = &snapshotWrites{}
	}
	return c.snapshots[serial]
}

func damaged(key schema.Key) error { return fmt.Errorf("the row %q is damaged", string(key)) }

func (c *commit) note(op engine.Op, rawKey, value []byte) error {
	key := schema.Key(rawKey)
	if len(key) == 0 {
		return damaged(key)
	}
	switch {
	case key[0] == schema.TableNamespace:
		c.snapshot(key.LastSerial()).indexed = true
	case key[0] == schema.TableRenaming:
		c.snapshot(key.LastSerial()).renaming = true
	case key[0] == schema.TableIntendedToken && op == engine.Delete:
		if c.intended == nil {
			c.intended = map[ids.Token]bool{}
		}
		c.intended[key.TokenAt(1)] = true
	case op == engine.Put:
		return c.notePut(key, value)
	}
	return nil
}

func (c *commit) notePut(key schema.Key, value []byte) error {
	switch key[0] {
	case schema.TableState:
		return c.state.Decode(value)
	case schema.TableSnapshot:
		c.snapshot(key.LastSerial()).row = value
	case schema.TableTrash:
		c.snapshot(key.LastSerial()).trashRow = value
	case schema.TableTombstone:
		return c.noteDeletions(key, value)
	case schema.TableWatched:
		e := Event{Kind: api.EventHostSuspect, Holder: schema.Watched{Number: key.HolderAt(1)}}
		if !schema.Decode(value, &e.Holder) {
			return damaged(key)
		}
		if e.Holder.SuspectSince != 0 { // The heartbeat that ends a suspicion is early, and so could be undone.
			c.hosts = append(c.hosts, e)
		}
	case schema.TableFenced:
		if c.shard == 0 { // The others only copy its fences.
			c.hosts = append(c.hosts, Event{Kind: api.EventHostFenced, Holder: schema.Watched{Number: key.HolderAt(1)}})
		}
	}
	return nil
}

func (c *commit) noteDeletions(key schema.Key, value []byte) error {
	var record schema.Tombstones
	if !schema.Decode(value, &record) {
		return damaged(key)
	}
	var deletion schema.UndoableDeletion
	if record.Undoable != nil {
		deletion = *record.Undoable
	}
	for _, serial := range record.Snapshots {
		w := c.snapshot(serial)
		w.deletions = append(w.deletions, deletion)
		slices.SortFunc(w.deletions, func(a, b schema.UndoableDeletion) int { return int(a.Undeletions) - int(b.Undeletions) })
	}
	return nil
}

// events returns them in an order that must never change, because a cursor may point between two.
func (c *commit) events() ([]Event, error) {
	all := c.hosts
	for _, serial := range slices.Sorted(maps.Keys(c.snapshots)) {
		some, err := c.snapshots[serial].events(ids.Snapshot{Shard: c.shard, Serial: serial})
		if err != nil {
			return nil, err
		}
		if len(some) > 0 && some[0].ifNew && c.intended[some[0].Snapshot.Token] { // An earlier commit has issued its ID.
			some[0].ifNew = false
		}
		all = append(all, some...)
	}
	return all, nil
}

func (w *snapshotWrites) events(id ids.Snapshot) (all []Event, _ error) {
	if !w.indexed {
		return nil, nil
	}
	last := schema.Snapshot{ID: id}
	if !schema.Decode(w.row, &last) {
		return nil, damaged(schema.SnapshotKey(id.Serial))
	}
	last.Key = ""
	if len(w.deletions) == 0 {
		return []Event{appearance(last, last.Undeletions)}, nil
	}
	trashed := schema.Trashed{Snapshot: schema.Snapshot{ID: id}}
	if w.trashRow != nil {
		if !schema.Decode(w.trashRow, &trashed) {
			return nil, damaged(schema.TrashKey(id.Serial))
		}
		last.Labels = trashed.Snapshot.Labels
	}

	first := appearance(last, w.deletions[0].Undeletions)
	first.ifNew = first.Kind == api.EventPublished
	undeletedLater := last.Undeletions > w.deletions[0].Undeletions
	undeletedFirst := w.renaming && !undeletedLater
	if first.ifNew || undeletedFirst {
		all = append(all, first)
	}
	for _, d := range w.deletions {
		if d.Undeletions == last.Undeletions {
			all = append(all, deletion(last, trashed.Until))
			continue
		}
		undone := last
		undone.Deleted, undone.Undeletions, undone.Deleter = true, d.Undeletions, d.Deleter
		undone.ReplacedBy = ids.Snapshot{}
		all = append(all, deletion(undone, 0), appearance(last, d.Undeletions+1))
	}
	return all, nil
}

// appearance returns the event after which a snapshot had been undeleted so many times.
func appearance(s schema.Snapshot, undeletions uint64) Event {
	s.Deleted, s.Undeletions, s.Deleter = false, undeletions, 0
	s.ReplacedBy = ids.Snapshot{}
	if undeletions == 0 {
		return Event{Kind: api.EventPublished, Snapshot: &s}
	}
	return Event{Kind: api.EventUndeleted, Snapshot: &s}
}

func deletion(tombstone schema.Snapshot, trashedUntil int64) Event {
	e := Event{Kind: api.EventDeleted, Snapshot: &tombstone, TrashedUntil: trashedUntil}
	if tombstone.Deleter == schema.ByExpiry || tombstone.Deleter == schema.ByRule {
		e.Kind = api.EventExpired
	}
	return e
}
