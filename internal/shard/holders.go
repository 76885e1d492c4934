package shard

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
)

// RegisterHost returns the holder for one boot of a host. It runs on shard 0.
func (s Holders) RegisterHost(ctx context.Context, req *api.RegisterHostRequest) (*api.RegisterHostResponse, error) {
	f := newForm("register")
	host := f.text("host", req.Host, 1, maxName)
	boot := f.text("boot_id", req.BootId, 1, maxName)
	if f.err != nil {
		return nil, f.err
	}
	return decide(ctx, s, early(func(tx *catalog.Tx) (*api.RegisterHostResponse, error) {
		var err error
		if req.LeaveRoom {
			err = registry.LeavesRoom(tx, host, boot, 1)
		} else if req.Command != api.CommandState_COMMAND_STATE_UNSPECIFIED {
			err = registry.LeavesRoom(tx, host, boot, 9) // The last tenth is for the machine's agent.
		}
		if err != nil {
			return nil, err
		}
		holder, err := registry.Register(tx, host, boot)
		if err != nil {
			return nil, err
		}
		return &api.RegisterHostResponse{Holder: holder.String(), Fenced: tx.HolderRow(holder.Number).Fenced}, nil
	}))
}

// checkNumber refuses a holder whose number another machine has. That happens after a rollback of
// both catalog and bucket, and the other's fence would end the holds of both (I14).
// It goes by the node's list of hosts. A holder that is newer than that list waits for shard 0, unless it has a hold here already.
func (s Holders) checkNumber(ctx context.Context, holder ids.Holder) error {
	if s.knownHosts == nil {
		return nil
	}
	host, listed := s.knownHosts.Known(holder.Number)
	if listed && (host == "" || holder.TaggedFor(host)) {
		return nil
	}
	if _, kept := s.keptNumbers.Load(holder); kept && !listed {
		return nil
	}
	view := s.Arbiter.Committed()
	tag, issued := holder.Verify([]byte(view.State().Secret))
	if !issued {
		return nil // the decision refuses it
	}
	if _, vouched := s.untaggedHolders.Load(holder); vouched {
		return nil
	}
	holds := view.Holds(holder.Number, 0, 1)
	checkedBefore := len(holds) > 0 && holds[0].Tag == tag
	patience := neededLookUpTimeout
	if checkedBefore {
		patience = briefLookUpTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	host, err := s.keepNumber(ctx, holder)
	foreign := host != "" && !holder.TaggedFor(host)
	if foreign && tag == 0 {
		foreign, err = s.untaggedIsForeign(ctx, holder)
	}
	if err != nil && !checkedBefore {
		return fmt.Errorf("asking shard 0 whose holder this is: %v", err)
	}
	if foreign {
		return schema.UnknownHolder
	}
	return nil
}

// untaggedIsForeign asks shard 0 whether a holder's number belongs to another. An ID with no tag does not say which machine it is of.
func (s Holders) untaggedIsForeign(ctx context.Context, holder ids.Holder) (bool, error) {
	reply, err := s.Peers.ListHosts(ctx, &api.ListHostsRequest{AfterHolder: math.MaxUint32, CheckHolder: holder.String()})
	if err != nil {
		return false, err
	}
	if !reply.ForeignNumber {
		s.untaggedHolders.Store(holder, true)
	}
	return reply.ForeignNumber, nil
}

// briefLookUpTimeout is how long a call waits for shard 0 if it can do without.
const briefLookUpTimeout = 250 * time.Millisecond

// keepNumber returns the host that has a holder's number, or "". If shard 0 has yet to issue that number, it is reminded of
// the holder, so that it will skip the number. The list of hosts is then read again, in case the reminder has come too late.
func (s Holders) keepNumber(ctx context.Context, holder ids.Holder) (host string, _ error) {
	_, err := s.knownHosts.Of(ctx, holder.Number)
	if host, listed := s.knownHosts.Known(holder.Number); listed || err != nil {
		return host, err
	}
	_, err = s.Peers.RecallHolder(ctx, &api.RecallHolderRequest{Holder: holder.String()})
	if err != nil {
		return "", err
	}
	host, err = s.knownHosts.Of(ctx, holder.Number)
	if err == nil {
		s.keptNumbers.Store(holder, true)
	}
	return host, err
}

// RecallHolder keeps the number of a holder that the catalog has lost from being issued again. It runs on shard 0.
func (s Holders) RecallHolder(ctx context.Context, req *api.RecallHolderRequest) (*api.RecallHolderResponse, error) {
	f := newForm("recall")
	holder := field(f, "holder", req.Holder, ids.ParseHolder)
	if f.err != nil {
		return nil, f.err
	}
	return &api.RecallHolderResponse{}, s.do(ctx, func(tx *catalog.Tx) { tx.RecallHolder(holder) })
}

// ListHolders lists the holders of a host, or of all hosts. It runs on shard 0. A page takes too
// many reads for a decision, so it is read outside the arbiter's order.
func (s Holders) ListHolders(ctx context.Context, req *api.ListHoldersRequest) (*api.ListHoldersResponse, error) {
	f := newForm("list")
	host := f.text("host", req.Host, 0, maxName)
	after := optional(f, "page_token", req.PageToken, ids.ParseHolder)
	size := f.pageSize(req.PageSize)
	if f.err != nil {
		return nil, f.err
	}
	return look(ctx, s, func(view catalog.Committed) (*api.ListHoldersResponse, error) {
		holders, err := registry.Holders(view.View, []byte(view.State().Secret), host, after, size+1)
		if err != nil {
			return nil, api.Errorf(api.InvalidArgument, "page_token: it is not from this listing; start again with none")
		}
		reply := &api.ListHoldersResponse{}
		if len(holders) > size {
			reply.NextPageToken = holders[size-1].ID.String()
			holders = holders[:size]
		}
		for _, h := range holders {
			reply.Holders = append(reply.Holders, holderReply(h))
		}
		return reply, nil
	})
}

// ListHosts says which host each holder belongs to, for package auth. It runs on shard 0.
func (s Holders) ListHosts(ctx context.Context, req *api.ListHostsRequest) (*api.ListHostsResponse, error) {
	const page = 256 // small, because it is read in a decision, which grants wait for
	// This waits for no ownership record, because there may be many pages, and no history gives a
	// number to another host (I14).
	return ownership.Answer(ctx, s.Arbiter, nil, arbiter.Grant, func(tx *catalog.Tx) (*api.ListHostsResponse, error) {
		hosts, more := registry.Hosts(tx, req.AfterHolder, page)
		checked, err := ids.ParseHolder(req.CheckHolder)
		foreign := err == nil && !tx.KnowsAs([]byte(tx.State.Secret), checked)
		return &api.ListHostsResponse{Hosts: hosts, More: more, ForeignNumber: foreign}, nil
	})
}

// Tasks returns the background tasks that finish fences, whoever started them, and that exchange
// loads with the other shards. Each step handles up to batch items.
func (s *Shard) Tasks(batch int) []task.Task {
	drain := task.Task{Name: "release fenced holds", Step: func(ctx context.Context) (time.Duration, error) {
		if view := s.Arbiter.Committed(); !view.Draining() {
			return task.Idle(ctx, 100*time.Millisecond), view.Err()
		}
		return 0, s.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) { tx.Drain(batch) })
	}}
	compare := task.Task{Name: "compare loads", Step: loadsOf(s).compareLoadsWhileAwake()}
	trash := task.Task{Name: "empty the trash", Step: s.Deletions().emptyTrash}
	rename := task.Task{Name: "give names back", Step: s.Names().DriveRenamings}
	if s.ID != 0 {
		return []task.Task{drain, compare, trash, rename}
	}
	return []task.Task{
		drain, compare, trash, rename,
		{Name: "drive deletions", Step: s.Deletions().driveUnnamings()},
		{Name: "drive fences", Step: s.Fences().deliverAllFences},
		{Name: "expire intents", Step: s.Names().expireIntents},
		{Name: "copy names", Step: (&nameCopier{Shard: s}).step},
		{Name: "forget names' previous values", Step: s.Names().forgetPrevious},
	}
}
