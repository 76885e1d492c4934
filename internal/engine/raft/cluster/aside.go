package cluster

import (
	"errors"
	"fmt"
	"path/filepath"
)

// SetAside describes the files of a replica that a node keeps and does not run.
type SetAside struct {
	URL, Dir string
	Log      Position
	// Error is why the log cannot be read. Log is then zero.
	Error string `json:",omitempty"`
	// BringBackAs is the name to give Dir, so that the node offers it for a forced start.
	BringBackAs string `json:",omitempty"`
}

// UnusedID returns an ID that is in neither this list, nor an earlier one, nor a log with this end.
func (m Members) UnusedID(log Position) uint64 {
	return max(m.NextID(), Members{Forced: Forced(log.Term), Version: log.Index}.NextID())
}

// CheckSetAside returns an error if files that were set aside may have a better log than the survivor.
// Those may also be damaged, or of a second history, so only an operator can choose them.
func (o Override) CheckSetAside() error {
	best := SetAside{Log: o.Log}
	for _, files := range o.SetAside {
		if best.Log.Before(files.Log) {
			best = files
		}
	}
	if o.SetAsideError != "" {
		return errors.New(o.SetAsideError)
	}
	if best.Dir == "" {
		return nil
	}
	return fmt.Errorf("%s has set aside a later log than any replica in reach has, so nothing was forced. "+
		"To start from it, stop that node, rename %s to %s, and start the node. Once it answers in tidemark status, "+
		"run this again without --yes, and confirm only a start from that node. "+
		"To give up its writes instead, move it out of %s",
		best.URL, best.Dir, best.BringBackAs, filepath.Dir(best.Dir))
}
