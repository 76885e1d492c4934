// Package volume makes the files of a snapshot readable on demand and writable, and publishes their
// state as new snapshots. docs/internals/volumes.md says what it promises.
//
// A Volume is a held chain of layers below a writable overlay. A Manager keeps a host's volumes in
// one directory, from which the next Manager adopts them, no matter how the last one ended. The
// package knows nothing of FUSE or of virtual machines.
package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/ancestors"
	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/internal/agent/pipeline"
	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/agent/room"
	"github.com/tidemark/tidemark/internal/agent/witness"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/kvfile"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

var (
	// ErrExists refuses a name that another volume has.
	ErrExists = errors.New("a volume of that name exists")
	// ErrClosed is returned by a Volume or a Manager that has been closed.
	ErrClosed = overlay.ErrClosed
	// ErrDamaged is the state of a volume whose local files cannot be trusted.
	ErrDamaged = overlay.ErrDamaged
	// ErrRebooted is the state of a volume that had unsaved writes when the machine stopped.
	ErrRebooted = errors.New("the machine has restarted, so the writes since the volume's last checkpoint are lost; close it with --discard, and open its last snapshot")
	// errStoresLost is ErrRebooted for a volume that is as its last checkpoint left it.
	errStoresLost = fmt.Errorf("a file was open for writing, and may have had stores in a mapping: %w", ErrRebooted)
	// ErrFenced means that the host has been fenced, and so has lost its holds.
	ErrFenced = errors.New("this host has been fenced, so its volumes can no longer be read or saved; stop its VMs")
)

// explain adds ErrFenced to an error in which a node says that the holder is fenced.
func explain(err error) error {
	if errors.Is(err, api.HolderFenced) && !errors.Is(err, ErrFenced) {
		return fmt.Errorf("%w: %w", ErrFenced, err)
	}
	return err
}

// DefaultMemoryBytes is the default of Options.MemoryBytes.
const DefaultMemoryBytes = 512 << 20

// Options configure a Manager. Dir, Host and Cache are required.
type Options struct {
	// Dir has the volumes' overlays and records, and the journal of their holds.
	Dir   string
	Host  *client.Host
	Cache *cache.Cache
	// ConfirmHost, if set, returns the host's holder, and first registers again if a salvage has
	// ended that. Calls that meet the ended holder then go on under the new one. ChangeHost must still be called.
	ConfirmHost func(context.Context) (*client.Host, error)
	// MemoryBytes bounds what checkpoints and merges use together, by making
	// them wait their turn. The Cache has bounds of its own.
	MemoryBytes int64
	// MapBytes bounds the memory for each volume's maps of its unsaved changes, and all volumes
	// together get about twice that; see overlay.Options.
	MapBytes int64
	// PartialWriteWait is overlay.Options.FetchPatience.
	PartialWriteWait time.Duration
	// NoEncryption stores new layers unencrypted, unless they lie on encrypted ones.
	//
	// It gains little: with encryption, cold resumes and checkpoints took from 10% less to 4% more time
	// (journal/runs/vm.md). It is off because whoever can read the bucket could read the volumes. Turn
	// it on only for data that is public, or to measure. See journal/encryption-keys.md.
	NoEncryption bool
	// KeepImage, if set, is asked about each Image that an earlier Manager left.
	// One that it keeps is adopted with one Retain, even if its volumes are gone.
	KeepImage func(id uint64) bool
	// MayLackStores, if set, is asked about each volume of an earlier boot that has no changes.
	// It says whether a process may have changed the volume through a mapping.
	MayLackStores func(id uint64) bool
	// AgentDir, if set, is where an earlier version may have left its records of calls; see migrate.go.
	AgentDir string
	// BootID names this boot of the machine. The default is the kernel's name for it.
	BootID string
	Log    *slog.Logger

	// Tests set these.
	fault       overlay.Fault
	witnessBase string
	indexBudget int64
	mostWaiting int
	coverEvery  int
	briefWait   time.Duration
}

// A Manager has the volumes of one host. It is safe for concurrent use.
type Manager struct {
	options  Options
	log      *slog.Logger
	lock     *os.File
	disk     *disk
	holds    *holds
	pipeline *pipeline.Pipeline
	tasks    *tasks

	ancestors       *ancestors.Table[*chain]
	overlays        overlay.Pool
	sawSavingMemory atomic.Pointer[time.Time] // see wasJustSavingMemory
	roundTimeout    backoff.Timeout           // for checkHolds

	makingImage sync.Mutex // so that forks which are opened together share one Image

	mu      sync.Mutex
	volumes map[string]*Volume // nil for a name that is being opened
	images  map[uint64]*Image
	// replaced has the volumes that have lost their names in rollbacks, and are still saving their captures.
	replaced map[uint64]*Volume
}

// NewManager adopts the volumes, images and holds that are in a directory. It waits
// for neither the catalog nor the store, so what is cached can be read at once. Only after
// a reboot, when nobody reads yet, does it ask whether the volumes that it would drop are saved.
func NewManager(ctx context.Context, o Options) (*Manager, error) {
	o.BootID = cmp.Or(o.BootID, kvfile.BootID())
	if o.BootID == "" {
		return nil, errors.New("the system has no boot ID, without which a reboot would go unnoticed")
	}
	o.witnessBase = cmp.Or(o.witnessBase, witness.DefaultBase())
	if o.fault == nil {
		o.fault = func(string) error { return nil }
	}
	lock, err := dirs.LockSoon(o.Dir, "another agent")
	if err != nil {
		return nil, err
	}
	m := &Manager{
		options: o,
		log:     cmp.Or(o.Log, slog.New(slog.DiscardHandler)),
		lock:    lock,
		tasks:   newTasks(context.WithoutCancel(ctx)),
		volumes: map[string]*Volume{},
		images:  map[uint64]*Image{},

		replaced: map[uint64]*Volume{},
	}
	m.ancestors = ancestors.NewTable[*chain](m.tasks.ctx, m.tasks.start)
	m.overlays.Disk = room.NewDisk(o.Dir, o.Cache)
	m.pipeline = pipeline.New(pipeline.Options{
		MemoryBytes: cmp.Or(o.MemoryBytes, DefaultMemoryBytes), Encrypt: !o.NoEncryption,
		ScratchDir: filepath.Join(o.Dir, scratchDir), Room: m.Room(), Fault: o.fault,
	})
	m.holds = newHolds(o, m.tasks, m.log)
	m.holds.isWriting = m.isWriting
	m.holds.check = m.checkHolds
	m.holds.released.forgetEarlierBoots()
	m.disk, err = openDisk(o.Dir, o.fault)
	if err == nil {
		m.holds.resumeClosing()
		err = m.adopt(filepath.Join(o.Dir, "holds"))
	}
	if err != nil {
		return nil, errors.Join(err, m.Close())
	}
	m.tasks.start(m.closeReturned)
	for _, v := range m.Volumes() {
		v.Place.confirm()
	}
	m.tasks.start(m.holds.takeTicket)
	m.tasks.start(m.keepChainsHeld)
	m.checkInBackground()
	m.tasks.start(m.rescueImages)
	m.tasks.start(m.sweepClosed)
	return m, nil
}

// OpenOptions describe a new volume.
type OpenOptions struct {
	// Memory names the file that will be mapped, if the volume has it. See Volume.Mapped.
	Memory string
	// Where hosts need grants, Open takes a Grant or ForkOf, and Create a Grant. The
	// volume then inherits the terms of ForkOf, whose chain must have the snapshot.
	// If Open is given no snapshot, it takes the latest of ForkOf.
	Grant  string
	ForkOf *Volume
	// Started is when the volume was asked for, if that was before this call. Its checkpoints displace
	// nothing that others have saved since.
	Started time.Time
	// Receipt, if set, is that of the call that makes the volume. See Volume.Opening.
	Receipt *receipt.Receipt
}

// Open makes a volume of a snapshot, which is given by its ID or its name. It
// fetches the chain's indexes, and nothing else before it returns.
func (m *Manager) Open(ctx context.Context, name, snapshot string, o OpenOptions) (*Volume, error) {
	if snapshot == "" && o.ForkOf != nil { // Its latest checkpoint may be a capture.
		if err := cmp.Or(await(ctx, o.ForkOf.settled), o.ForkOf.Captures.AwaitAll(ctx)); err != nil {
			return nil, err
		}
		if err := o.ForkOf.Captures.takeUnheardFailure(); err != nil {
			return nil, err
		}
	}
	return m.open(ctx, name, snapshot, o, func() (*chain, error) { return m.holds.pin(ctx, snapshot, o) })
}

// open makes a volume of the chain that pin returns.
func (m *Manager) open(ctx context.Context, name, snapshot string, o OpenOptions, pin func() (*chain, error)) (*Volume, error) {
	return m.add(name, func() (*Volume, error) {
		writer, err := m.beginWriter(ctx, o.Started) // before the snapshot's name is resolved
		if err != nil {
			return nil, err
		}
		base, err := outlastRecovery(ctx, m.holds, pin)
		if err != nil {
			return nil, err
		}
		defer base.Release()
		id := cmp.Or(base.pinned.Snapshot(), base.forked)
		writer.Marks = base.pinned.Marks()
		if err := checkFiles(base.Sizes()); err != nil {
			return nil, fmt.Errorf("%w: snapshot %s can be restored, but cannot be a volume: %w", api.InvalidArgument, id, err)
		}
		record := volumeRecord{Name: name, Origin: cmp.Or(snapshot, id), Snapshot: id, Terms: base.pinned.Terms(), Borrowed: o.ForkOf != nil, Writer: writer}
		record.Sandbox = base.pinned.Writer()
		record.Inherited = base.depth()
		record.Start = &startRecord{Head: base.head(), Snapshot: id}
		record.AdmittedIndexes = base.opened.Load().Layers().PoolCost()
		v, err := m.newVolume(record, base, nil, o)
		if err != nil {
			return nil, err
		}
		v.prefetchSums(base)
		v.stacker.prepareAncestors()
		return v, nil
	})
}

// checkFiles refuses the files that a snapshot may have and a volume may not.
func checkFiles(sizes map[string]int64) error {
	for name, size := range sizes {
		if err := layer.CheckNewName(name); err != nil {
			return err
		}
		if size > overlay.MaxFileSize {
			return fmt.Errorf("%s has more than %d TiB", name, overlay.MaxFileSize>>40)
		}
	}
	return nil
}

// Create makes a volume of files that are all zeros. Without a grant it needs no catalog, and waits only briefly for one.
func (m *Manager) Create(ctx context.Context, name string, sizes map[string]int64, o OpenOptions) (*Volume, error) {
	return m.add(name, func() (*Volume, error) {
		record := volumeRecord{Name: name, Writer: m.beginWriterAnyway(ctx, o.Started)}
		if o.Grant == "" {
			return m.newVolume(record, m.holds.empty(), sizes, o)
		}
		extension, err := m.holds.useGrant(ctx, o.Grant, m.holds.claim)
		if err != nil {
			return nil, err
		}
		record.Terms = extension.terms()
		record.Extension = &extension.record
		v, err := m.newVolume(record, m.holds.empty(), sizes, o)
		if err != nil {
			extension.Release()
			return nil, err
		}
		v.Grant.setExtension(extension)
		return v, nil
	})
}

// add reserves a name while a volume is made for it.
func (m *Manager) add(name string, makeVolume func() (*Volume, error)) (*Volume, error) {
	if err := layer.CheckNewName(name); err != nil {
		return nil, fmt.Errorf("%w: %w", api.InvalidArgument, err)
	}
	if err := m.tasks.begin(); err != nil {
		return nil, err
	}
	defer m.tasks.end()
	m.mu.Lock()
	_, taken := m.volumes[name]
	if !taken {
		m.volumes[name] = nil
	}
	m.mu.Unlock()
	if taken {
		return nil, fmt.Errorf("%s: %w", name, ErrExists)
	}

	v, err := makeVolume()
	m.mu.Lock()
	defer m.mu.Unlock()
	if err != nil {
		delete(m.volumes, name)
		return nil, explain(err)
	}
	m.volumes[name] = v
	m.holds.rescue.Notify()
	return v, nil
}

// ChangeHost is for a host that has registered again after a salvage.
// The volumes go on, and the holds that the salvage has lost are replaced in the background.
// Those that it has brought back are released again.
func (m *Manager) ChangeHost(host *client.Host) {
	m.holds.host.Store(host)
	m.tasks.start(m.holds.takeTicket)
	m.checkInBackground()
	m.checkPlaces(host)
	m.tasks.start(m.closeReturned)
}

// overlayOptions returns those that every volume's overlay has.
func (m *Manager) overlayOptions(id uint64) overlay.Options {
	return overlay.Options{
		Witness: m.disk.witnessOf(volumesDir, id), Fault: m.options.fault, Pool: &m.overlays,
		MapBytes: m.options.MapBytes, CoverEvery: m.options.coverEvery, FetchPatience: m.options.PartialWriteWait,
	}
}

// Room returns the budget of the directory's disk. Whoever else writes much to that disk must tell it.
func (m *Manager) Room() *room.Disk { return m.overlays.Disk }

// Volume returns the volume of that name, or nil.
func (m *Manager) Volume(name string) *Volume {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.volumes[name]
}

// Volumes returns all volumes, sorted by name.
func (m *Manager) Volumes() []*Volume {
	m.mu.Lock()
	defer m.mu.Unlock()
	volumes := slices.DeleteFunc(slices.Collect(maps.Values(m.volumes)), func(v *Volume) bool { return v == nil })
	slices.SortFunc(volumes, func(a, b *Volume) int { return strings.Compare(a.name, b.name) })
	return volumes
}

// Close ends all work. It keeps the volumes and their holds for the next Manager.
func (m *Manager) Close() error {
	first := m.tasks.stop()
	if !first {
		return nil
	}
	for _, v := range m.allVolumes() {
		if v.overlay != nil {
			v.overlay.Close()
		}
	}
	for _, image := range m.Images() {
		image.closeCapture()
	}
	if m.disk != nil {
		m.disk.witness.Close()
	}
	return errors.Join(m.holds.close(), m.lock.Close())
}
