// Package agent is a host's one daemon. It is the host's holder, serves its volumes as files, and
// answers the calls of api/agent.proto. docs/how-to/agent.md is its guide.
//
// Two processes make up an agent: a supervisor, and the server that Serve runs. The server does
// almost nothing to shut down. At all times it keeps on disk whatever the next server needs, so
// that an upgrade and a crash take the same path.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/image"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/family"
	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/agent/life"
	"github.com/tidemark/tidemark/internal/agent/peers"
	"github.com/tidemark/tidemark/internal/agent/remote"
	"github.com/tidemark/tidemark/internal/agent/resume"
	"github.com/tidemark/tidemark/internal/agent/supervisor"
	"github.com/tidemark/tidemark/internal/agent/vm"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
	"github.com/tidemark/tidemark/internal/agent/witness"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/base/shortage"
	"github.com/tidemark/tidemark/internal/base/waits"
	"github.com/tidemark/tidemark/volume/cache"
)

// MinMemoryBytes is the least Options.MemoryBytes in which an agent can work.
const MinMemoryBytes = 256 << 20

const (
	// callGrace is how long the calls in progress may delay a stop. Their callers
	// repeat them with the next server.
	callGrace = 2 * time.Second
	// requestGrace is the same for file requests, if the kernel will resend them.
	requestGrace = 100 * time.Millisecond
)

// Options configure a server. Paths are absolute.
type Options struct {
	Mount, State string
	// Cache is the directory of the host's cache of layers, and CacheBytes its size.
	Cache      string
	CacheBytes int64
	// MemoryBytes bounds the server's own memory.
	MemoryBytes int64
	// FillRate is the budget of the background fill, in bytes a second. Zero turns the fill off.
	FillRate int64
	// NoSharedMemory keeps the VMs of related snapshots from sharing the pages that they have inherited.
	//
	// That spares a VMM's start being traced, and its memory being up to 2,000 areas. It is off because relatives then take
	// several times the memory. Set it where a tool cannot bear either. See journal/relatives-share-memory.md.
	NoSharedMemory bool
	// Nice is the server's nice value. With zero it keeps the one that it has inherited.
	Nice int
	// Host is the name under which the machine registers.
	Host string
	// Group is the ID of the group that may enter the mount, beside the agent's user.
	//
	// It lets VMMs run as other users, which is not a gain that was measured. By default no other group may enter,
	// because its members can use every volume. Set it only if they all may; otherwise bind-mount one volume for
	// each VMM. No journal entry covers it; docs/how-to/agent.md does.
	Group uint32
	// ImportFrom has the private networks and the directories that imports may read. Without it, a tenant
	// who names an image gets none that only this host can reach.
	ImportFrom image.Origins
	// NoEncryption stores new layers unencrypted, unless they lie on encrypted ones.
	//
	// It gains little: with encryption, cold resumes and checkpoints took from 10% less to 4% more time
	// (journal/runs/vm.md). It is off because whoever can read the bucket could read the guests'
	// memory. Turn it on only for data that is public, or to measure. See journal/encryption-keys.md.
	NoEncryption bool
	// NoResend makes the server behave as on a kernel before 6.9.
	//
	// It gains nothing in service, and nothing was measured. It is off because requests that a dead server had
	// taken then fail instead of being sent again. Turn it on only to test what older kernels do. See "Kernels
	// that cannot resend" in journal/surviving-the-agent.md.
	NoResend bool
	// PartialWriteWait is how long a write waits for the rest of its block, before it does without. Zero is the default.
	PartialWriteWait time.Duration
	// ShowHoles lets every reader of a volume find its zeros with SEEK_HOLE.
	//
	// Programs such as cp then skip those zeros instead of reading them. It is off because a program that takes a
	// file for a diff would keep old bytes there. Turn it on if no such program runs on the host.
	// See journal/bugs/a-volumes-zeros-passed-for-unchanged.md.
	ShowHoles bool

	// Peers says how this host and others fetch from each other. With no address, it fetches only from the store.
	//
	// The stores then send a popular layer about once, and not once for each host. It is off because the agent cannot
	// know at which address the other hosts may reach it. Set it wherever they can. See journal/fetching-from-peers.md.
	Peers peers.Options

	// MachinesFile lists the VMs that the agent may start. With none, it starts no VM.
	//
	// A scheduler then needs no daemon of its own on the host. It is off because only the operator knows
	// the host's VMMs and kernels. Set it wherever a scheduler is to start VMs. See journal/starting-vms.md.
	MachinesFile string
	// UseLauncher has `tidemark agent launch` start those VMs, so that they belong to its container and outlive the agent's.
	//
	// It is off because it takes a second process. Set it if the agent runs in a container. See journal/kubernetes.md.
	UseLauncher bool
	// Remote says where the agent also serves callers on other machines. With no address, it serves none.
	//
	// One scheduler can then drive a fleet. It is off because it opens a port of a daemon that runs as root.
	// Set it if a scheduler on another machine needs it. See journal/remote-agents.md.
	Remote remote.Options

	Client *client.Client
	Log    *slog.Logger
}

// An agent is the state of one server.
type agent struct {
	Options
	vms      *vm.Records
	began    time.Time // after the last server has ended, and before this one takes a call
	health   health.Registry
	locks    keyedLocks
	captures *vmm.Allowance
	trackers vmm.Trackers
	cores    *resume.IdleMeter
	peers    *peers.Swarm

	// Each of these has one of the server's jobs.
	closer    closer
	importer  importer
	qemus     qemus
	reporter  reporter
	savedVMs  savedVMs
	schedules scheduler
	starter   *starter
	suspender suspender

	// ready is closed once the fields below it are set.
	ready      chan struct{}
	life       *life.Life
	layers     *cache.Cache
	manager    *volume.Manager
	device     uint64 // of the mount, or 0 if it is not known
	notes      *volumefs.Notes
	fs         *volumefs.FS
	fuse       *fusedev.Server
	prefetcher *resume.Prefetcher

	stopHeartbeats func()
}

// CheckHost returns an error if an agent on this host could not tell when its disk loses a write, or could not
// take over the volumes in its state directory. A server checks only the latter, because it can serve running VMs without a tmpfs.
func CheckHost(state string) error {
	if err := volume.CheckAdoptable(volumesDir(state)); err != nil {
		return err
	}
	err := witness.CheckBase(witness.DefaultBase())
	if err == nil {
		return nil
	}
	err = fmt.Errorf("the agent needs a tmpfs for the checksums of unsaved writes: %w; "+
		"set RUNTIME_DIRECTORY to a directory on a tmpfs that outlives the agent", err)
	return errors.Join(fusedev.CheckDevice(), err) // a bare container lacks both
}

// Serve runs a server until ctx ends, the mount ends, or the host needs a new holder. The process
// must then exit, which releases what the next server waits for.
func Serve(ctx context.Context, from supervisor.Inheritance, o Options) error {
	err := from.CheckState(o.State)
	if err == nil {
		err = volume.CheckAdoptable(volumesDir(o.State))
	}
	if err != nil {
		return err // the supervisor tries again, and VMs wait
	}
	// The heap leaves room for captured pages, and for the program's code, its threads' stacks and FUSE's buffers.
	captureBytes := (o.MemoryBytes - MinMemoryBytes) / 3
	debug.SetMemoryLimit(o.MemoryBytes - captureBytes - 128<<20)
	// A thread that waits in the kernel counts against GOMAXPROCS for a while. Without this allowance,
	// a page fault would queue behind such threads, and behind the goroutines that decode ahead of it.
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + fusedev.WaitingThreads)
	if o.Nice != 0 {
		err := setNice(o.Nice)
		if err != nil {
			o.Log.Warn("cannot set the server's priority, so VMs will wake up later on a busy host", "error", err)
		}
	}
	defer waits.TellOwn(func(l waits.Lasting) {
		o.Log.Warn("waiting", "for", l.For, "waited", l.Waited.Round(time.Second), "error", l.Cause)
	})()
	pusher, err := fusedev.NewPusher(from.Device)
	if err != nil {
		return err
	}
	err = supervisor.BecomeServer(o.State)
	if err != nil {
		return err
	}
	a := &agent{Options: o, began: time.Now(), captures: vmm.NewAllowance(captureBytes), ready: make(chan struct{})}
	a.starter = newStarter(a)
	a.closer.a, a.importer.a, a.qemus.a, a.reporter.a = a, a, a, a
	a.savedVMs.a, a.schedules.a, a.suspender.a = a, a, a
	a.cores = resume.NewIdleMeter()
	a.peers = peers.New(o.Peers, o.Log)
	a.importer.running = make(chan struct{}, importsAtOnce)
	stopCalls, err := a.listen()
	if err != nil {
		return err
	}
	supervisor.NotifyReady()
	defer a.rememberNodes()()
	err = a.start(ctx, from, pusher)
	if ctx.Err() != nil && err != nil {
		return nil
	}
	if err != nil {
		return err
	}
	a.Log.Info("serving", "mount", o.Mount, "holder", a.life.Host().ID(), "volumes", len(a.manager.Volumes()))
	for _, lack := range a.reporter.lacks() {
		a.Log.Warn(lack)
	}

	select {
	case <-ctx.Done():
	case <-a.fencedAndIdle(ctx):
		err = a.life.Forget()
	case err = <-a.fuse.Ended():
		if errors.Is(err, syscall.ENODEV) { // it was unmounted
			err = nil
		}
	}
	stopCalls()
	a.drainRequests()
	if a.manager.ReturnTicketsIfIdle() && a.life.Ended() == nil {
		a.leave(context.WithoutCancel(ctx))
	}
	return err
}

// leave is for a host with no volumes, which may never come back.
func (a *agent) leave(ctx context.Context) {
	a.stopHeartbeats()
	if err := a.life.Leave(ctx); err != nil {
		a.Log.Warn("this host will be reported as silent", "error", err)
	}
}

// start adopts the volumes of the last server, and begins to serve them.
func (a *agent) start(ctx context.Context, from supervisor.Inheritance, pusher *fusedev.Pusher) error {
	a.reporter.kinds.load(a.State)
	var err error
	a.life, err = life.Begin(ctx, life.Options{
		Path: filepath.Join(a.State, "life.json"), Client: a.Client, Host: a.Host, Health: &a.health, Log: a.Log,
		Problems: a.reporter.kinds.last,
	})
	if err != nil {
		return err
	}
	// Work goes on after ctx has ended, for the requests that are being finished.
	background := context.WithoutCancel(ctx)
	go a.reporter.noteKinds(background)
	a.stopHeartbeats = a.life.StartHeartbeats(background)

	resends := !a.NoResend && fusedev.Resend(from.Device)
	handlesDir := filepath.Join(a.State, "open")
	// A process can have closed its files although their writebacks have failed. LoadHandles removes
	// the sign of that, so this must come first.
	if volumefs.MayHaveFailedRequests(handlesDir, supervisor.UnusedMount(a.State), resends) {
		err = supervisor.ForgetUnusedMount(a.State)
		if err != nil {
			return err
		}
	}
	handles, err := volumefs.LoadHandles(handlesDir, from.MountID)
	if err != nil {
		return err
	}
	err = a.adoptVolumes(ctx, from, handles)
	if err != nil {
		return err
	}
	go func() {
		if err := a.manager.AwaitRecoveredHolds(background); err == nil {
			a.life.FenceEarlier(background)
		}
	}()
	a.notes, err = volumefs.LoadNotes(a.notesDir(), a.manager.Volumes())
	if err != nil {
		return err
	}
	err = from.CheckState(a.State) // the disk may have been unmounted while it was being read
	if err != nil {
		return err
	}
	a.device, err = a.findDevice(from.MountID)
	if err != nil {
		a.Log.Warn("cannot find the mount's device, so no VM can be captured", "error", err)
	}
	go a.followHolder(ctx)
	go a.peers.Serve(ctx, a.layers, &a.health)
	families := family.New(from.MountID)
	a.prefetcher = a.newPrefetcher(families)
	a.fs = volumefs.New(a.manager, volumefs.Options{
		Mount: a.Mount, Device: a.device, Group: a.Group, Disk: a.State, StateFile: vmm.StateFile, ShowHoles: a.ShowHoles,
		UnusedMount: supervisor.UnusedMount(a.State), Handles: handles, Notes: a.notes, Pusher: pusher, Observer: a.prefetcher, Log: a.Log,
		PassesFlushes: a.passesFlushes, Families: families, ShareMemory: a.sharesMemory(),
	})
	a.vms = &vm.Records{Dir: filepath.Join(a.State, "vms"), FS: a.fs, Volumes: a.manager.Volumes}
	err = a.adoptVMs(ctx)
	if err != nil {
		return fmt.Errorf("cannot read the records of the VMs; repair the state directory: %w", err)
	}
	for _, image := range a.manager.Images() {
		a.prefetcher.Adopt(image)
	}
	for _, v := range a.manager.Volumes() {
		a.prefetcher.WatchDisks(v)
		v.Refusals.Note() // the last server may have refused a write
	}
	err = a.fs.BeginServing(resends)
	if err != nil {
		return fmt.Errorf("cannot record that a server is taking requests; repair the state directory: %w", err)
	}
	a.fuse, err = fusedev.Serve(from.Device, a.fs, resends)
	if err != nil {
		return err
	}
	err = a.qemus.resumeInterrupted(background)
	if err != nil {
		return err
	}
	a.starter.adopt()
	a.resumeFirecrackers(background)
	a.suspender.releaseAbandonedVMs(background)
	go a.fs.ReleaseForgotten(ctx)
	go a.syncInBackground(ctx)
	a.schedules.adoptAll()
	a.closer.removeLeftovers()
	for _, v := range a.manager.Volumes() {
		go a.savedVMs.dropOnceConfirmed(ctx, v)
	}
	close(a.ready)
	return nil
}

// adoptVolumes tries until it succeeds, while VMs wait and the status says why. It gives up
// if the state directory goes away, as when its disk is unmounted for a repair.
func (a *agent) adoptVolumes(ctx context.Context, from supervisor.Inheritance, handles *volumefs.Handles) error {
	const key = "start"
	defer a.health.Clear(key)
	var err error
	a.layers, err = cache.Open(a.Cache, cache.Options{
		DiskBytes: a.CacheBytes, MemoryBytes: a.MemoryBytes / 8, IndexBytes: a.MemoryBytes / 8,
		IsBusy: a.cores.IsBusy, Peers: a.peers, Log: a.Log,
	})
	if err != nil {
		return fmt.Errorf("opening the cache: %w", err)
	}
	// The first tries may find locks that a dying server is about to release.
	for delay := time.Millisecond; ; delay = min(2*delay, time.Second) {
		err = from.CheckState(a.State)
		if err != nil {
			return err
		}
		a.manager, err = a.newManager(ctx, handles)
		if err == nil {
			return nil
		}
		if delay == time.Second {
			a.Log.Error("cannot adopt the volumes yet", "error", err)
		}
		a.health.Set(key, health.Problem{
			Kind:   "agent_cannot_start",
			What:   fmt.Sprint("the agent cannot read its volumes: ", err),
			Advice: "Make room in the state directory, or repair it. VMs wait meanwhile.",
		})
		if !clock.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
}

func volumesDir(state string) string { return filepath.Join(state, "volumes") }

func (a *agent) notesDir() string { return filepath.Join(a.State, "files") }

func (a *agent) newManager(ctx context.Context, handles *volumefs.Handles) (*volume.Manager, error) {
	dir := volumesDir(a.State)
	if _, err := os.ReadDir(dir); shortage.Caused(err) {
		return nil, err
	}
	// A Manager would start afresh. Requests for the open files would then fail, the notes would be
	// dropped, and the volumes might come back without them.
	if isEmpty(dir) && (handles.WasServed() || !isEmpty(a.notesDir())) {
		return nil, fmt.Errorf("%s is missing or empty, although it has been in use; if its disk is not mounted, mount it; "+
			"if it is lost, stop the VMs and the agent, unmount the agent's mount, remove %s, and start the agent again", dir, a.notesDir())
	}
	return volume.NewManager(ctx, volume.Options{
		Dir:          dir,
		Host:         a.life.Host(),
		ConfirmHost:  a.life.Confirm,
		Cache:        a.layers,
		MemoryBytes:  a.MemoryBytes / 4,
		MapBytes:     a.MemoryBytes / 8,
		NoEncryption: a.NoEncryption,
		KeepImage:    handles.Uses,
		AgentDir:     a.State,
		Log:          a.Log,

		PartialWriteWait: a.PartialWriteWait,
		MayLackStores: func(id uint64) bool {
			return volumefs.MayLackStores(a.notesDir(), supervisor.UnusedMount(a.State), id)
		},
	})
}

// isEmpty reports whether a directory has no entries, does not exist, or cannot be read.
func isEmpty(dir string) bool {
	entries, _ := os.ReadDir(dir)
	return len(entries) == 0
}

// followHolder gives the volumes the host's new holder after each restore of the catalog.
func (a *agent) followHolder(ctx context.Context) {
	for {
		select {
		case <-a.life.Renewed():
			a.manager.ChangeHost(a.life.Host())
		case <-ctx.Done():
			return
		}
	}
}

// fencedAndIdle returns a channel that is closed once the host has been fenced and all its volumes
// and images are gone. The next server then registers a new holder.
func (a *agent) fencedAndIdle(ctx context.Context) <-chan struct{} {
	spent := make(chan struct{})
	go func() {
		for clock.Sleep(ctx, 200*time.Millisecond) {
			if a.life.Ended() != nil && len(a.manager.Volumes()) == 0 && len(a.manager.Images()) == 0 {
				close(spent)
				return
			}
		}
	}()
	return spent
}

// drainRequests answers the file requests that this server has taken. On a kernel
// that cannot resend them it waits for all, since a VM would see the others fail.
func (a *agent) drainRequests() {
	ctx := context.Background()
	if a.fuse.Resends() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, requestGrace)
		defer cancel()
	}
	a.fuse.Drain(ctx)
	a.fs.EndServing()
}
