package tenants

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tidemark/tidemark/api"
)

// DefaultNamespace is what an empty namespace means.
const DefaultNamespace = "default"

// An Account is a namespace or a host. Its first byte says which, and the rest is its name.
type Account string

const (
	namespacePrefix = "n"
	hostPrefix      = "h"

	// These two accounts use nothing. They have the default limits, which all other accounts of
	// their kind inherit.
	NamespaceDefault Account = "N"
	HostDefault      Account = "H"
)

// Namespace returns the account of a namespace.
func Namespace(name string) Account {
	if name == "" || name == DefaultNamespace {
		return namespacePrefix + DefaultNamespace // This needs no allocation.
	}
	return Account(namespacePrefix + name)
}

// Host returns the account of a host's machine, so "web-17" and "web-17/cli" share one.
func Host(name string) Account {
	machine, _, _ := strings.Cut(name, "/")
	return Account(hostPrefix + machine)
}

// OwnerOfName returns the namespace that a name, such as "team/app:1", counts against.
func OwnerOfName(name string) Account {
	namespace, _, found := strings.Cut(name, "/")
	if !found {
		return Namespace(DefaultNamespace)
	}
	return Namespace(namespace)
}

// Name returns the name of the namespace or the machine.
func (a Account) Name() string { return string(a[min(len(a), 1):]) }

// IsHost reports whether the account is that of a host, or the default for hosts.
func (a Account) IsHost() bool { return a == HostDefault || strings.HasPrefix(string(a), hostPrefix) }

func (a Account) defaults() Account {
	if a.IsHost() {
		return HostDefault
	}
	return NamespaceDefault
}

func (a Account) String() string {
	if a.IsHost() {
		return fmt.Sprintf("the host %q", a.Name())
	}
	return fmt.Sprintf("the namespace %q", a.Name())
}

// A Resource is something that is counted. The values are stored.
type Resource int

const (
	// Bytes are those of sealed layers and of open uploads, so sealing never needs room.
	Bytes Resource = iota
	Snapshots
	Names
	Uploads
	Holders
	// UploadBytes is the part of Bytes that is not sealed. It has no limit of its own.
	UploadBytes
	resources // how many there are
)

// onlyOnShard0 reports whether a resource exists only on shard 0, so that one balance is its whole
// usage.
func (r Resource) onlyOnShard0() bool { return r == Names || r == Holders }

func (r Resource) String() string {
	return [resources]string{"bytes", "snapshots", "names", "open uploads", "holders", "bytes of open uploads"}[r]
}

func (r Resource) format(n int64) string {
	if r == Bytes {
		return humanize.IBytes(uint64(max(n, 0)))
	}
	return humanize.Comma(n)
}

// Amounts has a number for each resource.
type Amounts [resources]int64

// Plus returns the sum.
func (a Amounts) Plus(b Amounts) Amounts {
	for r := range a {
		a[r] += b[r]
	}
	return a
}

// Minus returns the difference.
func (a Amounts) Minus(b Amounts) Amounts { return a.Plus(b.Negated()) }

// Negated returns what undoes the amounts.
func (a Amounts) Negated() Amounts {
	for r := range a {
		a[r] = -a[r]
	}
	return a
}

func amountsOf(list []int64) (a Amounts) {
	copy(a[:], list)
	return a
}

// Usage returns the amounts as the API shows them.
func (a Amounts) Usage() *api.Usage {
	return &api.Usage{
		StoredBytes: a[Bytes] - a[UploadBytes], Snapshots: a[Snapshots], Names: a[Names],
		OpenUploads: a[Uploads], OpenUploadBytes: a[UploadBytes], Holders: a[Holders],
	}
}

// Upload returns what a layer counts as until it is sealed.
func Upload(size int64) Amounts { return Amounts{Bytes: size, UploadBytes: size, Uploads: 1} }

// NoLimit is the value of a limit that allows anything.
const NoLimit = -1

// A limit that is not set is inherited.
type limit struct {
	set  bool
	most int64
}

func (l limit) binds() bool { return l.set && l.most != NoLimit }

// limits is api.Quota in a form that costs no allocation to read.
type limits [resources]limit

// builtIn returns the limits that protect the catalog itself from one tenant or one stolen
// host. An operator's defaults replace them.
func builtIn(a Account, shards int) limits {
	if !a.IsHost() {
		return limits{Names: {true, 10_000}}
	}
	// However many shards there are, each can grant a host a whole chain without asking shard 0.
	const longestChain = 60
	uploads := max(20_000, int64(longestChain*overshoot*shards))
	return limits{Uploads: {true, uploads}, Holders: {true, 1000}}
}

// inherit fills in the limits that are not set.
func (l limits) inherit(from limits) limits {
	for r := range l {
		if !l[r].set {
			l[r] = from[r]
		}
	}
	return l
}

// inForce returns an account's limits, given its own and the operator's defaults.
func inForce(a Account, own, defaults limits, shards int) limits {
	return own.inherit(defaults).inherit(builtIn(a, shards))
}

func fieldsOf(q *api.Quota) map[Resource]**int64 {
	return map[Resource]**int64{Bytes: &q.Bytes, Snapshots: &q.Snapshots, Names: &q.Names, Uploads: &q.OpenUploads, Holders: &q.Holders}
}

func limitsOf(q *api.Quota) (l limits) {
	if q == nil {
		return l
	}
	for r, field := range fieldsOf(q) {
		if *field != nil {
			l[r] = limit{set: true, most: **field}
		}
	}
	return l
}

// quota returns nil if no limit is set.
func (l limits) quota() *api.Quota {
	if l == (limits{}) {
		return nil
	}
	q := &api.Quota{}
	for r, field := range fieldsOf(q) {
		if l[r].set {
			*field = new(l[r].most)
		}
	}
	return q
}

// allowing returns the limits for one request. A merge may use twice the bytes, because its layer must be stored
// before the larger ones that it replaces can go. No shard can check that they will, so this bound is all that a false claim gains.
func (l limits) allowing(merge bool) limits {
	if merge && l[Bytes].binds() {
		l[Bytes].most += min(l[Bytes].most, math.MaxInt64-l[Bytes].most)
	}
	return l
}

// binding returns only the limits that restrict something.
func (l limits) binding() limits {
	for r := range l {
		if !l[r].binds() {
			l[r] = limit{}
		}
	}
	return l
}

// CheckQuota says what is wrong with a quota for an account, if anything is.
func CheckQuota(a Account, q *api.Quota) error {
	for i, l := range limitsOf(q) {
		switch r := Resource(i); {
		case !l.set:
		case l.most < NoLimit:
			return fmt.Errorf("give 0 or more %v, or -1 for no limit", r)
		case a.IsHost() && (r == Snapshots || r == Names):
			return fmt.Errorf("a host has no %v", r)
		case !a.IsHost() && r == Holders:
			return fmt.Errorf("a namespace has no %v", r)
		}
	}
	return nil
}

// Exceeded is the final refusal of a request that would pass a limit.
type Exceeded struct {
	Account      Account
	Resource     Resource
	Limit, Asked int64
	Merge        bool // Limit is the one for merges
}

func (e *Exceeded) Error() string {
	r := e.Resource
	if e.Merge && r == Bytes {
		return fmt.Sprintf("merges may take %v to %s, which is twice its limit on bytes, and it has no room for %s more", e.Account, r.format(e.Limit), r.format(e.Asked))
	}
	return fmt.Sprintf("%v has a limit of %s on %v, and no room for %s more", e.Account, r.format(e.Limit), r, r.format(e.Asked))
}
