package ids

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/google/uuid"
)

// A Token is the UUID that identifies one request across its retries.
// Tokens sort by the time at which they were made.
type Token [16]byte

// NewToken returns a fresh token for the present time. Unlike uuid.NewV7 it follows the clock
// backwards too, or a clock that was ahead for a moment would spoil all later tokens of the process.
func NewToken() Token {
	now := time.Now()
	fraction := uint64(now.Nanosecond()%1e6) >> 8 // this orders the tokens of one millisecond
	t := Token(uuid.New())
	be.PutUint64(t[:], uint64(now.UnixMilli())<<16|callerVersion<<12|fraction)
	return t
}

// wrongClockMargin is well above what a node allows, so that no delayed duplicate arrives in time to be run.
const wrongClockMargin = 10 * time.Minute

// FarAhead reports whether a token was made while the caller's clock was ahead, going by that clock now.
// Its request can be given up once a node has said so too (api.FutureToken), which proves that it has not run.
func FarAhead(token string) bool {
	t, malformed := ParseToken(token)
	return malformed == nil && time.Until(time.UnixMilli(t.UnixMilli())) > wrongClockMargin
}

// A UUIDv7 names no shard. In a UUIDv8, the twelve bits after the version are a shard. That is the link's
// own in a link's token, and the only one that may decide the request in a caller's.
const (
	callerVersion = 7
	shardVersion  = 8
)

// callerBit, in the byte of the UUID's variant, tells a caller's UUIDv8 from a link's. A link's token is easy to
// predict. If a caller were allowed to send one, it could use the token up before the link does.
// There it is bit 61 of a serial, which a shard reaches after thirty million epochs.
const callerBit = 0x20

// For returns a token like t that only one shard may decide. A retry cannot go anywhere else, so no
// shard has to record the choice (I8).
func (t Token) For(shard Shard) Token {
	be.PutUint16(t[6:], shardVersion<<12|uint16(shard))
	t[8] |= callerBit
	return t
}

// Part returns the token of one named part of a request. It has the same time, and names no shard.
func (t Token) Part(name string) Token {
	sum := sha256.Sum256(append(t[:], name...))
	return tokenAt(callerVersion, t.UnixMilli(), Shard(be.Uint16(sum[:])%MaxShards), be.Uint64(sum[2:])>>2)
}

// OfEarlyHold returns the token under which the hold of an open is restored, if the open itself is lost.
func (t Token) OfEarlyHold() Token { return t.Part("early hold") }

// NamedShard returns the shard that was given to For, if any was.
func (t Token) NamedShard() (shard Shard, named bool) {
	return t.Shard(), uuid.UUID(t).Version() == shardVersion && t[8]&callerBit != 0
}

// ShardOfToken is NamedShard for a token's text, and is quick if that names none.
func ShardOfToken(s string) (shard Shard, named bool) {
	const versionAt = 14
	if len(s) <= versionAt || s[versionAt] != '0'+shardVersion {
		return 0, false
	}
	t, malformed := ParseToken(s)
	return t.Shard(), malformed == nil
}

// TokenAt returns a caller's token for a time, made unique by the other two values.
func TokenAt(unixMilli int64, shard Shard, serial uint64) Token {
	return tokenAt(callerVersion, unixMilli, shard, serial)
}

// LinkTokenAt returns the token of a link's pin. ParseToken refuses it.
func LinkTokenAt(unixMilli int64, shard Shard, serial uint64) Token {
	return tokenAt(shardVersion, unixMilli, shard, serial)
}

func tokenAt(version uuid.Version, unixMilli int64, shard Shard, serial uint64) Token {
	var t Token
	be.PutUint64(t[:], uint64(unixMilli)<<16|uint64(version)<<12|uint64(shard))
	be.PutUint64(t[8:], 1<<63|serial)
	return t
}

// ParseToken reads a caller's token in the usual form of a UUID.
func ParseToken(s string) (Token, error) {
	t, isUUID := parseUUID(s)
	_, named := t.NamedShard()
	isCallers := named || uuid.UUID(t).Version() == callerVersion
	if !isUUID || !isCallers {
		return Token{}, fmt.Errorf("%.64q is not a UUIDv7; make one for each request and send it again with every retry", s)
	}
	return t, nil
}

// ParseLinkToken reads a token that LinkTokenAt made.
func ParseLinkToken(s string) (Token, error) {
	t, isUUID := parseUUID(s)
	_, named := t.NamedShard()
	if !isUUID || named || uuid.UUID(t).Version() != shardVersion {
		return Token{}, fmt.Errorf("%.64q is not the token of a link", s)
	}
	return t, nil
}

func parseUUID(s string) (_ Token, ok bool) {
	u, err := uuid.Parse(s)
	return Token(u), err == nil && len(s) == 36 && u.Variant() == uuid.RFC4122
}

func (t Token) String() string { return uuid.UUID(t).String() }

// Shard returns the shard that was given to TokenAt.
func (t Token) Shard() Shard { return Shard(be.Uint64(t[:]) % MaxShards) }

// Serial returns the serial that was given to TokenAt.
func (t Token) Serial() uint64 { return be.Uint64(t[8:]) &^ (1 << 63) }

// UnixMilli returns the time in the token.
func (t Token) UnixMilli() int64 { return int64(be.Uint64(t[:]) >> 16) }
