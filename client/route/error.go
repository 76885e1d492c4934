package route

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
)

// An Error is a call that failed. It matches its reason, as in
// errors.Is(err, api.LayerCondemned). A retryable reason means that the caller
// stopped waiting, and that the call may or may not have taken effect.
type Error struct {
	Reason api.Reason
	text   string
	causes []error
}

func (e *Error) Error() string        { return e.text }
func (e *Error) Is(target error) bool { return target == error(e.Reason) }
func (e *Error) Unwrap() []error      { return e.causes }

// refusal returns the reason why a request was turned down, or nil if it got no answer.
func refusal(err error, unfit bool) *Error {
	ce, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	if reason, ok := api.StatedReason(err); ok {
		return &Error{reason, ce.Message(), []error{err}}
	}
	// A request that is too large or cannot be encoded never reaches the code
	// that states reasons, and sending it again would not help.
	rejected := ce.Code() == connect.CodeInvalidArgument || ce.Code() == connect.CodeResourceExhausted
	if unfit || rejected && connect.IsWireError(err) {
		return refusal(api.Errorf(api.InvalidArgument, "%s", ce.Message()), false)
	}
	return nil
}

// unanswered is the error of a call that ended, for the given cause, while its
// outcome was open. The last try's error says what stood in the way.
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
