package policy

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
)

// AdmitRows refuses a namespace more lasting rows if the replicas' memory has no room for them. The
// last room is kept for the namespaces that have little, so one that fills the memory stops only large ones.
func AdmitRows(tx *schema.Tx, namespace tenants.Account) error {
	if !tx.Env.Crowding.Admits(func() int64 { return tx.Usage().Weight(namespace) }) {
		return schema.CatalogFull
	}
	return nil
}

// AdmitRule is AdmitRows for a retention rule. A namespace that has snapshots always gets one, since a rule makes room.
func AdmitRule(tx *schema.Tx, namespace string) error {
	if present := tx.Tenants().Retention(namespace); present.Version != 0 || len(present.Shards) > 0 {
		return nil
	}
	return AdmitRows(tx, tenants.Namespace(namespace))
}

// labelBulk returns the bytes of a snapshot's labels, which are in its row and in an index.
func labelBulk(s *schema.Snapshot) (bytes int64) {
	const overhead = 24
	for _, l := range s.Labels {
		bytes += int64(2*(len(l.Name)+len(l.Value)) + len(s.Namespace) + overhead)
	}
	return bytes
}

// layerBulk is 0 for an open layer, which weighs as an upload.
func layerBulk(l *schema.Layer) int64 {
	if l.NeverSealed {
		return 0
	}
	return tenants.RowWeight
}
