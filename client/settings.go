package client

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// A try that is refused within promptRefusal was not delayed on its way.
	promptRefusal = time.Second
	// settingPatience is for how long a setting may go on losing races.
	settingPatience = 5 * time.Second
)

// changeSetting begins and sends a request that overwrites a name, a rule, a quota or an expiry. A node
// refuses it if a later request has changed the setting. If that happens at once, it has only lost a race, or the
// callers' clocks differ, so it is sent again with a new token, whose date is to be ignored. One that was really late
// stays refused. The other fields of BeginChange come from begin, which may be nil.
func changeSetting[Reply any](ctx context.Context, c *Client, begin *api.BeginChangeRequest, send func(token string) (*Reply, error)) (*Reply, error) {
	var pause backoff.Backoff
	began := time.Now()
	for again := false; ; again = true {
		sent := time.Now()
		token := ids.NewToken().String()
		_, err := c.rpc.BeginChange(ctx, &api.BeginChangeRequest{Token: token, ExpiryOf: begin.GetExpiryOf(), ToCopy: begin.GetToCopy(), IgnoreDate: again})
		// If the caller may not make the change, send says so.
		if err != nil && !errors.Is(err, api.PermissionDenied) {
			return nil, err
		}
		reply, err := send(token)
		if !errors.Is(err, api.TokenExpired) || time.Since(sent) > promptRefusal || time.Since(began) > settingPatience {
			return reply, err
		}
		if pause.Wait(ctx) != nil {
			return reply, err
		}
	}
}
