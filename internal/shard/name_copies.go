package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file takes the steps that names/copies.go describes.

// copiesPerCall bounds how long grants wait behind the copying of names.
const copiesPerCall = 256

// ResolveFromCopies is GetName without shard 0. It can find a name, but cannot tell that there is none.
func ResolveFromCopies(ctx context.Context, peers api.PeerServiceClient, sideBySide task.Runner, name string) (*api.GetNameResponse, error) {
	var found [len(names.Keepers)]*api.ReadNameCopyResponse
	errs := onKeepers(sideBySide, func(i int, keeper uint32) (err error) {
		found[i], err = peers.ReadNameCopy(ctx, &api.ReadNameCopyRequest{Shard: keeper, Name: name})
		return err
	})
	if err := cmp.Or(errs[:]...); err != nil {
		return nil, err
	}
	if found[0].Version == 0 || found[0].Version != found[1].Version {
		return nil, api.Errorf(api.Unavailable, "only shard 0 knows that name")
	}
	return &api.GetNameResponse{Snapshot: found[0].Snapshot}, nil
}

func onKeepers(sideBySide task.Runner, call func(i int, keeper uint32) error) (errs [len(names.Keepers)]error) {
	var calls []func()
	for i, keeper := range names.Keepers {
		calls = append(calls, func() { errs[i] = call(i, uint32(keeper)) })
	}
	sideBySide.Run(calls)
	return errs
}

// ReadNameCopy returns a keeper's copy of a name. It need not wait for the bucket, because shard 0 has shipped that value.
func (ns Names) ReadNameCopy(ctx context.Context, req *api.ReadNameCopyRequest) (*api.ReadNameCopyResponse, error) {
	f := newForm("get")
	name := field(f, "name", req.Name, ids.ParseName)
	if f.err != nil {
		return nil, f.err
	}
	found, err := decide(ctx, ns.s, early(func(tx *catalog.Tx) (schema.Name, error) { return names.CopyOf(&tx.View, name), nil }))
	if found.Copy == 0 {
		return &api.ReadNameCopyResponse{}, err
	}
	return &api.ReadNameCopyResponse{Snapshot: found.Snapshot.String(), Version: found.Copy}, err
}

// LeaseName runs on shard 0.
func (ns Names) LeaseName(ctx context.Context, req *api.GetNameRequest) (*api.LeaseNameResponse, error) {
	reply, err := decide(ctx, ns.s, early(func(tx *catalog.Tx) (*api.LeaseNameResponse, error) {
		snapshot, ok := names.Leasable(&tx.View, req.Name)
		if !ok || !ns.s.Lender.Offer(names.LeaseKey(req.Name)) {
			return &api.LeaseNameResponse{}, nil
		}
		return &api.LeaseNameResponse{Leased: true, Snapshot: snapshot.String()}, nil
	}))
	if err != nil {
		return nil, err
	}
	reply.Group = ns.s.Owner.Group()
	return reply, nil
}

// CopyNames stores or withdraws copies on a keeper.
func (ns Names) CopyNames(ctx context.Context, req *api.CopyNamesRequest) (*api.CopyNamesResponse, error) {
	f := newForm("copy")
	copies := names.Copies{Version: req.Version}
	for _, n := range req.Names {
		copies.Names = append(copies.Names, schema.Name{
			Name: field(f, "name", n.Name, ids.ParseName), Snapshot: optional(f, "snapshot", n.Snapshot, ids.ParseSnapshot),
		})
	}
	if f.err != nil {
		return nil, f.err
	}
	return decide(ctx, ns.s, func(tx *catalog.Tx) (*api.CopyNamesResponse, error) {
		tx.RestsOnItself() // No deposed group may confirm this.
		return &api.CopyNamesResponse{Fresh: names.StoreCopies(tx, copies)}, nil
	})
}

func (ns Names) sendCopies(ctx context.Context, keeper uint32, copies names.Copies) (fresh bool, _ error) {
	req := &api.CopyNamesRequest{Shard: keeper, Version: copies.Version}
	for _, n := range copies.Names {
		sent := &api.Name{Name: n.Name}
		if n.Snapshot.Serial != 0 {
			sent.Snapshot = n.Snapshot.String()
		}
		req.Names = append(req.Names, sent)
	}
	reply, err := ns.s.Peers.CopyNames(ctx, req)
	return reply.GetFresh(), err
}

// changeNames is decide for a decision that may move or remove names. It withdraws their copies first.
func changeNames[T any](ctx context.Context, s *Shard, change func(*catalog.Tx) (T, error)) (T, error) {
	for {
		result, err := decide(ctx, s, change)
		need, undecided := errors.AsType[*names.NeedWithdrawal](err)
		if !undecided {
			return result, err
		}
		if err := s.Names().withdrawCopies(ctx, need.Names); err != nil {
			return result, err
		}
	}
}

// withdrawCopies waits only for the quicker keeper. The other is put right when the names are copied again.
func (ns Names) withdrawCopies(ctx context.Context, marked []schema.Name) error {
	withdrawal, err := decide(ctx, ns.s, early(func(tx *catalog.Tx) (names.Copies, error) { return names.BeginWithdrawal(tx, marked), nil }))
	if err != nil {
		return err
	}
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	errs := onKeepers(ns.s.SideBySide, func(_ int, keeper uint32) error {
		_, err := ns.sendCopies(asking, keeper, withdrawal)
		if err == nil {
			cancel()
		}
		return err
	})
	if errs[0] != nil && errs[1] != nil {
		return fmt.Errorf("a name can change only once shard %d or %d has dropped its copy: %v", names.Keepers[0], names.Keepers[1], errs[0])
	}
	return ns.s.do(ctx, func(tx *catalog.Tx) {
		tx.AllowEarly() // If this is lost, so is the change that follows it.
		names.NoteWithdrawn(tx, withdrawal)
	})
}

// A nameCopier works through shard 0's queue of names to copy.
type nameCopier struct {
	*Shard
	after string
	// keepersAnswer says that the last calls to both have succeeded.
	keepersAnswer bool
}

func (c *nameCopier) step(ctx context.Context) (time.Duration, error) {
	const interval = time.Second
	view := c.Arbiter.Committed()
	if view.Count(schema.Table(schema.TableUncopied), 1) == 0 || !names.HasKeepers(view.State().Shards) {
		return interval, view.Err()
	}
	// A marked name cannot move until a keeper has dropped its copy, so none is marked while a keeper is silent.
	if !c.keepersAnswer {
		if _, err := c.sendToBoth(ctx, names.Copies{}); err != nil {
			return 0, err
		}
	}
	type page struct {
		offer names.Copies
		last  string
	}
	after := c.after
	next, err := decideInBackground(ctx, c.Shard, func(tx *catalog.Tx) (page, error) {
		due, last := names.Due(&tx.View, tx.Env.Now, after, copiesPerCall)
		if len(due) == 0 {
			return page{last: last}, nil
		}
		return page{names.Offer(tx, due), last}, nil
	})
	if err == nil && len(next.offer.Names) > 0 {
		err = c.deliver(ctx, next.offer)
	}
	c.after = next.last
	if c.after != "" {
		return 0, err
	}
	return interval, err
}

func (c *nameCopier) deliver(ctx context.Context, offer names.Copies) error {
	stored, err := c.sendToBoth(ctx, offer)
	if !stored {
		return err
	}
	return arbiter.Housekeep(ctx, c.Arbiter, func(tx *catalog.Tx) { names.NoteCopied(tx, offer) })
}

func (c *nameCopier) sendToBoth(ctx context.Context, copies names.Copies) (stored bool, _ error) {
	var fresh [len(names.Keepers)]bool
	errs := onKeepers(c.SideBySide, func(i int, keeper uint32) (err error) {
		fresh[i], err = c.Names().sendCopies(ctx, keeper, copies)
		return err
	})
	err := cmp.Or(errs[:]...)
	c.keepersAnswer = err == nil
	return c.keepersAnswer && fresh[0] && fresh[1], err
}
