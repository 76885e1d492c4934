package auth

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// A scheduler's key may name the hosts that it manages. It may then list their holders, and fence those that are silent.

func manages(who *certs.Identity, host string) bool { return apikey.Scope(who.Hosts).HasHost(host) }

// VisibleHosts says of which hosts' events a request's caller may be told. On a node with no guard, that is all.
func VisibleHosts(ctx context.Context) (all bool, named []string) {
	who := identity(ctx)
	if who == nil || slices.Contains(admins, who.Role) {
		return true, nil
	}
	return false, who.Hosts
}

func (g *Guard) fencesHolder(ctx context.Context, who *certs.Identity, req *api.FenceHostRequest) error {
	err := g.fencesOwnHolder(ctx, who, req)
	if len(who.Hosts) == 0 || api.ReasonOf(err) != api.PermissionDenied {
		return err
	}
	return g.fencesManagedHolders(ctx, who, &api.FenceHostsRequest{Holders: []string{req.Holder}, EvenIfAlive: req.EvenIfAlive || req.Rebooted})
}

func (g *Guard) fencesManagedHolders(ctx context.Context, who *certs.Identity, req *api.FenceHostsRequest) error {
	if len(who.Hosts) == 0 {
		return denied(who, "manages no hosts; `tidemark api-key create --hosts` makes a key that does")
	}
	if req.EvenIfAlive {
		return denied(who, "may fence only hosts that have stopped sending heartbeats; an admin can fence the others")
	}
	for _, id := range req.Holders {
		holder, err := ids.ParseHolder(id)
		if err != nil {
			return api.Errorf(api.InvalidArgument, "holders: %v", err)
		}
		host, err := g.hosts.of(ctx, holder.Number)
		if err != nil {
			return api.Errorf(api.Unavailable, "asking shard 0 whose holder this is: %v", err)
		}
		if !manages(who, host) {
			return denied(who, "may fence only the hosts %q, and %v is of none of them", who.Hosts, holder)
		}
	}
	return nil
}

// keepToManagedHolders removes from a listing of all holders those that a key neither owns nor
// manages. A page token is a holder's ID too, so a page must end on one that the key may see.
func (g *Guard) keepToManagedHolders(ctx context.Context, who *certs.Identity, listing *api.ListHoldersResponse) error {
	const largestPage = 1000
	isOthers := func(h *api.Holder) bool { return !manages(who, h.Host) && ownHost(who, h.Host) != nil }
	listing.Holders = slices.DeleteFunc(listing.Holders, isOthers)
	for len(listing.Holders) == 0 && listing.NextPageToken != "" {
		next, err := g.catalog.ListHolders(ctx, &api.ListHoldersRequest{PageSize: largestPage, PageToken: listing.NextPageToken})
		if err != nil {
			return err
		}
		listing.NextPageToken = next.NextPageToken
		if shown := slices.DeleteFunc(next.Holders, isOthers); len(shown) > 0 {
			listing.Holders = shown[:1] // a single holder fits any page size
			listing.NextPageToken = shown[0].Id
		}
	}
	if listing.NextPageToken != "" {
		listing.NextPageToken = listing.Holders[len(listing.Holders)-1].Id
	}
	return nil
}
