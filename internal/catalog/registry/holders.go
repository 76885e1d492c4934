package registry

import (
	"errors"
	"math"
	"strings"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// HolderID returns the ID of a holder that is known only by its number. If shard 0 has forgotten it,
// that is a guess, which works like the real one. It runs on shard 0.
func HolderID(tx *catalog.Tx, number uint32) ids.Holder {
	if tx.HasHolder(number) {
		return tx.HolderRow(number).ID
	}
	return ids.SignHolder([]byte(tx.State.Secret), defaultHome(tx, number), number)
}

// defaultHome spreads machines over the shards. The home is part of the ID, so it stays when shards are added.
func defaultHome(tx *catalog.Tx, number uint32) ids.Shard {
	return ids.Shard(number % uint32(policy.ShardsInUse(&tx.Tx)))
}

// Register returns the holder for one boot of a host. It runs on shard 0.
func Register(tx *catalog.Tx, host, bootID string) (ids.Holder, error) {
	boot := schema.Table(schema.TableBoot).Text(host).Text(bootID)
	var known schema.Pointer
	found := tx.Get(boot, &known)
	if found {
		holder := tx.HolderRow(uint32(known.To))
		tx.RestsOn(holder.Stamp)
		return holder.ID, nil
	}
	// An earlier leader may have given the next number to another host, and never committed that. Its
	// decisions can come back until this epoch is shipped, and nodes never forget a number's host (G10).
	if !tx.State.EpochShipped() {
		return ids.Holder{}, schema.ErrNewEpoch
	}
	// After a rollback of both catalog and bucket, a holder that was recalled may have the next number.
	for tx.State.LastHolder < math.MaxUint32 && tx.HasHolder(tx.State.LastHolder+1) {
		if _, due := tx.State.WantsHolders(); due {
			break
		}
		tx.State.LastHolder++
	}
	if _, due := tx.State.WantsHolders(); due {
		return ids.Holder{}, schema.ErrNoBlock
	}
	if tx.State.LastHolder == math.MaxUint32 {
		return ids.Holder{}, errors.New("the repository has run out of holder numbers")
	}
	if err := policy.WithinQuota(&tx.Tx, policy.OneHolder, tenants.Host(host)); err != nil {
		return ids.Holder{}, err
	}
	tx.Tenants().Charge(tenants.Host(host), policy.OneHolder)
	tx.State.LastHolder++
	home, found := homeOfMachine(tx, host)
	if !found {
		home = defaultHome(tx, tx.State.LastHolder)
	}
	tag := ids.TagOfBoot(host, bootID)
	id := ids.SignTaggedHolder([]byte(tx.State.Secret), home, tx.State.LastHolder, tag)
	tx.PutHolder(schema.Holder{ID: id, Tag: tag, Host: host, BootID: bootID})
	return id, nil
}

// LeavesRoom refuses a new holder unless its machine's quota then has room for one more holder for every so many that it has.
func LeavesRoom(tx *catalog.Tx, host, bootID string, every int64) error {
	if tx.Has(schema.Table(schema.TableBoot).Text(host).Text(bootID)) {
		return nil
	}
	account := tenants.Host(host)
	wanted := tenants.Amounts{tenants.Holders: tx.Tenants().Used(account)[tenants.Holders]/every + 1}
	return policy.WithinQuota(&tx.Tx, wanted, account)
}

// homeOfMachine returns the home of an earlier holder of the same machine. They all share one,
// because a token is decided once on each shard. With many, a host could start as many chains with one grant.
func homeOfMachine(tx *catalog.Tx, host string) (home ids.Shard, found bool) {
	machine, _, _ := strings.Cut(host, "/")
	if machine == "" {
		return 0, false
	}
	for _, name := range []string{machine, machine + "/"} {
		holders, _ := Holders(&tx.View, []byte(tx.State.Secret), name, ids.Holder{}, 1) // only a page token can be refused
		if len(holders) > 0 {
			return holders[0].ID.Home, true
		}
	}
	return 0, false
}

// Holders lists the holders of one host, or of all that start with host if it is
// empty or ends in a slash, ordered by host and boot ID. It starts after the
// holder with that ID, unless it is zero.
func Holders(v *schema.View, secret []byte, host string, after ids.Holder, limit int) ([]schema.Holder, error) {
	from := schema.Table(schema.TableBoot)
	isPrefix := host == "" || strings.HasSuffix(host, "/")
	if isPrefix {
		from = append(from, host...)
	} else {
		from = from.Text(host)
	}
	to := from.End()
	if after != (ids.Holder{}) {
		if !after.SignedBy(secret) {
			return nil, schema.UnknownHolder
		}
		last := v.SignedHolder(secret, after.Number)
		if last.Host != host && !(isPrefix && strings.HasPrefix(last.Host, host)) {
			return nil, schema.UnknownHolder
		}
		from = schema.Table(schema.TableBoot).Text(last.Host).Text(last.BootID).Tag(0)
	}
	var numbers []uint32
	v.Scan(from, to, limit, func(k schema.Key, data []byte) {
		var p schema.Pointer
		v.DecodeRow(k, data, &p)
		numbers = append(numbers, uint32(p.To))
	})
	holders := make([]schema.Holder, len(numbers))
	for i, number := range numbers {
		holders[i] = v.SignedHolder(secret, number)
		holders[i].Watch, holders[i].Watched = v.Watched(number)
	}
	return holders, nil
}

// Hosts lists the hosts of the holders whose numbers come after this one, and reads at most limit
// rows. A number that was skipped or forgotten has none. Each cold start skips thousands, so those
// must cost no read.
func Hosts(tx *catalog.Tx, after uint32, limit int) (hosts []string, more bool) {
	if after >= tx.State.LastHolder {
		return nil, false
	}
	last := after + min(tx.State.LastHolder-after, ids.HoldersInPage)
	keyOf := func(number uint32) schema.Key { return schema.Table(schema.TableHolder).Holder(number) }
	keys := tx.Keys(keyOf(after+1), keyOf(last).End(), limit)
	if len(keys) == limit {
		last = keys[limit-1].HolderAt(1)
	}
	hosts = make([]string, last-after)
	for _, k := range keys {
		var h schema.Holder
		tx.Get(k, &h)
		hosts[k.HolderAt(1)-after-1] = h.Host
	}
	return hosts, last < tx.State.LastHolder
}
