// Package api is Tidemark's wire contract: the .proto files, the code
// generated from them, and the reasons that an error can have.
package api

import (
	"errors"
	"maps"
	"slices"

	"connectrpc.com/connect"
)

// LeaderHeader is set on a reply that was relayed. It has the URL of the node
// that answered, where the next call for that shard should go.
const LeaderHeader = "Tidemark-Leader"

// A Reason says why a call failed. It starts the error's message.
type Reason string

// The reasons are explained at the top of repository.proto.
const (
	InvalidArgument  Reason = "invalid_argument"
	TokenMismatch    Reason = "token_mismatch"
	TokenExpired     Reason = "token_expired"
	LayerCondemned   Reason = "layer_condemned"
	LayerNotSealed   Reason = "layer_not_sealed"
	ChainTooDeep     Reason = "chain_too_deep"
	WrongKey         Reason = "wrong_key"
	HolderFenced     Reason = "holder_fenced"
	HolderAlive      Reason = "holder_alive"
	NameMoved        Reason = "name_moved"
	SnapshotNamed    Reason = "snapshot_named"
	SandboxTaken     Reason = "sandbox_taken"
	SandboxMoved     Reason = "sandbox_moved"
	SandboxEmpty     Reason = "sandbox_empty"
	SandboxHead      Reason = "sandbox_head"
	QuotaExceeded    Reason = "quota_exceeded"
	AlreadyExists    Reason = "already_exists"
	DoesNotFit       Reason = "does_not_fit"   // only from a host's agent, or an import
	UnsavedWrites    Reason = "unsaved_writes" // only from a host's agent
	VolumeInUse      Reason = "volume_in_use"  // only from a host's agent
	HostCordoned     Reason = "host_cordoned"  // only from a host's agent
	NotFound         Reason = "not_found"
	SnapshotDeleted  Reason = "snapshot_deleted"
	NotGranted       Reason = "not_granted"
	GrantLapsed      Reason = "grant_lapsed"
	Unauthenticated  Reason = "unauthenticated"
	PermissionDenied Reason = "permission_denied"
	Overloaded       Reason = "overloaded"
	Unavailable      Reason = "unavailable"
)

// SnapshotUndeleted refuses a request that may be from before a snapshot last came back from the trash.
const SnapshotUndeleted Reason = "snapshot_undeleted"

// CursorExpired means that the events after a cursor can no longer all be told.
const CursorExpired Reason = "cursor_expired"

var codes = map[Reason]connect.Code{
	InvalidArgument:  connect.CodeInvalidArgument,
	TokenMismatch:    connect.CodeInvalidArgument,
	TokenExpired:     connect.CodeFailedPrecondition,
	LayerCondemned:   connect.CodeFailedPrecondition,
	LayerNotSealed:   connect.CodeFailedPrecondition,
	ChainTooDeep:     connect.CodeFailedPrecondition,
	WrongKey:         connect.CodeFailedPrecondition,
	HolderFenced:     connect.CodeFailedPrecondition,
	HolderAlive:      connect.CodeFailedPrecondition,
	NameMoved:        connect.CodeFailedPrecondition,
	SnapshotNamed:    connect.CodeFailedPrecondition,
	SandboxTaken:     connect.CodeFailedPrecondition,
	SandboxMoved:     connect.CodeFailedPrecondition,
	SandboxEmpty:     connect.CodeFailedPrecondition,
	SandboxHead:      connect.CodeFailedPrecondition,
	QuotaExceeded:    connect.CodeFailedPrecondition,
	AlreadyExists:    connect.CodeAlreadyExists,
	DoesNotFit:       connect.CodeFailedPrecondition,
	UnsavedWrites:    connect.CodeFailedPrecondition,
	VolumeInUse:      connect.CodeFailedPrecondition,
	HostCordoned:     connect.CodeFailedPrecondition,
	NotFound:         connect.CodeNotFound,
	SnapshotDeleted:  connect.CodeNotFound,
	NotGranted:       connect.CodePermissionDenied,
	GrantLapsed:      connect.CodePermissionDenied,
	Unauthenticated:  connect.CodeUnauthenticated,
	PermissionDenied: connect.CodePermissionDenied,
	Overloaded:       connect.CodeResourceExhausted,
	Unavailable:      connect.CodeUnavailable,

	SnapshotUndeleted: connect.CodeFailedPrecondition,
	CursorExpired:     connect.CodeFailedPrecondition,
}

// Reasons returns all reasons, in alphabetical order.
func Reasons() []Reason { return slices.Sorted(maps.Keys(codes)) }

// Error lets a Reason be the target of errors.Is, for the SDK's errors.
func (r Reason) Error() string { return string(r) }

// Retryable reports whether the outcome is still open, so that the call
// should be sent again with the same token.
func (r Reason) Retryable() bool { return r == Unavailable || r == Overloaded }

// Errorf returns an error with the reason's code, prefix and typed detail.
func Errorf(r Reason, format string, args ...any) error {
	return Cause("").Errorf(r, format, args...)
}

// elsewhereHeader marks the error of a node that does not lead the shard.
const elsewhereHeader = "Tidemark-Elsewhere"

// Elsewhere returns an Unavailable error that says to try another node.
func Elsewhere(format string, args ...any) error {
	err := Errorf(Unavailable, format, args...)
	if ce, ok := errors.AsType[*connect.Error](err); ok {
		ce.Meta().Set(elsewhereHeader, "true")
	}
	return err
}

// IsElsewhere reports whether err was made by Elsewhere.
func IsElsewhere(err error) bool {
	ce, ok := errors.AsType[*connect.Error](err)
	return ok && ce.Meta().Get(elsewhereHeader) != ""
}

// ReasonOf returns the reason of err, or "" for nil. An error that does not
// come from a node, such as a broken connection, is Unavailable.
func ReasonOf(err error) Reason {
	if err == nil {
		return ""
	}
	if r, ok := StatedReason(err); ok {
		return r
	}
	return Unavailable
}

// StatedReason returns the reason in err's typed detail, if it has one.
func StatedReason(err error) (Reason, bool) {
	detail := detailOf(err)
	return Reason(detail.GetReason()), detail != nil
}

// ReasonIn returns the reason that err matches with errors.Is, if there is one.
func ReasonIn(err error) (Reason, bool) {
	for reason := range codes {
		if errors.Is(err, reason) {
			return reason, true
		}
	}
	return "", false
}
