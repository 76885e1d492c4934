package store

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A stuckBucket never answers the Replace of a record.
type stuckBucket struct{ *memoryBucket }

func (b stuckBucket) Replace(ctx context.Context, key string, data []byte, version string) (string, error) {
	if !strings.Contains(key, recordPrefix) {
		return b.memoryBucket.Replace(ctx, key, data, version)
	}
	<-ctx.Done()
	return "", ctx.Err()
}

func TestABucketThatHangsGetsOnlyItsShareOfARoundsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, third := newMemoryBucket(), newMemoryBucket(), newMemoryBucket()
		n := startNode(t, found(t, first, second, third), first, stuckBucket{second}, third)
		read, err := n.ReadRecords(t.Context(), 0)
		wantError(t, "reading", err, nil)
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		began := time.Now()
		_, err = n.WriteRecords(ctx, 0, read, []byte("next"))
		wantError(t, "writing", err, ErrFurtherBucket)
		if took := time.Since(began); took != 5*time.Second {
			t.Errorf("it gave up after %v of virtual time", took)
		}
	})
}

// An unreadBucket fails every Read.
type unreadBucket struct{ *memoryBucket }

func (unreadBucket) Read(context.Context, string) ([]byte, string, error) {
	return nil, "", errors.New("no route to the store")
}

func TestANodeThatStartsWhileAFurtherBucketIsDownWritesHeads(t *testing.T) {
	var refusal error
	synctest.Test(t, func(t *testing.T) {
		first, second := newMemoryBucket(), newMemoryBucket()
		n := startNodeWith(t, MonitorOptions{CheckedBefore: true}, found(t, first, second), first, unreadBucket{second})
		read, err := n.ReadHeadRecord(t.Context(), 0)
		wantError(t, "reading", err, nil)
		_, refusal = n.WriteHead(t.Context(), 0, read, []byte("next"))
	})
	if refusal != nil {
		t.Errorf("it writes no head: %v", refusal)
	}
}

func TestWhileAFurtherBucketIsDownOnlyTheSharedBucketGetsHeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, twin, further := newMemoryBucket(), newMemoryBucket(), newMemoryBucket()
		c := &comparingCluster{t: t, names: []string{"a", "b", "c"}, repository: found(t, first, further)}
		start := func(name string, bucket *memoryBucket, moved bool) *comparingNode {
			return c.join(name, startNodeWith(t, MonitorOptions{CheckedBefore: true}, c.repository, bucket, further), moved)
		}
		wantHeads := func(what string, n *comparingNode, want bool) {
			t.Helper()
			read, err := n.ReadHeadRecord(t.Context(), 0)
			wantError(t, "reading", err, nil)
			if _, err := n.WriteHead(t.Context(), 0, read, []byte(what)); (err == nil) != want {
				t.Errorf("the head of %s gets: %v", what, err)
			}
			if n.allowUpload(1) == nil || n.deleteFrom(0) == nil {
				t.Errorf("%s uses layers", what)
			}
		}
		wantError(t, "the first record", startNode(t, c.repository, first, further).advance(), nil)
		first.with(func() { twin.objects = maps.Clone(first.objects) })
		further.with(func() { further.down = true })

		a := start("a", first, false)
		defer a.Lead(t.Context())()
		time.Sleep(3 * pollEvery)
		wantHeads("a leader that nobody answers", a, false)
		wantHeads("a second node", start("b", first, false), true)
		wantHeads("the first node", a, true)
		wantHeads("a node that has moved", start("c", first, true), false)
		onCopy := start("c", twin, false)
		defer onCopy.Lead(t.Context())()
		time.Sleep(3 * pollEvery)
		wantHeads("a leader on a copy", onCopy, false)

		further.with(func() { further.down = false })
		time.Sleep(3 * pollEvery)
		c.wantWriting("ab")
	})
}

// A fadingBucket answers no Read once it has faded. The Read fails at once, or hangs.
type fadingBucket struct {
	*memoryBucket
	faded *atomic.Bool
	hangs bool
}

func (b fadingBucket) Read(ctx context.Context, key string) ([]byte, string, error) {
	if !b.faded.Load() {
		return b.memoryBucket.Read(ctx, key)
	}
	if b.hangs {
		<-ctx.Done()
	}
	return nil, "", errDown
}

func TestNodesThatHaveLostTheFirstBucketObjectToACopyOfTheSecond(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			first, second := fadingBucket{newMemoryBucket(), new(atomic.Bool), hangs}, newMemoryBucket()
			c := &comparingCluster{t: t, names: []string{"a", "b", "c"}, repository: found(t, first, second)}
			for _, name := range c.names[:2] {
				c.join(name, startNode(t, c.repository, first, second), false)
			}
			firstTwin, secondTwin := newMemoryBucket(), newMemoryBucket()
			first.with(func() { firstTwin.objects = maps.Clone(first.objects) })
			second.with(func() { secondTwin.objects = maps.Clone(second.objects) })
			first.faded.Store(true)

			onCopy := c.join("c", startNode(t, c.repository, firstTwin, secondTwin), false)
			defer onCopy.Lead(t.Context())()
			time.Sleep(probeTimeout)
			wantError(t, "a record of the leader on the copy", onCopy.advance(), errOtherBuckets)
		})
	}
}
