package raftlog

import (
	pb "github.com/lni/dragonboat/v4/raftpb"
)

// recallEntries answers a read from the entries that Open has checked, so that a start
// reads them only once. Tan opens a file and reads 32 KiB for each entry. It reports
// false if it does not have the first one.
func (l *Log) recallEntries(entries []pb.Entry, size, low, high, maxSize uint64) (_ []pb.Entry, _ uint64, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.replay) == 0 || low < l.replay[0].Index || low > l.replay[len(l.replay)-1].Index {
		return entries, size, false
	}
	for _, entry := range l.replay[low-l.replay[0].Index:] {
		if entry.Index >= high || size > maxSize {
			break
		}
		entries = append(entries, entry)
		size += uint64(entry.SizeUpperLimit())
	}
	return entries, size, true
}

// forgetReplaced drops the remembered entries if an update overwrites any. The caller holds mu.
func (l *Log) forgetReplaced(u pb.Update) {
	if len(l.replay) == 0 {
		return
	}
	overwrites := len(u.EntriesToSave) > 0 && u.EntriesToSave[0].Index <= l.replay[len(l.replay)-1].Index
	if overwrites || !pb.IsEmptySnapshot(u.Snapshot) {
		l.replay = nil
	}
}

// forgetReplay frees the remembered entries.
func (l *Log) forgetReplay() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.replay = nil
}
