package volume

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/overlay"
)

// An adoption loads the volumes and images that an earlier Manager left in the directory.
type adoption struct {
	m      *Manager
	chains map[string]*chain // by the owner of their hold
	// prefixes are the chains that have no hold of their own.
	prefixes []*chain
	// unknown has a channel for each volume of which no record can be read. It is closed with that volume.
	unknown []chan struct{}
	// opened has the places that came with the images' holds, by those holds' owners.
	opened map[string]client.SandboxWriter
	// wasOpening says that a volume has a directory and no record yet.
	wasOpening bool
	// replaced has the IDs of the volumes that later ones have replaced in rollbacks.
	replaced map[uint64]bool
	// hasServed says that a volume was opened in this boot, so an earlier Manager has sorted out those of the last.
	hasServed bool
	// publishes is client.JournalPublishes for the Manager's journal.
	publishes func() map[string]*api.PublishRequest
}

// adopt loads all images and volumes, and has their holds recovered in the background.
func (m *Manager) adopt(journal string) error {
	a := adoption{m: m, chains: map[string]*chain{}, replaced: map[uint64]bool{}, opened: map[string]client.SandboxWriter{}}
	a.publishes = sync.OnceValue(func() map[string]*api.PublishRequest { return client.JournalPublishes(journal) })
	volumes, err := m.listVolumes()
	if err != nil {
		return err
	}
	images, err := m.listImages()
	if err != nil {
		return err
	}
	for _, id := range images {
		if err := a.image(id); err != nil {
			return err
		}
	}
	m.migrateClosed()
	m.migrateFiles("suspended", m.migrateSuspension)
	asking, cancel := context.WithTimeout(m.tasks.ctx, confirmWait)
	defer cancel()
	// The newest comes first. If a volume that was closed has come back, its successor keeps the name.
	for _, id := range slices.Backward(volumes) {
		if err := a.volume(asking, id); err != nil {
			return err
		}
	}
	m.migrateFiles("requests", m.migrateOpening)
	a.leaveGrantsUnclaimed()
	a.closeOrphanedPlaces()
	m.tasks.start(func() { m.holds.recover(journal, a.chains, a.unknown) })
	for _, image := range m.Images() {
		if m.options.KeepImage == nil || !m.options.KeepImage(image.id) {
			image.Release()
		}
	}
	for _, c := range slices.AppendSeq(a.prefixes, maps.Values(a.chains)) {
		c.Release()
	}
	followers := m.adoptFollowers()
	for _, v := range m.allVolumes() {
		if v.next != nil {
			v.publisher.finishInBackground()
		}
		v.Captures.resume()
		if v.base != nil && v.base.depth() > 0 {
			v.base.connect()
		}
	}
	for _, f := range followers {
		m.tasks.start(f.run)
	}
	m.holds.adoptedCounted = m.openAdopted(a.chains)
	return nil
}

// leaveGrantsUnclaimed keeps the images of unfinished opens from taking their grants' holds, and then releasing them.
// A grant makes only one hold, so that must wait for the open's repeat, as if there were no image; see inheritGrantRequests.
func (a *adoption) leaveGrantsUnclaimed() {
	if !a.wasOpening {
		return
	}
	for _, image := range a.m.Images() {
		owner := image.chain.record.Owner
		isKept := image.users > 1 || a.m.options.KeepImage != nil && a.m.options.KeepImage(image.id)
		isShared := image.chain.users.Load() > 2 // the image and the adoption are two
		if !isKept && !isShared && strings.HasPrefix(owner, grantOwnerPrefix) {
			delete(a.chains, owner) // The adoption now never releases the chain.
			delete(a.opened, owner)
		}
	}
}

// closeOrphanedPlaces frees the places of opens that died between the image's record and the volume's. The journal
// of holds leaves those alone, since the image has taken the hold. A place that is already free stays so.
func (a *adoption) closeOrphanedPlaces() {
	if len(a.unknown) > 0 {
		return // That volume may have any of the places, and keeps all images for the next Manager.
	}
	for _, place := range a.opened {
		if !a.m.isWriting(place) {
			a.m.holds.closeSandbox(place)
		}
	}
}

// listVolumes returns, in order, the IDs of the volumes that the disk has or should have.
func (m *Manager) listVolumes() ([]uint64, error) {
	found, err := m.disk.list(volumesDir)
	if err != nil {
		return nil, err
	}
	if err := m.disk.openWitness(m.options.witnessBase, m.options.BootID, found); err != nil {
		m.log.Warn("the volumes' local files cannot be checked; set RUNTIME_DIRECTORY to a directory on a tmpfs", "error", err)
	}
	return m.disk.withWitnessed(volumesDir, found)
}

// listImages does the same for images, once the witness is open.
func (m *Manager) listImages() ([]uint64, error) {
	found, err := m.disk.list(imagesDir)
	if err != nil {
		return nil, err
	}
	for _, id := range found {
		if entry := entryOf(imagesDir, id); m.disk.witness.Excludes(entry) { // the witness is new
			m.disk.witness.Add(entry)
		}
	}
	return m.disk.withWitnessed(imagesDir, found)
}

// chain returns the chain for a record. All records that name the same owner share one chain. The
// adoption counts as a user of it until all records are loaded.
func (a *adoption) chain(record chainRecord) *chain {
	if record.Within != nil {
		prefix := a.chain(*record.Within).prefix(record)
		a.prefixes = append(a.prefixes, prefix)
		return prefix
	}
	if record.Owner == "" {
		return a.m.holds.empty()
	}
	if a.chains[record.Owner] == nil {
		a.chains[record.Owner] = a.m.holds.newChain(record)
	}
	return a.chains[record.Owner]
}

// unreadable reports whether an error comes from the system and says nothing about one file, as
// when the process has too many files open. Adoption must then fail without dropping anything.
func unreadable(err error) bool {
	_, ofSystem := errors.AsType[*fs.PathError](err)
	return ofSystem && !errors.Is(err, fs.ErrNotExist) && !damagedFile(err)
}

// damagedFile reports whether the system says that one file cannot be read, or is not of the kind
// that it should be. That breaks only its volume, and only for this Manager: the next one tries again.
func damagedFile(err error) bool {
	number, _ := errors.AsType[syscall.Errno](err)
	switch number {
	case syscall.EIO, syscall.EUCLEAN, syscall.EBADMSG, syscall.ESTALE, syscall.ENODATA, syscall.EISDIR, syscall.ENOTDIR, syscall.ELOOP, syscall.EINVAL:
		return true
	}
	return false
}

func (a *adoption) image(id uint64) error {
	var record imageRecord
	err := a.m.disk.read(imagesDir, id, &record)
	if unreadable(err) {
		return err
	}
	// An image has no other files, so a copy of its record is all that it needs.
	if err != nil && a.m.disk.readCopy(id, err, &record) {
		a.m.log.Warn("the record of a memory image cannot be read, so its copy is used", "image", id, "error", err)
		err = nil
	}
	if damagedFile(err) {
		a.m.log.Error("the record of a memory image cannot be read", "image", id, "error", err)
		return nil
	}
	if err != nil || record.Boot != a.m.options.BootID {
		return a.remove(imagesDir, id)
	}
	if record.Opened != nil {
		a.opened[record.Chain.Owner] = *record.Opened
	}
	image := &Image{m: a.m, id: id, file: record.File, size: record.Size, chain: a.chain(record.Chain), users: 1}
	if record.IsCapture {
		err = image.openCapture()
	}
	if unreadable(err) {
		return err
	}
	if err != nil {
		a.m.log.Error("the captured pages of a memory image cannot be read", "image", id, "error", err)
		return nil
	}
	image.chain.Retain()
	a.m.addImage(image)
	return nil
}

// remove removes a directory that is no longer needed, unless it is damaged.
func (a *adoption) remove(kind string, id uint64) error {
	err := a.m.disk.remove(kind, id)
	if damagedFile(err) {
		a.m.log.Warn("a directory that is no longer needed cannot be removed", "error", err)
		return nil
	}
	return err
}

func (a *adoption) volume(ctx context.Context, id uint64) error {
	m := a.m
	record, err := m.disk.readVolume(id)
	a.migrateWork(&record)
	a.replaced[record.Replaces] = true
	dir, unchanged := m.disk.path(volumesDir, id), max(record.Base.Generation, record.Opened)
	switch {
	case unreadable(err):
		return err
	case err == errUnused:
		a.wasOpening = true
		return a.remove(volumesDir, id)
	case err != nil:
		var copied volumeRecord
		noCopy := json.Unmarshal(m.disk.witnessOf(volumesDir, id).Copy(recordFile), &copied) != nil // its name is then lost
		a.replaced[copied.Replaces] = true
		v := a.broken(id, copied, fmt.Errorf("%w: its record cannot be read: %w", ErrDamaged, err))
		if noCopy {
			a.keepUnknownHolds(v)
		}
	case record.Boot == m.options.BootID:
		a.hasServed = a.hasServed || record.Rebooted == nil
		return a.intact(id, record)
	case a.replaced[id]: // The rollback has given its writes up, and the reboot has ended its captures.
		m.keepReceipts(id, record, false)
		return a.remove(volumesDir, id)
	case overlay.HasFlushed(dir, unchanged):
		return a.intact(id, record.recovered(m.options.BootID))
	case !a.hasServed && m.mayHoldOnlyCopy(ctx, record):
		record = record.recovered(m.options.BootID)
		record.Rebooted.Unconfirmed = record.Base.Generation
		record.Rebooted.LostWrites = overlay.HasChanges(dir, unchanged)
		record.Rebooted.LostStores = m.mayLackStores(id)
		if err := m.disk.rewriteVolume(id, record); err != nil {
			m.log.Warn("a restart of the agent may drop this volume, so save it first", "volume", record.Name, "error", err)
		}
		return a.intact(id, record)
	case overlay.HasChanges(dir, unchanged):
		a.broken(id, record, ErrRebooted)
	case m.mayLackStores(id):
		a.broken(id, record, errStoresLost)
	default:
		m.keepReceipts(id, record, record.Next == nil)
		m.log.Info("dropped a volume of an earlier boot", "volume", record.Name, "snapshot", record.Snapshot)
		return a.remove(volumesDir, id)
	}
	return nil
}

func (m *Manager) mayLackStores(id uint64) bool {
	return m.options.MayLackStores != nil && m.options.MayLackStores(id)
}

func (a *adoption) intact(id uint64, record volumeRecord) error {
	m := a.m
	if m.disk.witness.Excludes(nameOf(id)) || a.isTaken(id, record.Name) {
		a.broken(id, record, fmt.Errorf("%w: volume %s had been closed, and the disk has brought it back", ErrDamaged, record.Name))
		return nil
	}
	image := m.images[record.Image]
	if image == nil && record.Image != 0 && !a.replaced[id] {
		a.broken(id, record, fmt.Errorf("%w: the record of its memory image is gone", ErrDamaged))
		return nil
	}
	if image != nil {
		m.migrateMemory(id, &record, image)
	}
	options := m.overlayOptions(id)
	options.Included, options.Inherited, options.Volatile = record.Base.Generation, record.Opened, record.Memory
	if record.Next != nil {
		options.Frozen = record.Next.Generation
	}
	captures := m.newBacklog(id)
	if err := captures.Load(record.Base.Generation); err != nil {
		return err
	}
	for _, c := range captures.Waiting() {
		options.Captured = append(options.Captured, c.Generation)
	}
	base := a.chain(record.Base.Chain)
	var omitted *chain
	if record.Omitted != nil {
		omitted = a.chain(*record.Omitted)
	}
	open := overlay.Open
	if record.Rebooted != nil {
		open = overlay.OpenFlushed
	}
	changes, err := open(m.disk.path(volumesDir, id), overlayBase(base, omitted, record.Base.Omits), options)
	if unreadable(err) {
		return err
	}
	if err != nil {
		a.broken(id, record, err)
		return nil
	}
	v := m.blankVolume(id, record)
	v.overlay = changes
	v.Captures.backlog = captures
	v.base = base
	base.Retain()
	if omitted != nil {
		v.omitted = omitted
		omitted.Retain()
	}
	if image != nil {
		v.image = image
		image.Retain()
	}
	if record.Next != nil {
		v.next = &uploaded{chain: a.chain(record.Next.Chain), generation: record.Next.Generation}
		v.next.chain.isNext.Store(true)
		v.next.chain.Retain()
	}
	if record.Extension != nil {
		v.Grant.extension = a.chain(*record.Extension)
		v.Grant.extension.Retain()
	}
	if record.Rebooted != nil && record.Rebooted.Extension != nil {
		earlier := a.chain(*record.Rebooted.Extension)
		earlier.isOfEarlierBoot = true
		earlier.Retain()
		v.kept = append(v.kept, earlier.Release)
		v.sponsorChains(cmp.Or(v.Grant.extension, earlier))
	}
	if record.Published != nil {
		v.publisher.published = a.chain(*record.Published)
		v.publisher.published.Retain()
	}
	if record.Start != nil && record.Start.Chain != nil {
		v.start = a.chain(*record.Start.Chain)
		v.start.Retain()
	}
	m.disk.markUsed(volumesDir, id)
	a.register(v)
	return nil
}

// isTaken reports whether a later volume has a name, other than by a rollback.
func (a *adoption) isTaken(id uint64, name string) bool {
	return a.m.volumes[name] != nil && !a.replaced[id]
}

func (a *adoption) register(v *Volume) {
	v.isReplaced = a.replaced[v.id]
	if v.isReplaced {
		shrinkReplaced(v) // There may be too many to have all their files open at once.
		a.m.replaced[v.id] = v
	} else {
		a.m.volumes[v.name] = v
	}
}

// DamagedName is the name of a volume whose own is lost or taken.
func DamagedName(id uint64) string { return fmt.Sprintf("damaged-%d", id) }

// broken registers a volume that cannot be used, and can only be closed. Its files stay until then,
// for whoever wants to salvage them.
func (a *adoption) broken(id uint64, record volumeRecord, why error) *Volume {
	if record.Name == "" || a.isTaken(id, record.Name) {
		record.Name = DamagedName(id)
	}
	if record.Next != nil {
		why = withUnknownOutcome(why, record.Next, record.Snapshot)
		record.Snapshot = ""
	}
	a.m.log.Error("a volume cannot be used", "volume", record.Name, "snapshot", record.Snapshot, "error", why)
	v := a.m.blankVolume(id, record)
	v.broken = why
	if record.Boot == a.m.options.BootID {
		a.keepHolds(v)
	}
	a.register(v)
	return v
}

// keepUnknownHolds is keepHolds for a volume that may need any image, and any hold that no record names.
func (a *adoption) keepUnknownHolds(v *Volume) {
	closed := make(chan struct{})
	a.unknown = append(a.unknown, closed)
	v.unknown = true
	v.kept = append(v.kept, func() { close(closed) })
	for _, image := range a.m.images {
		image.Retain()
		v.kept = append(v.kept, image.Release)
	}
}

// keepHolds keeps a broken volume's chains and image until it is closed. Its holds may be all that
// protects its layers, and the next Manager may find that its files can be read again.
func (a *adoption) keepHolds(v *Volume) {
	records := []chainRecord{v.record.Base.Chain}
	v.needs = []*chain{a.chain(v.record.Base.Chain)}
	if v.record.Next != nil {
		records = append(records, v.record.Next.Chain)
		a.chain(v.record.Next.Chain).isNext.Store(true)
	}
	if v.record.Omitted != nil {
		records = append(records, *v.record.Omitted)
		v.needs = append(v.needs, a.chain(*v.record.Omitted))
	}
	if v.record.Extension != nil {
		records = append(records, *v.record.Extension)
	}
	if v.record.Published != nil {
		records = append(records, *v.record.Published)
	}
	if start := v.record.Start; start != nil && start.Chain != nil {
		records = append(records, *start.Chain)
	}
	for _, record := range records {
		c := a.chain(record)
		c.Retain()
		v.kept = append(v.kept, c.Release)
	}
	if image := a.m.images[v.record.Image]; image != nil {
		image.Retain()
		v.kept = append(v.kept, image.Release)
	}
}
