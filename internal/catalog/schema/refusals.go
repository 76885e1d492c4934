package schema

import (
	"cmp"
	"errors"
)

// A Refusal is a final answer to a request. The values are stored.
type Refusal uint8

// The refusals mean what the API's reasons of the same names mean.
const (
	TokenMismatch Refusal = iota + 1
	TokenExpired
	LayerCondemned
	LayerNotSealed
	ChainTooDeep
	HolderFenced
	UnknownHolder
	UnknownLayer
	UnknownSnapshot
	SnapshotDeleted
	UnknownName
	NameMoved
	SnapshotNamed
	NotGranted
	GrantLapsed
	WrongKey
	ClearOnEncrypted
	QuotaExceeded
	Overtaken
	NotBegun
)

// HolderAlive is the refusal of a fence, or of a release for another holder.
const HolderAlive Refusal = 70

func (r Refusal) Error() string {
	switch r {
	case HolderAlive:
		return "a holder that sends heartbeats may have VMs that need its holds; " +
			"check its ID with tidemark holders, and stop its host and use a new token, or pass --even-if-alive"
	case TokenMismatch:
		return "this token was used for a different request; make a new token for each request"
	case TokenExpired:
		return "this token is too old to answer, and will never be executed; check the caller's clock, and use a new token"
	case Overtaken:
		return "a request that was or may have been made later has already changed this setting, so this one will never be executed; " +
			"if you still want the change, use a new token, and first give that to BeginChange with ignore_date; " +
			"the SDKs and the command line do so, and an older one must be upgraded, or wait for five minutes"
	case NotBegun:
		return "this token was not given to BeginChange, or a recovery has lost that call, so the request could undo a later one and will never be executed; " +
			"make a new token and give it to BeginChange first, as the SDKs do, or for a name set expected"
	case LayerCondemned:
		return "the layer had no references, and is deleted or about to be; hold a layer for as long as you need it"
	case LayerNotSealed:
		return "the bytes of the layer or of an ancestor are missing, wrong or not yet verified; upload what was declared, seal it, and use a new token"
	case NotGranted:
		return "no grant, cited hold or scope allows this"
	case GrantLapsed:
		return "the grant is past its deadline or revoked; ask the scheduler for another"
	case WrongKey:
		return "encryption_key is missing, or does not fit the layer's kind; only an encrypted layer that has a snapshot or a hold of its own can do without it"
	case ClearOnEncrypted:
		return "a layer on an encrypted one must be encrypted too, or no key would open its chain"
	case ChainTooDeep:
		return "a chain has at most 60 layers; start a new chain"
	case HolderFenced:
		return "this holder was fenced; register the host again with a new boot_id"
	case UnknownHolder:
		return "this repository does not know that holder; it was never issued, or was lost in a restore or a forced start; call RegisterHost"
	case UnknownLayer:
		return "no such layer; it never existed here, or was deleted long ago"
	case UnknownSnapshot:
		return "no such snapshot; it never existed here, or was deleted long ago"
	case SnapshotDeleted:
		return "the snapshot was deleted"
	case UnknownName:
		return "no snapshot has that name; it was never set, or was removed"
	case NameMoved:
		return "the name does not point to what was expected; read it again, and use a new token"
	case SnapshotNamed:
		return "the snapshot has a name; move or remove its names first"
	case CatalogFull:
		return catalogFullText
	case QuotaExceeded:
		return "the quota is used up; have an admin raise it, or delete what you can spare, and use a new token; " +
			"the trash counts too, so list it with tidemark ls --deleted, and empty it with tidemark rm --now; " +
			"a snapshot's bytes go only once nothing else needs its layers, so keep a running sandbox's last checkpoint"
	}
	return cmp.Or(sandboxRefusals[r], "refused")
}

// ErrUndeleted is final too. It is never stored, since the requests that get it have no token.
var ErrUndeleted = errors.New("the snapshot has come back from the trash, and this request may be from before that; " +
	"if you still mean it, read the snapshot, and give its count as undeletions, or as in tidemark rm ID@COUNT")

// These errors are not final answers, and the request may be sent again.
var (
	ErrFutureToken     = errors.New("the token is from the future; check the clocks of the caller and the nodes")
	ErrOriginalUnknown = errors.New("the shard of the snapshot that is being copied has not answered")
	ErrNewEpoch        = errors.New("the shard's new leader must write to the bucket before it registers a host, or pins a layer that nothing keeps")
	ErrUnchecked       = errors.New("the store has not said whether the layer's bytes are there")
)
