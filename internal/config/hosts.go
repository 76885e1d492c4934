package config

import (
	"errors"
	"net/url"
	"time"
)

// Hosts says what to do about holders that stop sending heartbeats.
type Hosts struct {
	// SuspectAfter is how long a holder is silent before it is a suspect.
	SuspectAfter time.Duration `toml:"suspect_after"`
	// WaitAfterSalvage is how long a salvaged shard 0 serves before deletion may resume. The hosts that it has
	// forgotten register again in that time. 0 stands for DefaultWaitAfterSalvage.
	WaitAfterSalvage time.Duration `toml:"wait_after_salvage,omitzero"`
	FenceAgent       FenceAgent    `toml:"fence_agent"`
}

// DefaultWaitAfterSalvage covers an agent's longest time between heartbeats, and then its taking of a ticket.
const DefaultWaitAfterSalvage = 45 * time.Second

// FenceAgent is a command or a webhook that powers a host off. With neither,
// nobody is fenced automatically.
//
// With one, a dead host's holds end and their storage is reclaimed without an operator. That gain was not
// measured. It is off because only the operator knows how to power a host off, and because a late fence costs
// storage while a wrong one stops a healthy host. Set one if you have a way, such as a BMC, that reports
// success only once the machine is off. See journal/heartbeats.md.
type FenceAgent struct {
	Command []string `toml:"command,omitempty"`
	Webhook string   `toml:"webhook,omitempty"`

	// After is how long a suspect is silent before the agent is run for it.
	After   time.Duration `toml:"after"`
	Timeout time.Duration `toml:"timeout"`
	// The agent is run for at most AtOnce holders at a time, and then pauses for the duration Rest.
	AtOnce int           `toml:"at_once"`
	Rest   time.Duration `toml:"rest"`
}

func defaultHosts() Hosts {
	return Hosts{
		SuspectAfter: time.Minute,
		FenceAgent:   FenceAgent{After: 5 * time.Minute, Timeout: time.Minute, AtOnce: 4, Rest: time.Minute},
	}
}

func (h Hosts) check() error {
	a := h.FenceAgent
	hook, err := url.Parse(a.Webhook)
	switch {
	case h.SuspectAfter < time.Second:
		return errors.New(`hosts.suspect_after: use a duration of "1s" or more`)
	case h.WaitAfterSalvage != 0 && h.WaitAfterSalvage < time.Millisecond:
		return errors.New(`hosts.wait_after_salvage: use a duration such as "45s"`)
	case len(a.Command) == 0 && a.Webhook == "":
	case len(a.Command) > 0 && a.Webhook != "":
		return errors.New("hosts.fence_agent: give a command or a webhook, not both")
	case a.Webhook != "" && (err != nil || hook.Host == "" || hook.Scheme != "http" && hook.Scheme != "https"):
		return errors.New(`hosts.fence_agent.webhook: give a URL like "https://host/path"`)
	case a.After < h.SuspectAfter:
		return errors.New("hosts.fence_agent.after: use at least hosts.suspect_after")
	case a.Timeout < time.Second || a.Rest < time.Second:
		return errors.New(`hosts.fence_agent: use "1s" or more for timeout and for rest`)
	case a.AtOnce < 1:
		return errors.New("hosts.fence_agent.at_once: use 1 or more")
	}
	return nil
}
