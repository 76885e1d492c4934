package events

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

const (
	// readAhead is how many segments one call fetches side by side.
	readAhead = 8
	// maxKnown bounds a directory.
	maxKnown = 4096

	// A call to one shard asks for no more segments once it has reached one of these.
	maxSegments = 512
	maxFetches  = 64
	maxLogBytes = 16 << 20
	maxTime     = 400 * time.Millisecond

	// One tenant fetches no more than this from one shard's log.
	fetchesPerSecond  = 500
	logBytesPerSecond = 64 << 20
)

// A cost is what one call has used.
type cost struct {
	began                       time.Time
	segments, fetches, logBytes int
}

func (c *cost) spent() bool {
	if c.segments == 0 { // Every call gets somewhere.
		return false
	}
	fetchedEnough := c.fetches >= maxFetches || c.logBytes >= maxLogBytes
	return fetchedEnough || c.segments >= maxSegments || time.Since(c.began) >= maxTime
}

// pause is how long the tenant's next call must wait.
func (c *cost) pause() time.Duration {
	return max(time.Duration(c.fetches)*time.Second/fetchesPerSecond, time.Duration(c.logBytes)*time.Second/logBytesPerSecond)
}

// A directory has some of the segments that heads lead to, in the order of their names. A segment names only
// earlier ones, so without it each page would have to walk back from the head.
type directory struct {
	mu    sync.Mutex
	known []bucketlog.Segment
}

func (d *directory) search(name string) (int, bool) {
	return slices.BinarySearchFunc(d.known, name, func(s bucketlog.Segment, name string) int { return strings.Compare(s.Name, name) })
}

// learn adds some segments. A full directory first forgets every second one, which its successor can name again.
func (d *directory) learn(segments ...bucketlog.Segment) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.known) >= maxKnown {
		half := len(d.known) / 2
		for i := range half {
			d.known[i] = d.known[2*i]
		}
		d.known = d.known[:half]
	}
	for _, s := range segments {
		if i, found := d.search(s.Name); !found {
			d.known = slices.Insert(d.known, i, s)
		}
	}
}

// toward returns the segment with the entry after an index, and a few that follow it. If that
// segment is not known, it returns only the nearest later one. The entry is before the head's tail.
func (d *directory) toward(head *bucketlog.Head, index uint64) (next []bucketlog.Segment) {
	d.mu.Lock()
	defer d.mu.Unlock()
	from, _ := d.search(bucketlog.Boundary(head.Lineage, index+1))
	to, _ := d.search(head.Segment.Name)
	candidates := append(slices.Clone(d.known[from:min(to, from+readAhead)]), head.Segment)
	for _, s := range candidates {
		if s.After.Index > index || len(next) == readAhead {
			break
		}
		next = append(next, s)
		index = s.End.Index
	}
	if len(next) == 0 {
		return candidates[:1]
	}
	return next
}

// runsAfter returns consecutive runs, of which the first has the entry after an index. It returns none if it
// has only come nearer to that entry, which is before the head's tail.
func (f *Feed) runsAfter(ctx context.Context, head *bucketlog.Head, index uint64, used *cost) ([]*run, error) {
	segments := f.directory.toward(head, index)
	runs := make([]*run, len(segments))
	fetches := make([]<-chan singleflight.Result, len(segments))
	for i, s := range segments {
		runs[i], fetches[i] = f.cache.ask(f.archive, s)
		used.segments++
		if runs[i] == nil {
			used.fetches++
		}
	}
	for i, s := range segments {
		if runs[i] != nil {
			continue
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case fetched := <-fetches[i]:
			if fetched.Err != nil {
				return nil, explainAbsence(head, s, fetched.Err)
			}
			runs[i] = fetched.Val.(*run)
			used.logBytes += runs[i].logBytes
		}
	}
	if runs[0].after.Index <= index {
		return runs, nil
	}
	if len(runs[0].earlier) == 0 {
		return nil, fmt.Errorf("the log's segment %s names no predecessor", segments[0].Name)
	}
	f.directory.learn(append(segments, runs[0].earlier...)...)
	return nil, nil
}

// explainAbsence tells a segment that was trimmed from one that is lost, and that an operator may yet put back (G15).
func explainAbsence(head *bucketlog.Head, s bucketlog.Segment, err error) error {
	if !errors.Is(err, bucketlog.ErrMissing) || len(head.Bases) == 0 {
		return err
	}
	if oldest := head.Bases[0]; s.Name < bucketlog.Boundary(oldest.Lineage, oldest.At.Index) {
		return errTooOld()
	}
	return err
}
