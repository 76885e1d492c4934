package workload

import (
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/torture/history"
)

// MaxDepth is the longest chain that the API allows.
const MaxDepth = 60

// scenes are the things that a session may do. Each has a share, out of a thousand.
var scenes = []struct {
	share int
	play  func(*Session)
}{
	{220, (*Session).checkpoint},
	{280, (*Session).restore},
	{100, (*Session).fork},
	{200, (*Session).raceDeletion},
	{60, (*Session).abandon},
	{10, (*Session).crowd},
	{2, (*Session).deepChain},
	{28, (*Session).oldToken},
	{100, (*Session).browse},
}

func (s *Session) playAny() {
	draw := s.IntN(1000)
	for _, scene := range scenes {
		draw -= scene.share
		if draw < 0 {
			scene.play(s)
			return
		}
	}
}

// checkpoint is the main job: restore a sandbox, run it, and save it.
func (s *Session) checkpoint() {
	var parent *Layer
	if from, ok := s.anySnapshot(); ok && from.Head.depth < 8 && !s.oneIn(10) {
		h, ok := s.pinSnapshot(from)
		if !ok {
			return
		}
		defer s.Release(h)
		s.Read(s.ctx, h.Head, h.Answer)
		s.pause(s.upTo(time.Second))
		parent = h.Head
	}
	if snapshot, ok := s.Build(parent, 1+s.IntN(2)); ok {
		s.look(snapshot)
		s.keep(snapshot)
	}
}

// restore holds a snapshot for a while, during which its user may delete it.
func (s *Session) restore() {
	from, ok := s.anySnapshot()
	if !ok {
		return
	}
	h, ok := s.pinSnapshot(from)
	if !ok {
		return
	}
	s.look(from)
	if s.oneIn(30) { // long enough to outlast faults and the token window
		s.inBackground(func(s *Session) {
			s.pause(s.upTo(2 * LateBy))
			s.Release(h)
		})
		return
	}
	s.pause(s.upTo(3 * time.Second))
	s.Release(h)
}

// fork publishes a layer of another snapshot, with no hold to protect it.
func (s *Session) fork() {
	if from, ok := s.anySnapshot(); ok {
		if snapshot, ok := s.publish(s.anyOf(from.Head)); ok {
			s.look(snapshot)
			s.keep(snapshot)
		}
	}
}

// raceDeletion ends the last reference to a chain while other clients try to get new references to
// it.
func (s *Session) raceDeletion() {
	var parent *Layer
	if from, ok := s.anySnapshot(); ok && s.oneIn(2) {
		parent = from.Head
	}
	snapshot, ok := s.Build(parent, 1+s.IntN(2))
	if !ok {
		return
	}
	for range 3 {
		s.inBackground(func(s *Session) {
			s.pause(s.upTo(s.upTo(2 * time.Second)))
			s.reachFor(snapshot)
			s.look(snapshot)
		})
	}
	s.pause(s.upTo(20 * time.Millisecond))
	s.Delete(snapshot)
	s.look(snapshot)
}

// reachFor asks for a new reference of a random kind to a chain that may be about to be deleted.
func (s *Session) reachFor(snapshot Snapshot) {
	target := s.anyOf(snapshot.Head)
	var h Hold
	var made Snapshot
	switch s.IntN(4) {
	case 0:
		h, _ = s.pinSnapshot(snapshot)
	case 1:
		h, _ = s.Pin(target)
	case 2:
		made, _ = s.publish(target)
	case 3:
		made, _ = s.Build(target, 1)
	}
	s.pause(s.upTo(time.Second))
	if h.Head != nil {
		s.Release(h)
	}
	if made.ID != "" {
		if h, ok := s.pinSnapshot(made); ok {
			defer s.Release(h)
		}
		s.Delete(made)
	}
}

// abandon leaves an upload unfinished, tries to use the layers anyway, gives
// up, and lets the missing PUT land after all.
func (s *Session) abandon() {
	from, _ := s.anySnapshot()
	count := 1 + s.IntN(3)
	d, ok := s.add(from.Head, count)
	if !ok {
		return
	}
	gap := s.IntN(count)
	missing := d.layers[gap]
	transfer := d.transfers[d.layers[gap].ID]
	data := d.data[gap]
	s.fill(d, gap)
	s.fill(draft{d.Hold, d.layers[gap+1:], d.data[gap+1:]}, count-gap-1)
	if wrong := slices.Clone(data); len(wrong) > 0 {
		wrong[0]++
		s.put(s.host.alive, missing, transfer, wrong, true)
	}
	s.hostCall(history.Event{Op: history.Seal, Layer: d.Head.ID})
	if h, ok := s.Pin(d.Head); ok {
		s.Release(h)
	}
	s.inBackground(func(s *Session) {
		s.pause(s.upTo(s.upTo(LateBy)))
		s.upload(s.ctx, missing, transfer, data)
		if snapshot, ok := s.publish(d.Head); ok {
			s.keep(snapshot)
		}
	})
	if snapshot, ok := s.publish(d.Head); ok {
		s.keep(snapshot)
	}
	s.Release(d.Hold)
}

// crowd makes a parent so popular that its children go to other shards. They
// come and go in waves, so that new ones meet links that are dying, and in the
// last wave the parent has no reference of its own.
func (s *Session) crowd() {
	snapshot, ok := s.Build(nil, 1)
	if !ok {
		return
	}
	var local []draft
	for range 8 {
		if d, ok := s.add(snapshot.Head, 1); ok {
			local = append(local, d)
		}
	}
	for wave := range 4 {
		var children sync.WaitGroup
		for range 3 {
			child := s.Session(s.ctx, s.host)
			children.Go(func() {
				child.pause(child.upTo(300 * time.Millisecond))
				if made, ok := child.Build(snapshot.Head, 1); ok {
					child.reachFor(made)
					child.Delete(made)
				}
			})
		}
		if wave == 2 {
			s.Delete(snapshot)
			for _, d := range local {
				s.Release(d.Hold)
			}
		}
		children.Wait()
	}
}

// deepChain builds the longest chain that is allowed. It deletes its snapshot while a hold on a
// middle layer, and a reader with no hold, are still using it.
func (s *Session) deepChain() {
	lower, ok := s.Build(nil, 1+s.IntN(MaxDepth-1))
	if !ok {
		return
	}
	snapshot, ok := s.Build(lower.Head, MaxDepth-lower.Head.depth)
	s.Delete(lower)
	if !ok {
		return
	}
	s.Build(snapshot.Head, 1) // one too many
	h, ok := s.Pin(snapshot.Head.Chain()[s.IntN(MaxDepth)])
	s.Delete(snapshot)
	s.Read(s.ctx, snapshot.Head, Answer{})
	if ok {
		s.pause(s.upTo(10 * time.Second))
		s.Release(h)
	}
}

// oldToken sends a request whose token was made some time ago.
func (s *Session) oldToken() {
	from, ok := s.anySnapshot()
	if !ok {
		return
	}
	request := s.Request(history.Pin, from.Head)
	made := time.Now().Add(-s.upTo(LateBy))
	request.Token = ids.TokenAt(made.UnixMilli(), ids.Shard(s.IntN(ids.MaxShards)), s.Uint64()>>2).String()
	if h, ok := s.grant(request); ok {
		s.pause(s.upTo(time.Second))
		s.Call(request)
		s.Release(h)
	}
}

func (s *Session) browse() {
	switch s.IntN(10) {
	case 0:
		s.Call(history.Event{Op: history.ListSnapshots, Name: s.anyNamespace()})
	case 1:
		s.Call(history.Event{Op: history.ListHolds, Holder: s.host.Holder})
	case 2:
		s.Call(history.Event{Op: history.RegisterHost, Name: s.host.name, Boot: s.host.boot})
	default:
		if snapshot, ok := s.anySnapshot(); ok {
			s.look(snapshot)
		}
	}
}
