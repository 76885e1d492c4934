package arbiter

import (
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/engine"
)

// The arbiter never waits for the disk. A decision takes the cold rows that it reads for absent, and so finds out
// about many of them in one run. It is then undone, and makes a detour, on which another goroutine fetches
// those rows. Then it runs again, after the decisions that have come meanwhile (journal/cold-rows.md).

const (
	// maxDetours is how many grants may wait for the disk. It leaves most of a shard's room for calls to the others.
	maxDetours = 512
	// maxFetches is how many of a shard's detours read at once. Each of them takes a thread.
	maxFetches = 16
	// maxRuns ends a decision that finds other cold rows each time.
	maxRuns = 32
)

// A detour is a request whose decision needs cold rows.
type detour struct {
	Request
	priority Priority
	miss     engine.Miss // nil at the first run
	runs     int
}

// hotRows returns the reader through which a shard's decisions see its committed rows.
func hotRows(shard engine.Shard) engine.HotReader {
	if tiered, ok := shard.(engine.Tiered); ok {
		return tiered.Hot(func() error { return nil })
	}
	return allHot{engine.Quick(shard)}
}

// allHot reads a shard that has no cold rows.
type allHot struct{ engine.QuickReader }

func (allHot) Missed() engine.Miss { return nil }
func (allHot) Use(engine.Miss)     {}

// sendOnDetour starts to fetch what a decision has missed, unless too many are waiting for the disk.
func (l *Loop) sendOnDetour(d detour) error {
	d.runs++
	if d.runs == maxRuns {
		return ErrOverloaded
	}
	isNewGrant := d.runs == 1 && d.priority == Grant
	if isNewGrant && l.detours.Load() >= maxDetours {
		return ErrOverloaded
	}
	l.detours.Add(1)
	go func() {
		err := l.fetchAndReturn(d)
		l.detours.Add(-1)
		if err != nil {
			batch.Run([]Request{d.Request}, err)
		}
	}()
	return nil
}

// fetchAndReturn returns nil once the loop has taken the request back.
func (l *Loop) fetchAndReturn(d detour) error {
	select {
	case l.fetches <- struct{}{}:
	case <-l.stopped:
		return ErrEnded
	}
	fetched := make(chan error, 1)
	go func() { // If the disk hangs, the caller must still be sent to the next leader.
		defer func() { <-l.fetches }()
		err := d.Err()
		if err == nil {
			err = d.miss.Fetch()
		}
		fetched <- err
	}()
	select {
	case err := <-fetched:
		if err != nil {
			return err
		}
	case <-l.stopped:
		return ErrEnded
	}
	select {
	case l.returned <- d:
		return nil
	case <-l.stopped:
		return ErrEnded
	}
}
