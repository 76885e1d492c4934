package workload

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/torture/history"
)

// Call repeats a request until it is answered, whatever happens to the host.
func (s *Session) Call(request history.Event) Answer { return s.callWithin(s.ctx, request) }

func (s *Session) callWithin(ctx context.Context, request history.Event) Answer {
	a := Answer{Event: history.Event{Result: history.Unavailable}}
	retry(ctx, func() bool {
		if request.Op == history.Seal || request.Op == history.Publish {
			request.Uploaded = s.layer(request.Layer).isChainUploaded()
		}
		a = s.Attempt(ctx, request)
		return a.Answered()
	})
	if a.OK() && a.Op == history.AddLayers && !a.Altered {
		s.learn(a)
	}
	return a
}

// hostCall makes a call as the session's host. If the host crashes before the answer, the call is
// sent again much later, so that in the end the record has every request's outcome. Some calls that
// were answered are sent again too.
func (s *Session) hostCall(request history.Event) Answer {
	a := s.callWithin(s.host.alive, request)
	sent := a.Op != ""
	if sent && !a.Answered() || sent && s.oneIn(8) {
		s.inBackground(func(s *Session) { s.retryLater(request, a.Answered()) })
	}
	return a
}

func (s *Session) retryLater(request history.Event, answered bool) {
	if s.oneIn(5) {
		s.pause(LateBy)
	} else {
		s.pause(s.upTo(s.upTo(LateBy)))
	}
	a := s.Call(request)
	if !answered && a.Op == history.Publish && a.Live() != "" {
		s.keep(Snapshot{a.Live(), s.layer(a.Layer)})
	}
	if request.Token == "" || !a.Answered() || !s.oneIn(4) {
		return
	}
	request.Altered = true
	switch request.Op {
	case history.Publish:
		request.Name = "other"
	case history.AddLayers:
		request.Specs = append(slices.Clone(request.Specs[1:]), history.Spec{Kind: "other", SHA256: checksum(nil)})
	case history.Pin:
		request.Holder = s.operator.Holder
		if a.Holder == request.Holder {
			return
		}
	}
	s.Call(request)
}

// Request returns a request of the session's host with a new token.
func (s *Session) Request(op history.Op, layer *Layer) history.Event {
	request := history.Event{Op: op, Token: ids.NewToken().String(), Holder: s.host.Holder}
	if layer != nil {
		request.Layer = layer.ID
	}
	if op == history.Publish {
		request.Name = s.anyNamespace()
	}
	return request
}

// A Hold is a grant that is still to be released.
type Hold struct {
	Answer
	Head *Layer
}

func (s *Session) grant(request history.Event) (Hold, bool) {
	a := s.hostCall(request)
	if a.Live() == "" {
		return Hold{}, false
	}
	head := s.layer(a.Things[0].Layer)
	return Hold{a, head}, head != nil
}

// Pin holds a layer.
func (s *Session) Pin(l *Layer) (Hold, bool) { return s.grant(s.Request(history.Pin, l)) }

func (s *Session) pinSnapshot(snapshot Snapshot) (Hold, bool) {
	request := s.Request(history.Pin, nil)
	request.Snapshot = snapshot.ID
	return s.grant(request)
}

// Release reads the hold's whole chain, at the last moment at which it is
// sure to be there, and releases it. A crashed host releases nothing, and its
// VM may go on reading.
func (s *Session) Release(h Hold) {
	s.Read(s.ctx, h.Head, h.Answer)
	if s.host.alive.Err() == nil {
		s.hostCall(history.Event{Op: history.Release, Hold: h.Live()})
		return
	}
	s.inBackground(func(s *Session) {
		for s.pause(s.upTo(20*time.Second)) && s.Read(s.ctx, h.Head, h.Answer) == history.OK && !s.oneIn(4) {
		}
	})
}

// A draft is a hold on new layers, with their bytes.
type draft struct {
	Hold
	layers []*Layer
	data   [][]byte
}

func (s *Session) add(parent *Layer, count int) (d draft, ok bool) {
	request := s.Request(history.AddLayers, parent)
	for range count {
		size := s.IntN(40) * s.IntN(40)
		if s.oneIn(50) {
			size += partSize + 1
		}
		data := make([]byte, size)
		for i := range data {
			data[i] = byte(s.Uint32())
		}
		kind := []string{"memory", "disk"}[s.IntN(2)]
		request.Specs = append(request.Specs, describe(kind, data))
		d.data = append(d.data, data)
	}
	d.Hold, ok = s.grant(request)
	if !ok || d.Head.depth < count {
		return d, false
	}
	d.layers = d.Head.Chain()[d.Head.depth-count:]
	return d, true
}

// fill uploads the first layers of a draft.
func (s *Session) fill(d draft, count int) bool {
	for i, l := range d.layers[:count] {
		if !s.upload(s.host.alive, l, d.transfers[l.ID], d.data[i]) {
			return false
		}
	}
	return true
}

func (s *Session) publish(head *Layer) (Snapshot, bool) {
	a := s.hostCall(s.Request(history.Publish, head))
	return Snapshot{a.Live(), head}, a.Live() != ""
}

// Build adds layers to a parent, or to nothing, and publishes the last.
func (s *Session) Build(parent *Layer, count int) (Snapshot, bool) {
	d, ok := s.add(parent, count)
	if !ok {
		return Snapshot{}, false
	}
	defer s.Release(d.Hold)
	if !s.fill(d, count) {
		return Snapshot{}, false
	}
	if s.oneIn(4) {
		s.hostCall(history.Event{Op: history.Seal, Layer: d.layers[s.IntN(count)].ID})
	}
	return s.publish(d.Head)
}

// Delete deletes a snapshot.
func (s *Session) Delete(snapshot Snapshot) {
	s.Call(history.Event{Op: history.DeleteSnapshot, Snapshot: snapshot.ID})
}

// look asks about a snapshot and one of its layers. Asking just after a change is what exposes a
// node that answers from stale rows.
func (s *Session) look(snapshot Snapshot) {
	s.Call(history.Event{Op: history.GetSnapshot, Snapshot: snapshot.ID})
	s.Call(history.Event{Op: history.GetLayer, Layer: s.anyOf(snapshot.Head).ID})
}

// anyOf returns the head, or sometimes one of its ancestors.
func (s *Session) anyOf(head *Layer) *Layer {
	for head.parent != nil && s.oneIn(3) {
		head = head.parent
	}
	return head
}
