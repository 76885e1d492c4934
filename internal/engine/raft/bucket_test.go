package raft

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

// A testBucket has the heads of a testCluster. Leaders ship only when they must: at the start of a term,
// for a question, and when they are asked to. So a plain write is an early one.
type testBucket struct {
	mu     sync.Mutex
	heads  map[ids.Shard]testHead
	writes int
	groups map[ids.Shard]uint64

	wanted  atomic.Int64 // rises whenever the leaders must ship
	claims  atomic.Int64
	founded sync.Map
	// recorded is the value of the row k that the ownership record names. With none, there is no record.
	recorded atomic.Pointer[string]
	unlisted atomic.Bool // that record may hide a move

	down        atomic.Bool
	eager       atomic.Bool // leaders ship all the time
	headless    atomic.Bool // leaders never ship, as in an earlier version
	onlyTickets atomic.Bool // the flag for others is clear
	losesReply  atomic.Bool // a claim lands, and then fails
	// beforeLoad is called before each load, which fails with its error.
	beforeLoad atomic.Pointer[func() error]
}

// A testHead has all the rows at its end, in place of a base and a log.
type testHead struct {
	way     testArchive
	shard   ids.Shard
	version int
	head    cluster.Head
	claim   cluster.Claim
	rows    enginetest.Copy
}

func (b *testBucket) get(shard ids.Shard) testHead {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.heads[shard]
}

// replace writes a head on condition that the bucket still has the version that it was made from.
func (b *testBucket) replace(shard ids.Shard, next testHead) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.heads[shard].version != next.version {
		return errors.New("the head has another version")
	}
	if b.heads == nil {
		b.heads = map[ids.Shard]testHead{}
	}
	b.writes++
	next.version = b.writes
	b.heads[shard] = next
	return nil
}

// set replaces shard 0's head behind the nodes' backs.
func (b *testBucket) set(head testHead) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heads[0] = head
}

// A testArchive is one node's way to a testBucket.
type testArchive struct {
	*testBucket
	cut *atomic.Bool
}

func (a testArchive) reach() error {
	if a.down.Load() || a.cut.Load() {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (a testArchive) ReadHead(_ context.Context, shard ids.Shard) (StoredHead, error) {
	if err := a.reach(); err != nil {
		return nil, err
	}
	h := a.get(shard)
	if h.version == 0 {
		return nil, ErrNoHead
	}
	h.way, h.shard = a, shard
	return h, nil
}

func (a testArchive) Ask(context.Context) error {
	err := a.reach()
	if err == nil {
		a.wanted.Add(1)
	}
	return err
}

func (a testArchive) Ship(ids.Shard)     { a.wanted.Add(1) }
func (testArchive) Ships(ids.Shard) bool { return false }

func (a testArchive) Founded(_ context.Context, shard ids.Shard) (bool, error) {
	_, founded := a.founded.Load(shard)
	return founded, nil
}

func (a testArchive) RecordedCommit(context.Context, ids.Shard) (*Commit, error) {
	recorded := a.recorded.Load()
	if recorded == nil {
		return nil, a.reach()
	}
	shows := func(value []byte) bool { return string(value) == *recorded }
	return &Commit{Key: []byte("k"), Shows: shows, MayHideMove: a.unlisted.Load()}, a.reach()
}

func (a testArchive) ReserveGroup(_ context.Context, shard ids.Shard, lowest uint64) (uint64, error) {
	if err := a.reach(); err != nil {
		return 0, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.groups == nil {
		a.groups = map[ids.Shard]uint64{}
	}
	a.groups[shard] = max(a.groups[shard]+1, lowest)
	return a.groups[shard], nil
}

func (a testArchive) LatestGroup(_ context.Context, shard ids.Shard) (uint64, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.groups[shard], a.reach()
}

func (h testHead) Head() cluster.Head     { return h.head }
func (h testHead) Version() string        { return fmt.Sprint(h.version) }
func (testHead) Overtaken() *Commit       { return nil }
func (h testHead) Claimed() cluster.Claim { return h.claim }

func (h testHead) Replaced(ctx context.Context) (bool, error) {
	now, err := h.way.ReadHead(ctx, h.shard)
	return err == nil && now.Version() != h.Version(), err
}

func (h testHead) Claim(_ context.Context, claim cluster.Claim) error {
	if err := h.way.reach(); err != nil {
		return err
	}
	h.head, h.claim, h.rows.At = claim.Head, claim, claim.Head.End
	if err := h.way.replace(h.shard, h); err != nil {
		return err
	}
	h.way.claims.Add(1)
	if h.way.losesReply.Load() {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (h testHead) Load(_ context.Context, base, commit func(*engine.Batch) error) (engine.Guard, error) {
	if before := h.way.beforeLoad.Load(); before != nil {
		if err := (*before)(); err != nil {
			return engine.Guard{}, err
		}
	}
	// The base has every other row, and one that a commit deletes.
	var sorted, later engine.Batch
	for i, key := range slices.Sorted(maps.Keys(h.rows.Rows)) {
		[]*engine.Batch{&sorted, &later}[i%2].Add(engine.Put, []byte(key), []byte(h.rows.Rows[key]))
	}
	sorted.Add(engine.Put, []byte("~deleted"), nil)
	later.Add(engine.Delete, []byte("~deleted"), nil)
	return h.rows.Guard, errors.Join(base(&sorted), commit(&later))
}

var errLacksShipped = errors.New("a leader lacks an entry that is shipped")

// ship brings the head up to a leader's last commit, under the rules G13, G14 and G17.
func (a testArchive) ship(s *shard) error {
	if err := a.reach(); err != nil || a.headless.Load() {
		return err
	}
	id := s.r.k.shard
	h := a.get(id)
	if h.head.Group > cluster.Group(s.term) || h.head.End.Term > s.term {
		return errNotLeading
	}
	h.rows.Rows = maps.Clone(h.rows.Rows)
	err := engine.ErrHole
	if h.version != 0 {
		err = h.rows.CatchUp(s, 1<<20)
	}
	if errors.Is(err, engine.ErrHole) {
		var base *enginetest.Copy
		if base, err = enginetest.CopyOf(s); err == nil {
			h.rows = *base
		}
	}
	switch {
	case errors.Is(err, engine.ErrNotInLog) && s.Committed().Term == s.term:
		return errLacksShipped
	case err != nil || h.rows.At == h.head.End:
		return err
	case h.rows.At.Term != s.term:
		return errNotLeading
	}
	h.head = cluster.Head{Group: cluster.Group(s.term), End: h.rows.At, Members: h.rows.Members, Others: !a.onlyTickets.Load()}
	if err := a.replace(id, h); err != nil {
		return err
	}
	s.MarkShipped(h.head.End)
	return nil
}

// owesVoters reports whether a shard's head has other voters than a list, although this node could ship them.
func (a testArchive) owesVoters(id ids.Shard, members cluster.Members) bool {
	h := a.get(id)
	if h.version == 0 || a.reach() != nil || a.headless.Load() {
		return false
	}
	return !maps.Equal(h.head.Members.Voters, members.Voters)
}

// keepShipping plays the shipper for one term.
func (n *testNode) keepShipping(ctx context.Context, s *shard) {
	a := n.archive()
	for served := int64(-1); ctx.Err() == nil; clock.Sleep(ctx, 20*time.Millisecond) {
		var err error
		if wanted := a.wanted.Load(); wanted != served && a.reach() == nil && !a.headless.Load() {
			if _, err = s.do(barrier); err == nil {
				err = a.ship(s)
			}
			if err == nil {
				served = wanted
			}
		} else if a.eager.Load() {
			err = a.ship(s)
		}
		if errors.Is(err, errLacksShipped) {
			n.c.Errorf("%s: %v", n.url, err)
			return
		}
	}
}

func (n *testNode) archive() testArchive { return testArchive{n.c.bucket, &n.noBucket} }

// writeShipped is write for a call that is answered only once the bucket has it.
func (c *testCluster) writeShipped(id ids.Shard, key, value string) {
	c.Helper()
	c.eventually(func() error { return c.tryShipped(id, key, value) })
}

func (c *testCluster) tryShipped(id ids.Shard, key, value string) error {
	return c.try(id, func(lead *testLead, guard engine.Guard) error {
		if err := lead.Commit(guard, put(key, value))(); err != nil {
			return err
		}
		return lead.node.archive().ship(lead.Shard.(*shard))
	})
}

// awaitShippedVoters waits until each shard's head has exactly these voters.
func (c *testCluster) awaitShippedVoters(nodes ...*testNode) {
	c.Helper()
	c.eventually(func() error {
		for id := range ids.Shard(c.config.Shards) {
			if got := slices.Sorted(maps.Values(c.bucket.get(id).head.Members.Voters)); !slices.Equal(got, urlsOf(nodes)) {
				return fmt.Errorf("shard %d's head has the voters %v, want %v", id, got, urlsOf(nodes))
			}
		}
		return nil
	})
}

func urlsOf(nodes []*testNode) (urls []string) {
	for _, n := range nodes {
		urls = append(urls, n.url)
	}
	slices.Sort(urls)
	return urls
}
