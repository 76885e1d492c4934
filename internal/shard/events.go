package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/events"
	"github.com/tidemark/tidemark/internal/security/apikey"
)

// Namespace returns the namespace that a request's field names.
func Namespace(asked string) (string, error) {
	var f form
	namespace := f.namespace(asked)
	return namespace, f.err
}

// shippedHead returns the last head that this epoch has written, with its increments.
func (s History) shippedHead() (*bucketlog.Head, error) {
	if s.events == nil {
		return nil, errors.New("the shard ships no log")
	}
	head, err := s.Owner.ShippedHead()
	if head == nil {
		return nil, schema.ErrNewEpoch
	}
	return head, err
}

// FindEventPlace returns a place from which to read the shard's events.
func (s History) FindEventPlace(ctx context.Context, req *api.FindEventPlaceRequest) (*api.EventPlace, error) {
	head, err := s.shippedHead()
	if err != nil {
		return nil, err
	}
	if err := s.recovery.AwaitRecord(ctx); err != nil { // This is the later commit that Newest needs.
		return nil, err
	}
	find := s.events.Oldest
	if req.Now {
		find = s.events.Newest
	}
	place, err := find(ctx, head, req.Share)
	if err != nil {
		return nil, err
	}
	return place, events.NameHistory(place, head)
}

// ListShardEvents first has all earlier decisions shipped, also those for which nobody waits, such as an expiry.
func (s History) ListShardEvents(ctx context.Context, req *api.ListShardEventsRequest) (*api.ListShardEventsResponse, error) {
	if err := s.recovery.AwaitRecord(ctx); err != nil {
		return nil, err
	}
	below := s.Owner.ShippedBelow()
	head, err := s.shippedHead()
	if err != nil {
		return nil, err
	}
	view := s.Arbiter.Committed()
	holders := holderRows{view, []byte(view.State().Secret)}
	wants := func(e *events.Event) bool {
		if e.Snapshot != nil {
			return e.Snapshot.Namespace == req.Namespace
		}
		if len(req.Hosts) == 0 {
			return req.AllHosts
		}
		return apikey.Scope(req.Hosts).HasHost(holders.of(e).Host)
	}
	var page events.Page
	if err = events.CheckHistory(view.View, req.After); err == nil {
		page, err = s.events.Read(ctx, events.Query{
			Head: head, ShippedBelow: below, After: req.After, Wants: wants,
			MaxEvents: int(req.MaxEvents), MaxBytes: int(req.MaxBytes), Share: req.Share,
		})
	}
	if api.ReasonOf(err) == api.CursorExpired { // The cursor may be from a group that has deposed this one.
		err = cmp.Or(s.Owner.Confirm(ctx), err)
	}
	if err != nil {
		return nil, err
	}
	reply := &api.ListShardEventsResponse{Place: page.Place, More: page.More}
	for _, e := range page.Events {
		if e.Snapshot != nil {
			reply.Events = append(reply.Events, snapshotEventReply(e))
		} else {
			reply.Events = append(reply.Events, hostEventReply(e, holders.of(&e)))
		}
	}
	return reply, cmp.Or(view.Err(), events.NameHistory(reply.Place, head))
}

// holderRows says who the holders of events are. Shard 0 never forgets one.
type holderRows struct {
	view   catalog.Committed
	secret []byte
}

func (h holderRows) of(e *events.Event) schema.Holder {
	if !h.view.HasHolder(e.Holder.Number) {
		return schema.Holder{}
	}
	return h.view.SignedHolder(h.secret, e.Holder.Number)
}

var deleterCauses = map[schema.Deleter]string{schema.ByExpiry: "expiry", schema.ByRule: "rule", schema.ByLoss: "lost"}

func snapshotEventReply(e events.Event) *api.Event {
	s := *e.Snapshot
	reply := &api.Event{
		Id:   fmt.Sprintf("%v/%s/%d", s.ID, e.Kind, s.Undeletions),
		Kind: e.Kind, UnixMs: e.At, Snapshot: snapshotReply(s), Cause: deleterCauses[s.Deleter],
	}
	reply.Snapshot.TrashedUntilUnixMs = e.TrashedUntil
	if s.ReplacedBy.Serial != 0 {
		reply.Cause, reply.ReplacedBy = "replaced", s.ReplacedBy.String()
	}
	return reply
}

func hostEventReply(e events.Event, h schema.Holder) *api.Event {
	return &api.Event{
		Id:   fmt.Sprintf("%v/%s/%d", h.ID, e.Kind, e.Holder.SuspectSince),
		Kind: e.Kind, UnixMs: e.At, Host: h.Host, Holder: h.ID.String(), Cause: e.Holder.NotFenced,
	}
}
