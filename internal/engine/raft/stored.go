package raft

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

// Voters whose disks are all from before a move cannot tell that from a restart. So the bucket has
// each shard's member list too (cluster.StoredList). A leader promotes no learner that the bucket
// does not name, and a cold start waits for the nodes that it names.

// A ListStore keeps each shard's member list where old disks cannot take it back in time.
type ListStore interface {
	// ReadMembers returns nil if no list was ever stored, and an empty one if it is gone.
	ReadMembers(ctx context.Context, shard ids.Shard) (list []byte, version string, err error)
	// WriteMembers fails unless the version is still the one that ReadMembers returned.
	WriteMembers(ctx context.Context, shard ids.Shard, list []byte, version string) error
	// RecordedCommit returns the commit that the shard's ownership record names, or nil if this
	// cluster has written no record.
	RecordedCommit(ctx context.Context, shard ids.Shard) (*Commit, error)
	// Owns reports whether this node leads the history of the shard that owns the bucket.
	Owns(shard ids.Shard) bool
}

// A Commit is recognised by a row that it wrote, and that is never deleted.
type Commit struct {
	Key []byte
	// Shows reports whether a value of the row was written by that commit or by a later one.
	Shows func(value []byte) bool
}

const (
	// listTimeout bounds one try at reading or storing a list.
	listTimeout = 10 * time.Second
	// listRetry is the wait after a try that has failed, or has kept a replica at the gate.
	listRetry = time.Second
	// A leader reads its list this often, in case it was deleted or a copy of the shard replaced it.
	listRecheck = 10 * time.Second
)

var errDamagedList = errors.New("the shard's member list in the first bucket, members/SHARD.json, is damaged or gone; " +
	"put it back, or make sure that no node has an old disk, and delete both it and listed/SHARD")

// parseList returns the zero value if there is no list. Every member list outranks that.
func parseList(text []byte) (stored cluster.StoredList, err error) {
	if text == nil {
		return stored, nil
	}
	err = json.Unmarshal(text, &stored)
	if err != nil || len(stored.Nodes) == 0 {
		return cluster.StoredList{}, errDamagedList
	}
	return stored, nil
}

// checkStored returns nil if the bucket's list lets a cold start go on. The list must be read after
// the view was taken, because the voters may have changed the members until they stopped.
func (k *supervisor) checkStored(ctx context.Context, view cluster.View, since time.Time) error {
	if k.e.opts.Lists == nil {
		return nil
	}
	if k.heldBy != nil && time.Since(k.heldAt) < listRetry {
		if err := view.CheckStored(k.shard, *k.heldBy, since); err != nil {
			return err
		}
	}
	stored, err := k.e.fetchList(ctx, k.shard, view)
	if err != nil {
		return fmt.Errorf("asking the first bucket whether the shard has moved: %w", err)
	}
	k.noteStored(view, stored, since)
	return view.CheckStored(k.shard, stored, since)
}

// noteStored keeps a list that has just been read, if it holds the replica at the gate.
func (k *supervisor) noteStored(view cluster.View, stored cluster.StoredList, since time.Time) {
	k.heldBy = nil
	k.heldAt = time.Now()
	if view.CheckStored(k.shard, stored, since) != nil {
		k.heldBy = &stored
	}
}

// explainWait adds what the bucket knows to the reason why a poll has failed. If the shard has moved,
// the voter that is absent may be long gone, and a forced start would give up what the new ones have.
func (k *supervisor) explainWait(ctx context.Context, view cluster.View, since time.Time, why error) error {
	justStarted := time.Since(since) < confirmQuorumTimeout
	if k.e.opts.Lists == nil || justStarted || !view.Cold(k.shard) || errors.Is(why, cluster.ErrBlank) {
		return why
	}
	if time.Since(k.heldAt) > listRetry {
		ctx, cancel := context.WithTimeout(ctx, listRetry)
		defer cancel()
		stored, err := k.e.readList(ctx, k.shard)
		k.heldAt = time.Now()
		if err == nil {
			k.noteStored(view, stored, since)
		}
	}
	if k.heldBy == nil || !view.Members[k.shard].Rank().Before(k.heldBy.Rank()) {
		return why
	}
	return fmt.Errorf("%w. But the disks in reach may be from before the shard moved, so first start %s, which the bucket lists as its members",
		why, strings.Join(k.heldBy.Nodes, " and "))
}

// fetchList reads the stored list. If that takes long or fails, the other voters are asked to read
// it too, since a shard can serve as long as one of them reaches the store. They are also asked if
// this disk lacks the recorded commit, since one disk that has it is enough.
func (e *Engine) fetchList(ctx context.Context, shard ids.Shard, view cluster.View) (cluster.StoredList, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	type answer struct {
		own    bool
		stored cluster.StoredList
		err    error
	}
	voters := view.Members[shard].Voters
	answers := make(chan answer, len(voters)+1)
	go func() {
		stored, err := e.consultBucket(ctx, shard)
		answers <- answer{true, stored, err}
	}()
	asked := 1
	for _, url := range voters {
		if url == e.self.URL {
			continue
		}
		asked++
		go func() {
			var a answer
			clock.Sleep(ctx, listRetry)
			a.err = e.self.Call(ctx, http.MethodGet, fmt.Sprint(url, storedListPath, shard), &a.stored)
			answers <- a
		}()
	}
	var own answer
	for range asked {
		a := <-answers
		if a.err == nil && !a.stored.RecordAhead {
			return a.stored, nil
		}
		if a.own {
			own = a
		}
	}
	return own.stored, own.err
}

// consultBucket reads the stored list. Earlier versions stored none, so without one it looks for the
// commit that the ownership record names on this node's disk. That was committed before the record was
// written, so if no voter has it, the shard has gone on without these disks.
func (e *Engine) consultBucket(ctx context.Context, shard ids.Shard) (cluster.StoredList, error) {
	stored, err := e.readList(ctx, shard)
	if err != nil || len(stored.Nodes) > 0 {
		return stored, err
	}
	commit, err := e.opts.Lists.RecordedCommit(ctx, shard)
	if err != nil || commit == nil {
		return stored, err
	}
	d := e.usableDisk(shard)
	if d == nil {
		return cluster.StoredList{RecordAhead: true}, nil
	}
	if cluster.JustForced(d.status().Log) {
		return stored, nil // an operator has given up what the disk lacks
	}
	found, err := d.has(*commit)
	return cluster.StoredList{RecordAhead: !found}, err
}

// usableDisk returns the files of the node's replica if they are open and undamaged, or else nil.
func (e *Engine) usableDisk(shard ids.Shard) *disk {
	k := e.supervisor(shard)
	if k == nil {
		return nil
	}
	now := k.phase.Load()
	if now.state != cluster.Waiting && now.state != cluster.Running {
		return nil
	}
	return now.disk
}

func (e *Engine) readList(ctx context.Context, shard ids.Shard) (cluster.StoredList, error) {
	if e.opts.Lists == nil {
		return cluster.StoredList{}, errors.New("this node keeps no member lists")
	}
	text, _, err := e.opts.Lists.ReadMembers(ctx, shard)
	if err != nil {
		return cluster.StoredList{}, err
	}
	return parseList(text)
}

// mayPromote reports whether the bucket names the learners of the list with this version. If it
// does not, keepStored sees to that.
func (s *shard) mayPromote(version uint64) bool {
	s.promoting.Store(version)
	return s.r.k.e.opts.Lists == nil || s.promotable.Load() == version
}

// keepStored keeps the bucket's list up to date for as long as the replica leads.
func (s *shard) keepStored() {
	if s.r.k.e.opts.Lists == nil {
		return
	}
	var last []byte
	var lastAt time.Time
	var complained bool
	for clock.Sleep(s.ctx, tick) {
		list, promoting := s.wantedList()
		text, _ := json.Marshal(list) // this cannot fail for these field types
		upToDate := bytes.Equal(text, last) && time.Since(lastAt) < listRecheck
		if upToDate {
			continue
		}
		stored, err := s.storeList(last)
		if err == nil {
			last = stored
			lastAt = time.Now()
			complained = false
			continue
		}
		if promoting && !complained && s.ctx.Err() == nil {
			s.r.k.log.Warn("a new replica gets no vote until the first bucket has the member list", "error", err)
			complained = true
		}
		if !errors.Is(err, errNotOwner) {
			clock.Sleep(s.ctx, listRetry)
		}
	}
}

var errNotOwner = errors.New("this history of the shard has not shown that it owns the bucket")

// mayReplace reports whether this leader may write its list over one of some rank. Only the history
// that owns the bucket may, so that a copy holds up no start of the original. The exception is a
// shard whose disks are full, which cannot show that it owns the bucket until it has moved.
func (s *shard) mayReplace(previous cluster.Position) bool {
	e := s.r.k.e
	list, promoting := s.wantedList()
	return e.opts.Lists.Owns(s.r.k.shard) || promoting && e.room.Load() != ample && !list.Rank().Before(previous)
}

// wantedList returns what the bucket should have, and whether a promotion needs that.
func (s *shard) wantedList() (list cluster.StoredList, promoting bool) {
	members := s.r.log.Members()
	promoting = s.promoting.Load() == members.Version
	return members.Stored(s.term, promoting), promoting
}

// storeList makes the bucket have the present list, and returns that as it is stored. last is what
// the previous call that succeeded has returned.
func (s *shard) storeList(last []byte) ([]byte, error) {
	if !s.mayReplace(cluster.Position{}) {
		return nil, errNotOwner
	}
	ctx, cancel := context.WithTimeout(s.ctx, listTimeout)
	defer cancel()
	lists := s.r.k.e.opts.Lists
	old, version, err := lists.ReadMembers(ctx, s.r.k.shard)
	if err != nil {
		return nil, err
	}
	// The commit shows that no later leader wrote what was read, and it settles any promotion that
	// an earlier one had begun.
	if _, err := s.do(barrier); err != nil {
		return nil, err
	}
	list, promoting := s.wantedList()
	text, _ := json.Marshal(list) // this cannot fail for these field types
	previous, _ := parseList(old) // a damaged list is replaced
	if !s.mayReplace(previous.Rank()) {
		return nil, errors.New("another history of the shard has stored a later list")
	}
	// A write that has failed is repeated even if the list has arrived, because it may be half done.
	if !bytes.Equal(text, old) || !bytes.Equal(text, last) {
		if err := lists.WriteMembers(ctx, s.r.k.shard, text, version); err != nil {
			return nil, err
		}
	}
	if promoting {
		s.promotable.Store(list.Version)
	}
	return text, nil
}
