package model

// Layer states.
const (
	absent = iota
	open
	sealed
	condemned
	deleted
	forgotten
)

// Outcomes of a token.
const (
	undecided = iota
	granted
	refusedCondemned
	refusedUnsealed
	refusedFenced
	expired
)

// answer notes what a caller was told and reports any contradiction.
func answer(told *uint8, outcome uint8, stillLive bool) string {
	switch {
	case outcome == expired && stillLive:
		return "token_expired while its hold lives"
	case *told == undecided:
		*told = outcome
	case outcome != expired && outcome != *told:
		return "one token, two results"
	}
	return ""
}
