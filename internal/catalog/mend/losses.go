package mend

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// markLosses records as missing each layer that the bucket lacks, and each link's parent whose chain is
// not whole. It reports what depends on them.
func (m *mender) markLosses() {
	for _, tx := range m.shards {
		if rows := m.Shards[tx.Shard].Absent; rows != nil {
			m.markAbsent(tx, schema.NewView(tx.Shard, rows))
		}
		for k := range keysUnder(&tx.View, schema.Table(schema.TableLinkTo)) {
			if parent := (ids.Layer{Shard: k.ShardAt(1), Serial: k.LastSerial()}); !m.isSealed(parent) {
				m.markLink(tx, parent, parent)
			}
		}
	}
}

func (m *mender) markAbsent(tx *catalog.Tx, absent *schema.View) {
	for k := range keysUnder(absent, schema.Table(schema.TableLayer)) {
		if layer, err := tx.SealedLayer(tx.LayerID(k.LastSerial())); err == nil {
			var finding schema.Finding
			absent.Get(k, &finding)
			recovery.NoteMissingAtSalvage(tx, layer.ID, finding)
			m.followLoss(tx, layer.ID.Serial, layer.ID)
		}
	}
	tx.Fail(absent.Err())
}

func (m *mender) isSealed(id ids.Layer) bool {
	tx, exists := m.shard(id.Shard)
	if !exists {
		return false
	}
	_, err := tx.SealedLayer(id)
	return err == nil
}

func (m *mender) markLink(tx *catalog.Tx, parent, lost ids.Layer) {
	if link, found := tx.LinkTo(parent); found {
		recovery.NoteMissingAtSalvage(tx, parent, schema.Finding{})
		m.followLoss(tx, link.ID.Serial, lost)
	}
}

// followLoss visits, once, all that stands on a layer or link whose chain has a lost layer. The depth of chains bounds its own.
func (m *mender) followLoss(tx *catalog.Tx, serial uint64, lost ids.Layer) {
	mark := schema.MissingKey(tx.LayerID(serial))
	_, visited, err := m.Scratch.Get(mark)
	tx.Fail(err)
	if visited {
		return
	}
	m.Scratch.Put(mark, nil)
	for snapshot := range tx.AllReferrers(serial, schema.ByHead) {
		id := ids.Snapshot{Shard: tx.Shard, Serial: snapshot}
		m.report("snapshot %v is not whole: it lacks %v", id, lost)
		if s, _ := tx.Snapshot(id); tx.IsSandboxHead(s) {
			m.reportSandbox(tx, s.Checkpoint.Sandbox, lost)
		}
	}
	for snapshot := range tx.AllReferrers(serial, schema.ByTrash) {
		m.report("snapshot %v in the trash is not whole: it lacks %v", ids.Snapshot{Shard: tx.Shard, Serial: snapshot}, lost)
	}
	for child := range tx.AllReferrers(serial, schema.ByChild) {
		m.followLoss(tx, child, lost)
	}
	for sandbox := range tx.AllReferrers(serial, schema.BySandbox) {
		m.reportSandbox(tx, sandbox, lost)
	}
	for held := range tx.AllReferrers(serial, schema.ByHold) {
		if hold, ofLink := linkHold(tx, held); ofLink { // relink has left only those whose shards exist
			m.markLink(m.shards[hold.Token.Shard()], hold.Layer, lost)
		}
	}
}

func (m *mender) reportSandbox(tx *catalog.Tx, serial uint64, lost ids.Layer) {
	box, _ := tx.Sandbox(serial)
	m.report("sandbox %q is not whole: it lacks %v", box.Name, lost)
}
