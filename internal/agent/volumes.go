package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/life"
	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
	"github.com/tidemark/tidemark/layer"
)

// defaultMemory is the name of the file that is mapped, unless a request says otherwise.
const defaultMemory = "memory"

func (a *agent) OpenVolume(ctx context.Context, req *api.OpenVolumeRequest) (*api.OpenVolumeResponse, error) {
	if err := checkSandboxFields(req); err != nil {
		return nil, err
	}
	if cmp.Or(req.Snapshot, req.Grant, req.ForkOf, req.Sandbox) == "" {
		return nil, api.Errorf(api.InvalidArgument, "give the snapshot to open")
	}
	if req.Grant != "" && req.ForkOf != "" {
		return nil, api.Errorf(api.InvalidArgument, "give a grant or a volume to fork, not both")
	}
	started := takeStart(&req.StartedUnixMs)
	v, err := a.addVolume(ctx, req.Name, req, req.Memory, func(o volume.OpenOptions) (*volume.Volume, error) {
		o.Started = started
		o.Grant = req.Grant
		if opensSandbox(req) {
			return a.openSandbox(ctx, req, o)
		}
		if req.ForkOf != "" {
			original, err := a.findVolume(req.ForkOf, req.ForkOfId)
			if err != nil {
				return nil, err
			}
			o.ForkOf = original
		}
		return a.manager.Open(ctx, req.Name, req.Snapshot, o)
	})
	if err != nil {
		return nil, err
	}
	err = a.refuseMisfit(ctx, v, req)
	if err != nil {
		return nil, err
	}
	if req.Durable {
		if err := v.Place.AwaitPromise(ctx); err != nil {
			return nil, err
		}
	}
	described, err := a.handOver(ctx, v, req)
	if err != nil {
		return nil, err
	}
	return &api.OpenVolumeResponse{Volume: described}, nil
}

func (a *agent) CreateVolume(ctx context.Context, req *api.CreateVolumeRequest) (*api.CreateVolumeResponse, error) {
	for name, size := range req.Files {
		if layer.CheckName(name) != nil || volumefs.IsHidden(name) || size < 0 {
			return nil, api.Errorf(api.InvalidArgument, "there can be no file %q of %d bytes", name, size)
		}
	}
	started := takeStart(&req.StartedUnixMs)
	v, err := a.addVolume(ctx, req.Name, req, req.Memory, func(o volume.OpenOptions) (*volume.Volume, error) {
		o.Started = started
		o.Grant = req.Grant
		return a.manager.Create(ctx, req.Name, req.Files, o)
	})
	if err != nil {
		return nil, err
	}
	described, err := a.handOver(ctx, v, req)
	if err != nil {
		return nil, err
	}
	return &api.CreateVolumeResponse{Volume: described}, nil
}

func (a *agent) ExtendVolume(ctx context.Context, req *api.ExtendVolumeRequest) (*api.ExtendVolumeResponse, error) {
	err := a.awaitReady(ctx)
	if err != nil {
		return nil, err
	}
	v, err := a.findVolume(req.Name, req.Id)
	if err != nil {
		return nil, err
	}
	err = v.Grant.Extend(ctx, req.Grant)
	if err != nil {
		return nil, err
	}
	return &api.ExtendVolumeResponse{Volume: a.describe(v)}, nil
}

// findVolume returns the open volume with a name. If id is not 0, it must have that ID too, so that
// a call for a closed volume cannot reach a later one of the same name.
func (a *agent) findVolume(name string, id uint64) (*volume.Volume, error) {
	v := a.manager.Volume(name)
	if v == nil {
		return nil, api.Errorf(api.NotFound, "no volume %q is open", name)
	}
	if id != 0 && id != v.ID() {
		return nil, api.Errorf(api.NotFound, "the volume %q with the ID %d has been closed or rolled back, and another volume has its name now", name, id)
	}
	return v, nil
}

const nameLockPrefix = "name/"

// lockName locks a volume's name, so that other opens and closes of that name wait.
func (a *agent) lockName(ctx context.Context, name string) (unlock func(), err error) {
	err = layer.CheckName(name)
	if err != nil {
		return nil, api.Errorf(api.InvalidArgument, "the volume's name: %v", err)
	}
	err = a.awaitReady(ctx)
	if err != nil {
		return nil, err
	}
	return a.locks.lock(ctx, nameLockPrefix+name)
}

// takeStart is startOf, but clears the request's field, which must not make a repeat look like another request.
func takeStart(startedUnixMs *int64) time.Time {
	started := startOf(*startedUnixMs)
	*startedUnixMs = 0
	return started
}

// startOf returns when a call started, with a monotonic reading.
func startOf(startedUnixMs int64) time.Time {
	now := time.Now()
	if startedUnixMs <= 0 || startedUnixMs > now.UnixMilli() {
		return now
	}
	return now.Add(time.UnixMilli(startedUnixMs).Sub(now))
}

// isSurelyBefore reports whether a call started before an event, although its start was rounded down.
func isSurelyBefore(started, event time.Time) bool {
	return started.Add(time.Millisecond).Before(event)
}

// A volumeRequest opens or creates a volume.
type volumeRequest interface {
	proto.Message
	GetToken() string
}

// addVolume makes a volume and shows it in the mount. If req is a retry, it returns the volume that
// the first try made.
func (a *agent) addVolume(ctx context.Context, name string, req volumeRequest, memory *string,
	makeVolume func(volume.OpenOptions) (*volume.Volume, error),
) (*volume.Volume, error) {
	unlock, err := a.lockName(ctx, name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	err = a.checkLife()
	if err != nil {
		return nil, err
	}
	if v := a.manager.Volume(name); v != nil {
		return v, a.checkRepeat(ctx, v, req)
	}
	opening, err := receipt.OfCall(req.GetToken(), essenceOf(req))
	if err != nil {
		return nil, err
	}
	if a.isCordoned() {
		return nil, errCordoned()
	}
	err = a.manager.CheckTokenUnspent(name, opening)
	if err != nil {
		return nil, err
	}
	o := volume.OpenOptions{Memory: defaultMemory, Receipt: opening}
	if memory != nil {
		o.Memory = *memory
	}
	v, err := makeVolume(o)
	if errors.Is(err, layer.ErrIndexTooLarge) {
		err = adviseAboutIndexes(err)
	}
	if err != nil {
		return nil, err
	}
	err = checkMemory(v, o.Memory)
	if err == nil {
		err = v.Receipts.SpendToken()
	}
	if err != nil {
		return nil, errors.Join(err, v.Receipts.ForgetOpening(), a.closer.removeVolume(ctx, v))
	}
	a.fs.Add(v)
	a.prefetcher.Start(v)
	return v, nil
}

func errCordoned() error {
	return api.Errorf(api.HostCordoned, "this host takes no new volumes; use another, or run `tidemark agent uncordon`")
}

func adviseAboutIndexes(err error) error {
	return fmt.Errorf("%w; the indexes get an eighth of the agent's --max-memory, so raise that, close volumes, or use another host", err)
}

// handOver returns the reply to a request that has made or found a volume. With no token, a repeat looks like
// another job's call, so only one such request gets the volume. One whose caller has hung up does not count.
func (a *agent) handOver(ctx context.Context, v *volume.Volume, req volumeRequest) (*api.Volume, error) {
	described := a.describe(v)
	if req.GetToken() != "" {
		return described, nil
	}
	unlock, err := a.lockName(ctx, v.Name())
	if err != nil {
		return nil, err
	}
	defer unlock()
	if a.manager.Volume(v.Name()) != v || !repeatsOpening(v, req) {
		return nil, openFromAnother(v, req)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return described, v.Receipts.ForgetOpening()
}

func openFromAnother(v *volume.Volume, req volumeRequest) error {
	advice := ""
	if req.GetToken() == "" {
		advice = "; that may have been an earlier try of this call, which has no token to show it, so send one"
	}
	return api.Errorf(api.AlreadyExists, "volume %s is open from another request; close it, or choose another name%s", v.Name(), advice)
}

// checkRepository returns an error if the nodes are another repository's, whose word on a receipt means nothing.
func (a *agent) checkRepository() error {
	if cause := a.life.Ended(); errors.Is(cause, life.ErrWrongRepository) {
		return cause
	}
	return nil
}

// checkLife returns the reason if the host can save nothing.
func (a *agent) checkLife() error {
	cause := a.life.Ended()
	if cause == nil || errors.Is(cause, life.ErrWrongRepository) {
		return cause
	}
	return volume.ErrFenced
}

func (a *agent) checkRepeat(ctx context.Context, v *volume.Volume, req volumeRequest) error {
	err := v.Status().Err
	if errors.Is(err, volume.ErrRebooted) || errors.Is(err, volume.ErrDamaged) {
		return api.Errorf(api.AlreadyExists, "volume %s is still listed: %v", v.Name(), err)
	}
	if !repeatsOpening(v, req) {
		return openFromAnother(v, req)
	}
	if req.GetToken() != "" {
		return nil
	}
	// With no token, a repeat looks like a new call. Both are served right only by a volume that is still fresh.
	a.closer.collectMappedStores(ctx, v)
	fresh, err := v.IsFresh(ctx)
	if err == nil && !fresh {
		return api.Errorf(api.AlreadyExists, "volume %s is open, and has been used or its snapshot's name has moved; close it, or choose another name", v.Name())
	}
	return err
}

// checkMemory returns an error if a volume's memory file cannot be mapped as the request asked.
func checkMemory(v *volume.Volume, memory string) error {
	if v.Mapped() == nil && memory != "" && memory != defaultMemory {
		return api.Errorf(api.InvalidArgument, "there is no file %q to map as memory", memory)
	}
	if v.Mapped() != nil && v.Mapped().Size() > vmm.MaxMemory {
		return api.Errorf(api.InvalidArgument, `%s has more than the %d GiB that can be mapped as memory; open it with --memory ""`, memory, vmm.MaxMemory>>30)
	}
	if v.Mapped() != nil && v.File(memory+volumefs.DiffSuffix) != nil {
		return api.Errorf(api.InvalidArgument, `the file %s%s would be hidden by the writable view of %s; open it with --memory ""`,
			memory, volumefs.DiffSuffix, memory)
	}
	return nil
}

func (a *agent) ListVolumes(ctx context.Context, req *api.ListVolumesRequest) (*api.ListVolumesResponse, error) {
	started := startOf(req.StartedUnixMs)
	err := a.awaitReady(ctx)
	if err != nil {
		return nil, err
	}
	volumes := slices.DeleteFunc(a.manager.Volumes(), func(v *volume.Volume) bool { return req.Name != "" && v.Name() != req.Name })
	if req.StartedUnixMs == 0 {
		a.closer.collectMappedStores(ctx, volumes...)
	}
	resp := &api.ListVolumesResponse{}
	for _, v := range volumes {
		if req.StartedUnixMs != 0 && isSurelyBefore(started, v.Made()) {
			continue
		}
		resp.Volumes = append(resp.Volumes, a.describe(v))
	}
	return resp, nil
}

// path returns a volume's directory in the mount.
func (a *agent) path(v *volume.Volume) string { return filepath.Join(a.Mount, v.Name()) }

func (a *agent) describe(v *volume.Volume) *api.Volume {
	status := v.Status()
	described := &api.Volume{
		Name:         v.Name(),
		Id:           v.ID(),
		Path:         a.path(v),
		Snapshot:     status.Snapshot,
		Files:        map[string]int64{},
		Depth:        int32(status.Depth),
		DirtyBytes:   status.DirtyBytes,
		StoredBytes:  status.StoredBytes,
		VisibleBytes: status.VisibleBytes,
		Terms:        status.Terms,
		Sandbox:      describeSandbox(status),
		Recovered:    v.IsRecovered(),
		KeepsState:   v.KeepsState(),
	}
	described.SaveAs = status.SaveAs
	described.Machine = a.starter.machineOf(v)
	described.WaitingCaptures = int32(status.WaitingCaptures)
	described.CheckpointEveryMs = a.schedules.of(v).GetEveryMs()
	for _, file := range v.Files() {
		if !volumefs.IsHidden(file.Name()) {
			described.Files[file.Name()] = file.Size()
		}
	}
	if image := v.Mapped(); image != nil {
		described.Memory = image.Name()
	}
	status.Err = cmp.Or(a.checkLife(), a.fs.Loss(v), status.Err)
	if status.Err != nil {
		described.Error = strings.ToValidUTF8(status.Err.Error(), "?")
	}
	return described
}
