package volume

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/tidemark/tidemark/volume/overlay"
)

// An adoption loads the volumes and images that an earlier Manager left in the directory.
type adoption struct {
	m      *Manager
	chains map[string]*chain // by the owner of their hold
}

// adopt loads all images and volumes, and has their holds recovered in the background.
func (m *Manager) adopt(journal string) error {
	a := adoption{m: m, chains: map[string]*chain{}}
	images, err := m.disk.list(imagesDir)
	if err != nil {
		return err
	}
	volumes, err := m.disk.list(volumesDir)
	if err != nil {
		return err
	}
	for _, id := range images {
		if err := a.image(id); err != nil {
			return err
		}
	}
	for _, id := range volumes {
		if err := a.volume(id); err != nil {
			return err
		}
	}
	m.tasks.start(func() { m.holds.recover(journal, a.chains) })
	for _, image := range m.Images() {
		if m.options.KeepImage == nil || !m.options.KeepImage(image.id) {
			image.Release()
		}
	}
	for _, c := range a.chains {
		c.Release()
	}
	for _, v := range m.Volumes() {
		if v.next != nil {
			v.finishInBackground()
		}
		if v.base != nil && v.base.depth() > 0 {
			v.base.connect()
		}
	}
	return nil
}

// chain returns the chain for a record. All records that name the same owner share one chain. The
// adoption counts as a user of it until all records are loaded.
func (a *adoption) chain(record chainRecord) *chain {
	if record.Owner == "" {
		return a.m.holds.empty()
	}
	if a.chains[record.Owner] == nil {
		a.chains[record.Owner] = a.m.holds.newChain(record)
	}
	return a.chains[record.Owner]
}

// unreadable reports whether an error comes from the system and says nothing about a file's
// content, as when the process has too many files open. Adoption must then fail without dropping
// anything.
func unreadable(err error) bool {
	_, ofSystem := errors.AsType[*fs.PathError](err)
	return ofSystem && !errors.Is(err, fs.ErrNotExist)
}

func (a *adoption) image(id uint64) error {
	var record imageRecord
	err := a.m.disk.read(imagesDir, id, &record)
	if unreadable(err) {
		return err
	}
	if err != nil || record.Boot != a.m.options.BootID {
		return a.m.disk.remove(imagesDir, id)
	}
	c := a.chain(record.Chain)
	c.Retain()
	a.m.images[id] = &Image{m: a.m, id: id, file: record.File, size: record.Size, chain: c, users: 1}
	return nil
}

func (a *adoption) volume(id uint64) error {
	m := a.m
	var record volumeRecord
	err := m.disk.read(volumesDir, id, &record)
	switch {
	case unreadable(err):
		return err
	case errors.Is(err, fs.ErrNotExist):
		return m.disk.remove(volumesDir, id) // it was in the middle of being created or closed
	case err != nil:
		a.broken(id, volumeRecord{}, fmt.Errorf("%w: its record cannot be read: %w", ErrDamaged, err))
	case record.Boot == m.options.BootID:
		return a.intact(id, record)
	case overlay.HasChanges(m.disk.path(volumesDir, id), record.Base.Generation):
		a.broken(id, record, ErrRebooted)
	default:
		m.log.Info("dropped a volume of an earlier boot", "volume", record.Name, "snapshot", record.Snapshot)
		return m.disk.remove(volumesDir, id)
	}
	return nil
}

func (a *adoption) intact(id uint64, record volumeRecord) error {
	m := a.m
	image := m.images[record.Image]
	if image == nil && record.Image != 0 {
		a.broken(id, record, fmt.Errorf("%w: the record of its memory image is gone", ErrDamaged))
		return nil
	}
	options := overlay.Options{Included: record.Base.Generation, HasInventory: record.HasInventory, Fault: m.options.fault}
	if record.Next != nil {
		options.Frozen = record.Next.Generation
	}
	base := a.chain(record.Base.Chain)
	changes, err := overlay.Open(m.disk.path(volumesDir, id), base, options)
	if unreadable(err) {
		return err
	}
	if err != nil {
		a.broken(id, record, err)
		return nil
	}
	v := m.blankVolume(id, record)
	v.overlay = changes
	v.base = base
	base.Retain()
	if image != nil {
		v.image = image
		image.Retain()
	}
	if record.Next != nil {
		v.next = &uploaded{chain: a.chain(record.Next.Chain), generation: record.Next.Generation}
		v.next.chain.Retain()
	}
	if record.Extension != nil {
		v.extension = a.chain(*record.Extension)
		v.extension.Retain()
	}
	m.volumes[record.Name] = v
	return nil
}

// broken registers a volume that cannot be used, and can only be closed. Its files stay until then,
// for whoever wants to salvage them, but its holds are released.
func (a *adoption) broken(id uint64, record volumeRecord, why error) {
	if record.Name == "" || a.m.volumes[record.Name] != nil {
		record.Name = fmt.Sprintf("damaged-%d", id)
	}
	if record.Next != nil {
		// If the disk was full, that checkpoint may even have been confirmed to its caller.
		why = fmt.Errorf("%w; it was publishing layer %s, so its last snapshot is the one with that head if there is one, and otherwise %q",
			why, headOf(record.Next.Chain.Layers), record.Snapshot)
		record.Snapshot = ""
	}
	a.m.log.Error("a volume cannot be used", "volume", record.Name, "snapshot", record.Snapshot, "error", why)
	v := a.m.blankVolume(id, record)
	v.broken = why
	a.m.volumes[record.Name] = v
}
