package model

// These are the states of a layer.
const (
	absent = iota
	open
	sealed
	condemned
	deleted
	forgotten
)

// These are the outcomes of a token.
const (
	undecided = iota
	granted
	refusedCondemned
	refusedUnsealed
	refusedFenced
	expired
)

// answer records what a caller was told about a token. It returns a violation if that contradicts
// an earlier answer, or else "".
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
