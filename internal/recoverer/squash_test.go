package recoverer

import (
	"context"
	"errors"
	"math"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// If a forced start loses the copies to which squashes have moved a name, the name goes back to the original, and keeps it.
func TestANameGoesBackFromALostCopy(t *testing.T) {
	p := newPair(t)
	ctx := t.Context()
	original := p.publish(must(p.child("")))
	force := p.remember(1)
	p.name(original)
	for range 2 {
		token := p.token()
		must(p.shards[0].BeginChange(ctx, &api.BeginChangeRequest{Token: token, ToCopy: true}))
		must(p.shards[0].SetName(ctx, &api.SetNameRequest{Token: token, Name: "a:b", Snapshot: p.publish(must(p.child("")))}))
	}
	force()
	p.recoverShards()
	if got := must(p.shards[0].GetName(ctx, &api.GetNameRequest{Name: "a:b"})).Snapshot; got != original {
		t.Fatalf("the name points to %s, and not to %s", got, original)
	}
	_, err := p.shards[1].DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: original})
	if api.ReasonOf(shard.Explain(err)) != api.SnapshotNamed {
		t.Fatalf("deleting the named snapshot gave %v", err)
	}
}

// The catalog knows by itself that a snapshot is a copy, however its names came to it. No name goes back to other files.
func TestANameGoesBackFromALostCopyWithoutTheCallersWord(t *testing.T) {
	p := newPair(t)
	ctx := t.Context()
	set := func(name, snapshot string) {
		token := p.token()
		must(p.shards[0].BeginChange(ctx, &api.BeginChangeRequest{Token: token}))
		must(p.shards[0].SetName(ctx, &api.SetNameRequest{Token: token, Name: name, Snapshot: snapshot}))
	}
	original := p.publish(must(p.child("")))
	other := p.publish(must(p.child("")))
	force := p.remember(1)
	first := p.copyOf(original)
	twin := p.copyOf(original)
	second := p.copyOf(first)
	lost := p.publish(must(p.child("")))
	cases := []struct {
		name  string
		moves []string
		want  string
	}{
		{"twice:squashed", []string{original, first, second}, original},
		{"to:named-copy", []string{original, first, second}, original},
		{"to:twin", []string{original, first, twin}, original},
		{"back:and-forth", []string{original, first, second, first, first}, original},
		{"new:name", []string{twin}, original},
		{"from:other-files", []string{other, twin}, original},
		{"to:other-files", []string{original, first, lost}, ""},
		{"to:their-copy", []string{original, first, p.copyOf(lost)}, ""},
	}
	for _, c := range cases {
		for _, snapshot := range c.moves {
			set(c.name, snapshot)
		}
	}
	force()
	p.recoverShards()
	for _, c := range cases {
		got := ""
		reply, err := p.shards[0].GetName(ctx, &api.GetNameRequest{Name: c.name})
		if err == nil {
			got = reply.Snapshot
		}
		if got != c.want {
			t.Errorf("%s points to %q, and not to %q", c.name, got, c.want)
		}
	}
}

// Shard 0 may ask about a named snapshot before its own shard's pass has revived it. It must not hear that it is gone.
func TestASnapshotThatWillBeRevivedKeepsItsName(t *testing.T) {
	p := newPair(t)
	original := must(ids.ParseSnapshot(p.publish(must(p.child("")))))
	p.replaceByLostCopy(original)
	reply := must(p.recoverers[1].Resync(t.Context(), &api.ResyncRequest{Named: []uint64{original.Serial}, Intent: 1}))
	if len(reply.Gone) > 0 {
		t.Fatal("the snapshot is reported as gone")
	}
}

// One caller's word that a snapshot is a copy counts only for the name that it moves. Or it could send others' names to any files.
func TestNoNameGoesBackOnTheWordOfAnothersCaller(t *testing.T) {
	p := newPair(t)
	ctx := t.Context()
	p.name(p.publish(must(p.child(""))))
	force := p.remember(1)
	lost := p.publish(must(p.child("")))
	token := p.token()
	must(p.shards[0].BeginChange(ctx, &api.BeginChangeRequest{Token: token, ToCopy: true}))
	must(p.shards[0].SetName(ctx, &api.SetNameRequest{Token: token, Name: "a:b", Snapshot: lost}))
	must(p.shards[0].SetName(ctx, &api.SetNameRequest{Token: p.token(), Name: "others:name", Snapshot: lost}))
	force()
	p.recoverShards()
	reply, err := p.shards[0].GetName(ctx, &api.GetNameRequest{Name: "others:name"})
	if api.ReasonOf(shard.Explain(err)) != api.NotFound {
		t.Fatalf("the name points to %s, which has other files (error: %v)", reply.Snapshot, err)
	}
}

// A shard that has yet to revive a snapshot gives no answer that leaves it out.
func TestNothingIsDeniedThatWillBeRevived(t *testing.T) {
	p := newPair(t)
	ctx := t.Context()
	original := must(ids.ParseSnapshot(p.publish(must(p.child("")))))
	p.replaceByLostCopy(original)
	force := p.remember(1)
	force()
	naming := &api.SetNameRequest{Token: p.token(), Name: "a:b", Snapshot: original.String()}
	_, err := p.shards[0].SetName(ctx, naming)
	if api.ReasonOf(shard.Explain(err)) != api.Unavailable {
		t.Errorf("naming the snapshot gave %v", err)
	}
	listing := &api.ListShardNamespacesRequest{Request: &api.ListNamespacesRequest{}}
	reply, err := p.shards[1].ListShardNamespaces(ctx, listing)
	if api.ReasonOf(shard.Explain(err)) != api.Unavailable {
		t.Errorf("the namespaces with snapshots are %v (error: %v)", reply.GetNamespaces(), err)
	}
	p.recoverShards()
	if _, err := p.shards[0].SetName(ctx, naming); err != nil {
		t.Errorf("after the recovery, naming the snapshot gave %v", err)
	}
	if listed := must(p.shards[1].ListShardNamespaces(ctx, listing)).Namespaces; len(listed) != 1 {
		t.Errorf("after the recovery, the namespaces with snapshots are %v", listed)
	}
}

// replaceByLostCopy leaves a snapshot of shard 1 as a restore loads it from a backup that lacks its copy.
func (p *pair) replaceByLostCopy(original ids.Snapshot) {
	p.do(1, func(tx *catalog.Tx) {
		tx.ReplaceSnapshot(original, ids.Snapshot{Serial: 1}, 0)
		r, _ := tx.Reserve(original.Serial)
		r.CopyLost = true
		tx.PutRow(schema.ReserveKey(original.Serial), &r)
	})
}

// A name keeps its files if they are still there, whichever of the squashes that moved it, or raced with it, are lost.
func TestANameFollowsItsSnapshotToTheCopyThatReplacedIt(t *testing.T) {
	replace := func(p *pair, old, by string) {
		p.do(1, func(tx *catalog.Tx) {
			tx.ReplaceSnapshot(must(ids.ParseSnapshot(old)), must(ids.ParseSnapshot(by)), math.MaxUint64)
		})
	}
	want := func(t *testing.T, p *pair, snapshot string) {
		p.recoverShards()
		reply, err := p.shards[0].GetName(t.Context(), &api.GetNameRequest{Name: "a:b"})
		if snapshot == "" && api.ReasonOf(shard.Explain(err)) == api.NotFound {
			return
		}
		if err != nil || reply.Snapshot != snapshot {
			t.Fatalf("the name points to %s, and not to %q (error: %v)", reply.Snapshot, snapshot, err)
		}
	}
	// squashTwice leaves the name on an original that has been squashed twice, as if shard 0 had lost the moves.
	squashTwice := func(p *pair) (original, last string) {
		original = p.publish(must(p.child("")))
		p.name(original)
		force := p.remember(0)
		first := p.copyOf(original)
		last = p.copyOf(first)
		replace(p, original, first)
		replace(p, first, last)
		force()
		return original, last
	}
	t.Run("IfItsMovesAreLost", func(t *testing.T) {
		p := newPair(t)
		_, last := squashTwice(p)
		want(t, p, last)
		_, err := p.shards[1].DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: last})
		if api.ReasonOf(shard.Explain(err)) != api.SnapshotNamed {
			t.Fatalf("deleting the named snapshot gave %v", err)
		}
	})
	t.Run("IfItWasMovedToALostTwin", func(t *testing.T) {
		p := newPair(t)
		original := p.publish(must(p.child("")))
		kept := p.copyOf(original)
		force := p.remember(1)
		p.name(p.copyOf(original))
		force()
		replace(p, original, kept)
		want(t, p, kept)
	})
	t.Run("UnlessThatIsDeleted", func(t *testing.T) {
		p := newPair(t)
		_, last := squashTwice(p)
		p.do(1, func(tx *catalog.Tx) { tx.DeleteSnapshot(must(ids.ParseSnapshot(last)), 0) })
		want(t, p, "")
	})
	t.Run("ButNotInACircle", func(t *testing.T) {
		p := newPair(t)
		original, last := squashTwice(p)
		replace(p, last, original)
		want(t, p, "")
	})
}

func (p *pair) copyOf(original string) string {
	req := &api.PublishRequest{Token: p.token(), Holder: p.holder, Head: must(p.child("")), CopyOf: original}
	return must(p.shards[1].Publish(p.t.Context(), req)).Snapshot.Id
}

// Once its name has gone to its copy, retention may delete a snapshot before the squash does. A restore must still find its layers.
func TestRetentionKeepsAnOriginalInReserveOnceItsNameHasMoved(t *testing.T) {
	for _, copyIsNamed := range []bool{false, true} {
		p := newPair(t)
		original := must(ids.ParseSnapshot(p.publish(must(p.child("")))))
		p.name(original.String())
		copied := p.copyOf(original.String())
		if copyIsNamed {
			must(p.shards[0].SetName(t.Context(), &api.SetNameRequest{Token: p.token(), Name: "other:name", Snapshot: copied}))
		}
		p.name(copied)
		row := must(p.shards[1].Arbiter.Committed().Snapshot(original))
		p.do(1, func(tx *catalog.Tx) { tx.DisplaceSnapshot(row, nil, math.MaxUint64) })
		must(p.shards[1].DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: original.String()})) // It is gone already.
		r, found := p.shards[1].Arbiter.Committed().Reserve(original.Serial)
		if !found || !r.AwaitsBackup() {
			t.Errorf("the deletion has left the reserve %+v", r)
		}
	}
}

// Retention has deleted an original whose name had moved, and the copy is then lost. Only that name brings the original back.
func TestAnOriginalThatRetentionHasDeletedComesBackOnlyForItsName(t *testing.T) {
	for _, stillNamed := range []bool{true, false} {
		p := newPair(t)
		original := must(ids.ParseSnapshot(p.publish(must(p.child("")))))
		p.name(original.String())
		copied := must(ids.ParseSnapshot(p.copyOf(original.String())))
		p.name(copied.String())
		if !stillNamed {
			p.name(p.publish(must(p.child(""))))
		}
		row := must(p.shards[1].Arbiter.Committed().Snapshot(original))
		p.do(1, func(tx *catalog.Tx) {
			tx.DisplaceSnapshot(row, nil, math.MaxUint64)
			tx.DropSnapshot(copied)
		})
		p.remember(1)()
		p.recoverShards()
		if _, gone := p.shards[1].Arbiter.Committed().Snapshot(original); (gone == nil) != stillNamed {
			t.Errorf("with the name on the copy being %v, reading the original gave %v", stillNamed, gone)
		}
	}
}

// An original may be revived while its name is still on the damaged copy. Retention must leave it for that name.
func TestARevivedOriginalIsKeptForItsName(t *testing.T) {
	p := newPair(t)
	original := must(ids.ParseSnapshot(p.publish(must(p.child("")))))
	copied := must(ids.ParseSnapshot(p.copyOf(original.String())))
	p.name(copied.String())
	p.do(1, func(tx *catalog.Tx) {
		tx.ReplaceSnapshot(original, copied, math.MaxUint64)
		tx.Revive(original.Serial, copied)
	})
	row := must(p.shards[1].Arbiter.Committed().Snapshot(original))
	p.do(1, func(tx *catalog.Tx) {
		tx.DisplaceSnapshot(row, nil, math.MaxUint64)
		tx.DropSnapshot(copied)
	})
	p.remember(1)()
	p.recoverShards()
	reply, err := p.shards[0].GetName(t.Context(), &api.GetNameRequest{Name: "a:b"})
	if err != nil || reply.Snapshot != original.String() {
		t.Fatalf("the name points to %q, and not to the original (error: %v)", reply.GetSnapshot(), err)
	}
}

// A snapshot is squashed twice, and both copies are given up, the first while it is only in reserve. The original comes back with its name.
func TestAnOriginalComesBackPastACopyWhoseReserveWasLost(t *testing.T) {
	for _, tombstoneExpires := range []bool{false, true} {
		p := newPair(t)
		line := []ids.Snapshot{must(ids.ParseSnapshot(p.publish(must(p.child("")))))}
		p.name(line[0].String())
		for i := range 2 {
			line = append(line, must(ids.ParseSnapshot(p.copyOf(line[i].String()))))
			p.name(line[i+1].String())
			p.do(1, func(tx *catalog.Tx) { tx.ReplaceSnapshot(line[i], line[i+1], math.MaxUint64) })
		}
		for _, lost := range line[1:] {
			head, _ := p.shards[1].Arbiter.Committed().KeptHead(lost.Serial)
			p.do(1, func(tx *catalog.Tx) {
				if l, found := tx.LayerOrLink(head.Serial); found {
					l.End = &schema.End{Why: schema.Reason{Cause: schema.CauseDropped}}
					tx.CondemnRow(l, tx.Env.Now)
				}
				tx.PutKey(schema.Table(schema.TableLost).Serial(head.Serial))
				if tombstoneExpires {
					tx.DeleteRow(schema.SnapshotKey(line[1].Serial))
				}
			})
			p.remember(1)()
			p.recoverShards()
			if _, gone := p.shards[1].Arbiter.Committed().Snapshot(line[0]); (gone == nil) != (lost == line[2]) {
				t.Fatalf("after the loss of %v of %v, reading the original gave %v", lost, line, gone)
			}
		}
		if got := must(p.shards[0].GetName(t.Context(), &api.GetNameRequest{Name: "a:b"})).Snapshot; got != line[0].String() {
			t.Fatalf("the name points to %s, and not to the original", got)
		}
	}
}

// A forced start of the original's shard loses the note that its name has moved, and shard 0 still knows of that.
func TestARecoveryNotesAgainThatANameHasMovedToACopy(t *testing.T) {
	p := newPair(t)
	original := must(ids.ParseSnapshot(p.publish(must(p.child("")))))
	p.name(original.String())
	copied := p.copyOf(original.String())
	force := p.remember(1)
	p.name(copied)
	force()
	p.recoverShards()
	if noted := must(p.shards[1].Arbiter.Committed().Snapshot(original)).NamedCopies; len(noted) != 1 || noted[0].String() != copied {
		t.Fatalf("the original has noted %v", noted)
	}
}

// The owner may have put off the expiry since the squash. The original must not come back with the old one.
func TestARevivedOriginalExpiresNoSoonerThanItsCopy(t *testing.T) {
	const soon, later, never = 1 << 42, 1 << 43, 0
	for _, c := range []struct{ original, copied, want int64 }{{soon, never, never}, {soon, later, later}, {later, soon, later}, {never, soon, never}} {
		p := newPair(t)
		original := must(ids.ParseSnapshot(p.publish(must(p.child("")))))
		copied := must(ids.ParseSnapshot(p.copyOf(original.String())))
		p.do(1, func(tx *catalog.Tx) {
			for id, expires := range map[ids.Snapshot]int64{original: c.original, copied: c.copied} {
				if s, gone := tx.Snapshot(id); gone == nil {
					s.Expires = expires
					tx.PutRow(schema.SnapshotKey(id.Serial), &s)
				}
			}
			tx.ReplaceSnapshot(original, copied, 0)
			tx.DropSnapshot(copied)
		})
		p.remember(1)()
		p.recoverShards()
		if got := must(p.shards[1].Arbiter.Committed().Snapshot(original)).Expires; got != c.want {
			t.Errorf("with %+v, the original expires at %d", c, got)
		}
	}
}

// silentPeers is a pair whose shards cannot ask each other about successors.
type silentPeers struct{ *pair }

func (silentPeers) ConfirmSuccessors(context.Context, *api.ConfirmSuccessorsRequest) (*api.ConfirmSuccessorsResponse, error) {
	return nil, errors.New("the shard is down")
}

// A copy that has no name may have been lost long before the deletion. Its shard's silence must keep the layers for a
// name that may have moved on, but its later answer must not bring the deleted snapshot back.
func TestANamelessCopyThatIsLostDoesNotUndoADeletion(t *testing.T) {
	s := newSuperseding(t, false, false)
	s.name(s.old.String())
	copied := must(ids.ParseSnapshot(s.copyOf(s.old.String())))
	s.name(copied.String())
	s.name("")
	s.shards[1].Peers = silentPeers{s.pair}
	must(s.shards[1].DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: s.old.String()}))
	s.do(1, func(tx *catalog.Tx) {
		if tx.Revive(s.old.Serial, copied) {
			t.Error("the loss of the copy has brought the deleted snapshot back")
		} else if !tx.ReviveForName(s.old.Serial) {
			t.Error("a name could not come back to the snapshot")
		}
	})
}

// Only the first copy's shard knows that the name has moved on, and it is down.
func TestANameOnACopyOfASilentCopyCanGoBackToTheDeletedOriginal(t *testing.T) {
	s := newSuperseding(t, false, false)
	s.name(s.old.String())
	first := s.copyOf(s.old.String())
	s.name(first)
	s.name(s.copyOf(first))
	s.shards[1].Peers = silentPeers{s.pair}
	must(s.shards[1].DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: s.old.String()}))
	s.do(1, func(tx *catalog.Tx) {
		if !tx.ReviveForName(s.old.Serial) {
			t.Error("the name could not come back to the snapshot")
		}
	})
}

// A plain deletion of an original whose name has moved leaves the squash's reserve, but only while a copy has a name.
func TestAPlainDeletionLeavesAReserveForTheCopyThatHasTheName(t *testing.T) {
	var none ids.Snapshot
	moveOn := func(s superseding, copied ids.Snapshot) ids.Snapshot {
		next := s.copyOf(copied.String())
		s.name(next)
		return must(ids.ParseSnapshot(next))
	}
	// Each case does something to the copy, and returns the snapshot that the reserve must follow.
	cases := map[string]func(s superseding, copied ids.Snapshot) ids.Snapshot{
		"ItIsThere": func(_ superseding, copied ids.Snapshot) ids.Snapshot { return copied },
		"ItsShardIsDown": func(s superseding, copied ids.Snapshot) ids.Snapshot {
			s.shards[1].Peers = silentPeers{s.pair}
			return copied
		},
		"AnotherMoveHasFailed": func(s superseding, copied ids.Snapshot) ids.Snapshot {
			twin := must(ids.ParseSnapshot(s.copyOf(s.old.String())))
			s.do(1, func(tx *catalog.Tx) { names.NoteCopy(tx, s.old, twin) })
			return copied
		},
		"ItIsBeingSquashed": moveOn,
		"ItWasSquashed": func(s superseding, copied ids.Snapshot) ids.Snapshot {
			next := moveOn(s, copied)
			s.do(1, func(tx *catalog.Tx) { tx.ReplaceSnapshot(copied, next, math.MaxUint64) })
			return next
		},
		"ItWasPrunedDuringItsSquash": func(s superseding, copied ids.Snapshot) ids.Snapshot {
			next := moveOn(s, copied)
			must(s.shards[1].DeleteSnapshot(s.t.Context(), &api.DeleteSnapshotRequest{Snapshot: copied.String(), Pruning: true}))
			return next
		},
		"TheNameHasGoneToOtherFiles": func(s superseding, _ ids.Snapshot) ids.Snapshot {
			s.name(s.publish(must(s.child(""))))
			return none
		},
		"ItWasWithdrawn": func(s superseding, copied ids.Snapshot) ids.Snapshot {
			s.name("")
			s.do(1, func(tx *catalog.Tx) { tx.ReplaceSnapshot(copied, s.old, math.MaxUint64) })
			return none
		},
		"ItWasDeleted": func(s superseding, copied ids.Snapshot) ids.Snapshot {
			s.name("")
			s.do(1, func(tx *catalog.Tx) { tx.DeleteSnapshot(copied, math.MaxUint64) })
			return none
		},
		"ItWasGivenUp": func(s superseding, copied ids.Snapshot) ids.Snapshot {
			s.name("")
			s.do(1, func(tx *catalog.Tx) { tx.DropSnapshot(copied) })
			return none
		},
		"ItWasDeletedLongAgo": func(s superseding, copied ids.Snapshot) ids.Snapshot {
			s.name("")
			s.do(1, func(tx *catalog.Tx) {
				tx.DeleteSnapshot(copied, math.MaxUint64)
				tx.DeleteRow(schema.SnapshotKey(copied.Serial))
			})
			return none
		},
	}
	for name, befall := range cases {
		t.Run(name, func(t *testing.T) {
			s := newSuperseding(t, false, false)
			s.name(s.old.String())
			copied := must(ids.ParseSnapshot(s.copyOf(s.old.String())))
			s.name(copied.String())
			want := befall(s, copied)
			reply := must(s.shards[1].DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: s.old.String()}))
			if reply.ReplacedBy != "" {
				t.Errorf("the caller's own deletion is reported as a replacement by %s", reply.ReplacedBy)
			}
			r, found := s.shards[1].Arbiter.Committed().Reserve(s.old.Serial)
			if found != (want != none) || r.Copy != want || r.AwaitsBackup() {
				t.Errorf("the reserve is %+v, and should follow %v", r, want)
			}
		})
	}
}

// A name goes back to its original, however many squashes a recovery has lost.
func TestANameGoesBackFromManyLostCopies(t *testing.T) {
	bug := knownbug.Open(t, "sixteen-lost-squashes")
	for lost, report := range map[int]func(string, ...any){15: t.Errorf, 16: bug.Errorf} {
		p := newPair(t)
		last := p.publish(must(p.child("")))
		p.name(last)
		squash := func() {
			last = p.copyOf(last)
			p.name(last)
		}
		first := must(ids.ParseSnapshot(last))
		squash()
		p.do(1, func(tx *catalog.Tx) { // That was long ago, so the name's first snapshot leads nowhere.
			tx.DeleteSnapshot(first, math.MaxUint64)
			tx.DeleteRow(schema.SnapshotKey(first.Serial))
		})
		original := last
		force := p.remember(1)
		for range lost {
			squash()
		}
		force()
		p.recoverShards()
		reply, err := p.shards[0].GetName(t.Context(), &api.GetNameRequest{Name: "a:b"})
		if err != nil || reply.Snapshot != original {
			report("after %d lost squashes, the name is not on its original (error: %v)", lost, err)
		}
	}
}

// An earlier version has not stored what a copy is a copy of. Its original needs a reserve all the same once the name has moved.
func TestRetentionKeepsTheOriginalOfAnEarlierVersionsCopyInReserve(t *testing.T) {
	bug := knownbug.Open(t, "unrecorded-copy")
	p := newPair(t)
	original := must(ids.ParseSnapshot(p.publish(must(p.child("")))))
	p.name(original.String())
	copied := must(ids.ParseSnapshot(p.copyOf(original.String())))
	head := must(p.shards[1].Arbiter.Committed().Snapshot(copied)).Head
	p.do(1, func(tx *catalog.Tx) { tx.PutKey(schema.HeadKey(head.Serial, copied.Serial)) })
	p.name(copied.String())
	row := must(p.shards[1].Arbiter.Committed().Snapshot(original))
	p.do(1, func(tx *catalog.Tx) { tx.DisplaceSnapshot(row, nil, math.MaxUint64) })
	if r, _ := p.shards[1].Arbiter.Committed().Reserve(original.Serial); !r.AwaitsBackup() {
		bug.Errorf("nothing keeps the layers of the snapshot that has the name in the newest backup")
	}
}
