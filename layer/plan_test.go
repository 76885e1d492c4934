package layer

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

var comparePolicies = flag.Bool("policies", false, "print the table of journal/merge-policy.md")

const (
	simulatedBlocks      = 1 << 16
	simulatedCheckpoints = 2500
)

// A writePattern writes the blocks of checkpoint n.
type writePattern struct {
	name  string
	write func(r *rand.Rand, n int, touch func(block int))
}

func scatter(count int, pick func(r *rand.Rand) int) func(*rand.Rand, int, func(int)) {
	return func(r *rand.Rand, _ int, touch func(int)) {
		for range count {
			touch(pick(r))
		}
	}
}

func anyBlock(r *rand.Rand) int { return r.IntN(simulatedBlocks) }

func skewedBlock(r *rand.Rand) int { return int(math.Pow(r.Float64(), 6) * simulatedBlocks) }

func hotBlock(r *rand.Rand) int {
	if r.IntN(10) == 0 {
		return anyBlock(r)
	}
	return r.IntN(simulatedBlocks / 50)
}

var writePatterns = []writePattern{
	{"uniform 1%", scatter(simulatedBlocks/100, anyBlock)},
	{"uniform 0.1%", scatter(simulatedBlocks/1000, anyBlock)},
	{"hot and cold", scatter(simulatedBlocks/100, hotBlock)},
	{"skewed", scatter(simulatedBlocks/100, skewedBlock)},
	{"bursts", func(r *rand.Rand, n int, touch func(int)) {
		scatter(1+int(min(simulatedBlocks/2, 100*math.Exp(1.8*r.NormFloat64()))), skewedBlock)(r, n, touch)
	}},
	{"growing log", func(r *rand.Rand, n int, touch func(int)) {
		for i := range 25 {
			touch(1000 + 25*n + i)
			touch(r.IntN(100))
		}
	}},
}

type planner func(usage []Usage, shared int) (from int, ok bool)

// An outcome is measured on the sandbox's own layers, after each checkpoint but
// the first hundred, and before the merge that the checkpoint sets off.
type outcome struct {
	uploads, meanWaste, worstWaste, meanDepth float64
	worstDepth                                int
}

// simulate follows a sandbox on a shared template. The hint says how many layers are shared.
func simulate(pattern writePattern, plan planner, hint func(depth int) int) outcome {
	const warmUp = 100
	r := rand.New(rand.NewPCG(1, 2))
	owner := make([]uint8, simulatedBlocks)
	usage := []Usage{{simulatedBlocks, simulatedBlocks}}
	var o outcome
	var dirty, merged int64
	for n := range simulatedCheckpoints {
		top := len(usage)
		usage = append(usage, Usage{})
		pattern.write(r, n, func(block int) {
			if int(owner[block]) != top {
				usage[owner[block]].Visible--
				owner[block] = uint8(top)
				usage[top].Stored++
				usage[top].Visible++
				dirty++
			}
		})
		if n >= warmUp {
			own := total(usage[1:])
			waste := float64(own.Stored) / float64(own.Visible)
			o.meanWaste += waste / (simulatedCheckpoints - warmUp)
			o.worstWaste = max(o.worstWaste, waste)
			o.meanDepth += float64(len(usage)) / (simulatedCheckpoints - warmUp)
			o.worstDepth = max(o.worstDepth, len(usage))
		}
		from, ok := plan(usage, hint(len(usage)))
		if !ok {
			continue
		}
		size := total(usage[from:]).Visible
		merged += size
		usage = append(usage[:from], Usage{size, size})
		for block := range owner {
			owner[block] = min(owner[block], uint8(from))
		}
	}
	o.uploads = float64(dirty+merged) / float64(dirty)
	return o
}

func total(usage []Usage) (sum Usage) {
	for _, u := range usage {
		sum.Stored += u.Stored
		sum.Visible += u.Visible
	}
	return sum
}

func onlyTheTemplate(int) int { return 1 }

func TestMergingBoundsDeadBytesUploadsAndDepth(t *testing.T) {
	for _, pattern := range writePatterns {
		o := simulate(pattern, defaultPolicy.plan, onlyTheTemplate)
		if o.uploads > 5 || o.worstWaste > 2 || o.worstDepth > 24 {
			t.Errorf("%s: %+v", pattern.name, o)
		}
	}
}

func TestASandboxThatKeepsEveryCheckpointIsMergedOnlyForDepth(t *testing.T) {
	for _, pattern := range writePatterns {
		o := simulate(pattern, defaultPolicy.plan, func(depth int) int { return max(1, depth-2) })
		if o.uploads > 5 || o.worstDepth > CrowdedDepth {
			t.Errorf("%s: %+v", pattern.name, o)
		}
	}
}

// fixedTiers merges so many layers of about one size, beside the rule for waste.
func fixedTiers(count int, p mergePolicy) planner {
	return func(usage []Usage, shared int) (int, bool) {
		from, ok := p.mostWasteful(usage, shared)
		if ok {
			return from, true
		}
		for from = shared; from <= len(usage)-count; from++ {
			if usage[from].Visible*int64(count)/2 <= total(usage[from:]).Visible {
				return from, true
			}
		}
		return len(usage) - count, len(usage) >= 60
	}
}

// upperHalf is what push does.
func upperHalf(usage []Usage, _ int) (int, bool) { return 30, len(usage) == 60 }

func TestComparePolicies(t *testing.T) {
	if !*comparePolicies {
		t.Skip("it only prints; ask for it with -policies")
	}
	row := func(name string, plan planner) {
		fmt.Print("| ", name)
		for _, pattern := range writePatterns {
			o := simulate(pattern, plan, onlyTheTemplate)
			fmt.Printf(" | %.1f, %.2f (%.1f), %.0f (%d)", o.uploads, o.meanWaste, o.worstWaste, o.meanDepth, o.worstDepth)
		}
		fmt.Println(" |")
	}
	row("upper half at 60", upperHalf)
	for _, count := range []int{4, 8, 12} {
		row(fmt.Sprint("tiers of ", count, ", waste 1.5"), fixedTiers(count, mergePolicy{maxWaste: 1.5}))
	}
	for _, p := range []mergePolicy{{1.5, 8, 0.5}, {1.5, 16, 0.5}, {1.5, 16, 0.34}, {1.5, 16, 1}, {1.5, 16, 2}, {1.5, 20, 0.5}, {1.8, 16, 0.5}} {
		row(fmt.Sprintf("waste %v, depth %d, dwarfs %v", p.maxWaste, p.ownDepth, p.dwarfs), p.plan)
	}
}
