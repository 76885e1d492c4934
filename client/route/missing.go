package route

import (
	"time"

	"github.com/tidemark/tidemark/api"
)

// missingPatience is how long a publish waits for a missing layer. A store that has denied an object by mistake
// soon shows it again, but a real loss lasts until an operator acts, and a VM may be paused meanwhile.
const missingPatience = 30 * time.Second

// missingLayer notes since when one call has been refused for a missing layer.
type missingLayer struct{ since time.Time }

// hasLasted takes each refusal of a call, and reports whether to give it to the caller.
func (m *missingLayer) hasLasted(req any, refused error) bool {
	if _, publishes := req.(*api.PublishRequest); !publishes || !api.MissingLayer.In(refused) {
		return false
	}
	if m.since.IsZero() {
		m.since = time.Now()
	}
	return time.Since(m.since) >= missingPatience
}
