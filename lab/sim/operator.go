package sim

import (
	"context"
	"encoding/binary"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// An operator remembers what it has agreed to, which is all that excuses a loss (I13, I15).
type operator struct {
	missing     map[ids.Layer]bool // it has given up these layers, and what rests on them
	unaccounted map[ids.Layer]bool // it has let these objects be deleted
	takenOver   map[takeover]bool
}

// A takeover lets one shard replace one value of its record.
type takeover struct {
	by     *cluster
	bucket int
	value  string
}

func newOperator() *operator {
	return &operator{missing: map[ids.Layer]bool{}, unaccounted: map[ids.Layer]bool{}, takenOver: map[takeover]bool{}}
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

func (o *operator) hasTakenOver(c *cluster) bool {
	for t := range o.takenOver {
		if t.by == c {
			return true
		}
	}
	return false
}

// takeOver is the second half of force-start. It reports whether the shard owns its
// records, so that it will need no takeover.
func (w *world) takeOver(shard ids.Shard) (owns bool) {
	var shown *api.Ownership
	w.once(clientCall{shard, saying("GetOwnership"), func(n *node, _ moment) error {
		reply, err := n.owner.GetOwnership(context.Background(), &api.GetOwnershipRequest{})
		if err == nil {
			shown = reply
		}
		return err
	}})
	state := shown.GetState()
	if state != api.OwnershipState_OWNERSHIP_STATE_FOREIGN && state != api.OwnershipState_OWNERSHIP_STATE_MISSING {
		return state == api.OwnershipState_OWNERSHIP_STATE_OWNER
	}
	req := &api.TakeOverRequest{Records: shown.Records}
	w.once(clientCall{shard, saying("TakeOver %q", req.Records), func(n *node, _ moment) error {
		for bucket, value := range req.Records {
			w.operator.takenOver[takeover{n.cluster, bucket, value}] = true
		}
		n.cluster.barred = false
		_, err := n.owner.TakeOver(context.Background(), req)
		return err
	}})
	return false
}

// takeOverSoon watches a shard that has just started, but not for ever.
func (w *world) takeOverSoon(shard ids.Shard) {
	for end := w.now + maxLate; w.now < end; {
		owns := w.takeOver(shard)
		if owns {
			return
		}
		w.sleep(time.Second)
	}
}

func (w *world) takeOverAll() {
	for _, c := range w.shards {
		w.takeOver(c.id)
	}
}

// acceptLoss is gc accept-loss on one shard. It gives up what the shard has found, if anything.
func (w *world) acceptLoss(shard ids.Shard) {
	var shown *api.Losses
	w.once(clientCall{shard, saying("GetCollector"), func(n *node, _ moment) error {
		status, err := n.collector.Status(context.Background())
		if err == nil {
			shown = status.Losses
			// A recovering shard's findings may be an old disk's, so they excuse nothing.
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

// read notes the findings that a shard's status has counted.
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

func (c *cluster) state() schema.State { return c.ledger.view(c.id).State() }
