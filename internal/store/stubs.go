package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const stubPrefix = "tickets/"

// TicketStubs are the objects that each have one schema.TicketStub. They are encrypted like shard 0's log.
type TicketStubs struct {
	layers  *Layers
	archive bucketlog.Archive
}

// TicketStubs returns the stubs, as they are read and written with some keys.
func (l *Layers) TicketStubs(keys bucketlog.Keys) TicketStubs {
	return TicketStubs{l, l.Archive(0, keys)}
}

// Create stores a stub, unless its ticket has one.
func (t TicketStubs) Create(ctx context.Context, stub schema.TicketStub) error {
	name := stubPrefix + schema.StubName(stub.Ticket.Key())
	data, err := t.archive.SealOther(name, schema.Encode(&stub))
	if err == nil {
		err = t.layers.CreateOwn(ctx, name, data)
	}
	if errors.Is(err, s3.ErrExists) {
		return nil
	}
	return err
}

// Names lists the stubs.
func (t TicketStubs) Names(ctx context.Context) (names []string, _ error) {
	objects, err := t.layers.ListOwn(ctx, stubPrefix)
	for _, o := range objects {
		names = append(names, o.Key)
	}
	return names, err
}

// Read returns a stub. If it will never open, the error is a *bucketlog.DamageError.
func (t TicketStubs) Read(ctx context.Context, name string) (stub schema.TicketStub, _ error) {
	name = stubPrefix + name
	data, err := t.layers.ReadOwn(ctx, name)
	if err == nil {
		data, err = t.archive.OpenOther(name, data)
	}
	if damage, damaged := errors.AsType[*bucketlog.DamageError](err); damaged {
		damage.Key = t.layers.ownKey(name)
	}
	if err == nil && !schema.Decode(data, &stub) {
		err = fmt.Errorf("%s is not the stub of a ticket", t.layers.ownKey(name))
	}
	return stub, err
}

// Delete deletes some stubs.
func (t TicketStubs) Delete(ctx context.Context, names []string) error {
	return t.layers.deleteUnder(ctx, stubPrefix, names)
}

// deleteUnder deletes some of the repository's own objects, whose names follow a prefix.
func (l *Layers) deleteUnder(ctx context.Context, prefix string, names []string) error {
	const atOnce = 128
	for some := range slices.Chunk(names, atOnce) {
		var keys []string
		for _, name := range some {
			keys = append(keys, l.ownKey(prefix+name))
		}
		if err := cmp.Or(l.guards[0].Delete(ctx, keys)...); err != nil {
			return err
		}
	}
	return nil
}
