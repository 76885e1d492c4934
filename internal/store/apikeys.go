package store

import "context"

// apiKeysPrefix has a record of what each API key may do, for admins to list. The
// records have no secret, and no key depends on its record.
const apiKeysPrefix = "tidemark/api-keys/"

// RecordAPIKey stores the record of a new key.
func (l *Layers) RecordAPIKey(ctx context.Context, id string, record []byte) error {
	return l.buckets[0].Create(ctx, apiKeysPrefix+id, record)
}

// APIKeys lists the IDs of the keys that have a record, in order.
func (l *Layers) APIKeys(ctx context.Context) ([]string, error) { return l.under(ctx, apiKeysPrefix) }

// ReadAPIKey returns a key's record.
func (l *Layers) ReadAPIKey(ctx context.Context, id string) ([]byte, error) {
	record, _, err := l.buckets[0].Read(ctx, apiKeysPrefix+id)
	return record, err
}
