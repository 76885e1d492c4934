package mend

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// mendSandboxes leaves each sandbox with its latest writer, and with a name that leads to it.
func (m *mender) mendSandboxes() {
	for _, tx := range m.shards {
		if anchors := sandbox.Anchors(&tx.View); anchors.Count > 0 {
			sandbox.LearnAnchors(m.shards[0], int(anchors.Count))
		}
	}
	for _, tx := range m.shards {
		m.withNewest(tx, func(newest *schema.View) {
			oldSecret := []byte(newest.State().Secret) // The stored state still has it.
			for k := range keysUnder(&tx.View, schema.Table(schema.TableSandbox)) {
				box, _ := tx.Sandbox(k.LastSerial())
				if box.Stage == schema.SandboxPurging {
					continue
				}
				m.keepWriter(tx, &box, newest, oldSecret)
				m.anchor(tx, &box)
				tx.PutRow(k, &box)
			}
		})
	}
}

// keepWriter gives a sandbox the generation and the writer of its newest row. The VM that runs now keeps
// its place, and none that was deposed gets it back.
func (m *mender) keepWriter(tx *catalog.Tx, box *schema.Sandbox, newest *schema.View, oldSecret []byte) {
	latest, _ := newest.Sandbox(box.ID.Serial)
	writer, none := ids.ParseHolder(latest.Writer)
	if none != nil || box.Stage != schema.SandboxLive {
		box.Generation = tx.NewSerial()
		box.Writer = ""
		return
	}
	tag, _ := writer.Verify(oldSecret)
	box.Generation = latest.Generation
	box.Writer = ids.SignTaggedHolder([]byte(m.Secret), writer.Home, writer.Number, tag).String()
}

// anchor makes a sandbox's name lead to its shard. If shards from different times each have a sandbox of that name, one is renamed.
func (m *mender) anchor(tx *catalog.Tx, box *schema.Sandbox) {
	const longestStem = 200
	old := *box
	for !m.claimName(tx, box.Name) && tx.Err() == nil {
		box.Name.Own = fmt.Sprintf("%.*s.salvaged-%x", longestStem, old.Name.Own, tx.NewSerial())
	}
	if box.Name == old.Name {
		return
	}
	for _, k := range old.IndexKeys() {
		tx.DeleteRow(k)
	}
	for _, k := range box.IndexKeys() {
		tx.PutKey(k)
	}
	m.report("sandbox %v is renamed to %q: another sandbox has the name %q", box.ID, box.Name, old.Name)
}

// claimName points a name at a shard, unless it leads to a sandbox elsewhere.
func (m *mender) claimName(tx *catalog.Tx, name ids.SandboxName) bool {
	anchor, exists := m.shard(sandbox.Anchor(name, int(sandbox.Anchors(&m.shards[0].View).Count)))
	if !exists {
		tx.FailDamaged(schema.Table(schema.TableAnchor))
		return false
	}
	if anchor == tx {
		tx.DeleteRow(schema.PlacementKey(name))
		return true
	}
	if !sandbox.IsVacant(&anchor.View, name) {
		return false
	}
	pointer := schema.Placement{Shard: tx.Shard}
	anchor.Get(schema.PlacementKey(name), &pointer)
	if rival, exists := m.shard(pointer.Shard); exists && rival != tx {
		if !sandbox.IsVacant(&rival.View, name) {
			return false
		}
	}
	pointer.Shard = tx.Shard
	anchor.PutRow(schema.PlacementKey(name), &pointer)
	return true
}
