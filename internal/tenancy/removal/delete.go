package removal

import (
	"context"
	"encoding/base64"
	"maps"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/certs"
)

const pageSize = 1000

// Cluster has a node's own calls, which no guard checks. The shards check the Caller of each deletion,
// so a forged page token deletes nothing that its sender could not delete anyway.
type Cluster interface {
	ListSandboxes(context.Context, *api.ListSandboxesRequest) (*api.ListSandboxesResponse, error)
	GetSandbox(context.Context, *api.GetSandboxRequest) (*api.SandboxResponse, error)
	PlanDeletion(context.Context, *api.PlanDeletionRequest) (*api.PlanDeletionResponse, error)
	ListSnapshots(context.Context, *api.ListSnapshotsRequest) (*api.ListSnapshotsResponse, error)
	ListNames(context.Context, *api.ListNamesRequest) (*api.ListNamesResponse, error)
	GetSnapshot(context.Context, *api.GetSnapshotRequest) (*api.GetSnapshotResponse, error)
	BeginChange(context.Context, *api.BeginChangeRequest) (*api.BeginChangeResponse, error)
	SetName(context.Context, *api.SetNameRequest) (*api.SetNameResponse, error)
	DeleteSandbox(context.Context, *api.DeleteSandboxRequest) (*api.SandboxResponse, error)
	DeleteSnapshot(context.Context, *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error)
}

// These are the stages of a deletion. Sandboxes come before snapshots, because a purge turns named checkpoints into plain snapshots.
const (
	trashedSandboxes = iota
	trashedSnapshots
	liveSandboxes
	liveSnapshots
	remainingNames
	finished
)

// A deletion is one call of DeleteNamespace.
type deletion struct {
	cluster Cluster
	req     *api.DeleteNamespaceRequest
	// emptiesTrash says that the snapshots of its page, if any, were found in the trash.
	emptiesTrash bool

	mu    sync.Mutex
	reply *api.DeleteNamespaceResponse
	// uncited has the serial of each refusal that has stopped a deletion, by snapshot.
	uncited map[string]uint64
	// fewerNames has the new checksum of each snapshot that has only lost some of its names so far.
	fewerNames map[string]uint64
}

// Delete deletes what the request's page token names, and puts what it finds next into the reply's.
func Delete(ctx context.Context, cluster Cluster, req *api.DeleteNamespaceRequest) (*api.DeleteNamespaceResponse, error) {
	page, err := openPage(req)
	if err != nil {
		return nil, err
	}
	if err := refusePattern(ctx, cluster, req); err != nil {
		return nil, err
	}
	d := &deletion{
		cluster: cluster, req: req, emptiesTrash: page.Stage <= liveSandboxes,
		reply: &api.DeleteNamespaceResponse{}, uncited: map[string]uint64{}, fewerNames: map[string]uint64{},
	}
	if err := forEach(page.Sandboxes, func(box *api.DeleteSandboxRequest) error { return d.deleteSandbox(ctx, box) }); err != nil {
		return nil, err
	}
	if err := forEach(page.Snapshots, func(s *api.Snapshot) error { return d.deleteSnapshot(ctx, page, s) }); err != nil {
		return nil, err
	}
	// This may be a late try of a call that has listed those snapshots as left. So only the caller's next request cites the refusals.
	page.AfterRefusals = d.uncited
	maps.Copy(page.NameSums, d.fewerNames)
	if len(d.uncited)+len(d.fewerNames) > 0 {
		page.Snapshots = slices.DeleteFunc(page.Snapshots, func(s *api.Snapshot) bool { return d.uncited[s.Id] == 0 && d.fewerNames[s.Id] == 0 })
		return d.replyWith(page)
	}
	page.Sandboxes, page.Snapshots, page.NameSums = nil, nil, nil
	page.ListingToken, err = d.find(ctx, page)
	if err != nil {
		return nil, err
	}
	if page.ListingToken == "" {
		page.Stage++
	}
	if page.Stage == finished {
		return d.reply, nil
	}
	return d.replyWith(page)
}

func (d *deletion) replyWith(next *api.NamespaceDeletionPage) (*api.DeleteNamespaceResponse, error) {
	encoded, err := proto.Marshal(next)
	d.reply.NextPageToken = base64.RawURLEncoding.EncodeToString(encoded)
	return d.reply, err
}

// refusePattern refuses "team-*", unless a namespace really has that name. API keys take
// patterns, so the caller would believe that "team-a" was deleted.
func refusePattern(ctx context.Context, cluster Cluster, req *api.DeleteNamespaceRequest) error {
	if req.PageToken != "" || !strings.HasSuffix(req.Namespace, "*") {
		return nil
	}
	plan, err := cluster.PlanDeletion(ctx, &api.PlanDeletionRequest{Namespace: req.Namespace})
	if err == nil && plan.Snapshots+plan.Sandboxes == 0 {
		return api.Errorf(api.InvalidArgument, "namespace: nothing is in %q, and a deletion takes no pattern; name each namespace", req.Namespace)
	}
	return err
}

func openPage(req *api.DeleteNamespaceRequest) (*api.NamespaceDeletionPage, error) {
	if req.Namespace == "" {
		return nil, api.Errorf(api.InvalidArgument, `namespace: name it; the default one is "default"`)
	}
	page := &api.NamespaceDeletionPage{Namespace: req.Namespace, SkipTrash: req.SkipTrash, Stage: liveSandboxes}
	if req.SkipTrash {
		page.Stage = trashedSandboxes
	}
	if req.PageToken == "" {
		return page, nil
	}
	encoded, err := base64.RawURLEncoding.DecodeString(req.PageToken)
	const mostBytes = 128 * pageSize
	readable := err == nil && len(encoded) <= mostBytes && proto.Unmarshal(encoded, page) == nil
	fitsRequest := page.Namespace == req.Namespace && page.SkipTrash == req.SkipTrash
	inBounds := page.Stage < finished && len(page.Snapshots)+len(page.Sandboxes) <= pageSize
	if !readable || !fitsRequest || !inBounds {
		return nil, api.Errorf(api.InvalidArgument, "page_token: it is not from this deletion; start again with none")
	}
	return page, nil
}

// find fills a page from its stage's listing, and returns the token with which that goes on.
func (d *deletion) find(ctx context.Context, page *api.NamespaceDeletionPage) (next string, _ error) {
	switch page.Stage {
	case trashedSandboxes, liveSandboxes:
		return d.findSandboxes(ctx, page)
	case trashedSnapshots, liveSnapshots:
		return d.findSnapshots(ctx, page)
	}
	if strings.Contains(page.Namespace, "/") { // The names that begin like it are another namespace's.
		return "", nil
	}
	listed, err := d.cluster.ListNames(ctx, &api.ListNamesRequest{Prefix: page.Namespace + "/", PageSize: pageSize, PageToken: page.ListingToken})
	for _, n := range listed.GetNames() {
		d.leave(n.Name, api.LeftName)
	}
	return listed.GetNextPageToken(), err
}

func (d *deletion) findSandboxes(ctx context.Context, page *api.NamespaceDeletionPage) (next string, _ error) {
	listed, err := d.cluster.ListSandboxes(ctx, &api.ListSandboxesRequest{
		Namespace: page.Namespace, Deleted: page.Stage == trashedSandboxes, PageSize: pageSize, PageToken: page.ListingToken,
	})
	for _, box := range listed.GetSandboxes() {
		if box.Writer != "" {
			d.leave(box.Name, api.LeftRunning)
			continue
		}
		if box.Undeletions > 0 {
			d.leaveUndeleted(box.Id, box.Undeletions)
			continue
		}
		page.Sandboxes = append(page.Sandboxes, &api.DeleteSandboxRequest{
			Token: ids.NewToken().String(), Sandbox: box.Id, ExpectedGeneration: box.Generation, ExpectedSequence: box.Sequence,
		})
	}
	return listed.GetNextPageToken(), err
}

func (d *deletion) findSnapshots(ctx context.Context, page *api.NamespaceDeletionPage) (next string, _ error) {
	trashed := page.Stage == trashedSnapshots
	listed, err := d.cluster.ListSnapshots(ctx, &api.ListSnapshotsRequest{
		Namespace: page.Namespace, Trashed: trashed, PageSize: pageSize, PageToken: page.ListingToken,
	})
	if err != nil {
		return "", err
	}
	page.NameSums = map[string]uint64{}
	return listed.NextPageToken, forEach(listed.Snapshots, func(s *api.Snapshot) error {
		if trashed {
			d.add(page, s, nil)
			return nil
		}
		return d.sortLive(ctx, page, s)
	})
}

// sortLive puts a live snapshot into a page, unless its sandbox decides what becomes of it.
func (d *deletion) sortLive(ctx context.Context, page *api.NamespaceDeletionPage, s *api.Snapshot) error {
	goesWithSandbox := s.SandboxDeleted
	if s.Sandbox != "" && !goesWithSandbox {
		found, err := d.cluster.GetSandbox(ctx, &api.GetSandboxRequest{Sandbox: s.Sandbox})
		box := found.GetSandbox()
		if !box.GetDeleted() && api.ReasonOf(err) != api.NotFound {
			return err
		}
		// The sandbox may have been deleted since the listing.
		goesWithSandbox = box.GetDeleted() && s.UndeletedUnixMs <= box.DeletedUnixMs
	}
	names, err := d.namesOf(ctx, s.Id)
	if err != nil {
		return err
	}
	if !d.ownsAll(names) {
		d.leave(s.Id, api.LeftNamed)
		return nil
	}
	if !goesWithSandbox {
		d.add(page, s, names)
		return nil
	}
	// A name keeps a checkpoint beyond its sandbox. The last stage lists the names that begin with the namespace.
	for _, name := range names {
		if !strings.Contains(name, "/") {
			d.leave(name, api.LeftName)
		}
	}
	return nil
}

// add notes a snapshot with the names that it has now. The page may be sent at any later time, and takes no others.
func (d *deletion) add(page *api.NamespaceDeletionPage, s *api.Snapshot, names []string) {
	if s.Undeletions > 0 {
		d.leaveUndeleted(s.Id, s.Undeletions)
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	page.Snapshots = append(page.Snapshots, &api.Snapshot{Id: s.Id})
	if len(names) > 0 {
		page.NameSums[s.Id] = sumOf(names)
	}
}

func (d *deletion) stay() (milliseconds int64, _ api.TrashMode) {
	if d.req.SkipTrash {
		return 0, api.TrashMode_TRASH_MODE_PURGE
	}
	return api.DefaultTrash.Milliseconds(), api.TrashMode_TRASH_MODE_UNSPECIFIED
}

func (d *deletion) deleteSandbox(ctx context.Context, req *api.DeleteSandboxRequest) error {
	req.Caller = d.req.Caller
	req.TrashForMs, req.TrashMode = d.stay()
	_, err := d.cluster.DeleteSandbox(ctx, req)
	return d.note(req.Sandbox, &d.reply.Sandboxes, err)
}

// deleteSnapshot deletes a snapshot of a page, with the names that it had when it was found. If it has
// others now, its shard is left to refuse, since only a refusal that the shard has recorded stops a late try.
func (d *deletion) deleteSnapshot(ctx context.Context, page *api.NamespaceDeletionPage, s *api.Snapshot) error {
	req := &api.DeleteSnapshotRequest{Snapshot: s.Id, AfterRefusal: new(page.AfterRefusals[s.Id]), Caller: d.req.Caller}
	req.TrashForMs, req.TrashMode = d.stay()
	if nameSum := page.NameSums[s.Id]; nameSum != 0 {
		names, err := d.namesOf(ctx, s.Id)
		if err != nil {
			return err
		}
		if sumOf(names) == nameSum && d.ownsAll(names) {
			req.Names = names
		}
	}
	if len(req.Names) > pageSize {
		return d.removeFurtherNames(ctx, s, req.Names)
	}
	reply, err := d.cluster.DeleteSnapshot(ctx, req)
	if refusal := reply.GetUncitedRefusal(); refusal != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.uncited[s.Id] = refusal.Serial
		return nil
	}
	if wasLive := !d.emptiesTrash; wasLive && reply.GetReplacedBy() != "" { // The listing may have missed a squash's copy.
		d.leave(reply.ReplacedBy, api.LeftChanged)
	}
	return d.note(s.Id, &d.reply.Snapshots, err)
}

func (d *deletion) ownsAll(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !d.ownsName(name) })
}

// ownsName reports whether a name is the namespace's, and the caller may remove it.
func (d *deletion) ownsName(name string) bool {
	if namespace, _, hasSlash := strings.Cut(name, "/"); hasSlash {
		return namespace == d.req.Namespace
	}
	caller := d.req.Caller
	hasAllNames := certs.Role(caller.GetRole()) != certs.User || slices.Contains(caller.GetWrite(), "*")
	return d.req.Namespace == tenants.DefaultNamespace && hasAllNames
}

// note puts the outcome of one deletion into the reply, or returns its error.
func (d *deletion) note(id string, deleted *int64, err error) error {
	switch api.ReasonOf(err) {
	case "":
		d.mu.Lock()
		defer d.mu.Unlock()
		*deleted++
	case api.NotFound:
	case api.SandboxTaken, api.SandboxMoved, api.SnapshotUndeleted, api.SnapshotNamed, api.NameMoved:
		d.leave(id, api.LeftChanged)
	default:
		return err
	}
	return nil
}

func (d *deletion) leave(what, why string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reply.Left = append(d.reply.Left, &api.Leftover{What: what, Why: why})
}

// leaveUndeleted leaves what has come back from the trash. The request may be from before that, however long ago it was (I17).
func (d *deletion) leaveUndeleted(id string, undeletions uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reply.Left = append(d.reply.Left, &api.Leftover{What: id, Why: api.LeftUndeleted, Undeletions: undeletions})
}
