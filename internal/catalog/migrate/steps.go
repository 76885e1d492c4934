package migrate

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/doubt"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// steps lead to format 11. A step finds the format that the rows had in tx.State.Migration.From.
// The stored position is an index into this table, so a step may be added only at its end.
var steps = pass{
	// The shard answers nothing until these are finished, so no reader sees what they replace.
	// A step that visits a large table stops the shard for that long, and belongs below if at all possible.
	beforeServing: []step{
		{finish: storeTrail},
		{table: schema.TableDriving, visit: logFence},
	},

	// These run beside the shard's calls, so a visit may also find a row of the present format.
	whileServing: []step{
		drop('Z'),                                             // said that a holder had been given a tag
		drop('a'), drop('B'), drop('P'), drop('C'), drop('L'), // followed which writers were open, and where
		{table: schema.TableSnapshot, visit: dateRelease},
		drop('Y'), drop('y'), // had the snapshots to which a name could go back, and the last backup that had begun
		drop('E'), drop('R'), // had the forced starts, and the rounds of a recovery
		{finish: isCleared},
		{table: schema.TableAgent, visit: expectTicket},
		drop('D'), // had the agents' reports of volumes at risk
		{table: schema.TableLayer, visit: dropCopies},
		{table: schema.TableName, visit: queueName},
		{finish: linksAreChecked},
	},
}

// drop deletes a table that the present format does not have. Its letter must not be used again.
func drop(table byte) step {
	return step{table: table, visit: func(tx *catalog.Tx, k schema.Key, _ []byte) { tx.DeleteRow(k) }}
}

// logFence gives a position to a fence that has yet to reach every shard.
func logFence(tx *catalog.Tx, k schema.Key, _ []byte) { tx.LogFence(k.HolderAt(1)) }

// queueName has a name copied to other shards.
func queueName(tx *catalog.Tx, k schema.Key, _ []byte) { names.Queue(tx, k.TextAt(1)) }

// expectTicket replaces the row that said that a holder has an agent.
func expectTicket(tx *catalog.Tx, k schema.Key, _ []byte) {
	doubt.MigrateAgent(tx, k.HolderAt(1))
	tx.DeleteRow(k)
}

// dateRelease puts the present in place of the time at which a writer was closed, which was in a dropped table.
func dateRelease(tx *catalog.Tx, k schema.Key, value []byte) {
	s := schema.Snapshot{ID: ids.Snapshot{Shard: tx.Shard, Serial: k.LastSerial()}}
	decoded := schema.Decode(value, &s)
	if decoded && !s.Deleted && tx.ReleasedAt(s) == 0 {
		policy.NoteReleased(&tx.Tx, s, max(tx.LatestTime(), tx.Env.StoreTime))
	}
}

// dropCopies frees the memory of a layer's copies of its ancestors, which decoding leaves out.
func dropCopies(tx *catalog.Tx, k schema.Key, value []byte) {
	l := schema.Layer{ID: tx.LayerID(k.LastSerial())}
	decoded := schema.Decode(value, &l)
	if decoded && len(schema.Encode(&l)) < len(value) {
		tx.PutLayer(l)
	}
}
