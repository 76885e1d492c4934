package arbiter

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
)

var coldKey, wrongKey = schema.Key("cold"), schema.Key("wrong")

// A slowDisk is a shard with one cold row. Each fetch of it waits for its outcome.
type slowDisk struct {
	*memory.Shard
	outcomes chan error
}

func (d *slowDisk) Hot(func() error) engine.HotReader {
	return &slowDiskReader{QuickReader: engine.Quick(d.Shard), disk: d}
}

func (d *slowDisk) Error() string { return "missed" }
func (d *slowDisk) Fetch() error  { return <-d.outcomes }

type slowDiskReader struct {
	engine.QuickReader
	disk            *slowDisk
	fetched, missed engine.Miss
}

func (r *slowDiskReader) AppendValue(buffer, key []byte) ([]byte, bool, error) {
	if string(key) != string(coldKey) {
		return r.QuickReader.AppendValue(buffer, key)
	}
	if r.fetched == nil {
		r.missed = r.disk
	}
	return buffer, r.fetched != nil, nil
}

func (r *slowDiskReader) Use(m engine.Miss) { r.fetched = m }

func (r *slowDiskReader) Missed() engine.Miss {
	missed := r.missed
	r.missed, r.fetched = nil, nil
	return missed
}

func loopOn(ctx context.Context, t *testing.T, rows engine.Shard) *Loop {
	order, err := Begin(ctx, rows, Settings{Clock: &clock.System{}, TokenWindow: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	loop := NewLoop(order)
	go loop.Run(ctx)
	return loop
}

func newSlowDisk(t *testing.T) *slowDisk {
	disk := &slowDisk{Shard: memory.New(), outcomes: make(chan error)}
	t.Cleanup(func() { close(disk.outcomes) })
	return disk
}

// askCold starts n decisions that write wrongKey unless they find the cold row.
func askCold(ctx context.Context, loop *Loop, priority Priority, n int) chan error {
	answers := make(chan error, n)
	for range n {
		go func() {
			answers <- loop.Do(ctx, priority, func(tx *catalog.Tx) {
				if !tx.Has(coldKey) {
					tx.PutKey(wrongKey)
				}
			})
		}()
	}
	synctest.Wait()
	return answers
}

func TestNoGrantWaitsBehindAFloodOfColdReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newSlowDisk(t)
		loop := loopOn(t.Context(), t, disk)
		late := askCold(t.Context(), loop, Grant, maxDetours+1)
		if err := <-late; !errors.Is(err, ErrOverloaded) {
			t.Fatalf("the grant beyond the limit got %v", err)
		}
		collector := askCold(t.Context(), loop, Background, 1)
		if err := <-ask(t, loop, 1); err != nil {
			t.Errorf("a grant that needs no disk got %v", err)
		}
		for range maxDetours + 1 {
			disk.outcomes <- nil
		}
		err := <-collector
		for range maxDetours {
			err = errors.Join(err, <-late)
		}
		if err != nil {
			t.Error(err)
		}
		if loop.Committed().Has(wrongKey) {
			t.Error("a decision was committed without its cold row")
		}
	})
}

func TestADetourEnds(t *testing.T) {
	errDisk := errors.New("the disk has failed")
	for _, want := range []error{errDisk, ErrEnded, context.Canceled} {
		synctest.Test(t, func(t *testing.T) {
			disk := newSlowDisk(t)
			epoch, endEpoch := context.WithCancel(t.Context())
			defer endEpoch()
			call, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			loop := loopOn(epoch, t, disk)
			runs := 0
			answer := make(chan error, 1)
			go func() {
				answer <- loop.Do(call, Grant, func(tx *catalog.Tx) {
					runs++
					tx.Has(coldKey)
				})
			}()
			synctest.Wait()
			switch want {
			case errDisk:
				disk.outcomes <- errDisk
			case ErrEnded:
				endEpoch()
			default:
				giveUp()
				disk.outcomes <- nil
			}
			synctest.Wait()
			if err := <-answer; !errors.Is(err, want) || runs != 1 {
				t.Errorf("got %v after %d runs, want %v after one", err, runs, want)
			}
		})
	}
}
