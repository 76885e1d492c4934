package shard

import (
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// causes lists the errors that callers must tell from others with the same reason.
var causes = []struct {
	err   error
	cause api.Cause
}{
	{schema.ErrFutureToken, api.FutureToken},
	{catalog.ErrHoldInDoubt, api.HoldInDoubt},
	{schema.ErrMissing, api.MissingLayer},
	{schema.UnknownHolder, api.UnknownHolder},
	{schema.UnknownSnapshot, api.UnknownSnapshot},
	{schema.UnknownSandbox, api.UnknownSandbox},
	{schema.CatalogFull, api.CatalogFull},
	{schema.Overtaken, api.Overtaken},
	{schema.NotBegun, api.Overtaken},
}

func causeOf(err error) api.Cause {
	for _, c := range causes {
		if errors.Is(err, c.err) {
			return c.cause
		}
	}
	return ""
}
