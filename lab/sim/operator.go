package sim

import (
	"context"
	"encoding/binary"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// An operator remembers which losses it has agreed to. Nothing else excuses a loss
// (I13, I15).
type operator struct {
	missing     map[ids.Layer]bool // it has given up these layers and their descendants
	unaccounted map[ids.Layer]bool // it has let these objects be deleted
}

func newOperator() *operator {
	return &operator{missing: map[ids.Layer]bool{}, unaccounted: map[ids.Layer]bool{}}
}

// gaveUp reports whether the loss of any layer of a chain was accepted.
func (o *operator) gaveUp(chain []ids.Layer) bool {
	for _, id := range chain {
		if o.missing[id] {
			return true
		}
	}
	return false
}

// acceptLoss does on one shard what the command gc accept-loss does. It gives up the missing layers
// and unaccounted objects that the shard has found, if there are any.
func (w *world) acceptLoss(shard ids.Shard) {
	var shown *api.Losses
	w.once(clientCall{shard, saying("GetCollector"), func(n *node, _ moment) error {
		status, err := n.collector.Status(context.Background())
		if err == nil {
			shown = status.Losses
			// The findings of a shard that is still recovering may come from an old disk, so they
			// excuse nothing. The text that is looked for here is that of schema.State.WhyPaused.
			if !strings.Contains(status.Paused, "not settled") {
				w.operator.read(shard, n.replica.seen)
			}
		}
		return err
	}})
	if shown.GetMissingLayers()+shown.GetUnaccountedObjects() == 0 {
		return
	}
	foundBefore := shown.FoundBefore
	if w.chance(w.faults.Slow * 4) {
		w.sleep(w.late()) // the operator thinks it over
	}
	for from := []byte(nil); ; {
		req := &api.AcceptLossRequest{FoundBefore: foundBefore, From: from}
		var next []byte
		accepted := w.try(clientCall{shard, saying("AcceptLoss before %d, from %x", foundBefore, from), func(n *node, _ moment) error {
			reply, err := n.collector.AcceptLoss(context.Background(), req)
			if err == nil {
				next = reply.Next
			}
			return err
		}})
		if !accepted || len(next) == 0 {
			return
		}
		from = next
	}
}

// read records, from a shard's rows, the findings that its status has just counted.
func (o *operator) read(shard ids.Shard, rows version) {
	for _, id := range recovery.MissingLayers(rows.view(shard), ids.Layer{}, maxSteps) {
		o.missing[id] = true
	}
	rows.rows.Ascend("U", func(key string, _ []byte) bool {
		if key[0] == 'U' {
			o.unaccounted[ids.Layer{Shard: shard, Serial: binary.BigEndian.Uint64([]byte(key[1:]))}] = true
		}
		return key[0] == 'U'
	})
}

// acceptAll asks only the shards that have findings, which saves the schedule some steps.
func (w *world) acceptAll() {
	for _, c := range w.shards {
		if losses := c.state().Losses; losses.Missing+losses.Alarms+losses.Unaccounted > 0 {
			w.acceptLoss(c.id)
		}
	}
}

func (c *shardHistory) state() schema.State { return c.ledger.view(c.id).State() }
