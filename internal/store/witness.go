package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A node's address for a bucket can come to lead to a copy at any moment, as through DNS, and perhaps
// on only some of its connections. The last comparison says nothing about that. So a layer is sealed,
// and a backup or an ownership record counts as written, only once other nodes, its witnesses, have
// found it in their own buckets. With the node itself they are a majority, because any smaller group
// could have the copy. As in a comparison, a peer that cannot look has no vote.

var errUnwitnessed = errors.New("other nodes do not find in their buckets what this node finds in its own, so one of those may be a copy")

// ErrBusy is a peer's answer if it has too many calls in progress to be a witness.
var ErrBusy = errors.New("other nodes are too busy to look in their buckets")

const (
	// maxSought is how many keys one call has, so that a witness accepts its size and can answer in time.
	maxSought = 4096
	// witnessLate is how long a witness has before others are asked as well.
	witnessLate = 250 * time.Millisecond
	// troubleLasts is how long a witness that was late or has failed is asked last, before it gets another try.
	troubleLasts = 15 * time.Second
)

// A Sought is what a witness is to look for: some objects or, if Record is not 0, a
// shard's ownership record with at least that number.
type Sought struct {
	Keys   []string
	Shard  ids.Shard
	Record uint64
}

// patience returns how long to wait for witnesses, and how long for those that have already let
// that time pass. Pins may be waiting for the shard's next record, so a record has less of both.
func (s Sought) patience() (usual, ifSilent time.Duration) {
	if s.Record != 0 {
		return time.Second, 0
	}
	return compareTimeout, witnessLate
}

// witnesses asks a node's peers what they find, and remembers which of them do not answer well.
type witnesses struct {
	peers Peers
	doubt func() // has the buckets compared again

	mu       sync.Mutex
	troubled map[string]trouble // by URL
}

// A trouble is the last time that a peer did not simply agree. A silent peer gave no answer at all.
type trouble struct {
	at     time.Time
	silent bool
}

// A testimony is one witness's answer.
type testimony struct {
	url   string
	found bool
	err   error
}

// confirm returns nil once enough peers have found something. If too few can look, it is enough
// that no more of them deny it than have found it. A busy peer is at work, so objects wait until it
// has time to look. A nil witnesses has no peers.
func (w *witnesses) confirm(ctx context.Context, sought Sought) error {
	if w == nil {
		return nil
	}
	unasked, silent, retried := w.choose()
	needed := (len(unasked) + 1) / 2
	usual, ifSilent := sought.patience()
	answers := make(chan testimony, len(unasked))
	var awaited, deniers []string
	ask := func(n int) {
		n = min(n, len(unasked))
		for _, url := range unasked[:n] {
			go func() { answers <- w.ask(url, sought, usual) }()
		}
		awaited = append(awaited, unasked[:n]...)
		unasked = unasked[n:]
	}
	isResponsive := func(url string) bool { return !slices.Contains(silent, url) }
	late := time.After(witnessLate)
	grace := time.After(ifSilent)
	var found, busy int
	ask(retried + needed)
	for found < needed && len(awaited) > 0 && (grace != nil || slices.ContainsFunc(slices.Concat(awaited, unasked), isResponsive)) {
		select {
		case answer := <-answers:
			awaited = slices.DeleteFunc(awaited, func(url string) bool { return url == answer.url })
			if answer.err == nil && answer.found {
				found++
				continue
			}
			if answer.err == nil {
				deniers = append(deniers, answer.url)
			}
			if errors.Is(answer.err, ErrBusy) && sought.Record == 0 {
				busy++
			}
			ask(1)
		case <-late:
			w.noteLate(awaited)
			ask(len(unasked))
		case <-grace:
			grace = nil
		case <-ctx.Done():
			return fmt.Errorf("other nodes have yet to look in their buckets: %w", ctx.Err())
		}
	}
	switch {
	case found >= needed:
	case len(deniers) > found:
		w.doubt()
		return fmt.Errorf("%w; it differs from %s", errUnwitnessed, strings.Join(deniers, ", "))
	case len(deniers)+busy > found:
		return ErrBusy
	}
	return nil
}

// choose returns the peers in the order in which to ask them, and those that have lately been silent.
// The first few are getting another try. They are asked besides the others, so that nobody waits for them.
func (w *witnesses) choose() (urls, silent []string, retried int) {
	urls = w.peers.Others()
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	var again, well, troubled []string
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, url := range urls {
		switch last, known := w.troubled[url]; {
		case !known:
			well = append(well, url)
		case time.Since(last.at) > troubleLasts:
			again = append(again, url)
			w.troubled[url] = trouble{at: time.Now()}
		case last.silent:
			silent = append(silent, url)
		default:
			troubled = append(troubled, url)
		}
	}
	return slices.Concat(again, well, troubled, silent), silent, len(again)
}

// ask asks one peer. It outlives its caller, so that it still learns whether the peer is silent.
func (w *witnesses) ask(url string, sought Sought, timeout time.Duration) (answer testimony) {
	answer.url = url
	defer panics.Recover("asking a witness", &answer.err)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	began := time.Now()
	answer.found, answer.err = w.peers.Witness(ctx, url, sought)
	took := time.Since(began)
	w.mu.Lock()
	defer w.mu.Unlock()
	if answer.err == nil && answer.found && took < witnessLate {
		delete(w.troubled, url)
		return answer
	}
	// The peer knows the deadline too, and may give up a moment before it.
	w.troubled[url] = trouble{at: time.Now(), silent: answer.err != nil && took > timeout/2}
	return answer
}

func (w *witnesses) noteLate(urls []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, url := range urls {
		if _, known := w.troubled[url]; !known {
			w.troubled[url] = trouble{at: time.Now()}
		}
	}
}

// confirmLayers has the witnesses look for the layers whose answers are nil, and sets those answers if they object.
func (l *Layers) confirmLayers(ctx context.Context, layers []schema.Layer, answers []error) {
	var keys []string
	for i, layer := range layers {
		for n := 0; answers[i] == nil && n < layer.Spec.Objects(); n++ {
			keys = append(keys, l.repository.PartKey(layer.ID, n))
		}
	}
	var err error
	for some := range slices.Chunk(keys, maxSought) {
		err = l.witnesses.confirm(ctx, Sought{Keys: some})
		if err != nil {
			break
		}
	}
	for i := range answers {
		if answers[i] == nil {
			answers[i] = err
		}
	}
}

// ConfirmRecord has the witnesses look for an ownership record that this node has written. If one that
// is only in a copy counted as written, the other nodes would take the real bucket for the copy (I15).
func (l *Layers) ConfirmRecord(ctx context.Context, shard ids.Shard, number uint64) error {
	return l.witnesses.confirm(ctx, Sought{Shard: shard, Record: number})
}

// Witness reports whether this node's buckets have what a peer has found in its own. It fails
// if this node cannot tell, or does not take its buckets for the right ones.
func (l *Layers) Witness(ctx context.Context, sought Sought) (found bool, _ error) {
	if err := errors.Join(l.mayUseLayers(), l.Unusable()); err != nil {
		return false, err
	}
	if sought.Record != 0 {
		return l.hasRecord(ctx, sought.Shard, sought.Record)
	}
	// A 404 takes longer than a find, and an answer that comes too late is no objection. So the first one ends the search.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	errs := make([]error, len(sought.Keys))
	inParallel(len(errs), func(i int) {
		errs[i] = l.lookFor(ctx, sought.Keys[i])
		if errors.Is(errs[i], ErrMissing) {
			cancel()
		}
	})
	err := clearest(errs)
	if errors.Is(err, ErrMissing) {
		return false, nil
	}
	return err == nil, err
}

// lookFor returns ErrMissing only if a listing agrees. An object that is no layer's is in the first bucket.
func (l *Layers) lookFor(ctx context.Context, key string) error {
	g := l.guards[0]
	if id, isLayer := l.repository.ParseKey(key); isLayer {
		g = l.guards[id.Bucket(len(l.guards))]
	}
	_, err := g.head(ctx, key) // Another node's layer does not show that this node's uploads arrive.
	return patientBucket{g}.confirm(ctx, key, err)
}

func (l *Layers) hasRecord(ctx context.Context, shard ids.Shard, number uint64) (bool, error) {
	records, err := l.ReadRecords(ctx, shard)
	if err != nil {
		return false, err
	}
	for _, r := range records {
		record, err := recovery.ParseRecord(string(r.Data)) // This fails for a 404, which proves nothing (I13).
		if err != nil || record.Number < number {
			return false, err
		}
	}
	return true, nil
}
