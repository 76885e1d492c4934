package collector

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// Reader is the part of store.Layers that reads layers back.
type Reader interface {
	ReadTails(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error)
	ReadAll(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error)
}

// A Scrubber reads sealed layers back, because neither a listing nor a HEAD
// proves that their bytes are there.
type Scrubber struct {
	*Collector
	Reader Reader

	unreadable unreadable
	suspects   suspects
}

type readFunc func(context.Context, []schema.Layer) (catalog.Verdicts, error)

const (
	// denialsForLoss is how many times the store must say that a layer is missing or wrong before
	// that is reported. denialInterval is how long the scrub waits between those tries.
	denialsForLoss = 3
	denialInterval = 2 * time.Second
	// maxUnanswered is how many tries in a row may make no progress before a layer is skipped.
	maxUnanswered = 10
	// readTimeout bounds one try. The next try of a long read continues where this one stopped.
	readTimeout = 30 * time.Second
	// sampleBatch is how many layers of a sample are read in parallel.
	sampleBatch = 32
)

// A probe is the reading of one layer, which may take several tries.
type probe struct {
	layer      schema.Layer
	asked      moment // when its last try began
	intact     bool
	denials    int
	unanswered int
	err        error // the error of the last try that got no answer
}

func (p *probe) lost() bool       { return p.denials >= denialsForLoss }
func (p *probe) unreadable() bool { return p.unanswered >= maxUnanswered }
func (p *probe) done() bool       { return p.intact || p.lost() || p.unreadable() }

// try asks the store once about each of the layers.
func (c *Collector) try(ctx context.Context, read readFunc, probes []*probe) {
	layers := make([]schema.Layer, len(probes))
	for i, p := range probes {
		layers[i] = p.layer
		p.asked = c.beforeAsking()
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	verdicts, err := read(ctx, layers)
	for _, p := range probes {
		intact, answered := verdicts[p.layer.ID]
		switch {
		case intact:
			p.intact = true
		case answered:
			p.denials++
		case errors.Is(err, store.ErrUnfinished):
			p.unanswered = 0
		default:
			p.unanswered++
			p.err = err
		}
	}
}

// reportLost records that a layer's bytes are missing or damaged, if its probe says so. If the last
// denial is outdated, the probe needs another try instead.
func (s *Scrubber) reportLost(ctx context.Context, p *probe) error {
	if !p.lost() {
		return nil
	}
	lost, err := s.reportDenied(ctx, p.asked, []ids.Layer{p.layer.ID}, recovery.ReportLost)
	if errors.Is(err, errOutdated) {
		p.denials = denialsForLoss - 1
		return nil
	}
	if len(lost) > 0 {
		s.Log.Error("alarm: the bytes of a sealed layer are missing or damaged", "layer", p.layer.ID)
	}
	return err
}

// storedLayers returns a page of the layers that should have objects, and
// where the next page begins, which is 0 at the end.
func (s *Scrubber) storedLayers(after uint64) ([]schema.Layer, uint64, error) {
	view := s.Arbiter.Committed()
	layers, last := view.Layers(after, s.Sizes.Page)
	layers = slices.DeleteFunc(layers, func(l schema.Layer) bool { return l.State != schema.Sealed || l.Synthetic })
	return layers, last, view.Err()
}

// Sample reads about as many layers as a check asks for, chosen at random, and
// adds what it finds to the report. It only records the missing layers, which Check then reports.
func (s *Scrubber) Sample(ctx context.Context, req *api.CheckRequest, report *api.CheckResponse) error {
	read := readFunc(s.Reader.ReadTails)
	if req.ReadWhole {
		read = s.Reader.ReadAll
	}
	share := float64(req.Sample) / float64(max(report.Layers-report.Filler, 1))
	if req.SampleAll {
		share = 1
	}
	var chosen []*probe
	for after := uint64(0); share > 0; {
		layers, last, err := s.storedLayers(after)
		if err != nil {
			return err
		}
		for _, l := range layers {
			if rand.Float64() < share {
				chosen = append(chosen, &probe{layer: l})
			}
		}
		for len(chosen) >= sampleBatch || last == 0 && len(chosen) > 0 {
			batch := chosen[:min(len(chosen), sampleBatch)]
			chosen = chosen[len(batch):]
			if err := s.readBatch(ctx, read, batch, report); err != nil {
				return err
			}
		}
		if last == 0 {
			break
		}
		after = last
	}
	return nil
}

// ruleOutOutage fails unless the store responds both before and after a layer's last try. A check must not blame a layer for an outage.
func (s *Scrubber) ruleOutOutage(ctx context.Context, probes []*probe) error {
	for _, p := range probes {
		if p.intact || p.unanswered < maxUnanswered-1 {
			continue
		}
		if err := s.Store.Responds(ctx, p.layer.ID); err != nil {
			return api.Errorf(api.Unavailable, "the store stopped answering during the check: %v", err)
		}
	}
	return nil
}

func (s *Scrubber) readBatch(ctx context.Context, read readFunc, batch []*probe, report *api.CheckResponse) error {
	for left := slices.Clone(batch); len(left) > 0; left = slices.DeleteFunc(left, (*probe).done) {
		s.try(ctx, read, left)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := s.ruleOutOutage(ctx, left); err != nil {
			return err
		}
		for _, p := range left {
			if err := s.reportLost(ctx, p); err != nil {
				return err
			}
		}
	}
	for _, p := range batch {
		if p.unreadable() {
			Note(report, fmt.Sprintf("sealed layer %v could not be read: %v", p.layer.ID, p.err))
			s.unreadable.add(*p, read)
			continue
		}
		report.Read++
	}
	return nil
}

// Tasks returns the tasks of the background scrub. One pass reads only the ends of objects, and
// another reads whole layers. The first is cheap, so it reaches every layer far sooner.
func (s *Scrubber) Tasks() []task.Task {
	tasks := []task.Task{
		{Name: "read damaged layers again", Step: (&reread{Scrubber: s}).step},
		{Name: "try unreadable layers again", Step: s.retryUnreadable},
		{Name: "read suspected layers", Step: s.readSuspect, Notifier: s.suspects.newNotifier(answering)},
		{Name: "read suspected layers that hang", Step: s.readSilentSuspect, Notifier: s.suspects.newNotifier(silent)},
	}
	if rate := s.Config.ScrubLayers; rate > 0 {
		pass := &scrub{Scrubber: s, read: s.Reader.ReadTails, part: 1 - wholeShare, cost: func(schema.Layer) float64 { return 1 / rate }}
		tasks = append(tasks, task.Task{Name: "scrub the ends of objects", Step: pass.step})
	}
	if rate := s.Config.ScrubMiB; rate > 0 {
		// A small layer counts as 1 MiB, which bounds the rate of requests.
		cost := func(l schema.Layer) float64 { return max(float64(l.Spec.Size)/(1<<20), 1) / rate }
		pass := &scrub{Scrubber: s, read: s.Reader.ReadAll, part: wholeShare, cost: cost}
		tasks = append(tasks, task.Task{Name: "scrub whole layers", Step: pass.step})
	}
	return tasks
}

// reread keeps reading the layers that were reported as damaged. The store's answers may have been
// wrong, or an operator may have put the objects back (I13).
type reread struct {
	*Scrubber
	after ids.Layer
}

func (r *reread) step(ctx context.Context) (time.Duration, error) {
	view := r.Arbiter.Committed()
	missing := recovery.MissingLayers(view.View, r.after, 1)
	if len(missing) == 0 {
		r.after = ids.Layer{}
		return max(r.Config.ReconcileRest/10, slowInterval), view.Err()
	}
	id := missing[0]
	layer, err := view.Layer(id)
	if err != nil || !recovery.Damaged(view.View, id) {
		r.after = id
		return 0, view.Err()
	}
	verdicts, err := r.Reader.ReadAll(ctx, []schema.Layer{layer})
	if errors.Is(err, store.ErrUnfinished) {
		return 0, nil
	}
	r.after = id
	if !verdicts[id] {
		return pollInterval, nil
	}
	return 0, r.reportIntact(ctx, []ids.Layer{id})
}

// A scrub reads a shard's layers one at a time, over and over. It starts at a random layer.
type scrub struct {
	*Scrubber
	read readFunc
	cost func(schema.Layer) (seconds float64) // how long to wait after a layer, at least
	part float64                              // of the budget for requests

	begun   bool
	after   uint64         // where the next page begins
	whole   bool           // this pass began at the first layer
	page    []schema.Layer // what is left of the present page
	ending  bool           // that page is the last
	current *probe
}

func (s *scrub) step(ctx context.Context) (time.Duration, error) {
	if s.current == nil && len(s.page) == 0 {
		return s.turnPage()
	}
	if s.current == nil {
		layer := s.page[0]
		s.page = s.page[1:]
		// A page can last for an hour, and a layer that has been deleted meanwhile would cost several requests.
		view := s.Arbiter.Committed()
		if row, err := view.Layer(layer.ID); err != nil || row.State != schema.Sealed {
			return 0, view.Err()
		}
		s.current = &probe{layer: layer}
	}
	p := s.current
	if !p.done() {
		s.try(ctx, s.read, []*probe{p})
	}
	if err := s.reportLost(ctx, p); err != nil {
		return 0, err
	}
	switch {
	case p.unreadable():
		s.Log.Warn("the scrub could not read a layer, and goes on without it", "layer", p.layer.ID, "error", p.err)
		s.unreadable.add(*p, s.read)
	case !p.done():
		return denialInterval, nil
	}
	s.current = nil
	return max(inSeconds(s.cost(p.layer)), s.readingTime(p.layer, s.part)), nil
}

func (s *scrub) turnPage() (time.Duration, error) {
	if !s.begun {
		view := s.Arbiter.Committed()
		s.after = inspect.RandomSerial(view.View, schema.Table(schema.TableLayer), view.State(), rand.Uint64N)
		s.begun = true
	}
	if s.ending {
		interval := pauseUnless(!s.whole, max(s.Config.ReconcileRest, pollInterval))
		s.ending = false
		s.whole = true
		return interval, nil
	}
	layers, last, err := s.storedLayers(s.after)
	if err != nil {
		return 0, err
	}
	s.page = layers
	s.after = last
	s.ending = last == 0
	return pollInterval, nil
}
