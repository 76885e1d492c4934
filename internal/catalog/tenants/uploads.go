package tenants

import (
	"encoding/binary"
	"time"
)

// An upload's URL can only create its object, but it can do so again once the object is deleted, and
// nothing can recall it. So where a quota limits uploads, a URL lives only briefly, its end is recorded,
// and the collector waits for that before it condemns the layer.
// The times are Unix milliseconds by the store's clock.

const (
	// FirstURLLife is enough to begin an upload, which may then take any time.
	FirstURLLife = 7 * time.Second
	// RenewedURLLife is for a caller that has asked again, because that was not enough.
	RenewedURLLife = 5 * time.Minute

	// urlMargin allows for stores that tell the time in whole seconds.
	urlMargin = time.Second
)

// LimitsUploads reports whether a namespace has a limit on bytes or on open uploads.
func (v View) LimitsUploads(namespace string) bool {
	a := Namespace(namespace)
	l := v.balance(a).policy.own.inherit(v.defaultsFor(a))
	return l[Bytes].binds() || l[Uploads].binds()
}

// A urlEnd is when the last of a layer's upload URLs expires.
type urlEnd struct {
	at         int64
	credential string // the ID of the one that asked for it
}

func (e *urlEnd) fields(c *codec) {
	c.signed(&e.at)
	c.rest(&e.credential)
}

// pending is false for an end that is too far off to be true, so that one wrong reading of the clock
// cannot keep a layer for ever.
func (e urlEnd) pending(now int64) bool {
	left := e.at + urlMargin.Milliseconds() - now
	return left > 0 && left <= 2*RenewedURLLife.Milliseconds()
}

// NoteURL records that the bearer of a credential is given a layer's upload URL for some time.
func (tx Tx) NoteURL(serial uint64, credential string, now int64, life time.Duration) {
	key := serialKey(partURLEnd, serial)
	var before urlEnd
	tx.get(key, &before)
	after := urlEnd{at: now + life.Milliseconds(), credential: credential}
	if after.at > before.at || !before.pending(now) {
		store(tx, key, before, after)
	}
}

// LastURL says who was given the URL of a layer that expires last, and whether it may still work.
func (v View) LastURL(serial uint64, now int64) (credential string, works bool) {
	var end urlEnd
	v.get(serialKey(partURLEnd, serial), &end)
	return end.credential, end.pending(now)
}

// ExpiredURLs looks at up to limit records after a serial, and returns the serials of those that
// have expired. It also returns where to go on, or 0 at the end.
func (v View) ExpiredURLs(after uint64, now int64, limit int) (expired []uint64, next uint64) {
	seen := 0
	v.Rows.Scan(serialKey(partURLEnd, after+1), endOf(part(partURLEnd)), limit, func(key, value []byte) {
		serial := binary.BigEndian.Uint64(key[len(key)-8:])
		var end urlEnd
		v.decode(key, value, &end)
		if !end.pending(now) {
			expired = append(expired, serial)
		}
		seen++
		if seen == limit {
			next = serial
		}
	})
	return expired, next
}

// ForgetURLs drops the records of some layers, except those whose URLs have been renewed meanwhile.
func (tx Tx) ForgetURLs(serials []uint64, now int64) {
	for _, serial := range serials {
		if _, works := tx.LastURL(serial, now); !works {
			tx.writes.Delete(serialKey(partURLEnd, serial))
		}
	}
}
