// Package quota reports a shard's usage to shard 0, and gets room there for the requests that are
// near a limit. The rules are in package tenants; this package does the calls and the waiting.
package quota

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
)

const (
	reportEvery   = time.Second
	reportTimeout = 5 * time.Second
	// startingInterval is how soon a shard that does not serve yet is asked again.
	startingInterval = 100 * time.Millisecond
	// problemAfter is how long reports fail before status says so.
	problemAfter = time.Minute
)

// A Ledger is shard 0.
type Ledger interface {
	ReportUsage(context.Context, *api.UsageReport) (*api.UsageReply, error)
}

// An Accountant exchanges usage reports with shard 0 for one epoch of a shard. It has one report in
// flight at a time. It remembers refusals until the end of the next sweep (a pass that reports all
// changed accounts), so a tenant who keeps asking costs shard 0 little.
type Accountant struct {
	// Rest is that of the shard's tasks. It may be set before Run.
	Rest *task.Rest

	arbiter  arbiter.Arbiter
	ledger   Ledger
	notifier task.Notifier
	ended    chan struct{}

	// Only Run uses these.
	reporter  *tenants.Reporter
	nextSweep time.Time
	reported  bool            // the last report had an account
	inSweep   []chan struct{} // the calls of Sync that the sweep under way will answer

	mu           sync.Mutex
	reservations []*reservation
	syncs        []chan struct{}                       // the calls of Sync that wait for a sweep to begin
	denials      map[tenants.Account]*tenants.Exceeded // since the last sweep ended
	failingSince time.Time
	failure      error
}

type reservation struct {
	wants  []tenants.Want
	answer chan answer
	used   chan struct{} // closed when its request no longer needs the room
}

type answer struct {
	denied *tenants.Exceeded
	err    error
}

// New returns an accountant that does nothing until Run.
func New(a arbiter.Arbiter, ledger Ledger) *Accountant {
	return &Accountant{
		arbiter: a, ledger: ledger, notifier: task.NewNotifier(), ended: make(chan struct{}),
		reporter: tenants.NewReporter(tenants.ReportPage), denials: map[tenants.Account]*tenants.Exceeded{},
	}
}

// Run reports until ctx ends.
func (a *Accountant) Run(ctx context.Context, log *slog.Logger) {
	defer close(a.ended)
	a.Rest.Run(ctx, log, []task.Task{{Name: "report usage", Step: a.step, Notifier: a.notifier}})
}

// Reserve implements shard.Reserver.
func (a *Accountant) Reserve(ctx context.Context, wants []tenants.Want, use func(denied *tenants.Exceeded)) error {
	if denied := a.recentDenial(wants); denied != nil {
		use(denied)
		return nil
	}
	r := &reservation{wants: wants, answer: make(chan answer, 1), used: make(chan struct{})}
	defer close(r.used)
	a.mu.Lock()
	a.reservations = append(a.reservations, r)
	a.mu.Unlock()
	a.notifier.Notify()
	select {
	case got := <-r.answer:
		if got.err == nil {
			use(got.denied)
		}
		return got.err
	case <-a.ended:
		return arbiter.ErrEnded
	case <-ctx.Done():
		return ctx.Err()
	}
}

// recentDenial returns the refusal of a request that asked for no more than this one.
func (a *Accountant) recentDenial(wants []tenants.Want) *tenants.Exceeded {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, want := range wants {
		last := a.denials[want.Account]
		if last == nil || last.Merge != want.Merge {
			continue
		}
		if want.Amounts[last.Resource] >= last.Asked {
			denied := *last
			denied.Asked = want.Amounts[last.Resource]
			return &denied
		}
	}
	return nil
}

// Sync returns once shard 0 has all usage from before the call, and this shard has all
// quotas and retention rules from before it.
func (a *Accountant) Sync(ctx context.Context) error {
	done := make(chan struct{})
	a.mu.Lock()
	a.syncs = append(a.syncs, done)
	a.mu.Unlock()
	a.notifier.Notify()
	select {
	case <-done:
		return nil
	case <-a.ended:
		return arbiter.ErrEnded
	case <-ctx.Done():
		return fmt.Errorf("reporting usage to shard 0: %w", ctx.Err())
	}
}

// Problems says whether reports have been failing.
func (a *Accountant) Problems() []*api.Problem {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.failure == nil || time.Since(a.failingSince) < problemAfter {
		return nil
	}
	return []*api.Problem{{
		Kind:   "usage_not_reported",
		What:   fmt.Sprintf("shard 0 has not heard this shard's usage for %v: %v", time.Since(a.failingSince).Round(time.Second), a.failure),
		Advice: "bring shard 0 back, or let this shard's leader reach it; meanwhile usage is out of date, and writes that need room in a quota wait",
	}}
}

var errNotServing = errors.New("the shard does not serve yet")

// step exchanges one report with shard 0, and then waits while the requests that it reserved room
// for use that room.
func (a *Accountant) step(ctx context.Context) (time.Duration, error) {
	reservations, syncs := a.takeWaiting()
	var wants []tenants.Want
	for _, r := range reservations {
		wants = append(wants, r.wants...)
	}
	outcome, err := a.round(ctx, wants, syncs)
	a.note(outcome, err)
	answerAll(reservations, outcome.Denied, err)
	if outcome.EndsSweep {
		for _, done := range a.inSweep {
			close(done)
		}
		a.inSweep = nil
	}
	if errors.Is(err, errNotServing) {
		return startingInterval, nil
	}
	if err != nil {
		return 0, err
	}
	for _, r := range reservations { // the next report gives back whatever they have not used
		select {
		case <-r.used:
		case <-ctx.Done():
		}
	}
	if outcome.More || a.hasWaiting() {
		return 0, nil
	}
	if !a.reported && outcome.EndsSweep {
		return task.Idle(ctx, time.Until(a.nextSweep)), nil
	}
	return time.Until(a.nextSweep), nil
}

// takeWaiting returns the next reservations, and how many calls of Sync wait by now.
func (a *Accountant) takeWaiting() (taken []*reservation, syncs int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.reservations) > 0 && len(taken) < tenants.ReportPage {
		r := a.reservations[0]
		a.reservations = a.reservations[1:]
		select {
		case <-r.used: // its caller has given up
		default:
			taken = append(taken, r)
		}
	}
	return taken, len(a.syncs)
}

func (a *Accountant) hasWaiting() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.reservations) > 0 || len(a.syncs) > 0
}

// answerAll tells each reservation of the first of its wants that was denied.
func answerAll(reservations []*reservation, denied []*tenants.Exceeded, err error) {
	for _, r := range reservations {
		got := answer{err: err}
		if err == nil {
			for _, d := range denied[:len(r.wants)] {
				if got.denied == nil {
					got.denied = d
				}
			}
			denied = denied[len(r.wants):]
		}
		r.answer <- got
	}
}

func (a *Accountant) round(ctx context.Context, wants []tenants.Want, syncs int) (tenants.Outcome, error) {
	reporter := a.reporter
	sweep := syncs > 0 || !time.Now().Before(a.nextSweep)
	round, err := arbiter.Decide(ctx, a.arbiter, arbiter.Background, func(tx *catalog.Tx) (*tenants.Round, error) {
		tx.Housekeeping()
		if tx.State.Serving() != nil { // a copy of the catalog must not report
			return nil, errNotServing
		}
		return reporter.Prepare(tx.Tenants(), wants, sweep), nil
	})
	if errors.Is(err, errNotServing) {
		return tenants.Outcome{}, err
	}
	if err != nil {
		return tenants.Outcome{}, a.startOver(err)
	}
	a.reported = len(round.Report.Accounts) > 0
	if round.BeginsSweep {
		a.beginSweep(syncs)
	}
	calling, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	reply, err := a.ledger.ReportUsage(calling, round.Report)
	if err != nil {
		return tenants.Outcome{}, err
	}
	outcome, err := arbiter.Decide(ctx, a.arbiter, arbiter.Background, func(tx *catalog.Tx) (tenants.Outcome, error) {
		outcome, err := reporter.Accept(tx.Tenants(), round, reply)
		if !outcome.NewPolicy {
			tx.Housekeeping()
		}
		return outcome, err
	})
	if err != nil {
		return tenants.Outcome{}, a.startOver(err)
	}
	return outcome, nil
}

// beginSweep assigns to this sweep the calls of Sync that came before its first decision.
func (a *Accountant) beginSweep(syncs int) {
	a.nextSweep = time.Now().Add(reportEvery)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.inSweep = append(a.inSweep, a.syncs[:syncs]...)
	a.syncs = a.syncs[syncs:]
}

// startOver replaces the reporter after a decision has failed, because the reporter's state may no
// longer match the catalog.
func (a *Accountant) startOver(err error) error {
	a.reporter = tenants.NewReporter(tenants.ReportPage)
	a.nextSweep = time.Time{}
	return err
}

// note records the outcome of a round.
func (a *Accountant) note(outcome tenants.Outcome, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if outcome.EndsSweep || err != nil {
		clear(a.denials)
	}
	for _, denied := range outcome.Denied {
		if denied != nil {
			a.denials[denied.Account] = denied
		}
	}
	if errors.Is(err, errNotServing) { // status says that already
		err = nil
	}
	if a.failure == nil {
		a.failingSince = time.Now()
	}
	a.failure = err
}
