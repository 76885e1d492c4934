package loans

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
)

const (
	// renewBefore is how long before its end a lease is renewed, if it is used then. So no use of a busy subject waits for a question.
	renewBefore  = relied / 2
	usesCountFor = time.Second
)

// An Answer is what a shard has said about a snapshot or a name. The nil of its type has no lease.
type Answer interface{ GetLeased() bool }

// A Borrower has a node's leases of one kind, by the snapshots' IDs or by the names. A nil Borrower has none.
type Borrower[A Answer] struct {
	// Ask asks for a lease, and says how often the subject has been used since the last such question.
	Ask func(ctx context.Context, subject string, uses uint32) (A, error)
	// WorthALease is after how many uses without a lease, within a second, it asks for one.
	WorthALease uint32

	mu    sync.Mutex
	loans map[string]*loan[A]
}

type loan[A Answer] struct {
	answer A // nobody may change it
	ends   time.Time
	// uses has been counted since a time. The next question reports it, so that the lender knows how hot that is.
	uses     uint32
	since    time.Time
	renewing bool
}

// Find returns an answer whose lease is in force, or nil. Call it after the request that needs the answer has arrived.
// The caller must not change the answer.
func (b *Borrower[A]) Find(subject string) (none A) {
	if b == nil {
		return none
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.loans[subject]
	if l == nil {
		return none
	}
	left := time.Until(l.ends)
	if left <= 0 {
		return none
	}
	l.uses++
	if left < renewBefore {
		b.renew(subject, l)
	}
	return l.answer
}

// Note keeps an answer if it has come with a lease, given a time from before its question was sent.
func (b *Borrower[A]) Note(subject string, answer A, asked time.Time) {
	if b == nil || !answer.GetLeased() {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if l, ends := b.loanOf(subject), asked.Add(relied); ends.After(l.ends) {
		l.answer, l.ends = answer, ends
	}
}

// NoteUse counts a request that was allowed, and that had to ask. If there are many, it asks for a lease.
func (b *Borrower[A]) NoteUse(subject string) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.loanOf(subject)
	if time.Since(l.since) > usesCountFor {
		l.uses, l.since = 0, time.Now()
	}
	l.uses++
	if l.uses >= b.WorthALease {
		b.renew(subject, l)
	}
}

// loanOf needs mu to be locked. If too many leases are in force, the loan that it returns is not kept.
func (b *Borrower[A]) loanOf(subject string) *loan[A] {
	if l := b.loans[subject]; l != nil {
		return l
	}
	if b.loans == nil {
		b.loans = map[string]*loan[A]{}
	}
	if now := time.Now(); len(b.loans) >= mostLeases {
		maps.DeleteFunc(b.loans, func(_ string, old *loan[A]) bool { return now.After(old.ends) })
	}
	l := &loan[A]{}
	if len(b.loans) < mostLeases {
		b.loans[subject] = l
	}
	return l
}

// renew needs mu to be locked. A lease that is not renewed just ends, so it asks only once for each.
func (b *Borrower[A]) renew(subject string, l *loan[A]) {
	if l.renewing {
		return
	}
	uses := l.uses
	l.uses, l.renewing = 0, true
	go func() {
		asked := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), relied)
		defer cancel()
		answer, _ := b.Ask(ctx, subject, uses)
		b.Note(subject, answer, asked)
		if !answer.GetLeased() {
			<-ctx.Done()
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		l.renewing = false
	}()
}

// A SnapshotBorrower has the leases under which a node's shards grant pins and forks.
type SnapshotBorrower = Borrower[*api.SandboxSource]

// OfSnapshots returns a node's SnapshotBorrower.
func OfSnapshots(peers api.PeerServiceClient) *SnapshotBorrower {
	return &SnapshotBorrower{WorthALease: 4, Ask: func(ctx context.Context, id string, uses uint32) (*api.SandboxSource, error) {
		return peers.LookUpSource(ctx, &api.LookUpSourceRequest{Source: id, ForPin: true, Authorised: true, Uses: uses})
	}}
}

// OfNames returns the Borrower with which a node resolves names. A lease slows a name's moves, so merely polling it earns none.
func OfNames(peers api.PeerServiceClient) *Borrower[*api.LeaseNameResponse] {
	return &Borrower[*api.LeaseNameResponse]{WorthALease: 50, Ask: func(ctx context.Context, name string, _ uint32) (*api.LeaseNameResponse, error) {
		return peers.LeaseName(ctx, &api.GetNameRequest{Name: name})
	}}
}
