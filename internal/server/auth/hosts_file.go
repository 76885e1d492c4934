package auth

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"os"
)

// A node keeps its list of hosts in a file, so that it can serve them after all nodes have restarted without shard 0.
// The file counts only until shard 0 has answered, and is passed to no other node. It is not synced, because a host that it lacks only waits.

type hostLine struct {
	Number uint32 `json:"number"`
	Host   string `json:"host"`
}

// KeepIn reads the list that an earlier process has left in a file, and keeps that up to date. Call it before the list is used.
func (l HostList) KeepIn(path string) {
	l.hosts.path = path
	text, _ := os.ReadFile(path)
	var saved hostCopy
	for encoded := range bytes.Lines(text) {
		var line hostLine
		if err := json.Unmarshal(encoded, &line); err != nil || line.Number <= saved.last {
			break
		}
		saved.last = line.Number
		saved.entries = append(saved.entries, hostEntry{line.Number, line.Host})
	}
	l.hosts.fromFile.Store(&saved)
}

// save appends the new entries to the file. At first, and after an error, it writes them all.
func (h *hosts) save() error {
	entries := h.copy.Load().entries
	if h.path == "" || len(entries) == h.saved {
		return nil
	}
	flags := os.O_WRONLY | os.O_APPEND
	if h.saved == 0 {
		flags |= os.O_CREATE | os.O_TRUNC
	}
	file, err := os.OpenFile(h.path, flags, 0o600)
	if err == nil {
		err = errors.Join(writeHosts(file, entries[h.saved:]), file.Close())
	}
	h.saved = len(entries)
	if err != nil {
		h.saved = 0
	}
	return err
}

func writeHosts(file *os.File, entries []hostEntry) error {
	buffered := bufio.NewWriter(file)
	encoder := json.NewEncoder(buffered)
	for _, e := range entries {
		if err := encoder.Encode(hostLine{e.number, e.host}); err != nil {
			return err
		}
	}
	return buffered.Flush()
}
