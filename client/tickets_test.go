package client_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

// A doubter is a node that issues tickets, and ships nothing unless a call is durable. Its holds are on shard 1, and rest on a link to shard 2.
type doubter struct {
	api.UnimplementedRepositoryServiceHandler
	t    *testing.T
	url  string
	path string // of the journal

	mu        sync.Mutex
	events    []string
	pins      uint64
	rollCall  uint64
	groups    []*api.Progress // those that come with a ticket or a roll call
	deleted   bool            // if set, a pin is refused until a receipt is presented
	restored  string
	down      bool   // if set, the bucket is down
	beforePin func() // may be nil
}

var ticketHolder = ids.Holder{Number: 7}

func startDoubter(t *testing.T) *doubter {
	return startDoubterAs(t, func(d *doubter) api.RepositoryServiceHandler { return d })
}

// startDoubterAs lets a test replace some of the doubter's calls.
func startDoubterAs(t *testing.T, extend func(*doubter) api.RepositoryServiceHandler) *doubter {
	t.Parallel()
	d := &doubter{t: t, path: filepath.Join(t.TempDir(), "journal")}
	_, service := api.NewRepositoryServiceHandler(extend(d))
	server := httptest.NewServer(service)
	t.Cleanup(server.Close)
	d.url = server.URL
	return d
}

// A process has a journal open.
type process struct {
	*client.Host
	journal *client.Journal
}

func (d *doubter) open(path string) process {
	c, err := client.New(client.Config{Nodes: []string{d.url}})
	check(d.t, err)
	journal, err := c.OpenJournal(patient(d.t), path)
	check(d.t, err)
	p := process{c.Host(ticketHolder.String()).Journalled(journal, "vm"), journal}
	d.t.Cleanup(p.die)
	return p
}

func (d *doubter) enrol() process {
	p := d.open(d.path)
	check(d.t, p.TakeTicket(patient(d.t)))
	return p
}

func (p process) die() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = p.journal.Close()
	_ = p.Client().Close(ctx)
}

func (d *doubter) pin(p process) *client.Hold {
	hold, err := p.Pin(patient(d.t), snapshot)
	check(d.t, err)
	return hold
}

func (d *doubter) with(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

func (d *doubter) note(event string) { d.with(func() { d.events = append(d.events, event) }) }

func (d *doubter) seen() (events []string) {
	d.with(func() { events = slices.Clone(d.events) })
	return events
}

func (d *doubter) await(event string) {
	d.t.Helper()
	eventually(d.t, event, func() bool { return slices.Contains(d.seen(), event) })
}

func (d *doubter) want(events ...string) {
	d.t.Helper()
	if seen := d.seen(); !slices.Equal(seen, events) {
		d.t.Fatalf("the node has seen %q, and should have seen %q", seen, events)
	}
}

func (d *doubter) callRoll(shard uint32) {
	d.with(func() {
		d.rollCall = 9
		d.groups = []*api.Progress{{Shard: shard, Group: 2}}
	})
}

func unshipped() *api.Settlement {
	return &api.Settlement{Progress: []*api.Progress{
		{Shard: 1, Group: 1, ShippedBelow: 1, Awaits: 100},
		{Shard: 2, Group: 1, ShippedBelow: 1, Awaits: 100},
	}, Receipt: []byte("receipt")}
}

func (*doubter) GetTopology(context.Context, *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
	return &api.GetTopologyResponse{Repository: "fake", IssuesTickets: true}, nil
}

func (d *doubter) TakeTicket(context.Context, *api.TakeTicketRequest) (reply *api.TakeTicketResponse, _ error) {
	d.note("take")
	d.with(func() { reply = &api.TakeTicketResponse{Ticket: []byte("ticket"), Groups: d.groups} })
	return reply, nil
}

func (d *doubter) ReturnTicket(context.Context, *api.ReturnTicketRequest) (*api.ReturnTicketResponse, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.down {
		return nil, api.Errorf(api.Unavailable, "the bucket is down")
	}
	d.events = append(d.events, "return")
	return &api.ReturnTicketResponse{}, nil
}

func (d *doubter) AnswerRollCall(_ context.Context, req *api.AnswerRollCallRequest) (*api.AnswerRollCallResponse, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch d.rollCall {
	case 0:
	case req.Answers:
		d.rollCall = 0
		d.events = append(d.events, "answer")
	default:
		d.events = append(d.events, "called")
	}
	return &api.AnswerRollCallResponse{RollCall: d.rollCall, Groups: d.groups}, nil
}

func (d *doubter) Pin(_ context.Context, req *api.PinRequest) (*api.PinResponse, error) {
	if d.beforePin != nil {
		d.beforePin()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.restored != "":
		return &api.PinResponse{Hold: &api.Hold{Id: d.restored}}, nil
	case d.deleted:
		return nil, api.Errorf(api.SnapshotDeleted, "it is gone")
	}
	d.pins++
	hold := &api.Hold{Id: ids.Hold{Shard: 1, Holder: ticketHolder.Number, Serial: d.pins}.String()}
	if req.Durable {
		d.events = append(d.events, "durable pin")
	} else {
		d.events = append(d.events, fmt.Sprintf("pin with %s", req.Ticket))
		hold.Settlement = unshipped()
	}
	return &api.PinResponse{Hold: hold}, nil
}

func (d *doubter) GetHold(_ context.Context, req *api.GetHoldRequest) (*api.GetHoldResponse, error) {
	var down bool
	d.with(func() { down = d.down })
	if down && req.Durable {
		return nil, api.Errorf(api.Unavailable, "the bucket is down")
	}
	if req.Durable {
		d.note(string(req.Receipt))
		d.with(func() { d.restored = req.Hold })
	} else {
		d.note(fmt.Sprintf("renewal with %s", req.Ticket))
	}
	return &api.GetHoldResponse{Hold: &api.Hold{Id: req.Hold}}, nil
}

func (d *doubter) Release(_ context.Context, req *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	if req.Durable {
		d.note(fmt.Sprintf("durable release with %s", req.Receipt))
		return &api.ReleaseResponse{}, nil
	}
	d.note(fmt.Sprintf("release with %s", req.Receipt))
	return &api.ReleaseResponse{Settlement: unshipped()}, nil
}

func TestGrantsThatAwaitAnEndedGroupAreSettledBeforeTheAnswer(t *testing.T) {
	t.Parallel()
	for name, shard := range map[string]uint32{"OfTheirShard": 1, "OfTheirLink": 2} {
		t.Run(name, func(t *testing.T) {
			d := startDoubter(t)
			d.pin(d.enrol())
			d.callRoll(shard)
			d.await("answer")
			d.want("take", "pin with ticket", "called", "receipt", "answer")
		})
	}
}

// Their shards may be down.
func TestOtherGrantsDoNotHoldUpTheAnswer(t *testing.T) {
	d := startDoubter(t)
	d.down = true
	d.pin(d.enrol())
	d.callRoll(3)
	d.await("answer")
	d.want("take", "pin with ticket", "called", "answer")
}

func TestAReplyThatComesAfterTheAnswerIsNone(t *testing.T) {
	d := startDoubter(t)
	d.beforePin = sync.OnceFunc(func() {
		d.callRoll(2)
		d.await("answer")
	})
	d.pin(d.enrol())
	if seen := d.seen(); !slices.Contains(seen, "durable pin") { // The first pin may have been sent more than once.
		t.Fatalf("the node has seen %q", seen)
	}
}

func TestAnEarlyReplyOfADeposedGroupIsNone(t *testing.T) {
	d := startDoubter(t)
	first := d.enrol()
	d.callRoll(1)
	d.await("answer")
	first.die()
	d.pin(d.open(d.path))
	d.want("take", "called", "answer", "pin with ticket", "durable pin")
}

func TestATicketComesWithTheGroups(t *testing.T) {
	d := startDoubter(t)
	d.groups = []*api.Progress{{Shard: 1, Group: 2}}
	d.pin(d.enrol())
	d.want("take", "pin with ticket", "durable pin")
}

func TestRecoverGetsALostHoldOfADeletedSnapshot(t *testing.T) {
	d := startDoubter(t)
	first := d.enrol()
	hold := d.pin(first)
	first.die()
	d.with(func() { d.deleted = true })
	kept, err := d.open(d.path).journal.Recover(patient(t), nil)
	check(t, err)
	if len(kept) != 1 || kept[0].Lost || kept[0].Hold.ID() != hold.ID() {
		t.Fatalf("Recover found %v, and the node has seen %q", kept, d.seen())
	}
}

func TestAnEarlyReleaseIsSettledBeforeTheTicketIsHandedBack(t *testing.T) {
	d := startDoubter(t)
	first := d.enrol()
	hold := d.pin(first)
	_, err := hold.SharedLayers(patient(t))
	check(t, err)
	check(t, hold.Release(patient(t)))
	first.die()
	second := d.open(d.path)
	check(t, second.Client().Close(patient(t)))
	check(t, second.journal.Close())
	d.want("take", "pin with ticket", "renewal with ticket", "release with receipt", "durable release with receipt", "return")
	if _, err := os.Stat(d.path); err == nil {
		t.Fatal("the journal is left")
	}
}

func TestAHandBackIsRepeatedAndItsTicketIsNotUsedAgain(t *testing.T) {
	d := startDoubter(t)
	d.down = true
	first := d.enrol()
	if err := first.journal.ReturnTickets(within(t, time.Second)); err == nil {
		t.Fatal("the ticket was handed back with no answer")
	}
	first.die()
	d.pin(d.open(d.path))
	d.want("take", "durable pin")
	d.with(func() { d.down = false })
	d.await("return")
}

func TestACopyOfAJournalTakesItsOwnTicket(t *testing.T) {
	d := startDoubter(t)
	d.enrol()
	data, err := os.ReadFile(d.path)
	check(t, err)
	check(t, os.WriteFile(d.path+".copy", data, 0o600))
	check(t, d.open(d.path+".copy").TakeTicket(patient(t)))
	d.want("take", "take")
}

func TestAJournalWithoutTicketsWaitsForTheBucket(t *testing.T) {
	d := startDoubter(t)
	p := d.open(d.path)
	p.journal.WithoutTickets()
	check(t, d.pin(p).Release(patient(t)))
	check(t, p.Client().Close(patient(t)))
	d.want("durable pin", "durable release with ")
}

func TestAJournalWithoutEarlyGrantsUsesItsTicketInNoPin(t *testing.T) {
	d := startDoubter(t)
	p := d.open(d.path)
	p.journal.WithoutEarlyGrants()
	check(t, p.TakeTicket(patient(t)))
	d.pin(p)
	p.die()
	d.pin(d.open(d.path))
	d.want("take", "durable pin", "durable pin")
}
