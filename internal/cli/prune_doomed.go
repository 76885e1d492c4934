package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/tidemark/tidemark/api"
)

// A doomedList has the snapshots that prune will delete once the user agrees, oldest first.
// All but the last batch wait in a temporary file, since there may be millions.
type doomedList struct {
	count  int
	newest []*api.Snapshot // the few that the user is shown

	batch []*api.Snapshot
	file  *os.File
}

func (d *doomedList) note(s *api.Snapshot) {
	const shown = 20
	d.count++
	d.newest = append(d.newest[max(len(d.newest)+1-shown, 0):], s)
}

func (d *doomedList) keep(s *api.Snapshot) error {
	if len(d.batch) == api.MaxPruned {
		if err := d.spill(); err != nil {
			return fmt.Errorf("noting what to delete in a temporary file; nothing is deleted, so set TMPDIR and run prune again: %w", err)
		}
		d.batch = nil
	}
	d.batch = append(d.batch, s)
	return nil
}

func (d *doomedList) spill() (err error) {
	if d.file == nil {
		d.file, err = os.CreateTemp("", "tidemark-prune-")
		if err != nil {
			return err
		}
		// With no name, it goes however the command ends.
		if err := os.Remove(d.file.Name()); err != nil {
			return err
		}
	}
	_, err = protodelim.MarshalTo(d.file, &api.ListSnapshotsResponse{Snapshots: d.batch})
	return err
}

// eachBatch hands all that were kept to a function, until that fails.
func (d *doomedList) eachBatch(deal func([]*api.Snapshot) error) error {
	if d.file == nil {
		return deal(d.batch)
	}
	if _, err := d.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	for spilled := bufio.NewReader(d.file); ; {
		var batch api.ListSnapshotsResponse
		err := protodelim.UnmarshalOptions{MaxSize: -1}.UnmarshalFrom(spilled, &batch)
		if errors.Is(err, io.EOF) {
			return deal(d.batch)
		}
		if err == nil {
			err = deal(batch.Snapshots)
		}
		if err != nil {
			return err
		}
	}
}

func (d *doomedList) close() {
	if d.file != nil {
		d.file.Close()
	}
}
