package api

// MaxCancelled is the most tokens that one CancelPinsRequest may have.
const MaxCancelled = 32
