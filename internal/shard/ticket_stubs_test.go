package shard_test

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// stubs has each ticket's journal, by the name of its stub.
type stubs map[string]string

func (s stubs) Create(_ context.Context, stub schema.TicketStub) error {
	s[schema.StubName(stub.Ticket.Key())] = stub.Ticket.Journal
	return nil
}

func (s stubs) Names(context.Context) ([]string, error) { return slices.Collect(maps.Keys(s)), nil }

func (s stubs) Delete(_ context.Context, names []string) error {
	maps.DeleteFunc(s, func(name, _ string) bool { return slices.Contains(names, name) })
	return nil
}

func TestOnlyTheStubsOfEndedTicketsAreDeleted(t *testing.T) {
	p, stored := newPair(t), stubs{}
	s := p.shards[0]
	s.Stubs = stored
	returned := p.token()
	must(s.Jobs().TakeTicket(t.Context(), &api.TakeTicketRequest{Token: returned, Holder: p.holder, Journal: "returned"}))
	must(s.Jobs().TakeTicket(t.Context(), &api.TakeTicketRequest{Token: p.token(), Holder: p.holder, Journal: "kept"}))
	must(s.Jobs().ReturnTicket(t.Context(), &api.ReturnTicketRequest{Holder: p.holder, Enrolment: returned}))
	sweep := s.Jobs().StubSweep()
	for range 2 {
		must(sweep.Step(t.Context()))
	}
	if left := slices.Collect(maps.Values(stored)); !slices.Equal(left, []string{"kept"}) {
		t.Errorf("the stubs of %q are left", left)
	}
}
