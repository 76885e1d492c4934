package collector

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
)

// askAboutParents repeats the pins of the links whose parents count as missing, and clears the findings of those whose chains
// are whole again. It returns the parents that can get no hold. The remaining ones have a layer that their own shard may give up.
func (c *Collector) askAboutParents(ctx context.Context, links []catalog.LinkPin) (gone []ids.Layer, unanswered error) {
	replies := make([]*api.PinResponse, len(links))
	errs := make([]error, len(links))
	asking, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var calls []func()
	for i, link := range links {
		req := &api.PinForLinkRequest{Token: link.Token.String(), Layer: link.Parent.String(), ForChild: true}
		calls = append(calls, func() { replies[i], errs[i] = c.Peers.PinForLink(asking, req) })
	}
	c.SideBySide.Run(calls)
	var whole []ids.Layer
	for i, link := range links {
		switch api.ReasonOf(errs[i]) {
		case "":
			if replies[i].Hold.GetReleased() {
				gone = append(gone, link.Parent)
			} else {
				whole = append(whole, link.Parent)
			}
		case api.LayerCondemned, api.NotFound, api.TokenExpired, api.LayerNotSealed:
			gone = append(gone, link.Parent)
		default:
			if !api.MissingLayer.In(errs[i]) {
				unanswered = fmt.Errorf("asking shard %d about layer %v: %v", link.Parent.Shard, link.Parent, errs[i])
			}
		}
	}
	return gone, cmp.Or(c.reportIntact(ctx, whole), unanswered)
}
