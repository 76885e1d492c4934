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
	// settingPatience is how long a setting waits for this machine's clock to pass another caller's.
	settingPatience = 5 * time.Second
)

// changeSetting sends a request that overwrites a name, an expiry, a rule or a quota. A node refuses one
// whose token is older than the setting's last change. If that happens at once, the request has only lost a
// race, or the clocks differ a little, so it is sent again with a new token. One that was really late stays refused.
func changeSetting[Reply any](ctx context.Context, send func(token string) (*Reply, error)) (*Reply, error) {
	var pause backoff.Backoff
	began := time.Now()
	for {
		sent := time.Now()
		reply, err := send(ids.NewToken().String())
		if !errors.Is(err, api.TokenExpired) || time.Since(sent) > promptRefusal || time.Since(began) > settingPatience {
			return reply, err
		}
		if pause.Wait(ctx) != nil {
			return reply, err
		}
	}
}
