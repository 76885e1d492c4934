package worker

import (
	"context"
	"encoding/hex"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/score"
)

// A puppet is a node that answers every pin as the test tells it to.
type puppet struct {
	api.UnimplementedRepositoryServiceHandler
	pin func(snapshot string) (*api.PinResponse, error)
}

func (p *puppet) Pin(_ context.Context, r *api.PinRequest) (*api.PinResponse, error) {
	return p.pin(r.GetSnapshot())
}

func (p *puppet) GetTopology(context.Context, *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
	return &api.GetTopologyResponse{}, nil
}

// tinyForest has one tree, on shard 0.
func tinyForest() *forest.Forest {
	f := forest.Plan(1, 1, 1)
	f.Root.ID.Serial = 1000
	for i := range f.Real[0].Layers {
		f.Real[0].Layers[i] = forest.Layer{ID: ids.Layer{Serial: uint64(i + 1)}, Size: int64(i), Sum: [32]byte{byte(i)}}
	}
	for i := range f.Real[0].Snapshots {
		f.Real[0].Snapshots[i].Serial = uint64(i + 1)
	}
	return f
}

func honest(f *forest.Forest, snapshot string) *api.PinResponse {
	id, _ := ids.ParseSnapshot(snapshot)
	answer := &api.PinResponse{Hold: &api.Hold{Id: "p0-hold"}}
	for _, l := range f.Chain(int(id.Serial - 1)) {
		answer.Chain = append(answer.Chain, &api.Layer{
			Id: l.ID.String(), Parent: answer.Hold.Layer, Key: "layers/" + l.ID.String(), State: api.LayerState_LAYER_STATE_SEALED,
			Spec: &api.LayerSpec{Kind: forest.RealKind, Size: l.Size, Sha256: hex.EncodeToString(l.Sum[:])},
		})
		answer.Hold.Layer = l.ID.String()
	}
	return answer
}

// against returns a worker whose node gives honest answers, changed by lie.
func against(t *testing.T, lie func(*worker, *api.PinResponse) error) *worker {
	w := &worker{ctx: t.Context(), log: log{epoch: time.Now(), noted: map[score.Counter]int{}}}
	w.Workload = Standard()
	w.Workload.HoldFor = Range{time.Hour, time.Hour}
	f := tinyForest()
	w.snapshots = newPopulation(f, 0, 1)
	_, handler := api.NewRepositoryServiceHandler(&puppet{pin: func(snapshot string) (*api.PinResponse, error) {
		answer := honest(f, snapshot)
		return answer, lie(w, answer)
	}})
	node := httptest.NewServer(handler)
	t.Cleanup(node.Close)
	c, err := client.New(client.Config{Nodes: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close(t.Context()) })
	w.clients = []*client.Client{c}
	w.hosts = []*host{{Host: c.Host("h0-holder")}}
	return w
}

func seen(w *worker) *score.Tally { return w.log.take().Timeline.Sum(score.Span{To: 600}) }

func TestWrongChainsAreViolations(t *testing.T) {
	other := ids.Layer{Serial: 77_777}.String()
	for name, lie := range map[string]func(*api.PinResponse){
		"honest":   func(*api.PinResponse) {},
		"no root":  func(a *api.PinResponse) { a.Chain = a.Chain[1:] },
		"reversed": func(a *api.PinResponse) { slices.Reverse(a.Chain) },
		"another layer": func(a *api.PinResponse) {
			a.Chain[0].Id = other
			a.Chain[0].Key = other
			a.Chain[1].Parent = other
		},
		"parent":     func(a *api.PinResponse) { a.Chain[1].Parent = other },
		"key":        func(a *api.PinResponse) { a.Chain[1].Key = other },
		"size":       func(a *api.PinResponse) { a.Chain[1].Spec.Size++ },
		"checksum":   func(a *api.PinResponse) { a.Chain[1].Spec.Sha256 = "ff" + a.Chain[1].Spec.Sha256[2:] },
		"kind":       func(a *api.PinResponse) { a.Chain[1].Spec.Kind = forest.FillerKind },
		"condemned":  func(a *api.PinResponse) { a.Chain[1].State = api.LayerState_LAYER_STATE_CONDEMNED },
		"held layer": func(a *api.PinResponse) { a.Hold.Layer = a.Chain[0].Id },
		"released":   func(a *api.PinResponse) { a.Hold.Released = true },
	} {
		w := against(t, func(_ *worker, a *api.PinResponse) error {
			lie(a)
			return nil
		})
		w.restore(t.Context(), time.Now())
		if n := seen(w).Counts[score.Violations]; (n == 0) != (name == "honest") {
			t.Errorf("%s: %d violations", name, n)
		}
	}
}

func TestOnlyARaceExcusesARefusal(t *testing.T) {
	for _, race := range []bool{false, true} {
		w := against(t, func(w *worker, _ *api.PinResponse) error {
			for race && w.snapshots.add(&snapshot{old: -1}, false) != nil { // each makes an old one due
			}
			return api.Errorf(api.SnapshotDeleted, "it is gone")
		})
		// Only a pin of a snapshot that is no template can be in a race.
		s := w.snapshots.atTurn(0)
		if s.turn < 0 {
			s = w.snapshots.atTurn(1)
		}
		w.pin(t.Context(), time.Now(), s, spread)
		n := seen(w).Counts
		if got := [3]bool{n[score.Raced] == 1, n[score.Misses] == 0, n[score.Violations] == 0}; got != [3]bool{race, race, race} {
			t.Errorf("with race=%v: raced, no miss, no violation are %v", race, got)
		}
	}
}

func TestLatencyRunsFromTheIntendedTime(t *testing.T) {
	w := against(t, func(*worker, *api.PinResponse) error { return nil })
	w.log.epoch = time.Now().Add(-time.Minute)
	w.restore(t.Context(), time.Now().Add(-3*time.Second))
	if got := seen(w).Times[score.Pin].Quantile(1); got < 3*time.Second {
		t.Errorf("a pin that was sent 3 s late took %v", got)
	}
}

func TestReplaysMustRepeatTheFirstAnswer(t *testing.T) {
	released := func(a *api.PinResponse) {
		a.Hold.Released = true
		a.Chain = nil
	}
	for name, c := range map[string]struct {
		release progress
		again   func(*api.PinResponse)
		wrong   bool
	}{
		"still held":     {unsent, func(*api.PinResponse) {}, false},
		"being released": {sent, released, false},
		"released":       {acknowledged, released, false},
		"held again":     {acknowledged, func(*api.PinResponse) {}, true},
		"released early": {unsent, released, true},
		"a second hold": {acknowledged, func(a *api.PinResponse) {
			released(a)
			a.Hold.Id += "2"
		}, true},
		"a shorter chain": {unsent, func(a *api.PinResponse) { a.Chain = a.Chain[1:] }, true},
	} {
		answers := make(chan func(*api.PinResponse), 2)
		answers <- func(*api.PinResponse) {}
		answers <- c.again
		w := against(t, func(_ *worker, a *api.PinResponse) error {
			(<-answers)(a)
			return nil
		})
		w.restore(t.Context(), time.Now())
		w.running[0].release.store(c.release)
		if wrong, err := w.replayPin(w.running[0])(t.Context()); err != nil || (wrong != nil) != c.wrong {
			t.Errorf("%s: %v, %v", name, wrong, err)
		}
	}
}

func TestGarbageBeginsWithTheLastReference(t *testing.T) {
	p := newPopulation(tinyForest(), 0, 1)
	parent := &snapshot{old: -1, watched: &object{key: "parent"}}
	child := &snapshot{old: -1, parent: parent, watched: &object{key: "child"}}
	p.add(parent, true)
	p.add(child, true)
	for s, _ := p.pick(); s != child; s, _ = p.pick() {
		p.unpin(s)
	}
	for _, s := range []*snapshot{parent, child} {
		p.beginDelete(s)
		if garbage := p.endDelete(s); len(garbage) > 0 {
			t.Fatalf("the %s is garbage while the child is pinned", garbage[0].key)
		}
	}
	if garbage := p.unpin(child); !slices.Equal(garbage, []*object{child.watched, parent.watched}) {
		t.Errorf("after the release, the garbage is %v", garbage)
	}
}
