package collector

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// deletingBucket records what is deleted.
type deletingBucket struct {
	Store
	deleted []ids.Layer
}

func (*deletingBucket) Backdate(ctx context.Context, _ ids.Shard) context.Context { return ctx }

func (b *deletingBucket) Delete(_ context.Context, doomed []catalog.Doomed) ([]catalog.Doomed, error) {
	for _, d := range doomed {
		b.deleted = append(b.deleted, d.Layer())
	}
	return doomed, nil
}

func addLayer(tx *catalog.Tx, parent schema.Layer) schema.Layer {
	return tx.AddChild(parent, schema.Layer{State: schema.Sealed})
}

// usesWithNoReference each write a row that rests on a layer, as if its reference had been lost.
var usesWithNoReference = map[string]func(*catalog.Tx, schema.Layer){
	"child": func(tx *catalog.Tx, l schema.Layer) {
		child := addLayer(tx, l)
		tx.DeleteReference(child.Reference())
	},
	"snapshot": func(tx *catalog.Tx, l schema.Layer) {
		tx.PutSnapshotRow(&schema.Snapshot{ID: ids.Snapshot{Serial: tx.NewID()}, Head: l.ID})
	},
	"hold": func(tx *catalog.Tx, l schema.Layer) {
		tx.PutHoldRow(schema.Hold{ID: ids.Hold{Holder: 1, Serial: tx.NewSerial()}, Layer: l.ID})
	},
	"trash": func(tx *catalog.Tx, l schema.Layer) {
		s := schema.Snapshot{ID: ids.Snapshot{Serial: tx.NewID()}, Head: l.ID}
		tx.PutRow(schema.TrashKey(s.ID.Serial), &schema.Trashed{Snapshot: s})
	},
	"sandbox": func(tx *catalog.Tx, l schema.Layer) {
		box := schema.Sandbox{ID: ids.Sandbox{Serial: tx.NewID()}, Base: schema.Base{Layer: l.ID, Row: l.ID.Serial}}
		tx.PutRow(schema.SandboxKey(box.ID.Serial), &box)
	},
}

func (c *Collector) condemnNow(t *testing.T, l schema.Layer) {
	must(t, c.do(t.Context(), func(tx *catalog.Tx) {
		l.End = &schema.End{}
		tx.CondemnRow(l, 0)
	}))
}

// sweepAll takes enough steps to delete all that can be deleted, and returns the alarm.
func (c *Collector) sweepAll(t *testing.T, s *sweep) (alarm string) {
	for range 4 {
		_, err := s.condemn(t.Context())
		must(t, err)
		_, err = s.deleteNext(t.Context())
		must(t, err)
		_, err = s.recount.step(t.Context())
		must(t, err)
	}
	return c.Arbiter.Committed().State().Pauses.Alarm
}

func TestALostReferenceDeletesNothing(t *testing.T) {
	for name, use := range usesWithNoReference {
		t.Run(name, func(t *testing.T) {
			c := withGarbage(t, nil)
			bucket := &deletingBucket{}
			c.Store = bucket
			var log strings.Builder
			c.Log = slog.New(slog.NewTextHandler(&log, nil))
			garbage, _ := c.Arbiter.Committed().Layers(0, 1)
			var inUse schema.Layer
			must(t, c.do(t.Context(), func(tx *catalog.Tx) {
				inUse = addLayer(tx, addLayer(tx, schema.Layer{}))
				use(tx, inUse)
				tx.Propose([]uint64{inUse.ID.Serial})
			}))
			s := &sweep{Collector: c, recount: &recount{Collector: c}}
			if alarm := c.sweepAll(t, s); !strings.Contains(alarm, inUse.ID.String()) || len(bucket.deleted) > 0 {
				t.Fatalf("the alarm is %q, and %v were deleted", alarm, bucket.deleted)
			}
			if !strings.Contains(log.String(), "alarm: "+inUse.ID.String()) {
				t.Errorf("the log has %q", log.String())
			}
			must(t, c.do(t.Context(), recovery.Resume))
			if alarm := c.sweepAll(t, s); alarm != "" || !slices.Equal(bucket.deleted, []ids.Layer{garbage[0].ID}) {
				t.Fatalf("after a resume the alarm is %q, and %v were deleted", alarm, bucket.deleted)
			}
		})
	}
}

func TestARecountMayBeJoinedAnywhere(t *testing.T) {
	const otherRows = 6
	for name, use := range usesWithNoReference {
		for rowsRead := range otherRows {
			c := withGarbage(t, nil)
			var inUse, garbage schema.Layer
			must(t, c.do(t.Context(), func(tx *catalog.Tx) {
				inUse = addLayer(tx, schema.Layer{})
				use(tx, inUse)
				garbage = addLayer(tx, schema.Layer{})
				for range otherRows {
					use(tx, addLayer(tx, schema.Layer{}))
				}
			}))
			view := c.Arbiter.Committed()
			var r catalog.Recount
			c.condemnNow(t, garbage)
			r.Admit(view, 0, math.MaxInt)
			r.Read(view, rowsRead)
			c.condemnNow(t, inUse)
			r.Admit(view, 0, math.MaxInt)
			for r.Busy() {
				r.Read(view, 1)
			}
			if !r.Proof().Keeps(inUse.ID.Serial) || r.Proof().Keeps(garbage.ID.Serial) {
				t.Errorf("a %s's layer joined after %d rows, and the proof is %+v", name, rowsRead, r.Proof())
			}
		}
	}
}

// Rows rest on a layer that was given up until they are dropped too, and a sandbox does until it is deleted.
func TestAnAcceptedLossRaisesNoAlarm(t *testing.T) {
	c := withGarbage(t, nil)
	bucket := &deletingBucket{}
	c.Store = bucket
	var lost schema.Layer
	must(t, c.do(t.Context(), func(tx *catalog.Tx) {
		lost = addLayer(tx, schema.Layer{})
		addLayer(tx, lost)
		usesWithNoReference["sandbox"](tx, lost)
		recovery.ReportMissing(tx, lost.ID)
		recovery.AcceptLoss(tx, math.MaxUint64, nil, nil, 10)
	}))
	s := &sweep{Collector: c, recount: &recount{Collector: c}}
	if alarm := c.sweepAll(t, s); alarm != "" {
		t.Fatalf("during the drop, the alarm is %q", alarm)
	}
	must(t, c.do(t.Context(), func(tx *catalog.Tx) {
		for recovery.HasDescendantsToDrop(&tx.View) {
			recovery.DropDescendants(tx, 10)
		}
		recovery.Resume(tx)
	}))
	if alarm := c.sweepAll(t, s); alarm != "" || !slices.Contains(bucket.deleted, lost.ID) {
		t.Fatalf("after the drop the alarm is %q, and %v were deleted", alarm, bucket.deleted)
	}
}

func TestALapEndsInTimeAlthoughTimersAreLate(t *testing.T) {
	for _, rows := range []int64{1e6, 1e8, 1e9} {
		for _, late := range []time.Duration{0, 40 * time.Millisecond} {
			r := &recount{Collector: &Collector{Sizes: DefaultSizes}, rows: rows}
			var waited, step time.Duration
			for left := rows; left > 0; waited += step {
				limit, pause := r.pace(waited, step)
				left -= int64(limit)
				step = pause + late
			}
			if waited > longestLap+slowInterval {
				t.Errorf("%d rows take %v if each step is %v late", rows, waited, late)
			}
		}
	}
}
