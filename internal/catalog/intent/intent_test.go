package intent

import (
	"errors"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

type rows map[string][]byte

func (r rows) Put(key, value []byte)        { r[string(key)] = append([]byte{}, value...) }
func (r rows) Delete(key []byte)            { delete(r, string(key)) }
func (r rows) Uncommitted(_, _ []byte) bool { return false }

func (r rows) Get(key []byte) ([]byte, bool, error) {
	value, found := r[string(key)]
	return value, found, nil
}

func (r rows) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(r)) {
		if key >= string(from) && key < string(to) && !visit([]byte(key), r[key]) {
			break
		}
	}
	return nil
}

const now = 1_000_000

// A history is a shard with one holder and one empty sandbox.
type history struct {
	*testing.T
	rows   rows
	state  schema.State
	uptime int64
	holder ids.Holder
	box    schema.Sandbox
	tokens uint64
}

func newHistory(t *testing.T) *history {
	h := &history{T: t, rows: rows{}}
	h.state, _ = schema.Load(h.rows)
	catalogtest.Own(h.tx())
	registry.Found(h.tx(), "secret", 1)
	var err error
	h.holder, err = registry.Register(h.tx(), "host", "boot")
	h.check(err)
	h.box = h.create("box")
	return h
}

func (h *history) check(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h *history) tx() *catalog.Tx {
	return catalog.NewTx(h.rows, &h.state, schema.Env{Now: now + h.uptime, Uptime: h.uptime, Window: 60_000})
}

func (h *history) request() catalog.Request {
	h.tokens++
	return catalog.Request{Token: ids.TokenAt(now, 0, h.tokens), Holder: h.holder}
}

func (h *history) create(name string) schema.Sandbox {
	creation := sandbox.Creation{Request: catalog.Request{Token: h.request().Token}, Name: ids.SandboxName{Namespace: "acme", Own: name}, Anchors: 1}
	box, err := sandbox.Create(h.tx(), creation, catalog.LinkAnswer{})
	h.check(err)
	return box
}

// checkpoint returns a publish of a new layer.
func (h *history) checkpoint() catalog.Publish {
	added, err := h.tx().Add(catalog.Add{Request: h.request(), Specs: []schema.Spec{{Kind: "disk", Size: 1}}})
	h.check(err)
	return catalog.Publish{
		Request: h.request(), Head: added.Hold.Layer, Namespace: "acme", TTL: 5000,
		Sequencer: &sandbox.Checkpoint{Sandbox: h.box.ID, StayOpen: true},
	}
}

func (h *history) begin(req catalog.Publish) uint64 {
	serial := Begin(h.tx(), req)
	if serial == 0 {
		h.Fatal("the publish has got no intent")
	}
	return serial
}

func found(req catalog.Publish) catalog.Verdicts { return catalog.Verdicts{req.Head: true} }

// publish also reports whether the answer would leave before its own commit is shipped.
func (h *history) publish(req catalog.Publish, serial uint64, verdicts catalog.Verdicts) (_ schema.Snapshot, early bool, _ error) {
	tx, before := h.tx(), h.state
	tx.NewSerial() // A record lies between the intent and this decision.
	s, err := Publish(tx, req, serial, verdicts)
	return s, tx.NoteWrites(&before) <= before.NextSerial(), err
}

// recovered returns the history that a cold start makes of the present rows.
func (h *history) recovered(verdicts catalog.Verdicts) *history {
	other := *h
	other.rows = maps.Clone(h.rows)
	for _, p := range All(&other.tx().View) {
		Finish(other.tx(), p, verdicts)
	}
	return &other
}

func TestARecoveryRepeatsAnEarlyAnswer(t *testing.T) {
	h := newHistory(t)
	req := h.checkpoint()
	serial := h.begin(req)
	other := h.recovered(found(req))
	h.uptime += 20
	told, early, err := h.publish(req, serial, found(req))
	if err != nil || !early {
		t.Fatalf("the publish gave %v; early: %v", err, early)
	}
	for _, each := range []*history{h, other} {
		again, err := each.tx().Publish(req, nil)
		again.Stamp = told.Stamp
		box, _ := each.tx().Sandbox(h.box.ID.Serial)
		if err != nil || !reflect.DeepEqual(again, told) || box.Head != told.ID || box.Generation != serial || box.Writer != h.holder.String() {
			t.Errorf("a retry gave %+v (%v) and the sandbox is %+v, after the answer %+v", again, err, box, told)
		}
		if left := All(&each.tx().View); len(left) > 0 {
			t.Errorf("%+v is left", left)
		}
	}
}

func TestNoAnswerIsEarlyUnlessEveryRecoveryWouldRepeatIt(t *testing.T) {
	for name, meanwhile := range map[string]func(*history, catalog.Publish){
		"the sandbox is deleted and undeleted": func(h *history, req catalog.Publish) {
			tx := h.tx()
			tx.Stay = catalog.DefaultStay
			change := func() sandbox.Change {
				return sandbox.Change{Request: catalog.Request{Token: h.request().Token}, Sandbox: h.box.ID}
			}
			deleted, err := sandbox.Delete(tx, change(), sandbox.Expected{Generation: h.box.Generation}, 0, false)
			h.check(err)
			_, err = sandbox.Undelete(h.tx(), change(), deleted.Generation)
			h.check(err)
		},
		"another publish has an intent": func(h *history, _ catalog.Publish) { h.begin(h.checkpoint()) },
		"its token is used for another sandbox": func(h *history, req catalog.Publish) {
			req.Sequencer = &sandbox.Checkpoint{Sandbox: h.create("other").ID}
			h.begin(req)
		},
		"its holder is fenced": func(h *history, _ catalog.Publish) { h.tx().Refuse(h.holder.Number) },
		"it is abandoned": func(h *history, _ catalog.Publish) {
			h.uptime += life + 1
			DropAbandoned(h.tx())
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			req := h.checkpoint()
			serial := h.begin(req)
			meanwhile(h, req)
			if _, gone := h.recovered(found(req)).tx().Snapshot(ids.Snapshot{Serial: serial}); gone == nil {
				t.Error("a recovery finishes the intent")
			}
			if s, early, _ := h.publish(req, serial, found(req)); early || s.ID.Serial == serial {
				t.Error("the answer is early")
			}
		})
	}
}

func TestARefusalEndsItsIntentAndWaits(t *testing.T) {
	h := newHistory(t)
	req := h.checkpoint()
	_, early, err := h.publish(req, h.begin(req), catalog.Verdicts{req.Head: false})
	if !errors.Is(err, schema.LayerNotSealed) || early || len(All(&h.tx().View)) > 0 {
		t.Errorf("the publish gave %v; early: %v", err, early)
	}
}

func TestARecoveryConfirmsNoLayerThatNobodyHasFound(t *testing.T) {
	h := newHistory(t)
	req := h.checkpoint()
	serial := h.begin(req)
	h = h.recovered(catalog.Verdicts{req.Head: false})
	if _, gone := h.tx().Snapshot(ids.Snapshot{Serial: serial}); gone != nil || h.state.HasAlarm() {
		t.Fatalf("the snapshot is gone (%v), or there is an alarm", gone)
	}
	if _, err := h.tx().Publish(req, nil); !errors.Is(err, schema.ErrMissing) {
		t.Fatalf("a retry gave %v", err)
	}
	recovery.ReportIntact(h.tx(), req.Head)
	if s, err := h.tx().Publish(req, nil); err != nil || s.ID.Serial != serial {
		t.Errorf("once the layer was found, a retry gave %v and %v", s.ID, err)
	}
}
