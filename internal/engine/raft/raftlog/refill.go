package raftlog

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// refillFile has the floor of a replica that started with an empty log. Until the log reaches that
// floor, the replica does not count as a copy of what its lost disk had acknowledged, however often
// it restarts. The file stays afterwards, so that nothing has to be written at the moment when the
// log gets there.
const refillFile = "refill"

// unknownFloor stands for the floor of a log that may have lost any number of its last writes,
// until it has a pass. No log reaches it, so the replica does not count as a copy.
var unknownFloor = cluster.Position{Term: math.MaxUint64, Index: math.MaxUint64}

func readRefill(dir string) (floor cluster.Position, err error) {
	data, err := os.ReadFile(filepath.Join(dir, refillFile))
	if errors.Is(err, os.ErrNotExist) {
		return floor, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &floor)
	}
	if err != nil {
		return floor, fmt.Errorf("reading the file %q: %w", refillFile, err)
	}
	return floor, nil
}

func (l *Log) setRefill(floor cluster.Position) error {
	data, err := json.Marshal(floor)
	if err != nil {
		return err
	}
	err = dirs.WriteFile(filepath.Join(l.opts.Dir, refillFile), data)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refill = floor
	return nil
}
