package faults

import (
	"context"
	"slices"
	"time"
)

// replicaKinds harm or copy the replicas on a node's disk. With PostgreSQL there are
// none, and the database's own disks are its operator's promise (docs/how-to/postgres.md).
var replicaKinds = []string{"old-disk", "flipped-bits", "amnesia", missingVolumes, clone}

var postgresKinds = []kind{
	{"postgres-kill", 5, (*fault).killDatabases},
	{"postgres-freeze", 5, func(f *fault) { f.suspend(f.someDatabases()...) }},
}

// possibleKinds returns the faults that make sense for the cluster's engine, and that can be made here.
func (in *Injector) possibleKinds() []kind {
	possible := slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool {
		return k.name == systemClock && !in.SystemClock || k.name == clone && CanClone() != nil
	})
	if len(in.databases) == 0 && in.FailingSyncs {
		return slices.Concat(possible, syncKinds)
	}
	if len(in.databases) == 0 {
		return possible
	}
	return slices.DeleteFunc(slices.Concat(possible, postgresKinds), func(k kind) bool { return slices.Contains(replicaKinds, k.name) })
}

// someDatabases draws the primary, a standby, both standbys or all. Without
// standbys, commits are written and never acknowledged.
func (f *fault) someDatabases() []*process {
	all := f.databases
	return [][]*process{all[:1], all[:1], all[1:2], all[2:], all[1:], all[1:], all}[f.IntN(7)]
}

func (f *fault) killDatabases() {
	servers := f.someDatabases()
	if !f.claim(servers...) {
		return
	}
	defer f.release(servers...)
	f.crash(servers...)
	f.leaveInPlace()
	f.restart(servers...)
}

// unready names a node or a database that does not serve, or returns "".
func (in *Injector) unready(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for _, p := range slices.Concat(in.databases, in.live()) {
		if err := p.Ready(ctx); err != nil {
			return err.Error()
		}
	}
	return ""
}
