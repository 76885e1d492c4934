package volume

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/agent/witness"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

// A Manager's directory has:
//
//	closed/                the receipts of closed volumes; see closed.go
//	holds                  the SDK's journal, in which each hold has an owner
//	ids                    the first ID that has not been claimed
//	released-BOOT.N        the holds that have been released in this boot
//	closing.PLACE          a sandbox that has yet to be closed
//	images/ID/record       an imageRecord
//	images/ID/spare        a copy of it
//	images/ID/N/           the memory file in generation N of a capture, if the image is of one
//	volumes/ID/record      a volumeRecord
//	volumes/ID/snapshot    a link that names the last checkpoint, before the record can
//	volumes/ID/inventory   the files that the volume's overlay must have
//	volumes/ID/flushed     what the overlay has synced, for use after a reboot
//	volumes/ID/receipts/   a receipt for its open, and for each checkpoint that had a token
//	volumes/ID/damaged     a link that says why the volume is damaged, if it is
//	volumes/ID/unused      a mark that the volume is being created or closed
//	volumes/ID/N/          generation N of the volume's overlay
//	scratch                a link with the name of the directory's witness
//	tmp/                   layers that are being built, in files with no name
//
// A volume or an image exists exactly while its record does, and a hold is kept
// exactly while a record names its owner. So a hold is taken before the record
// that names it is written, and released after that record is replaced.
//
// A directory that is being made or removed has the mark unusedFile in place of its record. One with
// files but neither of these has lost its record.
const (
	imagesDir   = "images"
	volumesDir  = "volumes"
	scratchDir  = "tmp"
	recordFile  = "record"
	spareFile   = "spare"
	receiptsDir = "receipts"
	capturesDir = "captures"
	idsFile     = "ids"
	unusedFile  = "unused"
	// snapshotLink is a symbolic link, because making one is atomic, and takes no block of a full disk.
	snapshotLink = "snapshot"
	// witnessLink names the directory's witness.
	witnessLink = "scratch"
)

// A chainRecord has all that is needed to serve a chain's cached bytes with no catalog.
type chainRecord struct {
	Owner  string           `json:"owner,omitempty"` // the owner of its hold, in the journal
	Layers []*api.Layer     `json:"layers,omitempty"`
	Sizes  map[string]int64 `json:"sizes,omitempty"` // the sizes of its files
	Key    []byte           `json:"key,omitempty"`   // the key of its last layer, if that is encrypted
	// Within is the longer chain whose hold covers this one, which then has no Owner; see prefix.go.
	Within *chainRecord `json:"within,omitempty"`
}

type imageRecord struct {
	Boot  string      `json:"boot"`
	File  string      `json:"file"`
	Size  int64       `json:"size"`
	Chain chainRecord `json:"chain"`
	// IsCapture says that the image's directory has generations, which lie on the chain.
	IsCapture bool `json:"is_capture,omitempty"`
	// Opened is the place that came with the chain's hold. The image is recorded before the volume that takes the place.
	Opened *client.SandboxWriter `json:"opened,omitempty"`
}

// A position is a chain, and the last generation of the overlay that it includes.
type position struct {
	Chain      chainRecord `json:"chain"`
	Generation uint64      `json:"generation"`
	Token      string      `json:"token,omitempty"`    // as in PublishOptions
	Mode       string      `json:"mode,omitempty"`     // as in PublishOptions
	Suspends   bool        `json:"suspends,omitempty"` // as in PublishOptions
	// Unchanged says that the checkpoint has no changes of its own.
	Unchanged bool `json:"unchanged,omitempty"`
	// LeavesOut is PublishOptions.Omit.
	LeavesOut string `json:"leaves_out,omitempty"`
	// HasOlderTerms says that the volume was extended during the upload, so that it still needs its extension.
	HasOlderTerms bool `json:"has_older_terms,omitempty"`
	// Omits names a file that the volume must read from an earlier chain than this one; see omit.go.
	Omits string `json:"omits,omitempty"`
}

type volumeRecord struct {
	Boot     string   `json:"boot"`
	Name     string   `json:"name"`
	Origin   string   `json:"origin,omitempty"`
	Image    uint64   `json:"image,omitempty"`
	Snapshot string   `json:"snapshot,omitempty"` // the one that was opened, or the last checkpoint
	Base     position `json:"base"`
	// Inherited is how many of the base's first layers the volume was opened on.
	Inherited int `json:"inherited,omitempty"`
	// Memory is the name of the file that the image shows.
	Memory string `json:"memory,omitempty"`
	// Rebooted is set if the volume has been recovered; see reboot.go.
	Rebooted *rebootRecord `json:"rebooted,omitempty"`
	// Last is the receipt of Snapshot, unless that is newer; see lastReceipt.
	Last *receipt.Receipt `json:"last,omitempty"`
	// Work is the receipt of the checkpoint on which the volume's saved changes depend, or nil if it has saved none.
	// That is the last one that had changes, or a later one with no lifetime.
	Work *receipt.Receipt `json:"work,omitempty"`
	// Omitted is the chain that has the file Base.Omits.
	Omitted *chainRecord `json:"omitted,omitempty"`
	// Offloaded is about how many bytes of that file no checkpoint has had; see offload.go.
	Offloaded int64 `json:"offloaded,omitempty"`
	// Created has the sizes of the files that Create has made.
	Created map[string]int64 `json:"created,omitempty"`
	// Next is a checkpoint that is uploaded, and whose Publish may have been sent.
	Next *position `json:"next,omitempty"`
	// Published is the last checkpoint, if the volume could not build on it; see keepWrites.
	Published *chainRecord `json:"published,omitempty"`
	Writer    writerRecord `json:"writer,omitzero"`
	// Made is when the volume was made, in Unix microseconds.
	Made int64 `json:"made,omitempty"`
	// AdmittedIndexes is how much of the pool for indexes the chain took when the volume was opened.
	AdmittedIndexes int64 `json:"admitted_indexes,omitempty"`

	lineageRecord

	// Sandbox is the place that the volume has taken as a sandbox's writer, if any. It may have been deposed since.
	Sandbox *client.SandboxWriter `json:"sandbox,omitempty"`

	// Terms are those of the volume's latest grant. They are kept only for Status, since the nodes
	// use the terms of its holds.
	Terms *api.Terms `json:"terms,omitempty"`
	// Borrowed says that the terms are those of the volume from which this one was forked.
	Borrowed bool `json:"borrowed,omitempty"`
	// Extension has the hold of a grant that no checkpoint has used yet; see terms.go.
	Extension *chainRecord `json:"extension,omitempty"`
}

const (
	// Inode numbers are hashes of IDs. So each ID is up to largestGap above the last, which keeps a guest
	// from searching for a name whose inode a later volume or image will get.
	largestGap = 1 << 24
	// idsPerClaim is how far one synced write of idsFile reaches.
	idsPerClaim = 128 * largestGap
)

// disk is a Manager's directory.
type disk struct {
	dir     string
	witness witness.Dir // has an entry for each volume and image
	fault   overlay.Fault

	mu        sync.Mutex
	nextID    uint64
	unclaimed uint64
}

func openDisk(dir string, fault overlay.Fault) (*disk, error) {
	// Inode numbers come from IDs, so two agents on one machine must not start counting at the same
	// ID.
	d := &disk{dir: dir, fault: fault, nextID: 1 + rand.Uint64N(1<<48)}
	if err := os.RemoveAll(filepath.Join(dir, scratchDir)); err != nil {
		return nil, err
	}
	for _, name := range []string{imagesDir, volumesDir} {
		if err := os.MkdirAll(filepath.Join(dir, name), 0o700); err != nil {
			return nil, err
		}
	}
	text, err := os.ReadFile(filepath.Join(dir, idsFile))
	if unreadable(err) {
		return nil, err
	}
	// If the file is lost or damaged, the IDs start afresh above those that are in use.
	if claimed, err := strconv.ParseUint(string(text), 10, 64); err == nil {
		d.nextID = claimed
	}
	return d, nil
}

// openWitness finds the witness of the volumes, or starts one that takes the disk's word for what
// exists. After an error the disk is used with none.
func (d *disk) openWitness(base, boot string, volumes []uint64) (err error) {
	var names []string
	for _, id := range volumes {
		names = append(names, nameOf(id))
	}
	d.witness, err = witness.Open(base, filepath.Join(d.dir, witnessLink), boot, names)
	return err
}

// entryPrefixes begin the names of the witness's entries.
var entryPrefixes = map[string]string{volumesDir: "", imagesDir: "image-"}

func entryOf(kind string, id uint64) string { return entryPrefixes[kind] + nameOf(id) }

// witnessOf returns the witness of a volume or an image.
func (d *disk) witnessOf(kind string, id uint64) witness.Dir { return d.witness.Sub(entryOf(kind, id)) }

func (d *disk) dropWitness(kind string, id uint64) { d.witness.Drop(entryOf(kind, id)) }

func nameOf(id uint64) string { return strconv.FormatUint(id, 10) }

// create makes the directory of a new volume or image, and returns its ID.
func (d *disk) create(kind string) (uint64, error) {
	if err := d.fault("make a directory"); err != nil {
		return 0, err
	}
	id, err := d.newID()
	if err != nil {
		return 0, err
	}
	d.witness.Add(entryOf(kind, id))
	if err := os.Mkdir(d.path(kind, id), 0o700); err != nil {
		d.dropWitness(kind, id)
		return 0, err
	}
	if err := os.WriteFile(filepath.Join(d.path(kind, id), unusedFile), nil, 0o600); err != nil {
		_ = d.remove(kind, id) // the next Manager removes what is left
		return 0, err
	}
	return id, nil
}

// newID returns one that is above all earlier ones.
func (d *disk) newID() (uint64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.nextID += rand.Uint64N(largestGap)
	if d.nextID >= d.unclaimed {
		unclaimed := d.nextID + idsPerClaim
		if err := dirs.WriteFile(filepath.Join(d.dir, idsFile), strconv.AppendUint(nil, unclaimed, 10)); err != nil {
			return 0, err
		}
		d.unclaimed = unclaimed
	}
	d.nextID++
	return d.nextID - 1, nil
}

// markUsed is called once a directory has a record.
func (d *disk) markUsed(kind string, id uint64) {
	_ = os.Remove(filepath.Join(d.path(kind, id), unusedFile)) // a record outranks the mark
}

func (d *disk) path(kind string, id uint64) string {
	return filepath.Join(d.dir, kind, nameOf(id))
}

// list returns the IDs of all volumes or images that the disk has.
func (d *disk) list(kind string) ([]uint64, error) {
	entries, err := os.ReadDir(filepath.Join(d.dir, kind))
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return d.parseIDs(names), err
}

// withWitnessed returns, in order, the IDs that were found and those that the disk should have.
func (d *disk) withWitnessed(kind string, found []uint64) ([]uint64, error) {
	entries, err := d.witness.Entries()
	var names []string
	for _, entry := range entries {
		if name, isOfKind := strings.CutPrefix(entry, entryPrefixes[kind]); isOfKind {
			names = append(names, name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(append(found, d.parseIDs(names)...)))), err
}

func (d *disk) parseIDs(names []string) (ids []uint64) {
	for _, name := range names {
		id, err := strconv.ParseUint(name, 10, 64)
		if err == nil {
			ids = append(ids, id)
			d.nextID = max(d.nextID, id+1) // in case somebody has removed idsFile
		}
	}
	return ids
}

// errUnused says that a directory has no record because it was being made or removed.
var errUnused = errors.New("the directory is not in use")

// isUnused reports whether a directory with no record has the mark, or has nothing at all.
func isUnused(dir string) bool {
	if _, err := os.Lstat(filepath.Join(dir, unusedFile)); err == nil {
		return true
	}
	entries, err := os.ReadDir(dir)
	return errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0
}

// read returns a record, if it is the last that was written.
func (d *disk) read(kind string, id uint64, record any) error {
	text, err := os.ReadFile(filepath.Join(d.path(kind, id), recordFile))
	unused := errors.Is(err, fs.ErrNotExist) && isUnused(d.path(kind, id))
	if err != nil && !unused {
		return err
	}
	if err := d.witnessOf(kind, id).Check(recordFile, text); err != nil {
		return err
	}
	if unused {
		return errUnused
	}
	return json.Unmarshal(text, record)
}

// write makes or replaces a record in one step. It does not sync, so it is not for a volume that may have synced writes.
func (d *disk) write(kind string, id uint64, record any) error {
	return d.writeWith(replaceFile, kind, id, record)
}

// rewriteVolume makes or replaces a volume's record so that a power cut leaves what was there, or the whole new record.
func (d *disk) rewriteVolume(id uint64, record volumeRecord) error {
	return d.writeWith(replaceWhole, volumesDir, id, record)
}

func (d *disk) writeWith(replace func(path string, text []byte) error, kind string, id uint64, record any) error {
	text, err := json.Marshal(record)
	if err != nil {
		return err
	}
	err = d.witnessOf(kind, id).Replace(recordFile, text, func() error {
		if err := d.fault("write a record"); err != nil {
			return err
		}
		return replace(filepath.Join(d.path(kind, id), recordFile), text)
	})
	if err != nil {
		return err
	}
	d.markUsed(kind, id)
	return nil
}

// replaceFile makes or replaces a file in one step, and does not sync it.
func replaceFile(path string, text []byte) error {
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// replaceWhole is replaceFile, but syncs the text before it gets the name. Unlike dirs.WriteFile, it has changed nothing if it fails.
func replaceWhole(path string, text []byte) error {
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return err
	}
	if err := dirs.Sync(path + ".new"); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// linkSnapshot saves only the field Snapshot of a volume's record. The link also has the generation
// of the record's base, and counts only until that changes.
func (d *disk) linkSnapshot(id uint64, record volumeRecord) error {
	if err := d.fault("link a snapshot"); err != nil {
		return err
	}
	path := filepath.Join(d.path(volumesDir, id), snapshotLink)
	_ = os.Remove(path + ".new") // a process that died may have left it
	if err := os.Symlink(fmt.Sprintf("%d %s", record.Base.Generation, record.Snapshot), path+".new"); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// readVolume returns a volume's record, with what linkSnapshot has saved.
func (d *disk) readVolume(id uint64) (volumeRecord, error) {
	var record volumeRecord
	if err := d.read(volumesDir, id, &record); err != nil {
		return record, err
	}
	record.migrate()
	target, err := os.Readlink(filepath.Join(d.path(volumesDir, id), snapshotLink))
	if errors.Is(err, fs.ErrNotExist) {
		return record, nil
	}
	if snapshot, counts := strings.CutPrefix(target, fmt.Sprintf("%d ", record.Base.Generation)); counts {
		record.Snapshot = snapshot
	}
	return record, err
}

// syncVolume makes a volume's record outlast a power cut. It also syncs the directory of volumes.
// Otherwise an earlier volume with the same name could come back in its place.
func (d *disk) syncVolume(id uint64) error {
	dir := d.path(volumesDir, id)
	for _, path := range []string{filepath.Join(dir, recordFile), dir, filepath.Dir(dir)} {
		if err := dirs.Sync(path); err != nil {
			return err
		}
	}
	return nil
}

// syncEnd makes the end of a volume outlast a power cut, by syncing the directory that shows it. An
// image needs none of that, since a reboot ends them all.
func (d *disk) syncEnd(kind, dir string) error {
	if kind != volumesDir {
		return nil
	}
	err := dirs.Sync(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// remove ends a volume or an image. It works on a full disk, and can be called again after an error.
func (d *disk) remove(kind string, id uint64) error {
	dir := d.path(kind, id)
	err := d.witnessOf(kind, id).Replace(recordFile, nil, func() error {
		if err := d.fault("remove a record"); err != nil {
			return err
		}
		return os.Rename(filepath.Join(dir, recordFile), filepath.Join(dir, unusedFile))
	})
	hadRecord := err == nil
	if hadRecord || errors.Is(err, fs.ErrNotExist) {
		err = d.syncEnd(kind, dir)
	}
	// A directory that is damaged may allow no change at all. Its volume ends all the same, and the next
	// Manager lists what is left as damaged, even if the disk has been repaired.
	if err != nil && !isLost(dir) {
		return err
	}
	d.dropWitness(kind, id)
	if err := d.fault("remove a directory"); err == nil {
		_ = removeUnused(dir) // the next Manager removes what is left
	}
	if err == nil && !hadRecord {
		// A volume that had lost its record got no mark, so it ends only with its directory.
		return d.syncEnd(kind, filepath.Dir(dir))
	}
	return nil
}

// isLost reports whether the system cannot even look up a directory's record, because of damage.
func isLost(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, recordFile))
	return damagedFile(err)
}

// removeUnused removes a directory, and its mark last of all.
func removeUnused(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Name() != unusedFile {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(dir)
}
