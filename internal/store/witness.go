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
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A node's address for a bucket can come to lead to a copy at any moment, as through DNS, and perhaps
// on only some of its connections. The last comparison says nothing about that. So a layer is sealed,
// and an object of a log or an ownership record counts as written, only once other nodes, its witnesses, have
// found it in their own buckets. With the node itself they are a majority, because any smaller group
// could have the copy. As in a comparison, a peer that cannot look has no vote. But each
// peer gets the full time to look, however it has fared before, because it may just have come back.

var errUnwitnessed = errors.New("other nodes do not find in their buckets what this node finds in its own, so one of those may be a copy")

// ErrBusy is a peer's answer if it has too many calls in progress to be a witness.
var ErrBusy = errors.New("other nodes are too busy to look in their buckets")

const (
	// maxSought is how many keys one call has, so that a witness accepts its size and can answer in time.
	maxSought = 4096
	// witnessLate is how long a witness has before others are asked as well.
	witnessLate = 250 * time.Millisecond
	// witnessTimeout is how long the witnesses then have, before a node goes on without their votes.
	witnessTimeout = 3 * time.Second
	// lateAnswers is how long a node still listens to a witness that it has stopped waiting for.
	lateAnswers = 10 * time.Second
	// troubleLasts is how long a witness that was late or has failed is asked last, before it gets
	// another try. It is also how long a denial stands in for the answers that come too late.
	troubleLasts = 15 * time.Second
)

// A Sought is what a witness is to look for: some objects or, if there are no keys, a
// shard's ownership record with at least that number.
type Sought struct {
	Keys   []string
	Shard  ids.Shard
	Record uint64
}

// inLog is the Record of a Sought whose keys are those of the shard's log, which may be in any bucket.
const inLog = 1

// witnesses asks a node's peers what they find, and remembers which of them do not answer well.
type witnesses struct {
	peers Peers
	doubt func() // has the buckets compared again

	mu       sync.Mutex
	troubled map[string]time.Time // when a peer last did not simply agree, by URL
	denied   map[string]time.Time // when a peer last denied something, by URL
}

func newWitnesses(peers Peers, doubt func()) *witnesses {
	return &witnesses{peers: peers, doubt: doubt, troubled: map[string]time.Time{}, denied: map[string]time.Time{}}
}

// A testimony is one witness's answer.
type testimony struct {
	url   string
	found bool
	err   error
}

// confirm returns nil once enough peers have found something. If too few can look, it is enough
// that no more of them deny it than have found it. A busy peer is at work, so the caller must try again
// when it has time to look. A nil witnesses has no peers.
func (w *witnesses) confirm(ctx context.Context, sought Sought) error {
	if w == nil {
		return nil
	}
	unasked, first, needed := w.choose()
	asking, stopAsking := context.WithCancel(context.Background())
	defer func() { time.AfterFunc(lateAnswers, stopAsking) }()
	answers := make(chan testimony, len(unasked))
	var awaited, deniers []string
	ask := func(n int) {
		n = min(n, len(unasked))
		for _, url := range unasked[:n] {
			go func() { answers <- w.ask(asking, url, sought) }()
		}
		awaited = append(awaited, unasked[:n]...)
		unasked = unasked[n:]
	}
	// The wait is counted in ticks, so that a pause of this node does not use up its witnesses' time.
	ticker := time.NewTicker(witnessLate)
	defer ticker.Stop()
	var waited time.Duration
	var found, busy int
	ask(first)
	for found < needed && len(awaited) > 0 && waited < witnessLate+witnessTimeout {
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
			if errors.Is(answer.err, ErrBusy) {
				busy++
			}
			ask(1)
		case <-ticker.C:
			waited += witnessLate
			w.noteLate(awaited)
			ask(len(unasked))
		case <-ctx.Done():
			return fmt.Errorf("other nodes have yet to look in their buckets: %w", ctx.Err())
		}
	}
	deniers = append(deniers, w.recentDeniers(awaited)...)
	switch {
	case found >= needed:
	case len(deniers) > found:
		return fmt.Errorf("%w; it differs from %s", errUnwitnessed, strings.Join(deniers, ", "))
	case len(deniers)+busy > found:
		return ErrBusy
	}
	return nil
}

// choose returns the peers in the order in which to ask them, how many to ask at first, and how many
// make a majority with this node. Those that get another try are asked besides the others, so
// that nobody waits for them. If too few are well, all are asked, because any of the rest may hang.
func (w *witnesses) choose() (urls []string, first, needed int) {
	urls = w.peers.Others()
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	var again, well, troubled []string
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, url := range urls {
		switch last, known := w.troubled[url]; {
		case !known:
			well = append(well, url)
		case time.Since(last) > troubleLasts:
			again = append(again, url)
			w.troubled[url] = time.Now()
		default:
			troubled = append(troubled, url)
		}
	}
	needed = (len(urls) + 1) / 2
	first = len(again) + needed
	if len(well) < needed {
		first = len(urls)
	}
	return slices.Concat(again, well, troubled), first, needed
}

// ask asks one peer. It outlives its caller, so that a late denial still counts.
func (w *witnesses) ask(ctx context.Context, url string, sought Sought) (answer testimony) {
	answer.url = url
	defer panics.Recover("asking a witness", &answer.err)
	began := time.Now()
	answer.found, answer.err = w.peers.Witness(ctx, url, sought)
	if answer.err != nil && !errors.Is(answer.err, ErrBusy) && ctx.Err() == nil {
		// The connection may have been closed because the peer was silent before this call.
		answer.found, answer.err = w.peers.Witness(ctx, url, sought)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if answer.err == nil && answer.found && time.Since(began) < witnessLate {
		delete(w.troubled, url)
		return answer
	}
	w.troubled[url] = time.Now()
	if answer.err == nil && !answer.found {
		w.denied[url] = time.Now()
		w.doubt()
	}
	return answer
}

func (w *witnesses) noteLate(urls []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, url := range urls {
		if _, known := w.troubled[url]; !known {
			w.troubled[url] = time.Now()
		}
	}
}

// recentDeniers returns those of some peers that have lately denied something. A
// peer that always answers too late would otherwise never be able to object.
func (w *witnesses) recentDeniers(urls []string) (deniers []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, url := range urls {
		if last, known := w.denied[url]; known && time.Since(last) <= troubleLasts {
			deniers = append(deniers, url)
		}
	}
	return deniers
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
	if sought.Record != 0 && len(sought.Keys) == 0 {
		return l.hasRecord(ctx, sought.Shard, sought.Record)
	}
	own := l.guards[0]
	if sought.Record == inLog {
		own = l.Log(sought.Shard).guard
	}
	// A 404 takes longer than a find, and an answer that comes too late stops nothing. So the first one ends the search.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	errs := make([]error, len(sought.Keys))
	inParallel(len(errs), func(i int) {
		errs[i] = l.lookFor(ctx, own, sought.Keys[i])
		if errors.Is(errs[i], s3.ErrMissing) {
			cancel()
		}
	})
	err := clearest(errs)
	if errors.Is(err, s3.ErrMissing) {
		return false, nil
	}
	return err == nil, err
}

// lookFor returns ErrMissing only if a listing agrees. An object that is no layer's is in the given bucket.
func (l *Layers) lookFor(ctx context.Context, g *guard, key string) error {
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
