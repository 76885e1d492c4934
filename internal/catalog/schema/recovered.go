package schema

// Recovered is the part of the state that stops deletion after a recovery. Package recovery has the rules.
type Recovered struct {
	// Group is the engine's group in the last epoch.
	Group uint64
	// Unscanned says that this shard has yet to look for all its layers.
	Unscanned bool
	// Paused says that some shard may lack layers.
	Paused bool
}

func (r *Recovered) fields(c *codec) {
	number(c, &r.Group)
	c.flags(&r.Unscanned, &r.Paused)
}
