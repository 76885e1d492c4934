package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/layer"
)

const (
	shortestInterval = time.Second
	longestInterval  = 365 * 24 * time.Hour

	// The wait after a failure doubles, because each try may pause a VM and upload its changes.
	firstRetry, longestRetry = 2 * time.Second, 5 * time.Minute
)

// A schedule has a volume saved at an interval. Its request is in a file too, whose time is when the interval last began.
// So restarts of the agent put no checkpoint off.
type schedule struct {
	request *api.ScheduleCheckpointsRequest
	// stop returns once the schedule can report no more problems. It does not wait for a checkpoint.
	stop func()
}

// A scheduler keeps the volumes' schedules.
type scheduler struct {
	a        *agent
	byVolume sync.Map // a schedule by its volume's ID; a change needs the lock of the volume's name
}

func (sc *scheduler) dir() string { return filepath.Join(sc.a.State, "schedules") }

func (sc *scheduler) path(v *volume.Volume) string {
	return filepath.Join(sc.dir(), fmt.Sprint(v.ID()))
}

func scheduleKey(v *volume.Volume) string { return fmt.Sprint("schedule/", v.ID()) }

// of returns the request that is in force for a volume, or nil.
func (sc *scheduler) of(v *volume.Volume) *api.ScheduleCheckpointsRequest {
	if s, found := sc.byVolume.Load(v.ID()); found {
		return s.(schedule).request
	}
	return nil
}

func (sc *scheduler) ScheduleCheckpoints(ctx context.Context, req *api.ScheduleCheckpointsRequest) (*api.ScheduleCheckpointsResponse, error) {
	inRange := req.EveryMs >= shortestInterval.Milliseconds() && req.EveryMs <= longestInterval.Milliseconds()
	if req.EveryMs != 0 && !inRange {
		return nil, api.Errorf(api.InvalidArgument, "every_ms: give between a second and a year, or 0 to end the schedule")
	}
	if err := sc.a.checkRepeatable(ctx, req.Checkpoint); err != nil {
		return nil, err
	}
	unlock, err := sc.a.lockName(ctx, req.Checkpoint.Name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	v, err := sc.a.findVolume(req.Checkpoint.Name, req.Checkpoint.Id)
	if err != nil {
		return nil, err
	}
	if req.Checkpoint.TtlMs != 0 && v.Status().Sandbox == nil {
		return nil, api.Errorf(api.InvalidArgument, "ttl_ms: the last checkpoint could expire before there is another, "+
			"because volume %s writes no sandbox; use a retention rule with --keep-last instead", v.Name())
	}
	req.Checkpoint.Id = v.ID()
	req.Checkpoint.StartedUnixMs = 0
	if req.EveryMs == 0 {
		err = sc.end(v)
	} else if !proto.Equal(req, sc.of(v)) {
		err = sc.set(v, req)
	}
	return &api.ScheduleCheckpointsResponse{}, err
}

// checkRepeatable checks a request for a checkpoint that the agent may take more than once. It waits until the agent is ready.
func (a *agent) checkRepeatable(ctx context.Context, req *api.CheckpointVolumeRequest) error {
	if err := layer.CheckName(req.GetName()); err != nil {
		return api.Errorf(api.InvalidArgument, "the volume's name: %v", err)
	}
	switch {
	case req.Token != "", req.Last, req.AcceptLoss, req.SaveAs != "":
		return api.Errorf(api.InvalidArgument, "token, last, accept_loss and save_as are only for a single checkpoint")
	case req.GetQemu() != nil && !filepath.IsAbs(req.GetQemu().Socket),
		req.GetFirecracker() != nil && !filepath.IsAbs(req.GetFirecracker().Socket):
		return api.Errorf(api.InvalidArgument, "give the absolute path of the VMM's socket")
	}
	if err := cmp.Or(checkTTL(req.TtlMs), api.CheckLabels(req.Labels)); err != nil {
		return err
	}
	return a.awaitReady(ctx)
}

func (sc *scheduler) set(v *volume.Volume, req *api.ScheduleCheckpointsRequest) error {
	encoded, err := proto.Marshal(req)
	if err == nil {
		err = dirs.Make(filepath.Dir(sc.path(v)))
	}
	if err == nil {
		err = dirs.WriteFile(sc.path(v), encoded)
	}
	if err == nil {
		sc.stop(v)
		sc.start(v, req, 0)
	}
	return err
}

func (sc *scheduler) end(v *volume.Volume) error {
	sc.stop(v)
	return os.RemoveAll(sc.path(v))
}

func (sc *scheduler) stop(v *volume.Volume) {
	if s, found := sc.byVolume.LoadAndDelete(v.ID()); found {
		s.(schedule).stop()
	}
	sc.a.health.Clear(scheduleKey(v))
}

// adoptAll goes on with the schedules of the last server.
func (sc *scheduler) adoptAll() {
	for _, v := range sc.a.manager.Volumes() {
		if err := sc.adopt(v); !errors.Is(err, fs.ErrNotExist) {
			sc.report(v, err)
		}
	}
}

func (sc *scheduler) adopt(v *volume.Volume) error {
	info, err := os.Stat(sc.path(v))
	if err != nil {
		return err
	}
	encoded, err := os.ReadFile(sc.path(v))
	if err != nil {
		return err
	}
	req := &api.ScheduleCheckpointsRequest{}
	if proto.Unmarshal(encoded, req) != nil || req.EveryMs < shortestInterval.Milliseconds() {
		return errors.New("the schedule's file is damaged; set the schedule again")
	}
	sc.start(v, req, max(0, time.Since(info.ModTime())))
	return nil
}

// start begins a schedule, of whose first interval some time has elapsed.
func (sc *scheduler) start(v *volume.Volume, req *api.ScheduleCheckpointsRequest, elapsed time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	var reporting sync.Mutex
	sc.byVolume.Store(v.ID(), schedule{req, func() {
		reporting.Lock()
		defer reporting.Unlock()
		cancel()
	}})
	every := time.Duration(req.EveryMs) * time.Millisecond
	go func() {
		retry := firstRetry
		for wait := every - elapsed; clock.Sleep(ctx, wait); {
			err := sc.save(ctx, v, req.Checkpoint)
			reporting.Lock()
			if ctx.Err() == nil {
				sc.report(v, err)
			}
			reporting.Unlock()
			if err != nil {
				wait = min(retry, every)
				retry = min(2*retry, longestRetry)
				continue
			}
			wait, retry = every, firstRetry
			_ = os.Chtimes(sc.path(v), time.Time{}, time.Now()) // otherwise the next server saves early
		}
	}()
}

func (sc *scheduler) save(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest) error {
	a := sc.a
	unlock, err := a.lockSaving(ctx, v.Name())
	if err != nil {
		return err
	}
	defer unlock()
	if v.IsRecovered() {
		return nil // only its owner can say that the files of a crash are wanted, and its error asks for that
	}
	req = proto.CloneOf(req)
	if sc.overlooksFirecracker(v, req) {
		// The checkpoint of one that was not attached is refused, and so reported.
		if attached := a.vms.Of(v).VMM; attached.Socket.Firecracker != "" && attached.Process.IsAlive() {
			where := &api.Firecracker{Socket: attached.Socket.Firecracker, Directory: attached.Directory}
			req.Vmm = &api.CheckpointVolumeRequest_Firecracker{Firecracker: where}
		}
	} else if a.controlOf(v, req) == nil {
		if err := a.fs.CollectStores(ctx, v); err != nil {
			return err
		}
		if isNeeded, err := v.Unsaved.NeedsCheckpoint(ctx); !isNeeded {
			return err
		}
	}
	_, err = a.CheckpointVolume(ctx, req)
	return err
}

// overlooksFirecracker reports whether a request says nothing about a saved VM that a Firecracker is running.
func (sc *scheduler) overlooksFirecracker(v *volume.Volume, req *api.CheckpointVolumeRequest) bool {
	isSilent := req.Vmm == nil && !req.AsIs
	var names []string
	for _, file := range v.Files() {
		names = append(names, file.Name())
	}
	return isSilent && sc.a.fs.RunningFirecracker(v) != 0 && sc.a.savedVMs.mayHaveSavedVM(v, slices.DeleteFunc(names, volumefs.IsHidden))
}

func (sc *scheduler) report(v *volume.Volume, failure error) {
	if failure == nil {
		sc.a.health.Clear(scheduleKey(v))
		return
	}
	if refusal, is := failure.(*connect.Error); is {
		failure = refusal.Unwrap() // without the code, since the message begins with the reason
	}
	sc.a.Log.Warn("a scheduled checkpoint has failed", "volume", v.Name(), "error", failure)
	sc.a.health.Set(scheduleKey(v), health.Problem{
		Kind:   "agent_volume_failed",
		What:   fmt.Sprintf("volume %s: a scheduled checkpoint has failed: %v", v.Name(), failure),
		Advice: "Mend that, or change the schedule with `tidemark volume schedule`. The volume keeps its writes meanwhile.",
	})
}
