package catalog_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// These tests give different requests the same digest, as no caller can. They
// show that nothing but the token's own record and rows would be given away.
func TestARetryIsAnsweredFromTheRowsAndOnlyToItsHolder(t *testing.T) {
	s := newScript(t)
	s.run([]string{"add", "victim", "-", "A", "B"})
	request := s.request([]string{"add", "thief"})
	first := catalog.Add{Request: request, Specs: []schema.Spec{{Size: 1}}}
	s.decide(func(tx *catalog.Tx) {
		added, err := tx.Add(first)
		if err != nil {
			t.Fatal(err)
		}
		other := request
		other.Holder, _ = registry.Register(tx, "other", "boot")
		for name, retry := range map[string]catalog.Add{
			"more layers":    {Request: request, Specs: []schema.Spec{{}, {}, {Size: 1}}},
			"other bytes":    {Request: request, Specs: []schema.Spec{{Size: 2}}},
			"another parent": {Request: request, Specs: first.Specs, Parent: s.layers["A"]},
			"another holder": {Request: other, Specs: first.Specs},
		} {
			if _, err := tx.Add(retry); !errors.Is(err, schema.TokenMismatch) {
				t.Errorf("a retry with %s got %v", name, err)
			}
		}
		if _, err := tx.Publish(catalog.Publish{Request: request}, nil); !errors.Is(err, schema.TokenMismatch) {
			t.Errorf("a retry as a publish got %v", err)
		}
		again, err := tx.Add(first)
		if err != nil || again.Hold != added.Hold {
			t.Errorf("a true retry got %v, %v", again, err)
		}
	})
}

// Each record of a token that several machines have sent lasts as long as its own hold, and no longer.
func TestEachRecordOfASharedTokenLastsAsLongAsItsHold(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 0, 2}} {
		s := newScript(t)
		var adds []catalog.Add
		var holds []ids.Hold
		for _, machine := range []string{"thief", "accomplice", "victim"} {
			add := catalog.Add{Request: s.request([]string{"add", "leaked"}), Specs: make([]schema.Spec, 1)}
			add.SameMachine = func(uint32) (bool, error) { return false, nil }
			s.decide(func(tx *catalog.Tx) {
				add.Holder, _ = registry.Register(tx, machine, "boot")
				added, err := tx.Add(add)
				if err != nil {
					t.Fatal(err)
				}
				holds = append(holds, added.Hold.ID)
			})
			add.SameMachine = nil // a retry needs no grant
			adds = append(adds, add)
		}
		s.decide(func(tx *catalog.Tx) {
			tx.Release(holds[order[0]])
			tx.State.Horizon = adds[0].Token.UnixMilli() + 1
			tx.ExpireTokens(1)
			if tx.ExpireTokens(1) {
				t.Error("the expiry does not get past the token")
			}
			for i, ended := range order {
				tx.Release(holds[ended])
				if _, err := tx.Add(adds[ended]); err == nil {
					t.Errorf("%v: the record of request %d has outlived its hold", order, ended)
				}
				for _, live := range order[i+1:] {
					if again, err := tx.Add(adds[live]); err != nil || again.Hold.ID != holds[live] {
						t.Errorf("%v: the retry of request %d got %v, %v", order, live, again.Hold, err)
					}
				}
				if expired := tx.ForwardExpired(adds[0].Token); expired != (i == len(order)-1) {
					t.Errorf("%v: after %d releases, the token counts as expired: %t", order, i+1, expired)
				}
			}
		})
	}
}

func TestDigestsThatStartAlikeAreToldApart(t *testing.T) {
	s := newScript(t)
	add := catalog.Add{Request: s.request([]string{"add", "a"}), Specs: make([]schema.Spec, 1)}
	s.decide(func(tx *catalog.Tx) {
		if _, err := tx.Add(add); err != nil {
			t.Fatal(err)
		}
		add.Digest[len(add.Digest)-1]++
		if _, err := tx.Add(add); !errors.Is(err, schema.TokenMismatch) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAForwardedRequestIsCheckedForDepthAgain(t *testing.T) {
	foreign := ids.Layer{Shard: 1, Serial: 1}
	for _, c := range []struct {
		parent       ids.Layer
		above, added int
	}{{added: schema.MaxDepth + 1}, {parent: foreign, above: schema.MaxDepth, added: 1}} {
		s := newScript(t)
		add := catalog.Add{Request: s.request([]string{"add", "a"}), Parent: c.parent, Specs: make([]schema.Spec, c.added)}
		s.decide(func(tx *catalog.Tx) {
			_, err := tx.AddForwarded(add, catalog.LinkAnswer{})
			if need, pending := errors.AsType[catalog.NeedLink](err); pending {
				_, err = tx.AddForwarded(add, catalog.LinkAnswer{Token: need.Token, Chain: make([]schema.Entry, c.above)})
			}
			if !errors.Is(err, schema.ChainTooDeep) {
				t.Errorf("%d layers on %d got %v", c.added, c.above, err)
			}
		})
	}
}

func TestNoCallerCanSendALinksToken(t *testing.T) {
	s := newScript(t)
	add := catalog.Add{Request: s.request([]string{"add", "a"}), Parent: ids.Layer{Shard: 1, Serial: 1}, Specs: make([]schema.Spec, 1)}
	s.decide(func(tx *catalog.Tx) {
		_, err := tx.AddForwarded(add, catalog.LinkAnswer{})
		need, pending := errors.AsType[catalog.NeedLink](err)
		if !pending {
			t.Fatal(err)
		}
		if _, err := ids.ParseToken(need.Token.String()); err == nil {
			t.Errorf("a caller could send %v", need.Token)
		}
	})
}

// A snapshot may come back from the trash, so its token must not expire while it is there.
func TestATokenIsAnsweredWhileItsSnapshotMayComeBack(t *testing.T) {
	for _, age := range []string{"1s", "3h"} {
		for _, ending := range []string{"Undeleted", "Purged"} {
			t.Run(ending+"After"+age, func(t *testing.T) {
				s := newScript(t)
				s.run([]string{"add", "upload", "-", "A"})
				publish := catalog.Publish{Request: s.request([]string{"publish", "first"}), Head: s.layers["A"], Namespace: "n"}
				var first schema.Snapshot
				s.decide(func(tx *catalog.Tx) { first, _ = tx.Publish(publish, catalog.Verdicts{publish.Head: true}) })
				s.run([]string{"wait", age})
				s.decide(func(tx *catalog.Tx) {
					tx.Stay = catalog.Stay{For: (24 * time.Hour).Milliseconds()}
					tx.ReplaceSnapshot(first.ID, ids.Snapshot{Shard: 1, Serial: 1}, false, 0)
				})
				s.run([]string{"wait", "3h"})
				s.run([]string{"wait", "3h"})
				s.decide(func(tx *catalog.Tx) {
					wantAnswer := func(deleted bool) {
						again, err := tx.Publish(publish, nil)
						if err != nil || again.ID != first.ID || again.Created != first.Created || again.Deleted != deleted {
							t.Errorf("a retry got %+v, %v, and should get deleted=%t", again, err, deleted)
						}
					}
					wantAnswer(true)
					if ending == "Undeleted" {
						_, _ = tx.Undelete(first.ID, 0, nil)
						wantAnswer(false)
						tx.DeleteSnapshot(first.ID, 0)
					} else {
						tx.Purge(first.ID.Serial)
					}
					if _, err := tx.Publish(publish, nil); !errors.Is(err, schema.TokenExpired) {
						t.Errorf("the record has outlived the snapshot and its stay in the trash: %v", err)
					}
				})
			})
		}
	}
}
