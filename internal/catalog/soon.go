package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// These functions say which rows a rule is about to read. They affect only its speed.

func referencesOf(entries []schema.QueueEntry) (rows schema.Soon) {
	for _, q := range entries {
		rows.AddReferences(q.Serial)
	}
	return rows
}

func rowsToCondemn(proposals []Proposal) (rows schema.Soon) {
	for _, p := range proposals {
		if !p.keep {
			rows.Add(schema.LayerKey(p.entry.Serial))
			rows.AddReferences(p.entry.Serial)
		}
	}
	return rows
}

func layersOf(doomed []Doomed) (rows schema.Soon) {
	for _, d := range doomed {
		rows.Add(schema.LayerKey(d.entry.Serial))
	}
	return rows
}

func outcomesOf(records []schema.ListedRecord) (rows schema.Soon) {
	for i := range records {
		switch r := &records[i]; r.Outcome {
		case schema.OutcomeHeld:
			rows.Add(schema.HoldKey(ids.Hold{Holder: r.Holder, Serial: r.Serial}))
		case schema.OutcomePublished:
			rows.Add(schema.SnapshotKey(r.Serial))
		}
	}
	return rows
}
