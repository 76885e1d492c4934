package api

import "time"

// MaxLifetime is the longest lifetime that a request may give. It keeps sums of times far from
// overflow.
const MaxLifetime = 200 * 365 * 24 * time.Hour

// MaxFenced is the most holders that one call of FenceHosts takes.
const MaxFenced = 4000
