package sim

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

const (
	nameReadFromCopies path = "a name was read from its copies"
	copyLeftBehind     path = "a withdrawal reached only one copy of a name"
	firstCopyStays     path = "a withdrawal missed the first copy of a name"
)

// NameCopies schedules are ordinary ones in which names move often, and are read from their copies.
var NameCopies = Family{(*world).nameCopies, []path{nameReadFromCopies, copyLeftBehind, firstCopyStays}}

func (w *world) nameCopies() {
	w.mix.Shards = 3
	w.mix.Span = 20 * time.Second
	w.mix.Pace = time.Second
	w.mix.Window = time.Hour
	w.mix.Actions = 10
	w.mix.Weights = map[string]int{"checkpoint": 4, "rename": oneOf(w, 0, 4), "failover": oneOf(w, 0, 2)}
	w.chooseEngine(0.7)
	w.bootstrap()
	w.client(0, w.moveCopiedName)
	w.work()
	w.heal()
	w.finish()
}

// moveCopiedName leaves a name alone after each move, until it may have been copied.
func (w *world) moveCopiedName() {
	name := oneOf(w, snapshotNames...)
	for range 4 {
		w.checkpoint()
		w.try(w.setName(w.newNaming(name, w.anySnapshot())))
		for range 4 {
			w.try(w.getName(name))
			w.sleep(w.upTo(2 * time.Second))
		}
	}
}

// resolve reads a name on a node of shard 0. It often tries the copies first, as any other node might.
func (n *node) resolve(name string) (*api.GetNameResponse, error) {
	if len(n.w.shards) >= 3 && n.w.chance(0.5) {
		if reply, err := shard.ResolveFromCopies(context.Background(), n.Peers, nil, name); err == nil {
			n.w.reach(nameReadFromCopies)
			return reply, nil
		}
	}
	return n.GetName(context.Background(), &api.GetNameRequest{Name: name})
}

func (p peers) CopyNames(ctx context.Context, req *api.CopyNamesRequest) (*api.CopyNamesResponse, error) {
	if ctx.Err() != nil && p.n.w.chance(0.7) {
		p.n.w.reach(copyLeftBehind)
		return nil, errNoReply
	}
	if req.Shard == 1 && p.n.w.chance(2*p.n.w.faults.Lose) { // The calls are made in turn, so the first would seldom be the one that is left behind.
		return nil, errNoReply
	}
	isWithdrawal := len(req.Names) > 0 && req.Names[0].Snapshot == ""
	if req.Shard == 1 && isWithdrawal && p.n.w.chance(0.3) { // Even in a schedule that loses no other message.
		p.n.w.reach(firstCopyStays)
		return nil, errNoReply
	}
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Names, shard.Names.CopyNames), req, saying("CopyNames %d of version %d", len(req.Names), req.Version))
}

func (p peers) ReadNameCopy(_ context.Context, req *api.ReadNameCopyRequest) (*api.ReadNameCopyResponse, error) {
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Names, shard.Names.ReadNameCopy), req, saying("ReadNameCopy %s", req.Name))
}
