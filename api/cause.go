package api

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"
)

// A Cause tells apart errors that have one reason, where a caller must act on the difference. It travels in the
// error's typed detail. Most errors have none.
type Cause string

// These are causes of Unavailable.
const (
	// FutureToken means that the token is too far ahead to be run yet, and so has not been run.
	FutureToken Cause = "future_token"
	// HoldInDoubt means that the hold's shard has answered, and may have lost the hold.
	HoldInDoubt Cause = "hold_in_doubt"
	// MissingLayer means that a layer of the chain is missing or damaged, and has not been given up.
	// Or a reader has said so, and the layer is being read.
	MissingLayer Cause = "missing_layer"
	// UnreadableLayers means that the store fails to send some layers, although it answers otherwise. That
	// proves no loss, but it may last until an operator acts.
	UnreadableLayers Cause = "unreadable_layers"
)

// These are causes of NotFound, and say what was not found.
const (
	UnknownHolder   Cause = "unknown_holder"
	UnknownSnapshot Cause = "unknown_snapshot"
	UnknownSandbox  Cause = "unknown_sandbox"
	UnknownTicket   Cause = "unknown_ticket"
)

// InvalidTicket is a cause of InvalidArgument. A ticket or a receipt is not genuine, or is from before a restore.
const InvalidTicket Cause = "invalid_ticket"

// TurnedAway is a cause of Overloaded. The node is short of CPU, and this try has had no effect.
const TurnedAway Cause = "turned_away"

// CatalogFull is a cause of QuotaExceeded. It is not the caller's quota that is used up, but the nodes' memory.
const CatalogFull Cause = "catalog_full"

// RetryHeader marks a call that has waited or failed before. A node that is short of CPU serves new calls first.
const RetryHeader = "Tidemark-Retry"

// StoppedAnew is a cause of InvalidArgument. A resume does not name the present pause_version.
const StoppedAnew Cause = "stopped_anew"

// Overtaken is a cause of TokenExpired. Another change of the same setting may have been made after this one.
const Overtaken Cause = "overtaken"

// UnsupportedProtocol is a cause of InvalidArgument. The caller's release is too far from that of the node or agent.
const UnsupportedProtocol Cause = "unsupported_protocol"

// UntrustedNode is a cause of Unauthenticated, which the client gives if it does not trust the nodes' certificates.
const UntrustedNode Cause = "untrusted_node"

// Errorf is the package's Errorf for an error with this cause.
func (c Cause) Errorf(r Reason, format string, args ...any) error {
	err := connect.NewError(codes[r], errors.New(string(r)+": "+fmt.Sprintf(format, args...)))
	err.Meta() // The first call makes the map, which would be a race once several calls share the error.
	if detail, bad := connect.NewErrorDetail(&ErrorDetail{Reason: string(r), Cause: string(c)}); bad == nil {
		err.AddDetail(detail)
	}
	return err
}

// In reports whether err has this cause.
func (c Cause) In(err error) bool { return CauseOf(err) == c }

// CauseOf returns the cause in err's typed detail, or "".
func CauseOf(err error) Cause { return Cause(detailOf(err).GetCause()) }

func detailOf(err error) *ErrorDetail {
	ce, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	for _, d := range ce.Details() {
		value, _ := d.Value()
		if detail, ok := value.(*ErrorDetail); ok {
			return detail
		}
	}
	return nil
}
