package api

import (
	"errors"
	"strings"

	"connectrpc.com/connect"
)

// MaxSandboxes is how many one CreateSandboxes or DeleteSandboxes may name.
const MaxSandboxes = 1000

// SandboxResultOf turns the outcome of a call for one sandbox into a result among many.
func SandboxResultOf(reply *SandboxResponse, err error) *SandboxResult {
	if err == nil {
		return &SandboxResult{Sandbox: reply.GetSandbox()}
	}
	result := &SandboxResult{Reason: string(ReasonOf(err)), Cause: string(CauseOf(err)), Message: err.Error()}
	if stated, ok := errors.AsType[*connect.Error](err); ok {
		result.Message = strings.TrimPrefix(stated.Message(), result.Reason+": ")
	}
	return result
}

// Err returns the result's error, or nil after a success. It matches its Reason.
func (r *SandboxResult) Err() error {
	if r.GetReason() == "" {
		return nil
	}
	return resultError{Reason(r.Reason), Cause(r.Cause).Errorf(Reason(r.Reason), "%s", r.Message), r.Message}
}

type resultError struct {
	reason  Reason
	stated  error
	message string
}

func (e resultError) Error() string   { return string(e.reason) + ": " + e.message }
func (e resultError) Unwrap() []error { return []error{e.reason, e.stated} }
