package loans

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
)

const (
	// renewBefore is how long before its end a lease is renewed, if it is used then. So no pin of a busy snapshot waits for a question.
	renewBefore = relied / 2
	// A node asks for a lease once it has granted worthALease forks of a snapshot without one, within usesCountFor.
	worthALease, usesCountFor = 4, time.Second
)

// A Borrower has the leases on which a node's shards rely. A nil Borrower has none. Snapshots are named by their IDs.
type Borrower struct {
	// Ask puts a question to a snapshot's shard.
	Ask func(context.Context, *api.LookUpSourceRequest) (*api.SandboxSource, error)

	mu    sync.Mutex
	loans map[string]*loan
}

type loan struct {
	answer *api.SandboxSource // nobody may change it
	ends   time.Time
	// uses has been counted since a time. The next question reports it, so that the snapshot's shard knows how hot that is.
	uses     uint32
	since    time.Time
	renewing bool
}

// Find returns an answer whose lease is in force, or nil. Call it after the request that needs the answer has arrived.
// The caller must not change the answer.
func (b *Borrower) Find(snapshot string) *api.SandboxSource {
	if b == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.loans[snapshot]
	if l == nil {
		return nil
	}
	left := time.Until(l.ends)
	if left <= 0 {
		return nil
	}
	l.uses++
	if left < renewBefore {
		b.renew(snapshot, l)
	}
	return l.answer
}

// Note keeps an answer if it has come with a lease, given a time from before its question was sent.
func (b *Borrower) Note(snapshot string, answer *api.SandboxSource, asked time.Time) {
	if b == nil || !answer.GetLeased() {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if l, ends := b.loanOf(snapshot), asked.Add(relied); ends.After(l.ends) {
		l.answer, l.ends = answer, ends
	}
}

// NoteFork counts a fork that was allowed, and that had to ask about its snapshot. If there are many, it asks for a lease.
func (b *Borrower) NoteFork(snapshot string) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.loanOf(snapshot)
	if time.Since(l.since) > usesCountFor {
		l.uses, l.since = 0, time.Now()
	}
	l.uses++
	if l.uses >= worthALease {
		b.renew(snapshot, l)
	}
}

// loanOf needs mu to be locked. If too many leases are in force, the loan that it returns is not kept.
func (b *Borrower) loanOf(snapshot string) *loan {
	if l := b.loans[snapshot]; l != nil {
		return l
	}
	if b.loans == nil {
		b.loans = map[string]*loan{}
	}
	if now := time.Now(); len(b.loans) >= mostLeases {
		maps.DeleteFunc(b.loans, func(_ string, old *loan) bool { return now.After(old.ends) })
	}
	l := &loan{}
	if len(b.loans) < mostLeases {
		b.loans[snapshot] = l
	}
	return l
}

// renew needs mu to be locked. A lease that is not renewed just ends, so it asks only once for each.
func (b *Borrower) renew(snapshot string, l *loan) {
	if l.renewing {
		return
	}
	question := &api.LookUpSourceRequest{Source: snapshot, ForPin: true, Authorised: true, Uses: l.uses}
	l.uses, l.renewing = 0, true
	go func() {
		asked := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), relied)
		defer cancel()
		answer, _ := b.Ask(ctx, question)
		b.Note(snapshot, answer, asked)
		if !answer.GetLeased() {
			<-ctx.Done()
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		l.renewing = false
	}()
}
