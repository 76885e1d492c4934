package api

// Opens reports whether a pin makes its holder the writer of a sandbox.
func (r *PinRequest) Opens() bool { return r.GetSandbox() != "" || r.GetNewSandbox() != nil }
