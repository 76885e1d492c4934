package auth

import (
	"context"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// machineOf returns the name under which a caller's holders are registered. For an
// API key that is its ID, because keys of different tenants may have one name.
func machineOf(who *certs.Identity) string {
	if who.IsKey {
		return who.ID
	}
	return who.Name
}

// hostNameFor returns the host name under which a caller registers. For the bearer of an API key,
// that is the given name prefixed with the key's ID.
func hostNameFor(who *certs.Identity, given string) string {
	if !who.IsKey || ownHost(who, given) == nil {
		return given
	}
	return who.ID + "/" + given
}

func (*Guard) registersItself(_ context.Context, who *certs.Identity, req *api.RegisterHostRequest) error {
	req.Host = hostNameFor(who, req.Host)
	return ownHost(who, req.Host)
}

func (*Guard) listsOwnHolders(_ context.Context, who *certs.Identity, req *api.ListHoldersRequest) error {
	listsAllManaged := req.Host == "" && len(who.Hosts) > 0 // keepToManagedHolders narrows the reply
	if listsAllManaged || manages(who, req.Host) {
		return nil
	}
	req.Host = hostNameFor(who, req.Host)
	return ownHost(who, req.Host)
}

// checkHoldersOfScheduler denies a scheduler that asks about a host that it does not manage. Its request has been turned into one about a
// machine of its own key, and an empty answer would tell it that the host has nothing left to fence.
func (g *Guard) checkHoldersOfScheduler(ctx context.Context, who *certs.Identity, req *api.ListHoldersRequest, listing *api.ListHoldersResponse) error {
	if who.Role != certs.User {
		return nil
	}
	if req.Host == "" {
		return g.keepToManagedHolders(ctx, who, listing)
	}
	isScheduler := who.SignsGrants || len(who.Hosts) > 0
	if !isScheduler || manages(who, req.Host) {
		return nil
	}
	if len(listing.Holders) > 0 || req.PageToken != "" {
		return nil
	}
	asked := strings.TrimPrefix(req.Host, who.ID+"/")
	if asked == "" { // A program lists all its own holders like this, also before it has any.
		return nil
	}
	others, err := g.catalog.ListHolders(ctx, &api.ListHoldersRequest{Host: asked, PageSize: 1})
	if len(others.GetHolders()) > 0 {
		return denied(who, "may list only the holders that it has registered itself; use an admin's credential for those of %q, or a key made with --hosts", asked)
	}
	return err
}

// ownHost returns an error unless a host name belongs to the caller. The host "a" owns "a" and
// every name under it, such as "a/cli".
func ownHost(who *certs.Identity, host string) error {
	if machine, _, _ := strings.Cut(host, "/"); machine != machineOf(who) {
		return denied(who, "may act only as %[1]s, or as %[1]s/SOMETHING", machineOf(who))
	}
	return nil
}

// ownHolder returns an error unless a holder belongs to the caller. The shard checks the signature
// in the holder's ID. A holder with no host is not found, which tells a host that the catalog has gone
// back in time, and that it must register again.
func (g *Guard) ownHolder(ctx context.Context, who *certs.Identity, number uint32) error {
	host, err := g.hosts.of(ctx, number)
	if err != nil {
		return api.Errorf(api.Unavailable, "asking shard 0 whose holder this is: %v", err)
	}
	if host == "" && number != schema.LinkHolder {
		return api.Errorf(api.NotFound, "the catalog does not know whose holder this is; after a salvage, register again")
	}
	return ownHost(who, host)
}

// ownHolds returns an error unless all the holds belong to the caller. It can trust the holder's
// number in a hold's ID, because that number is part of the hold's key in the catalog.
func (g *Guard) ownHolds(ctx context.Context, who *certs.Identity, field string, holds ...string) error {
	for _, id := range holds {
		hold, err := ids.ParseHold(id)
		if err != nil {
			return api.Errorf(api.InvalidArgument, "%s: %v", field, err)
		}
		if err := g.ownHolder(ctx, who, hold.Holder); err != nil {
			return err
		}
	}
	return nil
}

func (g *Guard) ofOwnHold(ctx context.Context, who *certs.Identity, req interface{ GetHold() string }) error {
	return denyUnowned(who, g.ownHolds(ctx, who, "hold", req.GetHold()))
}

func (g *Guard) fencesOwnHolder(ctx context.Context, who *certs.Identity, req *api.FenceHostRequest) error {
	return denyUnowned(who, g.asOwnHolder(ctx, who, req))
}

// denyUnowned is for the calls that end holds. After a salvage a holder with no host may still
// have some, so the caller must not be led to believe that they are gone.
func denyUnowned(who *certs.Identity, err error) error {
	if api.ReasonOf(err) == api.NotFound {
		return denied(who, "may not end the holds of a holder whose host the catalog does not know; an admin can fence it")
	}
	return err
}

// citesOwnHolds returns an error if a request cites another's hold. It removes from the request the
// holds whose holder the catalog has lost. A volume goes on citing those after a salvage, so they
// must not fail its calls. But nothing says whose they are, so they must not allow anything either.
func (g *Guard) citesOwnHolds(ctx context.Context, who *certs.Identity, request any) error {
	req, cites := request.(citing)
	if !cites {
		return nil
	}
	var own []string
	for _, hold := range req.GetCitedHolds() {
		err := g.ownHolds(ctx, who, "cited_holds", hold)
		if err == nil {
			own = append(own, hold)
		} else if api.ReasonOf(err) != api.NotFound {
			return err
		}
	}
	if len(own) < len(req.GetCitedHolds()) {
		setCitedHolds(req, own)
	}
	return nil
}

// A citing is a request with the field cited_holds.
type citing interface {
	proto.Message
	GetCitedHolds() []string
}

func setCitedHolds(req citing, holds []string) {
	message := req.ProtoReflect()
	list := message.Mutable(message.Descriptor().Fields().ByName("cited_holds")).List()
	list.Truncate(0)
	for _, hold := range holds {
		list.Append(protoreflect.ValueOfString(hold))
	}
}

func (g *Guard) asOwnHolder(ctx context.Context, who *certs.Identity, req interface{ GetHolder() string }) error {
	holder, err := ids.ParseHolder(req.GetHolder())
	if err != nil {
		return api.Errorf(api.InvalidArgument, "holder: %v", err)
	}
	err = g.ownHolder(ctx, who, holder.Number)
	if api.ReasonOf(err) == api.PermissionDenied && holder.TaggedFor(machineOf(who)) {
		return api.Errorf(api.NotFound, "the catalog has gone back in time, and has given this holder's number to another host; register again")
	}
	if err != nil {
		return err
	}
	return g.citesOwnHolds(ctx, who, req)
}

func (g *Guard) sealsHeldLayer(ctx context.Context, who *certs.Identity, req *api.SealRequest) error {
	if err := g.citesOwnHolds(ctx, who, req); err != nil {
		return err
	}
	return g.Grants.Seal(ctx, g.catalog, req)
}

func (g *Guard) getsHeldLayer(ctx context.Context, who *certs.Identity, req *api.GetLayerRequest) error {
	if err := g.citesOwnHolds(ctx, who, req); err != nil {
		return err
	}
	return g.Grants.ReadLayer(ctx, g.catalog, callerOf(who), req.CitedHolds, req.Layer)
}

func (g *Guard) getsHeldSnapshot(ctx context.Context, who *certs.Identity, req *api.GetSnapshotRequest) error {
	if req.OnlyIfIntact { // as in getsSnapshot
		return denied(who, "may delete no snapshot, and so may not set only_if_intact")
	}
	if err := g.citesOwnHolds(ctx, who, req); err != nil {
		return err
	}
	return g.Grants.ReadSnapshot(ctx, g.catalog, callerOf(who), req.CitedHolds, req.Snapshot)
}

// getsHeldName lets a host see only the names of snapshots that it may see. A name can move at any
// moment, so the real check is in checkNameOfHost, which looks at the answer.
func (g *Guard) getsHeldName(ctx context.Context, who *certs.Identity, req *api.GetNameRequest) error {
	if err := g.citesOwnHolds(ctx, who, req); err != nil {
		return err
	}
	return g.Grants.ReadLayer(ctx, g.catalog, callerOf(who), req.CitedHolds, "")
}

// checkNameOfHost is given the outcome of a host's GetName, and returns the error for it. It
// returns the same error for another tenant's name as for a name that does not exist, so that a
// host cannot find out which names exist.
func (g *Guard) checkNameOfHost(ctx context.Context, who *certs.Identity, req *api.GetNameRequest, reply any, failure error) error {
	if failure == nil {
		failure = g.Grants.ReadSnapshot(ctx, g.catalog, callerOf(who), req.CitedHolds, reply.(*api.GetNameResponse).Snapshot)
	}
	if reason := api.ReasonOf(failure); reason == api.NotFound || reason == api.NotGranted {
		return api.Errorf(api.NotGranted, "the name is not that of a snapshot which the cited holds have; a scheduler resolves names")
	}
	return failure
}
