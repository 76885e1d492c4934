package shard

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/doubt"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

// An earlyShard has one holder and one snapshot, with the same IDs every time. So a
// second one is what the first would be if it had lost all its later commits.
type earlyShard struct {
	*Shard
	t                *testing.T
	holder, snapshot string
}

func numberedToken(n uint64) ids.Token { return ids.TokenAt(1<<41, 0, n) }

func newEarlyShard(t *testing.T) earlyShard {
	ctx := t.Context()
	loop := arbiter.NewLoop(must(arbiter.Begin(ctx, memory.New(), arbiter.Settings{Clock: &stopped{}, TokenWindow: time.Hour})))
	go loop.Run(ctx)
	s := earlyShard{Shard: &Shard{Arbiter: loop, Store: fullStore{}}, t: t}
	s.Peers = alone{s: s.Shard}
	s.commit(catalogtest.Own)
	s.commit(func(tx *catalog.Tx) { registry.Found(tx, "secret", 1) })
	s.holder = must(s.Jobs().RegisterHost(ctx, &api.RegisterHostRequest{Host: "h", BootId: "b"})).Holder
	specs := []*api.LayerSpec{{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}}
	hold := must(s.AddLayers(ctx, &api.AddLayersRequest{Token: numberedToken(1).String(), Holder: s.holder, Layers: specs})).Hold
	s.snapshot = must(s.Publish(ctx, &api.PublishRequest{Token: numberedToken(2).String(), Holder: s.holder, Head: hold.Layer})).Snapshot.Id
	s.ship()
	return s
}

func (s earlyShard) commit(f func(*catalog.Tx)) {
	must(0, s.Arbiter.Do(s.t.Context(), arbiter.Grant, f))
}

// ship makes exactly the commits so far count as shipped.
func (s earlyShard) ship() {
	s.commit(func(tx *catalog.Tx) { tx.State.Shipping.Below = tx.NewSerial() + 1 })
}

// pinAgain sends the same pin each time.
func (s earlyShard) pinAgain() (hold schema.Hold, err error) {
	request := catalog.Request{Token: numberedToken(3), Holder: must(ids.ParseHolder(s.holder))}
	s.commit(func(tx *catalog.Tx) {
		hold, err = tx.Pin(catalog.Pin{Request: request, Snapshot: must(ids.ParseSnapshot(s.snapshot))})
	})
	return hold, err
}

func TestReceipts(t *testing.T) {
	receipt := schema.Receipt{Hold: must(newEarlyShard(t).pinAgain())}
	lost := receipt.Hold.ID
	regroup := func(t *testing.T) earlyShard {
		s := newEarlyShard(t)
		s.commit(func(tx *catalog.Tx) {
			recovery.NoteColdStart(tx, 2, 0)
			doubt.Begin(tx)
			catalogtest.Own(tx)
		})
		s.ship()
		return s
	}
	present := func(s earlyShard) (live, settled bool) {
		s.commit(func(tx *catalog.Tx) {
			tx.Restore(receipt)
			hold, err := tx.ShowHold(lost, ids.Layer{}, catalog.Caller{HasTicket: true})
			live = err == nil && !hold.Released
			settled = tx.State.Shipped(hold.Stamp)
		})
		return live, settled
	}

	t.Run("OutranksADeletionAndARefusal", func(t *testing.T) {
		s := regroup(t)
		must(s.Deletions().DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: s.snapshot}))
		if _, err := s.pinAgain(); !errors.Is(err, schema.SnapshotDeleted) {
			t.Fatalf("a late copy of the pin got %v", err)
		}
		if live, _ := present(s); !live {
			t.Fatal("the hold was not restored")
		}
		if hold, err := s.pinAgain(); hold.ID != lost {
			t.Errorf("the token keeps its second outcome: %v, %v", hold.ID, err)
		}
	})
	t.Run("EndsTheSecondHoldOfItsToken", func(t *testing.T) {
		s := regroup(t)
		second := must(s.pinAgain())
		present(s)
		if _, live := s.Arbiter.Committed().LiveHold(second.ID); live {
			t.Error("the token keeps its second outcome")
		}
	})
	t.Run("IsSettledOnceItsRestorationIsShipped", func(t *testing.T) {
		s := regroup(t)
		if _, settled := present(s); settled {
			t.Error("the hold was settled before its restoration was shipped")
		}
		s.ship()
		if _, settled := present(s); !settled {
			t.Error("the hold is never settled")
		}
	})
	t.Run("IsOfNoUseAfterARelease", func(t *testing.T) {
		s := regroup(t)
		must(s.Release(t.Context(), &api.ReleaseRequest{Hold: lost.String()}))
		if live, _ := present(s); live {
			t.Error("a released hold came back")
		}
	})
	t.Run("IsOfNoUseAfterAFence", func(t *testing.T) {
		s := regroup(t)
		s.commit(func(tx *catalog.Tx) { tx.Refuse(lost.Holder) })
		if live, _ := present(s); live {
			t.Error("a fenced holder's hold came back")
		}
	})
	t.Run("IsRefusedIfAnyByteIsChanged", func(t *testing.T) {
		s := regroup(t)
		signed := must(ticketsOf(s.Shard).signer()).Receipt(receipt)
		for i := range signed {
			signed[i] ^= 1
			for _, damaged := range [][]byte{signed, signed[:i+1]} {
				if _, err := s.GetHold(t.Context(), &api.GetHoldRequest{Hold: lost.String(), Receipt: damaged}); !api.InvalidTicket.In(err) {
					t.Fatalf("a receipt with byte %d changed got %v", i, err)
				}
			}
			signed[i] ^= 1
		}
		must(s.GetHold(t.Context(), &api.GetHoldRequest{Hold: lost.String(), Receipt: signed}))
	})
}

func TestATicketIsOnlyForItsHolder(t *testing.T) {
	s := newEarlyShard(t)
	ticket := must(s.Jobs().TakeTicket(t.Context(), &api.TakeTicketRequest{Token: numberedToken(3).String(), Holder: s.holder})).Ticket
	other := must(s.Jobs().RegisterHost(t.Context(), &api.RegisterHostRequest{Host: "other", BootId: "b"})).Holder
	target := &api.PinRequest_Snapshot{Snapshot: s.snapshot}
	_, err := s.Pin(t.Context(), &api.PinRequest{Token: numberedToken(4).String(), Holder: other, Target: target, Ticket: ticket})
	if !api.InvalidTicket.In(err) {
		t.Errorf("a pin with another holder's ticket got %v", err)
	}
}

func TestAHolderHasOnlySoManyTickets(t *testing.T) {
	s := newEarlyShard(t)
	take := func(n uint64) error {
		_, err := s.Jobs().TakeTicket(t.Context(), &api.TakeTicketRequest{Token: numberedToken(10 + n).String(), Holder: s.holder})
		return err
	}
	for n := range uint64(doubt.MostTickets) {
		must(0, take(n))
	}
	if err := take(doubt.MostTickets); api.ReasonOf(err) != api.InvalidArgument {
		t.Errorf("one more got %v", err)
	}
	must(s.Jobs().ReturnTicket(t.Context(), &api.ReturnTicketRequest{Enrolment: numberedToken(10).String(), Holder: s.holder}))
	must(0, take(doubt.MostTickets))
}

func TestANameMovesOnceItsMoveIsShipped(t *testing.T) {
	s := newEarlyShard(t)
	shown := func() string {
		reply, err := s.Names().GetName(t.Context(), &api.GetNameRequest{Name: "a:b"})
		if errors.Is(err, schema.UnknownName) {
			return ""
		}
		return must(reply, err).Snapshot
	}
	remove := func() (err error) {
		removal := names.Request{Request: catalog.Request{Token: numberedToken(4)}, Name: "a:b", From: new(must(ids.ParseSnapshot(s.snapshot)))}
		s.commit(func(tx *catalog.Tx) { _, err = names.Set(tx, removal, names.Prepared{}) })
		return err
	}
	must(s.Names().SetName(t.Context(), &api.SetNameRequest{Token: numberedToken(3).String(), Name: "a:b", Snapshot: s.snapshot}))
	if shown() != "" {
		t.Fatal("GetName shows a move that is not shipped")
	}
	if err := remove(); !errors.Is(err, names.ErrMoving) {
		t.Fatalf("the name was moved twice before the first move was shipped: %v", err)
	}
	s.ship()
	must(0, remove())
	if shown() != s.snapshot {
		t.Fatal("GetName does not show the last move that is shipped")
	}
	s.ship()
	if shown() != "" {
		t.Error("the name is still there")
	}
}

// A lost link's hold may be all that keeps the parent of layers that are yet to be added again.
func TestGapsAreSentOnlyOnceTheDoubtHasEnded(t *testing.T) {
	newEarlyShard(t).commit(func(tx *catalog.Tx) {
		recovery.NoteColdStart(tx, 2, 0)
		doubt.Begin(tx)
		catalogtest.Own(tx)
		if gaps := doubt.UnvoidedGaps(tx, 10); len(gaps) > 0 {
			t.Errorf("a shard in doubt sends the gaps %v", gaps)
		}
		doubt.End(tx, tx.State.Doubt.Group)
		if gaps := doubt.UnvoidedGaps(tx, 10); len(gaps) != 1 {
			t.Errorf("the doubt has ended, and the gaps are %v", gaps)
		}
	})
}

// A recovery and a salvage count the shards by their heads, so none may join without one.
func TestANewShardJoinsOnlyOnceItHasARecord(t *testing.T) {
	ctx := t.Context()
	first := newEarlyShard(t)
	loop := arbiter.NewLoop(must(arbiter.Begin(ctx, memory.New(), arbiter.Settings{Shard: 1, Clock: &stopped{}, TokenWindow: time.Hour})))
	go loop.Run(ctx)
	errBucket := errors.New("the bucket is down")
	second := &Shard{ID: 1, Arbiter: loop, Peers: joinedTo{first: first.Shard}, Announce: func(context.Context) error { return errBucket }}
	if err := second.Jobs().Start(ctx, 1); !errors.Is(err, errBucket) {
		t.Errorf("the shard has joined with no record: %v", err)
	}
}

type joinedTo struct {
	api.PeerServiceClient
	first *Shard
}

func (p joinedTo) CountShards(ctx context.Context, req *api.CountShardsRequest) (*api.CountShardsResponse, error) {
	return p.first.Jobs().CountShards(ctx, req)
}

func (p joinedTo) JoinShard(ctx context.Context, req *api.JoinShardRequest) (*api.JoinShardResponse, error) {
	return p.first.Jobs().JoinShard(ctx, req)
}
