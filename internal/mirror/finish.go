package mirror

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/credentials"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A finishedRound saves the next plan from reading what this process has just read.
type finishedRound struct {
	id string
	plan
	outcome
}

// doneJobs returns whether each job that is done has missed a layer. A job that was done twice counts by its better outcome.
func (p *Process) doneJobs(ctx context.Context, round roundRef) (missed map[int]bool, _ error) {
	missed = map[int]bool{}
	if round.Jobs == 0 {
		return missed, nil
	}
	objects, err := p.to.list(ctx, round.name(doneFolder), "")
	for _, o := range objects {
		number, missedSome := strings.CutSuffix(o.Key, missedSuffix)
		if job, err := strconv.Atoi(number); err == nil && job >= 0 && job < round.Jobs {
			before, seen := missed[job]
			missed[job] = missedSome && (before || !seen)
		}
	}
	return missed, err
}

func doneName(job int, missed bool) string {
	if missed {
		return fmt.Sprint(doneFolder, job, missedSuffix)
	}
	return fmt.Sprint(doneFolder, job)
}

// readOutcomes fails unless every job of a round is done.
func (p *Process) readOutcomes(ctx context.Context, round roundRef) (total outcome, _ error) {
	done, err := p.doneJobs(ctx, round)
	if err != nil {
		return total, err
	}
	if len(done) < round.Jobs {
		return total, fmt.Errorf("the store lists %d of the %d jobs of round %d as done", len(done), round.Jobs, round.Number)
	}
	return p.addOutcomes(ctx, round, done)
}

func (p *Process) addOutcomes(ctx context.Context, round roundRef, done map[int]bool) (total outcome, _ error) {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(objectsAtOnce)
	for job, missed := range done {
		if !missed {
			continue
		}
		group.Go(func() error {
			var one outcome
			err := p.to.readJSON(ctx, round.name(doneName(job, true)), &one)
			mu.Lock()
			defer mu.Unlock()
			total = outcome{append(total.Missed, one.Missed...), cmp.Or(total.Why, one.Why)}
			return err
		})
	}
	err := group.Wait()
	return total, err
}

// finishRound records the end of a round whose jobs are all done, and whether it is whole (M4).
func (p *Process) finishRound(ctx context.Context, r record, done map[int]bool) error {
	round := finishedRound{id: r.Round.ID}
	group, reading := errgroup.WithContext(ctx)
	group.Go(func() error { return p.to.readJSON(reading, r.Round.name(planName), &round.plan) })
	group.Go(func() (err error) {
		round.outcome, err = p.addOutcomes(reading, r.Round, done)
		return err
	})
	// These are read after the pages, so they have every key that a page needs, and every revocation from before the round's time.
	var unread error
	group.Go(func() error {
		r.Keyring, unread = p.copyOwnObjects(reading, r.Keyring)
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	problem := p.whyNotWhole(round, unread)
	cut := Cut{Round: r.Round.Number, UnixMs: round.UnixMs}
	kept := round.plan
	kept.Waiting = nil
	if err := p.to.createJSON(ctx, historyFolder+cut.name(problem == ""), kept); err != nil {
		return err
	}
	if problem == "" {
		r.Whole = cut
	}
	r.Round.Finished, r.Ripe = true, max(r.Ripe, min(p.ripe.Load(), r.Whole.Round))
	if err := p.to.writeRecord(ctx, r); err != nil {
		return err
	}
	p.finished = round
	p.report(ctx, r, problem)
	return nil
}

func (p *Process) whyNotWhole(round finishedRound, unread error) string {
	waiting := slices.IndexFunc(round.Chains, func(c chain) bool { return c.MustWait || c.NotBefore != 0 && c.Next == nil })
	switch {
	case unread != nil:
		return fmt.Sprintf("it cannot copy the keyring and the revocations: %v", unread)
	case waiting >= 0:
		return fmt.Sprintf("the log of shard %d has begun anew, so the mirror waits %v for its own last DELETEs", waiting, p.requestLife().Round(time.Second))
	case !round.Arrived:
		return "it is catching up"
	case len(round.Missed) > 0:
		return fmt.Sprintf("the first site has not given %d layers, among them %s; if that lasts, run tidemark fsck", len(round.Missed), round.Why)
	}
	return ""
}

// copyOwnObjects returns the first site's keyring, or the last one after an error. It deletes nothing.
func (p *Process) copyOwnObjects(ctx context.Context, lastKeyring []byte) ([]byte, error) {
	var ring []byte
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		if ring, err = readAll(ctx, p.from.all[0], store.KeyringKey(p.from.repository)); err != nil {
			return err
		}
		return keyring.CheckSuccessor(p.from.repository, lastKeyring, ring)
	})
	for _, prefix := range append([]string{store.WithdrawalsPrefix(p.from.repository)}, credentials.Prefixes...) {
		group.Go(func() error { return p.copyRecords(ctx, prefix) })
	}
	if err := group.Wait(); err != nil {
		return lastKeyring, err
	}
	return ring, nil
}

// copyRecords copies the small objects under a prefix, which never change.
func (p *Process) copyRecords(ctx context.Context, prefix string) error {
	if _, listed := p.copied.Load(prefix); !listed {
		err := each(ctx, p.to.all[0], prefix, "", func(o s3.Object) bool {
			p.copied.Store(o.Key, true)
			return true
		})
		if err != nil {
			return err
		}
		p.copied.Store(prefix, true)
	}
	var group errgroup.Group
	group.SetLimit(objectsAtOnce)
	err := each(ctx, p.from.all[0], prefix, "", func(o s3.Object) bool {
		if _, copied := p.copied.Load(o.Key); copied {
			return true
		}
		group.Go(func() error {
			data, err := readAll(ctx, p.from.all[0], o.Key)
			if err == nil {
				err = createOnce(ctx, p.to.all[0], o.Key, data)
			}
			if err == nil {
				p.copied.Store(o.Key, true)
			}
			return err
		})
		return true
	})
	return cmp.Or(group.Wait(), err)
}
