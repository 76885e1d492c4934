package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/grants"
)

// This file has the calls that name a sandbox by its ID. Only the sandbox's row
// tells its namespace, so the decision itself checks the caller's scope.

// readAccess hides the sandboxes that a caller may not read, so that nobody can count another tenant's.
func readAccess(caller *api.Caller) sandbox.Access {
	return func(namespace string) error {
		if !grants.MayRead(caller, namespace) {
			return schema.UnknownSandbox
		}
		return nil
	}
}

func writeAccess(caller *api.Caller) sandbox.Access {
	return func(namespace string) error {
		if !grants.MayWrite(caller, namespace) {
			return cmp.Or(readAccess(caller)(namespace), error(schema.NotGranted))
		}
		return nil
	}
}

// number adds a number to the fingerprint.
func (f *form) number(n uint64) uint64 {
	f.see(strconv.FormatUint(n, 10))
	return n
}

type sandboxChange interface {
	GetToken() string
	GetSandbox() string
	GetCaller() *api.Caller
}

type sandboxRule = func(*catalog.Tx, sandbox.Change) (schema.Sandbox, error)

// changeSandbox completes a form with the fields that all changes have, and decides the change.
func (sb Sandboxes) changeSandbox(ctx context.Context, f *form, req sandboxChange, rule sandboxRule) (*api.SandboxResponse, error) {
	return run[*api.SandboxResponse](ctx, sb.s, sb.newChangeCall(f, req, rule))
}

func (sb Sandboxes) newChangeCall(f *form, req sandboxChange, rule sandboxRule) Call {
	change := sandbox.Change{Sandbox: field(f, "sandbox", req.GetSandbox(), ids.ParseSandbox), Access: writeAccess(req.GetCaller())}
	change.Request = f.fingerprint(req.GetToken())
	actor := actorOf(req.GetCaller())
	return sb.sandboxCall(f.err, func(tx *catalog.Tx) (*api.Sandbox, error) {
		tx.Actor = actor
		box, err := rule(tx, change)
		return sandboxReply(&tx.View, box), err
	})
}

// sandboxCall returns a call whose decision shows a sandbox.
func (sb Sandboxes) sandboxCall(invalid error, show func(*catalog.Tx) (*api.Sandbox, error)) Call {
	call := sb.s.plainCall(invalid, func(tx *catalog.Tx) (proto.Message, error) {
		box, err := show(tx)
		return &api.SandboxResponse{Sandbox: box}, err
	})
	call.finish = func(reply proto.Message) { sb.withWriterHost(reply.(*api.SandboxResponse).Sandbox) }
	return call
}

// RollBackSandbox makes an earlier checkpoint's layers the head.
func (sb Sandboxes) RollBackSandbox(ctx context.Context, req *api.RollBackSandboxRequest) (*api.SandboxResponse, error) {
	f := newForm("roll back")
	expected := sandbox.Expected{Generation: f.number(req.ExpectedGeneration), Sequence: f.number(req.ExpectedSequence)}
	to := f.number(req.ToSequence)
	if to == 0 {
		f.reject("to_sequence", "give the number of a checkpoint; the first is 1")
	}
	others := sb.askAboutCheckpoint(ctx, req.Sandbox, to)
	return sb.changeSandbox(ctx, f, req, func(tx *catalog.Tx, change sandbox.Change) (schema.Sandbox, error) {
		return sandbox.RollBack(tx, change, expected, to, others)
	})
}

// askAboutCheckpoint asks the other shards about a checkpoint's chain, as a publish does. If there is no such checkpoint, the decision says so.
func (sb Sandboxes) askAboutCheckpoint(ctx context.Context, box string, sequence uint64) catalog.Hearsay {
	others := catalog.Hearsay{LostElsewhere: lossesOf(sb.s).reportedLost}
	id, err := ids.ParseSandbox(box)
	if err != nil {
		return others
	}
	if checkpoint, err := sandbox.CheckpointAt(sb.s.Arbiter.Committed().View, id, sequence); err == nil {
		others.SaidToBeLost = lossesOf(sb.s).askAboutLosses(ctx, checkpoint.Head)
	}
	return others
}

// SetSandboxExpiry changes the time after which a sandbox is deleted.
func (sb Sandboxes) SetSandboxExpiry(ctx context.Context, req *api.SetSandboxExpiryRequest) (*api.SandboxResponse, error) {
	f := newForm("expire sandbox")
	f.number(uint64(req.ExpectedExpiryVersion))
	ttl := f.lifetime("ttl_ms", req.TtlMs)
	return sb.changeSandbox(ctx, f, req, func(tx *catalog.Tx, change sandbox.Change) (schema.Sandbox, error) {
		return sandbox.SetExpiry(tx, change, req.ExpectedExpiryVersion, ttl)
	})
}

// DeleteSandbox deletes a sandbox, or puts it in the trash.
func (sb Sandboxes) DeleteSandbox(ctx context.Context, req *api.DeleteSandboxRequest) (*api.SandboxResponse, error) {
	return run[*api.SandboxResponse](ctx, sb.s, sb.newDeleteSandboxCall(req))
}

func (sb Sandboxes) newDeleteSandboxCall(req *api.DeleteSandboxRequest) Call {
	f := newForm("delete sandbox")
	expected := sandbox.Expected{Generation: f.number(req.ExpectedGeneration), Sequence: f.number(req.ExpectedSequence)}
	stay := f.stay(&api.DeleteSnapshotRequest{TrashForMs: req.TrashForMs, TrashMode: req.TrashMode})
	f.number(uint64(req.TrashForMs))
	f.number(uint64(req.TrashMode))
	if req.Undeletions != 0 { // Stored fingerprints lack it.
		f.number(req.Undeletions)
	}
	return sb.newChangeCall(f, req, func(tx *catalog.Tx, change sandbox.Change) (schema.Sandbox, error) {
		tx.Stay = stay
		return sandbox.Delete(tx, change, expected, req.Undeletions, req.TrashMode == api.TrashMode_TRASH_MODE_PURGE)
	})
}

// UndeleteSandbox takes a sandbox out of the trash.
func (sb Sandboxes) UndeleteSandbox(ctx context.Context, req *api.UndeleteSandboxRequest) (*api.SandboxResponse, error) {
	f := newForm("undelete sandbox")
	generation := f.number(req.ExpectedGeneration)
	return sb.changeSandbox(ctx, f, req, func(tx *catalog.Tx, change sandbox.Change) (schema.Sandbox, error) {
		return sandbox.Undelete(tx, change, generation)
	})
}

// GetSandbox reads a sandbox by its ID.
func (sb Sandboxes) GetSandbox(ctx context.Context, req *api.GetSandboxRequest) (*api.SandboxResponse, error) {
	return run[*api.SandboxResponse](ctx, sb.s, sb.newGetSandboxCall(req))
}

func (sb Sandboxes) newGetSandboxCall(req *api.GetSandboxRequest) Call {
	f := newForm("get")
	id := field(f, "sandbox", req.Sandbox, ids.ParseSandbox)
	return sb.sandboxCall(f.err, func(tx *catalog.Tx) (*api.Sandbox, error) {
		box, err := sandbox.Get(&tx.View, id, readAccess(req.Caller))
		if req.OrGone && errors.Is(err, schema.UnknownSandbox) && tx.WasIssued(tx.State, id.Serial) {
			tx.RestsOnItself() // Its caller may discard writes, so the deletion must be one that no recovery undoes.
			return &api.Sandbox{Id: id.String(), Deleted: true}, nil
		}
		return showSandbox(tx, box, err)
	})
}

// showSandbox answers a read, which waits for the bucket only if the sandbox itself has just changed (S3).
func showSandbox(tx *catalog.Tx, box schema.Sandbox, err error) (*api.Sandbox, error) {
	tx.AllowEarly() // An anchor's pointer is followed early too.
	if err != nil {
		return nil, err
	}
	tx.RestsOn(box.Stamp)
	return sandboxReply(&tx.View, box), nil
}

// ListShardSandboxes lists a namespace's sandboxes on this shard.
func (sb Sandboxes) ListShardSandboxes(ctx context.Context, shardReq *api.ListShardSandboxesRequest) (*api.ListSandboxesResponse, error) {
	req := shardReq.Request
	if req.GetHost() != "" {
		return sb.listHostSandboxes(ctx, req)
	}
	f := newForm("list")
	namespace := f.namespace(req.GetNamespace())
	after := optional(f, "page_token", req.GetPageToken(), parseCursor)
	size := f.pageSize(req.GetPageSize())
	filter := f.sandboxFilter(req)
	if f.err != nil {
		return nil, f.err
	}
	return look(ctx, sb.s, func(view catalog.Committed) (*api.ListSandboxesResponse, error) {
		reply := &api.ListSandboxesResponse{}
		page, next := sandbox.Search(view.View, namespace, req.GetDeleted(), filter, after, size)
		if next.Serial != 0 {
			reply.NextPageToken = fmt.Sprintf("%d.%s", next.Serial, next.Own)
		}
		for _, box := range page {
			reply.Sandboxes = append(reply.Sandboxes, sb.withWriterHost(sandboxReply(view.View, box)))
		}
		return reply, nil
	})
}

func parseCursor(token string) (sandbox.Cursor, error) {
	number, own, _ := strings.Cut(token, ".")
	serial, err := parsePageNumber(number)
	return sandbox.Cursor{Own: own, Serial: serial}, err
}

func parsePageNumber(token string) (uint64, error) {
	n, err := strconv.ParseUint(token, 10, 63)
	if err != nil {
		return 0, fmt.Errorf("%.64q is not from this listing; start again with none", token)
	}
	return n, nil
}

// ListCheckpoints lists a sandbox's checkpoints.
func (sb Sandboxes) ListCheckpoints(ctx context.Context, req *api.ListCheckpointsRequest) (*api.ListSnapshotsResponse, error) {
	f := newForm("list")
	id := field(f, "sandbox", req.Sandbox, ids.ParseSandbox)
	after := optional(f, "page_token", req.PageToken, parsePageNumber)
	size := f.pageSize(req.PageSize)
	if f.err != nil {
		return nil, f.err
	}
	return look(ctx, sb.s, func(view catalog.Committed) (*api.ListSnapshotsResponse, error) {
		state := view.State()
		if _, err := sandbox.Get(view.View, id, readAccess(req.Caller)); err != nil {
			return nil, err
		}
		reply := &api.ListSnapshotsResponse{}
		page, next := sandbox.Checkpoints(view.View, id, after, size)
		if next != 0 {
			reply.NextPageToken = strconv.FormatUint(next, 10)
		}
		for _, checkpoint := range page {
			listed := snapshotReply(checkpoint)
			_, listed.Missing = lossesOf(sb.s).findingIn(view.View, &state, checkpoint.Head)
			reply.Snapshots = append(reply.Snapshots, listed)
		}
		return reply, nil
	})
}

func sandboxReply(v *schema.View, box schema.Sandbox) *api.Sandbox {
	if box.Stage == schema.SandboxPurging {
		return &api.Sandbox{Id: box.ID.String(), Deleted: true}
	}
	reply := &api.Sandbox{
		OwnBytes: sandbox.OwnBytes(v, box),
		Id:       box.ID.String(), Name: box.Name.String(), Namespace: box.Name.Namespace,
		Generation: box.Generation, Sequence: box.Sequence, Undeletions: box.Undeletions,
		CreatedUnixMs: box.Created, ExpiresUnixMs: box.Expires, ExpiryVersion: box.ExpiryVersion,
		Deleted: box.Stage != schema.SandboxLive, TrashedUntilUnixMs: box.TrashedUntil, DeletedUnixMs: box.TrashedSince,
	}
	if box.Head.Serial != 0 {
		reply.Head = box.Head.String()
	}
	if box.Base.Layer.Serial != 0 {
		reply.BaseLayer = box.Base.Layer.String()
	}
	if sandbox.HasWriter(v, box) {
		reply.Writer = box.Writer
	}
	showLabelsAndParent(reply, box)
	return reply
}

// withWriterHost names the writer's host, if this node has heard of it.
func (sb Sandboxes) withWriterHost(box *api.Sandbox) *api.Sandbox {
	if writer, none := ids.ParseHolder(box.Writer); none == nil && sb.s.KnownHosts != nil {
		box.WriterHost, _ = sb.s.KnownHosts.Known(writer.Number)
	}
	return box
}

func (sb Sandboxes) sandboxResponse(box *api.Sandbox, err error) (*api.SandboxResponse, error) {
	if err != nil {
		return nil, err
	}
	return &api.SandboxResponse{Sandbox: sb.withWriterHost(box)}, nil
}
