package catalog_test

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// steps is what the callers of namings and deletions remember between their
// steps, by the name of the token or the snapshot.
type steps struct {
	tickets map[string]uint64
	stamped map[string]names.Prepared
	cleared map[string]uint64
}

func labels(words []string) (found []schema.Label) {
	for _, word := range words {
		if name, value, ok := strings.Cut(word, "="); ok {
			found = append(found, schema.Label{Name: name, Value: value})
		}
	}
	return found
}

func (s *script) snapshotName(id ids.Snapshot) string {
	for name, known := range s.snapshots {
		if known == id && id.Serial != 0 {
			return name
		}
	}
	return "nothing"
}

func (s *script) nameCommand(tx *catalog.Tx, words []string) (string, error) {
	switch words[0] {
	case "name": // TOKEN NAME SNAPSHOT [expect SNAPSHOT]
		req := names.Request{Request: s.request(words), Name: words[2], To: s.snapshots[words[3]]}
		if len(words) > 4 {
			req.From = new(s.snapshots[words[5]])
		}
		previous, err := names.Set(tx, req, s.stamped[words[1]])
		if need, ok := errors.AsType[names.NeedPrepare](err); ok {
			s.tickets[words[1]] = need.Intent
			return "needs a stamp", nil
		}
		return "was " + s.snapshotName(previous), err
	case "stamp": // TOKEN SNAPSHOT
		err := names.Prepare(tx, s.snapshots[words[2]], s.tickets[words[1]])
		refusal, _ := errors.AsType[schema.Refusal](err)
		s.stamped[words[1]] = names.Prepared{Intent: s.tickets[words[1]], Refusal: refusal}
		return "ok", err
	case "unpublish":
		if ticket := tx.DeleteSnapshot(s.snapshots[words[1]], s.cleared[words[1]]); ticket != 0 {
			s.tickets[words[1]] = ticket
			return "must be cleared", nil
		}
		return "ok", nil
	case "clear":
		err := names.Clear(tx, s.snapshots[words[1]], s.tickets[words[1]])
		if err == nil {
			s.cleared[words[1]] = s.tickets[words[1]]
		}
		return "ok", err
	}
	var all []string
	for _, n := range names.List(&tx.View, ids.Snapshot{}, "", "", 100) {
		all = append(all, n.Name+"="+s.snapshotName(n.Snapshot))
	}
	return fmt.Sprint(all), nil
}

func (s *script) find(tx *catalog.Tx, words []string) string {
	var pages [][]string
	for q := (names.Query{Namespace: "n", Labels: labels(words), Limit: 2}); len(pages) == 0 || q.After != 0; {
		var found []schema.Snapshot
		var page []string
		found, q.After = names.FindSnapshots(&tx.View, q)
		for _, snapshot := range found {
			page = append(page, s.snapshotName(snapshot.ID))
		}
		pages = append(pages, page)
	}
	return fmt.Sprint(pages)
}

func (s *script) age(tx *catalog.Tx, name string) (string, error) {
	snapshot, err := tx.Snapshot(s.snapshots[name])
	return start.Add(s.monotonic).Sub(time.UnixMilli(snapshot.Created)).String(), err
}

func (s *script) watchCommand(tx *catalog.Tx, command string) (string, error) {
	switch command {
	case "heartbeat":
		return "ok", registry.Heard(tx, s.holder)
	case "suspect":
		registry.Suspect(tx, s.holder.Number)
		return "ok", nil
	case "reboot":
		_, err := registry.Register(tx, "host", "second boot")
		return "ok", err
	}
	_, fenceable := registry.Fenceable(tx, s.holder.Number, func(schema.Holder) string { return "" })
	w, watched := tx.Watched(s.holder.Number)
	return fmt.Sprintf("%v, watched=%v suspect=%v %.59q", fenceable, watched, w.SuspectSince != 0, w.NotFenced), nil
}
