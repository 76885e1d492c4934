package raft

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// A group that began from old disks, or from a head that had gone back, lacks acknowledged commits, and
// nothing records that. So a replica's files are kept whenever another group than their own displaces
// them. See journal/given-up-replicas.md.

// maxGivenUp is how many such directories a node keeps for one shard.
const maxGivenUp = 3

// damagedDir is for files that are too damaged to show their group. Most such are needless,
// so they are counted apart, and displace no replica that is known to be of another group.
const damagedDir = "damaged-%d"

// A past says which history a replica's files are of. It is zero if they have no commit of a leader.
type past struct {
	committed bool
	group     uint64
	voters    map[uint64]string // nil if the log cannot be read
}

func (d *disk) past() past {
	status := d.status()
	term := max(status.Log.Term, status.Applied.Term)
	group := cluster.Group(term)
	onlyLoaded := term > 0 && term == cluster.FirstTerm(group)
	if status.Commit == 0 || onlyLoaded {
		return past{}
	}
	p := past{committed: true, group: group}
	if d.log != nil {
		p.voters = d.log.Members().Voters
	}
	return p
}

// mayBeLastCopy reports whether the files may have commits that are not in the history of a list which has dropped them.
func (p past) mayBeLastCopy(list cluster.Members) bool {
	if !p.committed {
		return false
	}
	changedIn := list.Group
	if list.Term != 0 {
		changedIn = cluster.Group(list.Term)
	}
	if changedIn != p.group {
		return true
	}
	// Two histories can give their groups the same number. Two lists of one rarely have no voter in common.
	for id, url := range p.voters {
		if list.Voters[id] == url {
			return false
		}
	}
	return len(p.voters) > 0
}

// displaceFiles moves the files of a replica that a list has dropped out of the way.
func (k *supervisor) displaceFiles(list cluster.Members) error {
	if k.past.mayBeLastCopy(list) {
		return k.giveUpFiles()
	}
	if k.damage != nil && !transient(k.damage) && !k.past.committed {
		return k.keepFiles(damagedDir)
	}
	return k.dropFiles()
}

// setDamageAside keeps the files of a damaged replica, unless they show that it has followed the group which is to rebuild it.
func (k *supervisor) setDamageAside(pass cluster.Pass) error {
	switch {
	case !k.past.committed:
		return k.keepFiles(damagedDir)
	case k.past.group != cluster.Group(pass.Term):
		return k.giveUpFiles()
	}
	return nil
}

// giveUpFiles keeps the replica's files for an operator.
func (k *supervisor) giveUpFiles() error { return k.keepFiles(givenUpDir) }

// keepFiles moves the replica's files to a new directory with some pattern, and deletes the oldest such directories.
func (k *supervisor) keepFiles(pattern string) error {
	earlier, err := numbered(k.dir(""), pattern)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	dir := k.dir(fmt.Sprintf(pattern, time.Now().UnixNano()))
	if err := k.moveFiles(dir); err != nil {
		return err
	}
	k.log.Warn("keeping a replica that may have commits which the shard lacks; delete it when you are sure", "dir", dir)
	slices.Sort(earlier)
	for ; len(earlier) >= maxGivenUp; earlier = earlier[1:] {
		oldest := k.dir(fmt.Sprintf(pattern, earlier[0]))
		err := dirs.RemoveAll(context.Background(), oldest)
		k.log.Warn("deleting the oldest replica that was kept", "dir", oldest, "limit", maxGivenUp, "error", fmt.Sprint(err))
	}
	return nil
}
