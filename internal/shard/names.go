package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// raceAttempts limits the decisions that setting a name or deleting a snapshot may take. They take
// more than two only if they race with each other.
const raceAttempts = 4

// SetName points a name at a snapshot, or removes it. It runs on shard 0.
func (ns Names) SetName(ctx context.Context, req *api.SetNameRequest) (*api.SetNameResponse, error) {
	return ns.setName(ctx, req, false)
}

// setName is SetName, with catalog.Request.Restores.
func (ns Names) setName(ctx context.Context, req *api.SetNameRequest, restores bool) (*api.SetNameResponse, error) {
	f := newForm("name")
	naming := names.Request{
		Name: field(f, "name", req.Name, ids.ParseName),
		To:   optional(f, "snapshot", req.Snapshot, ids.ParseSnapshot),
	}
	if req.Expected != nil {
		naming.From = new(optional(f, "expected", *req.Expected, ids.ParseSnapshot))
	}
	naming.Request = f.fingerprintOrRetry(req.Token, req.RetriedToken)
	naming.Restores = restores
	if f.err != nil {
		return nil, f.err
	}
	var last names.Prepared
	for attempt := 1; ; attempt++ {
		previous, err := ns.trySetName(ctx, naming, last)
		need, undecided := errors.AsType[names.NeedPrepare](err)
		if !undecided || attempt == raceAttempts {
			reply := &api.SetNameResponse{}
			if previous.Serial != 0 {
				reply.Previous = previous.String()
			}
			return reply, err
		}
		last = names.Prepared{Intent: need.Intent}
		_, err = ns.s.Peers.PrepareSnapshot(ctx, &api.Intent{Snapshot: req.Snapshot, Intent: need.Intent})
		switch api.ReasonOf(err) {
		case "":
		case api.SnapshotDeleted:
			last.Refusal = schema.SnapshotDeleted
		case api.NotFound:
			last.Refusal = schema.UnknownSnapshot
		default:
			return nil, fmt.Errorf("asking the snapshot's shard: %v", err)
		}
	}
}

// trySetName runs the decision, and again if the name's last move had yet to be shipped.
func (ns Names) trySetName(ctx context.Context, naming names.Request, prepared names.Prepared) (ids.Snapshot, error) {
	set := func(tx *catalog.Tx) (ids.Snapshot, error) { return names.Set(tx, naming, prepared) }
	previous, err := changeNames(ctx, ns.s, set)
	for errors.Is(err, names.ErrMoving) { // That answer has waited for the other move to be shipped.
		previous, err = changeNames(ctx, ns.s, set)
	}
	return previous, err
}

// PrepareSnapshot is the step of setting a name that runs on the snapshot's shard (I11).
func (ns Names) PrepareSnapshot(ctx context.Context, req *api.Intent) (*api.IntentResponse, error) {
	return ns.withIntent(ctx, req, func(tx *catalog.Tx, id ids.Snapshot) (*api.IntentResponse, error) {
		tx.RestsOnItself() // Shard 0 makes a refusal final, so no deposed group may give it.
		return &api.IntentResponse{}, names.Prepare(tx, id, req.Intent)
	})
}

// ClearSnapshot is the step of a deletion that runs on shard 0.
func (ns Names) ClearSnapshot(ctx context.Context, req *api.Intent) (*api.IntentResponse, error) {
	return ns.withIntent(ctx, req, func(tx *catalog.Tx, id ids.Snapshot) (*api.IntentResponse, error) {
		tx.RestsOn(req.Intent) // A deposed group has never shipped a later one's intent, and knows nothing of its name.
		if req.Unnaming != 0 {
			return &api.IntentResponse{}, names.ClearForUnnaming(tx, id, req.Unnaming)
		}
		return &api.IntentResponse{}, names.Clear(tx, id, req.Intent)
	})
}

func (ns Names) withIntent(ctx context.Context, req *api.Intent, step func(*catalog.Tx, ids.Snapshot) (*api.IntentResponse, error)) (*api.IntentResponse, error) {
	f := newForm("ticket")
	id := field(f, "snapshot", req.Snapshot, ids.ParseSnapshot)
	if f.err != nil {
		return nil, f.err
	}
	return decide(ctx, ns.s, func(tx *catalog.Tx) (*api.IntentResponse, error) { return step(tx, id) })
}

// GetName says what a name points to. It runs on shard 0.
func (ns Names) GetName(ctx context.Context, req *api.GetNameRequest) (*api.GetNameResponse, error) {
	return run[*api.GetNameResponse](ctx, ns.s, &getNameCall{s: ns.s, name: req.Name})
}

type getNameCall struct {
	s        *Shard
	name     string
	snapshot ids.Snapshot
	pending  ids.Snapshot // the snapshot with which the name is being deleted
}

func (c *getNameCall) Prepare(context.Context) error {
	f := newForm("get")
	c.name = field(f, "name", c.name, ids.ParseName)
	return f.err
}

func (c *getNameCall) Decide(tx *catalog.Tx) error {
	tx.AllowEarly()
	c.snapshot = names.Resolve(tx, c.name)
	if c.snapshot.Serial == 0 {
		c.pending = names.PendingOn(&tx.View, c.name)
	}
	return nil
}

func (c *getNameCall) Reply(ctx context.Context, decided error) (proto.Message, error) {
	if decided != nil {
		return nil, decided
	}
	if c.pending.Serial != 0 {
		standing, err := c.s.Names().standingNames(ctx, []schema.Name{{Name: c.name, Snapshot: c.pending}})
		if err != nil {
			return nil, err
		}
		if len(standing) > 0 {
			c.snapshot = c.pending
		}
	}
	if c.snapshot.Serial == 0 {
		return nil, schema.UnknownName
	}
	return &api.GetNameResponse{Snapshot: c.snapshot.String()}, nil
}

func (c *getNameCall) End() {}

// ListNames runs on shard 0. A page token is the last name that it returned.
func (ns Names) ListNames(ctx context.Context, req *api.ListNamesRequest) (*api.ListNamesResponse, error) {
	f := newForm("list")
	prefix := f.text("prefix", req.Prefix, 0, maxName)
	of := optional(f, "snapshot", req.Snapshot, ids.ParseSnapshot)
	after := optional(f, "page_token", req.PageToken, ids.ParseName)
	size := f.pageSize(req.PageSize)
	if f.err != nil {
		return nil, f.err
	}
	var pending []schema.Name
	listed, err := decide(ctx, ns.s, func(tx *catalog.Tx) ([]schema.Name, error) {
		pending = slices.DeleteFunc(names.Pending(&tx.View), func(n schema.Name) bool {
			ofAnother := of.Serial != 0 && n.Snapshot != of
			return ofAnother || n.Name <= after || !strings.HasPrefix(n.Name, prefix)
		})
		return names.List(&tx.View, of, prefix, after, size+1), nil
	})
	if err != nil {
		return nil, err
	}
	standing, err := ns.standingNames(ctx, pending)
	listed = append(listed, standing...)
	slices.SortFunc(listed, func(a, b schema.Name) int { return strings.Compare(a.Name, b.Name) })
	reply := &api.ListNamesResponse{}
	if len(listed) > size {
		reply.NextPageToken = listed[size-1].Name
		listed = listed[:size]
	}
	for _, n := range listed {
		reply.Names = append(reply.Names, &api.Name{Name: n.Name, Snapshot: n.Snapshot.String()})
	}
	return reply, err
}

// standingNames returns those of some pending names whose snapshots are not deleted. A name goes at the moment at which its snapshot does.
func (ns Names) standingNames(ctx context.Context, pending []schema.Name) (standing []schema.Name, _ error) {
	isLive := map[ids.Snapshot]bool{}
	for _, n := range pending {
		if _, asked := isLive[n.Snapshot]; !asked {
			if batch.WouldWait(ctx) {
				return nil, ctx.Err()
			}
			snapshot, err := lookUp(ctx, neededLookUpTimeout, ns.s.Peers.LookUpAge, &api.LookUpAgeRequest{Id: n.Snapshot.String()})
			if err != nil && api.ReasonOf(err) != api.NotFound {
				return nil, fmt.Errorf("asking whether %s has been deleted with its snapshot: %v", n.Name, err)
			}
			isLive[n.Snapshot] = err == nil && !snapshot.Deleted
		}
		if isLive[n.Snapshot] {
			standing = append(standing, n)
		}
	}
	return standing, nil
}

// expireIntents removes the intents of SetName calls that were abandoned half way.
func (ns Names) expireIntents(ctx context.Context) (time.Duration, error) {
	if view := ns.s.Arbiter.Committed(); !names.HasIntents(view.View) {
		return 10 * time.Second, view.Err()
	}
	return 10 * time.Second, ns.s.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) { names.ExpireIntents(tx, maxPage) })
}

// forgetPrevious removes the previous values of names whose moves are shipped.
func (ns Names) forgetPrevious(ctx context.Context) (time.Duration, error) {
	const interval = 10 * time.Second
	if view := ns.s.Arbiter.Committed(); !names.HasPrevious(view.View) {
		return interval, view.Err()
	}
	return arbiter.Decide(ctx, ns.s.Arbiter, arbiter.Background, func(tx *catalog.Tx) (time.Duration, error) {
		tx.Housekeeping()
		if names.ForgetPrevious(tx, maxPage) > maxPage/2 {
			return 0, nil
		}
		return interval, nil
	})
}
