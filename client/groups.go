package client

import (
	"context"

	"github.com/tidemark/tidemark/api"
)

// learnFromAnswer is learn that also reports whether the reply is from a group that has been deposed (B10). The caller must hold the lock mu.
func (l *ledger) learnFromAnswer(progress []*api.Progress) bool {
	l.learn(progress)
	deposed := false
	for _, p := range progress {
		known := l.groups[p.Shard]
		if p.Group >= known {
			continue
		}
		deposed = true
		if !l.confirming[p.Shard] {
			l.confirming[p.Shard] = true
			go l.confirmGroup(p.Shard, known)
		}
	}
	return deposed
}

// confirmGroup accepts a lower group than the known one if that can write its head, as the router does (G19).
// Otherwise every grant would wait for the bucket once that had been rolled back.
func (l *ledger) confirmGroup(shard uint32, known uint64) {
	ctx, cancel := context.WithTimeout(l.life, roundTimeout)
	defer cancel()
	confirmed, err := l.c.rpc.ConfirmGroup(ctx, &api.ConfirmGroupRequest{Shard: shard})
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.confirming, shard)
	if err != nil || l.life.Err() != nil {
		return
	}
	if l.groups[shard] == known && confirmed.Group < known {
		l.setGroup(shard, confirmed.Group, 0)
	}
}

func (l *ledger) setGroup(shard uint32, group, shippedBelow uint64) {
	l.groups[shard] = group
	l.shipped[shard] = shippedBelow
	l.write(groupsKey, ledgerEntry{Groups: l.groups})
}
