package image

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	spec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/tidemark/tidemark/api"
)

// A platform is like "linux/arm64" or "linux/arm/v7".
type platform string

func platformOf(p spec.Platform) platform {
	return platform(strings.TrimSuffix(p.OS+"/"+p.Architecture+"/"+p.Variant, "/"))
}

// baselines has the variant that an architecture means when it names none.
var baselines = map[string]string{"amd64": "v1", "arm": "v7", "arm64": "v8"}

// A fit says how well an image suits a platform. The best comes first.
type fit int

const (
	sameVariant fit = iota
	lowerVariant
	// unstatedVariant means that either side names no variant, and so may mean any.
	unstatedVariant
	unstatedPlatform
	unfit
)

// fit also returns how far apart the two variants are.
func (wanted platform) fit(p *spec.Platform) (_ fit, distance float64) {
	if p == nil || p.Architecture == "" {
		return unstatedPlatform, 0
	}
	rest, found := strings.CutPrefix(string(wanted)+"/", p.OS+"/"+p.Architecture+"/")
	if !found {
		return unfit, 0
	}
	variant := strings.TrimSuffix(rest, "/")
	asked, offered := cmp.Or(variant, baselines[p.Architecture]), cmp.Or(p.Variant, baselines[p.Architecture])
	switch {
	case asked == offered:
		return sameVariant, 0
	case 0 < levelOf(offered) && levelOf(offered) < levelOf(asked):
		return lowerVariant, levelOf(asked) - levelOf(offered)
	case variant == "" || p.Variant == "":
		return unstatedVariant, levelOf(offered) - levelOf(asked)
	}
	return unfit, 0
}

// levelOf returns the number in a variant such as "v8.2", or 0 if it has none.
func levelOf(variant string) float64 {
	level, _ := strconv.ParseFloat(strings.TrimPrefix(variant, "v"), 64)
	return level
}

func (wanted platform) accepts(p *spec.Platform) bool {
	f, _ := wanted.fit(p)
	return f != unfit
}

// compare sorts the more suitable manifest first.
func (wanted platform) compare(a, b spec.Descriptor) int {
	fitA, distanceA := wanted.fit(a.Platform)
	fitB, distanceB := wanted.fit(b.Platform)
	return cmp.Or(cmp.Compare(fitA, fitB), cmp.Compare(distanceA, distanceB))
}

// choose returns the first of the most suitable manifests.
func (wanted platform) choose(manifests []spec.Descriptor) (spec.Descriptor, error) {
	if !slices.ContainsFunc(manifests, func(d spec.Descriptor) bool { return wanted.accepts(d.Platform) }) {
		return spec.Descriptor{}, fmt.Errorf("%w: it has no image for %s; choose another platform", api.NotFound, wanted)
	}
	return slices.MinFunc(manifests, wanted.compare), nil
}
