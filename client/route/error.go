package route

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
)

// An Error is a call that failed. It matches its reason, as in
// errors.Is(err, api.LayerCondemned). A retryable reason means that the caller
// stopped waiting, and that the call may or may not have taken effect, or else
// that the call's hold is in doubt (api.HoldInDoubt).
type Error struct {
	Reason api.Reason
	// Repeated says that a refusal came after earlier tries, which may have taken effect.
	Repeated bool

	text   string
	causes []error
}

func (e *Error) Error() string        { return e.text }
func (e *Error) Is(target error) bool { return target == error(e.Reason) }
func (e *Error) Unwrap() []error      { return e.causes }

// refusal returns the error with which a request was refused, or nil if the request got no answer.
// The flag says that the request could not be encoded.
func refusal(err error, unencodable bool) *Error {
	ce, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	if reason, ok := api.StatedReason(err); ok {
		return &Error{Reason: reason, text: ce.Message(), causes: []error{err}}
	}
	// A request that is too large or cannot be encoded never reaches the code
	// that states reasons, and sending it again would not help.
	rejected := ce.Code() == connect.CodeInvalidArgument || ce.Code() == connect.CodeResourceExhausted
	if unencodable || rejected && connect.IsWireError(err) {
		return refusal(api.Errorf(api.InvalidArgument, "%s", ce.Message()), false)
	}
	return nil
}

// Refusal returns an error like a node's, for a request that the SDK refuses by itself.
func Refusal(reason api.Reason, text string) error {
	return refusal(api.Errorf(reason, "%s", text), false)
}

// unanswered returns the error for a call that was abandoned, for the given cause, while its
// outcome was unknown. It includes the error of the last try.
func unanswered(cause, last error) *Error {
	e := &Error{Reason: api.Unavailable, causes: []error{cause}}
	detail := ""
	if last != nil {
		detail = "; the last try said: " + last.Error()
	}
	if stated, ok := last.(*Error); ok {
		e.Reason = stated.Reason
		e.causes = append(e.causes, last)
	}
	e.text = fmt.Sprintf("%s: gave up without an answer (%v)%s", e.Reason, cause, detail)
	return e
}
