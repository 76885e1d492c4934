package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/pace"
)

// A snapshot is deleted in favour of another, its successor, only if that is certainly there. This file
// answers for the successor's shard, and replace.go has the steps of the shard that deletes.

// readTimeout is how much longer than verifyTimeout a check may take to read whole layers. Together they must be less than a call may last.
const readTimeout = 3 * time.Second

// A successor is what its shard has found out about a snapshot that is to take another's place.
type successor struct {
	snapshot schema.Snapshot
	life     catalog.Lifespan
	chain    []schema.Entry
	atStake  []schema.Layer // the layers that checkSuccessors has read for it
	// problem says why the snapshot cannot be relied on, if it cannot. It has a final reason only if that is certain.
	problem error
}

// lookUpSuccessors asks the catalog alone whether some snapshots can be restored.
func (s Successors) lookUpSuccessors(ctx context.Context, snapshots []ids.Snapshot) ([]successor, error) {
	found, err := look(ctx, s, func(view catalog.Committed) (*[]successor, error) {
		state := view.State()
		found := make([]successor, len(snapshots))
		for i, id := range snapshots {
			found[i] = s.lookUpSuccessor(view, &state, id)
		}
		return &found, nil
	})
	if err != nil {
		return nil, err
	}
	return *found, nil
}

func (s Successors) lookUpSuccessor(view catalog.Committed, state *schema.State, id ids.Snapshot) successor {
	snapshot, gone := view.Snapshot(id)
	if gone != nil {
		return successor{snapshot: snapshot, problem: gone}
	}
	life := catalog.LifespanOf(view.View, snapshot)
	if life.InTrash {
		return successor{snapshot: snapshot, problem: fmt.Errorf("%w with its sandbox %s", schema.SnapshotDeleted, life.Sandbox)}
	}
	found := successor{snapshot: snapshot, life: life, chain: view.Chain(snapshot.Head)}
	switch finding, missing := s.losses.findingIn(view.View, state, snapshot.Head); {
	case finding.Damaged:
		found.problem = api.Errorf(api.LayerCondemned, "a layer of snapshot %v is missing or damaged; run tidemark fsck", id)
	case missing: // one 404 may be all that is known
		found.problem = s.Unreadable(fmt.Sprintf("snapshot %v", id), "one was missing when it was last looked for")
	default:
		found.problem = s.snapshotKeys.checkUnwraps(snapshot)
	}
	return found
}

// displaced has, for each successor, the snapshots that are to be deleted in its favour.
type displaced map[ids.Snapshot][]ids.Snapshot

// errStillReading is the problem of a successor that takes longer to read than one call may last. The next goes on from there.
var errStillReading = errors.New("a snapshot that is kept in place of others is still being read")

// checkSuccessors also reads the layers that are at stake from the store, since the shard may not have noticed
// a loss or damage. An object that is lost or cannot be read counts only against its own snapshots.
func (s Successors) checkSuccessors(ctx context.Context, snapshots []ids.Snapshot, doomed displaced) ([]successor, error) {
	found, err := s.lookUpSuccessors(ctx, snapshots)
	if err != nil {
		return nil, err
	}
	atStake := s.layersAtStake(found, doomed)
	verdicts, storeErr := s.readAtStake(ctx, found, atStake)
	if api.ReasonOf(storeErr) == api.Overloaded {
		return nil, storeErr
	}
	// The store may have been slow, and a snapshot deleted meanwhile.
	found, err = s.lookUpSuccessors(ctx, snapshots)
	if err != nil {
		return nil, err
	}
	for i := range found {
		found[i].atStake = atStake[snapshots[i]]
		for _, entry := range found[i].chain {
			intact, answered := verdicts[entry.ID]
			if answered && !intact {
				found[i].problem = api.Errorf(api.LayerCondemned, "the bucket does not have layer %v as it was declared; run tidemark fsck --sample all --whole", entry.ID)
			}
		}
		isUnread := func(l schema.Layer) bool { return !verdicts[l.ID] }
		// A chain that the first look did not find has not been read at all.
		if layers, planned := atStake[snapshots[i]]; found[i].problem == nil && (!planned || slices.ContainsFunc(layers, isUnread)) {
			found[i].problem = s.unanswered(snapshots[i], storeErr)
		}
	}
	return found, nil
}

// unanswered returns the problem of a snapshot on one of whose layers the store has given no verdict.
func (s Successors) unanswered(id ids.Snapshot, storeErr error) error {
	if errors.Is(storeErr, store.ErrUnfinished) {
		return errStillReading
	}
	return s.Unreadable(fmt.Sprintf("snapshot %v", id), fmt.Sprint(storeErr))
}

// readAtStake reads every byte of the layers at stake, within their namespace's share. Each is read once, however
// many successors have it. No earlier reading counts, since an object may have been lost or damaged since.
func (s Successors) readAtStake(ctx context.Context, successors []successor, atStake map[ids.Snapshot][]schema.Layer) (catalog.Verdicts, error) {
	var namespace string
	var layers []schema.Layer
	planned := map[ids.Layer]bool{}
	for _, found := range successors {
		for _, layer := range atStake[found.snapshot.ID] {
			namespace = found.snapshot.Namespace
			if !planned[layer.ID] {
				planned[layer.ID] = true
				layers = append(layers, layer)
			}
		}
	}
	if len(layers) == 0 {
		return nil, nil
	}
	turn, err := s.admission.checking.Enter(ctx, namespace, countObjects(layers))
	if err != nil {
		return nil, err
	}
	defer turn.End()
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout+readTimeout)
	defer cancel()
	return s.store.ReadAll(pace.As(ctx, pace.Background), layers)
}

// layersAtStake returns the layers of each successor that a doomed snapshot may be able to do without. The loss of
// any other layer is the doomed snapshot's loss too, so it is no reason to keep that.
//
// Only an ancestor is sure to need what it shares with a successor, since any other snapshot may have overwritten a damaged block.
// One that is on another shard or in another namespace counts as no ancestor. If a successor names no doomed snapshot, all is at stake.
func (s Successors) layersAtStake(successors []successor, doomed displaced) map[ids.Snapshot][]schema.Layer {
	view := s.Arbiter.Committed()
	rows := map[ids.Snapshot]schema.Snapshot{}
	sharedWith := func(found successor, id ids.Snapshot) (layers int) {
		older, known := rows[id]
		if !known && id.Shard == s.ID {
			older, _ = view.Snapshot(id)
			rows[id] = older
		}
		if older.Namespace != found.snapshot.Namespace {
			return 0
		}
		return 1 + slices.IndexFunc(found.chain, func(e schema.Entry) bool { return e.ID == older.Head })
	}
	atStake := map[ids.Snapshot][]schema.Layer{}
	for _, found := range successors {
		if found.chain == nil {
			continue
		}
		shared := 0
		for i, id := range doomed[found.snapshot.ID] {
			if layers := sharedWith(found, id); i == 0 || layers < shared {
				shared = layers
			}
		}
		atStake[found.snapshot.ID] = sealedLayers(found.chain[shared:])
	}
	return atStake
}

// Unreadable returns the error for something that has layers which the store does not send. That is
// never final. But if the node can otherwise use the store, it says that waiting may not help.
func (s Successors) Unreadable(what, why string) error {
	if s.healthy != nil && !s.healthy() {
		return api.Errorf(api.Unavailable, "%s cannot be checked while this node cannot use the store: %s", what, why)
	}
	if s.storeStrain != nil {
		if strain := s.storeStrain(); strain != nil {
			return api.Errorf(api.Unavailable, "%s cannot be checked for now, because %v", what, strain)
		}
	}
	return api.UnreadableLayers.Errorf(api.Unavailable, "%s has layers that cannot be read (%s); run tidemark fsck", what, why)
}

// checkRestorable returns a snapshot if it can be restored now, and so may take the place of some others.
func (s Successors) checkRestorable(ctx context.Context, id ids.Snapshot, insteadOf []ids.Snapshot) (*api.Snapshot, error) {
	found, err := s.checkSuccessors(ctx, []ids.Snapshot{id}, displaced{id: insteadOf})
	if err != nil {
		return nil, err
	}
	if found[0].problem != nil {
		return nil, found[0].problem
	}
	reply := snapshotReply(found[0].snapshot)
	found[0].life.Show(reply)
	return reply, nil
}

// CheckCopy returns a snapshot if it can be restored: it is not deleted or being replaced, its key opens,
// and the bucket has every byte of its chain now.
func (s Successors) CheckCopy(ctx context.Context, req *api.CheckCopyRequest) (*api.Snapshot, error) {
	f := newForm("copy")
	id := field(f, "snapshot", req.Snapshot, ids.ParseSnapshot)
	if f.err != nil {
		return nil, f.err
	}
	// The reading would come out of the share of a namespace in which the caller may have no right to delete.
	if found, gone := s.Arbiter.Committed().Snapshot(id); gone == nil && req.Namespace != "" && found.Namespace != req.Namespace {
		return nil, api.Errorf(api.InvalidArgument, "it is not a copy, because it is in another namespace; publish it with copy_of")
	}
	if s.replacements.has(id) {
		return nil, fmt.Errorf("snapshot %v is being replaced itself", id)
	}
	return s.checkRestorable(ctx, id, nil)
}

// CheckKept says which of some snapshots can be restored, and have no expiry. Retention deletes
// older snapshots only after this confirmation. It fails if any shard that has a layer at stake
// cannot confirm that it is intact. So a sandbox's rule seldom asks the shard of its template.
func (s Successors) CheckKept(ctx context.Context, req *api.CheckKeptRequest) (*api.CheckKeptResponse, error) {
	snapshots, err := s.ownSnapshots(req.Snapshots)
	if err != nil {
		return nil, err
	}
	doomed, err := parseDisplaced(req.Successions)
	if err != nil {
		return nil, err
	}
	// All of a node's shards may be reading at once, and must leave it some streams for seals.
	found, err := s.checkSuccessors(store.AmongCalls(ctx, 1), snapshots, doomed)
	if err != nil {
		return nil, err
	}
	reply := &api.CheckKeptResponse{}
	others := map[ids.Shard]bool{}
	for _, kept := range found {
		if errors.Is(kept.problem, errStillReading) {
			reply.Unfinished = true
		}
		if kept.problem != nil && kept.chain != nil {
			reply.Problem = kept.problem.Error()
		}
		if kept.problem != nil || kept.snapshot.Expires != 0 {
			continue
		}
		for _, e := range kept.atStake {
			others[e.ID.Shard] = true
		}
		reply.Kept = append(reply.Kept, kept.snapshot.ID.String())
	}
	// The committed state lacks some things that only this epoch knows, so this check runs as a
	// decision.
	_, err = decideInBackground(ctx, s, func(tx *catalog.Tx) (struct{}, error) { return struct{}{}, expiry.MayRetain(tx.State) })
	if err != nil {
		return nil, err
	}
	delete(others, s.ID)
	if err := s.checkOthers(ctx, slices.Sorted(maps.Keys(others))); err != nil {
		return nil, err
	}
	return reply, nil
}

// checkOthers fails unless some other shards confirm that they know of no loss that they have yet to report.
func (s Successors) checkOthers(ctx context.Context, others []ids.Shard) error {
	errs := make([]error, len(others))
	var calls []func()
	for i, other := range others {
		calls = append(calls, func() {
			if _, err := s.Peers.CheckKept(ctx, &api.CheckKeptRequest{Shard: uint32(other)}); err != nil {
				errs[i] = fmt.Errorf("shard %d has layers of the newest snapshots: %v", other, err)
			}
		})
	}
	s.SideBySide.Run(calls)
	return cmp.Or(errs...)
}

func parseDisplaced(successions []*api.Succession) (displaced, error) {
	f := newForm("successions")
	doomed := displaced{}
	for _, succession := range successions {
		var older []ids.Snapshot // One snapshot can displace any number, so only the size of a request limits them.
		for _, text := range succession.Snapshots {
			older = append(older, field(f, "snapshots", text, ids.ParseSnapshot))
		}
		for _, id := range f.successors("successors", succession.Successors) {
			doomed[id] = append(doomed[id], older...)
		}
	}
	return doomed, f.err
}

// ConfirmSuccessors returns those of some snapshots that are still there, and are not being deleted
// in favour of others themselves. It is quick, because it does not ask the store.
func (s Successors) ConfirmSuccessors(ctx context.Context, req *api.ConfirmSuccessorsRequest) (*api.ConfirmSuccessorsResponse, error) {
	snapshots, err := s.ownSnapshots(req.Snapshots)
	if err != nil {
		return nil, err
	}
	// This comes before the read, which then sees the deletion of an attempt that has ended.
	found, err := s.lookUpSuccessors(ctx, slices.DeleteFunc(snapshots, s.replacements.has))
	if err != nil {
		return nil, err
	}
	view := s.Arbiter.Committed()
	state := view.State()
	reply := &api.ConfirmSuccessorsResponse{}
	for _, one := range found {
		if one.isLost(view.View, &state) {
			reply.Unusable = append(reply.Unusable, one.snapshot.ID.String())
		}
		if one.problem == nil {
			confirmed := &api.Snapshot{Id: one.snapshot.ID.String(), Namespace: one.snapshot.Namespace}
			one.life.Show(confirmed)
			reply.Snapshots = append(reply.Snapshots, confirmed)
		}
	}
	return reply, view.Err()
}

// isLost reports whether a successor cannot be restored although nobody has deleted it.
func (s successor) isLost(v *schema.View, state *schema.State) bool {
	switch {
	case s.chain != nil:
		return s.problem != nil
	case s.snapshot.Deleted:
		return s.snapshot.Deleter == schema.ByLoss
	}
	return !v.WasIssued(state, s.snapshot.ID.Serial)
}
