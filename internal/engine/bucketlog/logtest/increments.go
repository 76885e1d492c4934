package logtest

import (
	"bytes"
	"context"
	"strings"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// Increments are the bucketlog.Increments in a Bucket.
type Increments struct{ *Bucket }

// List implements bucketlog.Increments. Its pages are short.
func (i Increments) List(ctx context.Context, after string) (objects []bucketlog.Listed, more bool, _ error) {
	const page = 50
	for _, name := range i.Names() {
		data, err := i.Read(ctx, name)
		if err == nil && name > after && strings.HasPrefix(name, bucketlog.IncrementsPrefix) {
			objects = append(objects, bucketlog.Listed{Name: name, Size: int64(len(data))})
		}
	}
	return objects[:min(page, len(objects))], len(objects) > page, nil
}

// Create implements bucketlog.Increments.
func (i Increments) Create(_ context.Context, name string, data []byte, _ bool) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	if stored, exists := i.objects[name]; exists && !bytes.Equal(stored, data) {
		return bucketlog.ErrTaken
	}
	i.set(name, data)
	return nil
}

// Delete implements bucketlog.Increments.
func (i Increments) Delete(_ context.Context, names []string) error {
	for _, name := range names {
		i.Set(name, nil)
	}
	return nil
}
