package volume

import "context"

// ReportDamage implements layer.ReportingSource.
func (c *chain) ReportDamage(ctx context.Context, i int) {
	if standIn := c.standIn.Load(); standIn != nil {
		standIn.ReportDamage(ctx, i)
	} else if hold := c.hold.Load(); hold != nil {
		hold.ReportDamage(ctx, i)
	}
}
