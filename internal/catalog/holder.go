package catalog

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// Found makes shard 0 of a new repository ready.
func (tx *Tx) Found(secret string, shards int) {
	if !tx.State.Ready {
		tx.Join(secret, shards, tx.env.Now-tx.env.Window)
	}
}

// ListShard puts a new shard on shard 0's list. From then on, every fence is
// driven to it; it copies the earlier ones before it joins (I9).
func (tx *Tx) ListShard(shard ids.Shard) { tx.LearnShards(int(shard) + 1) }

// LearnShards notes that the list has at least n shards.
func (tx *Tx) LearnShards(n int) { tx.State.Shards = max(tx.State.Shards, n) }

// Join lets a shard grant.
func (tx *Tx) Join(secret string, shards int, horizon int64) {
	s := tx.State
	s.Ready, s.Secret, s.Horizon = true, secret, max(s.Horizon, horizon)
	if s.fingerprintKey == "" {
		s.fingerprintKey = secret
	}
	s.pace = pace{firstHorizon: s.Horizon, advancedAt: tx.env.Uptime, watchedFrom: tx.env.Uptime}
	tx.LearnShards(shards)
}

// HolderID returns the ID that a number would be issued under now. The home is
// part of the ID, so it stays when shards are added.
func (tx *Tx) HolderID(number uint32) ids.Holder {
	return ids.SignHolder([]byte(tx.State.Secret), ids.Shard(number%uint32(tx.State.Shards)), number)
}

// Issued reports whether this repository issued a holder's ID.
func (tx *Tx) Issued(holder ids.Holder) bool { return holder.SignedBy([]byte(tx.State.Secret)) }

// Register returns the holder for one boot of a host. It runs on shard 0.
func (tx *Tx) Register(host, bootID string) (ids.Holder, error) {
	boot := in(tableBoot).text(host).text(bootID)
	var known pointer
	if tx.get(boot, &known) {
		return tx.holder(uint32(known.to)).ID, nil
	}
	if _, due := tx.State.WantsHolders(); due {
		return ids.Holder{}, ErrNoBlock
	} else if tx.State.lastHolder == math.MaxUint32 {
		return ids.Holder{}, errors.New("the repository has run out of holder numbers")
	}
	if err := tx.withinQuota(oneHolder, tenants.Host(host)); err != nil {
		return ids.Holder{}, err
	}
	tx.Tenants().Charge(tenants.Host(host), oneHolder)
	tx.State.lastHolder++
	id := tx.HolderID(tx.State.lastHolder)
	if home, found := tx.homeOfMachine(host); found {
		id = ids.SignHolder([]byte(tx.State.Secret), home, id.Number)
	}
	tx.putHolder(Holder{ID: id, Host: host, BootID: bootID})
	return id, nil
}

// homeOfMachine returns the home of an earlier holder of the same machine. They all share one,
// because a token is decided once on each shard. With many, a host could start as many chains with one grant.
func (tx *Tx) homeOfMachine(host string) (home ids.Shard, found bool) {
	machine, _, _ := strings.Cut(host, "/")
	if machine == "" {
		return 0, false
	}
	for _, name := range []string{machine, machine + "/"} {
		holders, _ := tx.Holders([]byte(tx.State.Secret), name, ids.Holder{}, 1) // only a page token can be refused
		if len(holders) > 0 {
			return holders[0].ID.Home, true
		}
	}
	return 0, false
}

func (tx *Tx) putHolder(h Holder) {
	tx.put(in(tableHolder).holder(h.ID.Number), &h)
	tx.put(in(tableBoot).text(h.Host).text(h.BootID), &pointer{uint64(h.ID.Number)})
}

// Holder numbers come in blocks, and each block after the first is claimed in the
// bucket before it is used. So no loss of commits can give two hosts one number,
// which would let the fence of either end the holds of both (I14).
const holderBlock = 1 << 12

// WantsHolders returns the lowest block that shard 0 could take, and whether it needs one.
func (s *State) WantsHolders() (block uint32, due bool) {
	next := s.lastHolder + 1
	return next / holderBlock, next != 0 && next%holderBlock == 0
}

// TakeHolders goes on to a block that has just been claimed.
func (tx *Tx) TakeHolders(block uint32) {
	if lowest, due := tx.State.WantsHolders(); due && block >= lowest {
		tx.State.lastHolder = uint32(min(uint64(block)*holderBlock, math.MaxUint32))
	}
}

// RecallHolder gives a row, with no host, to a holder that shard 0 issued and has
// forgotten. Then it can be listed and fenced.
func (tx *Tx) RecallHolder(id ids.Holder) {
	if !tx.has(in(tableHolder).holder(id.Number)) {
		tx.putHolder(Holder{ID: id, BootID: fmt.Sprint("forgotten-", id.Number)})
	}
}

// holder reads a holder that is known to exist.
func (tx *Tx) holder(number uint32) Holder { return tx.signedHolder([]byte(tx.State.Secret), number) }

func (v *View) signedHolder(secret []byte, number uint32) Holder {
	var h Holder
	if k := in(tableHolder).holder(number); !v.get(k, &h) {
		v.damaged(k)
	}
	h.ID = ids.SignHolder(secret, h.ID.Home, number)
	return h
}

// Holders lists the holders of one host, or of all that start with host if it is
// empty or ends in a slash, ordered by host and boot ID. It starts after the
// holder with that ID, unless it is zero.
func (v *View) Holders(secret []byte, host string, after ids.Holder, limit int) ([]Holder, error) {
	from := in(tableBoot)
	isPrefix := host == "" || strings.HasSuffix(host, "/")
	if isPrefix {
		from = append(from, host...)
	} else {
		from = from.text(host)
	}
	to := from.end()
	if after != (ids.Holder{}) {
		if !after.SignedBy(secret) {
			return nil, UnknownHolder
		}
		last := v.signedHolder(secret, after.Number)
		if last.Host != host && !(isPrefix && strings.HasPrefix(last.Host, host)) {
			return nil, UnknownHolder
		}
		from = in(tableBoot).text(last.Host).text(last.BootID).tag(0)
	}
	var numbers []uint32
	v.scan(from, to, limit, func(k key, data []byte) {
		var p pointer
		v.decode(k, data, &p)
		numbers = append(numbers, uint32(p.to))
	})
	holders := make([]Holder, len(numbers))
	for i, number := range numbers {
		holders[i] = v.signedHolder(secret, number)
		holders[i].Watch, holders[i].Watched = v.Watched(number)
	}
	return holders, nil
}

// Hosts lists the hosts of the holders whose numbers come after this one.
// A number that was skipped or forgotten has none.
func (tx *Tx) Hosts(after uint32, limit int) (hosts []string) {
	for number := after; number < tx.State.lastHolder && len(hosts) < limit; number++ {
		var h Holder
		tx.get(in(tableHolder).holder(number+1), &h)
		hosts = append(hosts, h.Host)
	}
	return hosts
}

// Fence records a fence on shard 0. It reports whether the fence has yet to
// be driven to every shard on the list.
func (tx *Tx) Fence(id ids.Holder, reason string) (driving bool, err error) {
	if !tx.Issued(id) {
		return false, UnknownHolder
	}
	tx.fence(id, reason)
	return tx.has(in(tableDriving).holder(id.Number)), nil
}

func (tx *Tx) fence(id ids.Holder, reason string) {
	tx.RecallHolder(id)
	if h := tx.holder(id.Number); !h.Fenced {
		h.Fenced, h.FencedFor, h.FencedAt = true, reason, tx.env.Now
		h.FencedBy = tx.Actor
		tx.put(in(tableHolder).holder(id.Number), &h)
		tx.mark(in(tableDriving).holder(id.Number))
		tx.remove(watchedKey(id.Number))
		tx.Refuse(id.Number)
		if h.Host != "" { // one that was recalled was never counted
			tx.Tenants().Linger(tenants.Host(h.Host), oneHolder)
		}
	}
}

// FenceDriven notes that every shard refuses the holder.
func (tx *Tx) FenceDriven(holder uint32) { tx.remove(in(tableDriving).holder(holder)) }

// Refuse makes this shard refuse a holder for ever. Its holds go afterwards,
// so none can be granted behind the back of Drain (I9).
func (tx *Tx) Refuse(holder uint32) {
	if k := in(tableFenced).holder(holder); holder != linkHolder && !tx.has(k) {
		tx.mark(k)
		tx.State.memo.fenced(holder)
		tx.mark(in(tableDraining).holder(holder))
	}
}

// Drain releases about limit holds of fenced holders, and reports whether
// there may be more.
func (tx *Tx) Drain(limit int) (more bool) {
	for _, holder := range tx.holdersIn(tableDraining, 0, limit) {
		holds := tx.Holds(holder, 0, limit)
		for _, h := range holds {
			tx.release(h.ID, reason{holderFenced, h.ID.Serial, holder}, tx.env.Now)
		}
		if len(holds) < limit {
			tx.remove(in(tableDraining).holder(holder))
		}
		if limit -= 1 + len(holds); limit <= 0 {
			return true
		}
	}
	return false
}

// Draining reports whether Drain has work.
func (v *View) Draining() bool { return v.count(in(tableDraining), 1) > 0 }

// Driving lists fences that may not have reached every shard.
func (v *View) Driving(limit int) []uint32 { return v.holdersIn(tableDriving, 0, limit) }

// Fenced lists the holders that this shard refuses.
func (v *View) Fenced(after uint32, limit int) []uint32 {
	return v.holdersIn(tableFenced, after, limit)
}

func (v *View) holdersIn(table byte, after uint32, limit int) []uint32 {
	var holders []uint32
	v.scan(in(table).holder(after).tag(0), in(table).end(), limit, func(k key, _ []byte) {
		holders = append(holders, k.holderAt(1))
	})
	return holders
}
