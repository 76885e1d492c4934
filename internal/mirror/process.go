package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const (
	// lookEvery is how often a process looks for work that others have planned or done.
	lookEvery   = 500 * time.Millisecond
	retryEvery  = time.Second
	logEvery    = time.Minute
	jobsAtOnce  = 16
	mostProblem = 2000 // bytes
)

// Cluster is the calls that reach the first site's leaders.
type Cluster interface {
	NoteMirror(context.Context, *api.NoteMirrorRequest) (*api.NoteMirrorResponse, error)
	FindMirrorBase(context.Context, *api.FindMirrorBaseRequest) (*api.MirrorBase, error)
	ReadMirrorPage(context.Context, *api.ReadMirrorPageRequest) (*api.MirrorPage, error)
}

// A Process is one of those that keep a mirror up to date.
type Process struct {
	Config  config.Mirror
	Cluster Cluster
	Log     *slog.Logger
	// RoundLayers is about how many new layers a round takes at most, which bounds the memory. Zero is the default.
	RoundLayers int
	// ShortcutPages is about how many pages one shortcut stands for. Zero is the default.
	ShortcutPages int

	copier
	crew *crew
	wake chan struct{}
	// ripe is what the record's Ripe may become.
	ripe atomic.Uint64
	// copied has the keys of the small records that the mirror has, and the prefixes under which it has looked for those.
	copied sync.Map

	work      *work
	finished  finishedRound
	readings  []reading // the last of each shard
	plannedAt time.Time
	loggedAt  time.Time
	problem   string // the last that was logged
}

// name tells the cluster's mirrors apart.
func (p *Process) name() string { return p.Config.To[0].Place() }

func (p *Process) requestLife() time.Duration {
	return cmp.Or(p.Config.Testing.RequestLife, store.RequestLife)
}

// Run works until ctx ends, or until no later try can help.
func (p *Process) Run(ctx context.Context) error {
	if err := p.open(ctx); err != nil {
		return err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer func() { p.work.stop() }()
	p.crew, p.wake = newCrew(p.to), make(chan struct{}, 1)
	tasks.Go(func() { p.crew.run(ctx, p.notify) })
	tasks.Go(func() { cancel(p.keepReclaiming(ctx)) })
	for ctx.Err() == nil {
		pause, err := p.step(ctx)
		switch {
		case errors.Is(err, ErrPromoted), errors.Is(err, ErrMismatch):
			return err
		case errors.Is(err, s3.ErrStale): // Another process has taken the step.
			pause = lookEvery
		case err != nil && ctx.Err() == nil:
			p.crew.noteFailure()
			r, _ := p.to.readRecord(ctx) // The step may have waited for nodes that are now a promoted cluster's.
			if r.Promoted {
				return ErrPromoted
			}
			p.report(ctx, r, err.Error())
			clock.Sleep(ctx, retryEvery)
		}
		select {
		case <-time.After(pause):
		case <-p.wake:
		case <-ctx.Done():
		}
	}
	if errors.Is(context.Cause(ctx), ErrPromoted) {
		return ErrPromoted
	}
	return nil
}

func (p *Process) notify() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// open makes the mirror, unless there is one. It fails for any buckets that a cluster uses (M7).
func (p *Process) open(ctx context.Context) (err error) {
	if p.to.all, err = s3.OpenAll(p.Config.To); err != nil {
		return err
	}
	if p.from.all, err = s3.OpenAll(p.Config.From); err != nil {
		return err
	}
	p.places = make(chan struct{}, p.Config.Parallel)
	r, err := p.to.readRecord(ctx)
	isNew := errors.Is(err, ErrNoMirror)
	switch {
	case err != nil && !isNew:
		return err
	case r.Promoted:
		return ErrPromoted
	}
	source := store.Patient(p.from.all)
	layers, _, err := store.Find(ctx, source)
	if err == nil {
		err = store.CheckOrder(ctx, source)
	}
	if err != nil {
		return fmt.Errorf("looking for the repository in [[from]]: %w", err)
	}
	p.from.repository, p.to.repository = layers.Repository(), layers.Repository()
	if isNew {
		if r, err = p.found(ctx); err != nil {
			return err
		}
	}
	if r.Repository != layers.Repository() {
		return fmt.Errorf("%w: [[from]] has repository %s, and [[to]] is a mirror of %s; use an empty bucket or prefix", ErrMismatch, layers.Repository(), r.Repository)
	}
	p.Log.Info("mirroring", "repository", r.Repository, "from", p.Config.From[0].Place(), "to", p.name())
	return patiently(ctx, func(ctx context.Context) error { return layers.MarkAsMirror(ctx, p.to.all) })
}

func (p *Process) found(ctx context.Context) (record, error) {
	r := record{Repository: p.to.repository, Round: roundRef{Finished: true}}
	if _, err := p.readClock(ctx, r, 0); err != nil {
		return r, err
	}
	err := patiently(ctx, func(ctx context.Context) error { return store.CheckFitForMirror(ctx, p.to.all) })
	if err == nil {
		err = p.to.writeRecord(ctx, r)
	}
	r, unread := p.to.readRecord(ctx) // Another process may have been first.
	if unread != nil {
		return r, fmt.Errorf("[[to]]: %w", cmp.Or(err, unread))
	}
	return r, nil
}

// step does what the record calls for, and returns how long to wait unless a job ends.
func (p *Process) step(ctx context.Context) (pause time.Duration, _ error) {
	r, err := p.to.readRecord(ctx)
	switch {
	case err != nil:
		return 0, err
	case r.Promoted:
		return 0, ErrPromoted
	case r.Repository != p.to.repository:
		return 0, fmt.Errorf("%w: the mirror is now of repository %s", ErrMismatch, r.Repository)
	case !r.Round.Finished:
		return p.advance(ctx, r)
	}
	p.work.stop()
	p.work = nil
	if !p.crew.owns(0) {
		return lookEvery, nil
	}
	isBehind := p.finished.id == r.Round.ID && !p.finished.Arrived && r.Round.Jobs > 0
	if left := p.Config.Every - time.Since(p.plannedAt); left > 0 && !isBehind {
		return left, nil
	}
	p.plannedAt = time.Now()
	return 0, p.planRound(ctx, r)
}

// advance starts this process's jobs, and finishes the round once all are done.
func (p *Process) advance(ctx context.Context, r record) (pause time.Duration, _ error) {
	if p.work == nil || p.work.round.ID != r.Round.ID {
		p.work.stop()
		p.work = newWork(ctx, r.Round)
	}
	done, err := p.doneJobs(ctx, r.Round)
	if err != nil {
		return 0, err
	}
	if len(done) == r.Round.Jobs && p.crew.owns(0) {
		return 0, p.finishRound(ctx, r, done)
	}
	for job := range r.Round.Jobs {
		if _, isDone := done[job]; !isDone && p.crew.owns(job) {
			p.work.start(job, p.doJob, p.notify)
		}
	}
	return lookEvery, p.work.takeFailure()
}

func (p *Process) doJob(ctx context.Context, round roundRef, job int) error {
	var layers []layer
	if err := p.to.readJSON(ctx, round.name(jobName(job)), &layers); err != nil {
		return err
	}
	result, err := p.copyAll(ctx, layers)
	if err != nil {
		return err
	}
	if len(result.Missed) == len(layers) {
		if _, err := readAll(ctx, p.from.all[0], store.KeyringKey(p.from.repository)); err != nil {
			p.crew.noteFailure()
		}
	}
	return p.to.createJSON(ctx, round.name(doneName(job, len(result.Missed) > 0)), result)
}

// keepReclaiming also notices a promotion while the plan waits for a first site that is gone.
func (p *Process) keepReclaiming(ctx context.Context) error {
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		pause = min(max(p.Config.Delay/20, p.Config.Every), time.Minute)
		if !p.crew.owns(0) {
			continue
		}
		more, err := p.reclaim(ctx)
		switch {
		case errors.Is(err, ErrPromoted):
			return err
		case err != nil && ctx.Err() == nil:
			p.Log.Warn("could not reclaim the mirror's storage, and will try again", "error", err)
		case more:
			pause = 0
		}
	}
	return nil
}

// report tells the cluster and the log how far the mirror is. The record is zero if it could not be read.
func (p *Process) report(ctx context.Context, r record, problem string) {
	if time.Since(p.loggedAt) >= logEvery || (problem == "") != (p.problem == "") {
		p.loggedAt, p.problem = time.Now(), problem
		attributes := []any{"whole_as_of", r.Whole.String(), "objects_sent", p.objects.Load(), "bytes_sent", p.bytes.Load(), "layers_repaired", p.repaired.Load()}
		if problem == "" {
			p.Log.Info("the mirror is up to date", attributes...)
		} else {
			p.Log.Warn("the mirror has no later whole time", slices.Concat(attributes, []any{"why", problem})...)
		}
	}
	if r.Repository == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	problem = strings.ToValidUTF8(problem[:min(len(problem), mostProblem)], "")
	status := &api.MirrorStatus{Name: p.name(), WholeUnixMs: r.Whole.UnixMs, Problem: problem}
	_, _ = p.Cluster.NoteMirror(ctx, &api.NoteMirrorRequest{Status: status}) // The next round tells it again.
}
