package catalog

import "github.com/tidemark/tidemark/internal/catalog/schema"

// A Tx is one decision, and each rule is a method of it. The arbiter runs a shard's
// decisions one after another, so nothing changes between a rule's reads and its writes (I1).
type Tx struct {
	schema.Tx
	// Stay applies to the snapshots that this decision deletes.
	Stay Stay
	// LinkAnswer is the answer to the NeedLink that an earlier run of this decision has returned, if any.
	LinkAnswer LinkAnswer

	buffer []byte // for rows
}

// rowBuffer has room for the link to a chain of the greatest depth.
const rowBuffer = 4 << 10

// NewTx starts a decision.
func NewTx(rows schema.Rows, state *schema.State, env schema.Env) *Tx {
	return &Tx{Tx: schema.NewTx(rows, state, env)}
}

// Reset starts another decision in the same memory. Nothing may still be using the last one.
func (tx *Tx) Reset(rows schema.Rows, state *schema.State, env schema.Env) {
	buffer := tx.buffer
	if buffer == nil {
		buffer = make([]byte, rowBuffer)
	}
	*tx = Tx{Tx: schema.NewTx(rows, state, env), buffer: buffer}
	tx.UseBuffer(buffer)
}
