package schema

import (
	"strings"

	"github.com/tidemark/tidemark/internal/ids"
)

// An actorWithHolder is an actor's text, cut around the ID of a holder. Every snapshot names the holder
// that published it, and its ID takes less than half as many bytes as its text.
type actorWithHolder struct {
	before, after string
	holder        ids.Holder
}

func findHolder(actor string) (_ actorWithHolder, found bool) {
	const afterDash = 24
	for dash := len(actor) - afterDash - 1; dash > 0; dash-- {
		if actor[dash] != '-' {
			continue
		}
		start := max(strings.LastIndexByte(actor[:dash], 'h'), 0)
		end := dash + 1 + afterDash
		if holder, err := ids.ParseHolder(actor[start:end]); err == nil && holder.String() == actor[start:end] {
			return actorWithHolder{actor[:start], actor[end:], holder}, true
		}
	}
	return actorWithHolder{}, false
}

func (a *actorWithHolder) fields(c *codec, text *string) {
	if !c.reading {
		c.text(&a.before)
		a.holderFields(c)
		c.text(&a.after)
		return
	}
	before := c.take(c.uvarint())
	a.holderFields(c)
	after := c.take(c.uvarint())
	if !c.skipsTexts {
		*text = string(before) + a.holder.String() + string(after)
	}
}

func (a *actorWithHolder) holderFields(c *codec) {
	number(c, &a.holder.Home)
	number(c, &a.holder.Number)
	c.fixed(a.holder.Signature[:])
}
