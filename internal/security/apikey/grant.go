package apikey

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/ids"
)

// maxGrant bounds the terms that every hold under a grant carries.
const maxGrant = 8 << 10

var errNotAGrant = errors.New("this is not a grant; `tidemark grant sign` makes one")

// A Grant lets one host make one hold.
type Grant struct {
	Host  string `json:"host"`
	Token string `json:"token"`
	// Snapshot is the ID of the one to pin. Without it, the grant starts a new chain.
	Snapshot string `json:"snapshot,omitempty"`

	// The rest is for writing.
	Namespace  string            `json:"namespace,omitempty"`
	Labels     map[string]string `json:"labels,omitempty"`
	HostLabels []string          `json:"host_labels,omitempty"`
	DeadlineMs int64             `json:"deadline_unix_ms,omitempty"`
	// MayRollBack lets the host's agent take the sandbox that it writes back to an earlier checkpoint.
	MayRollBack bool `json:"may_roll_back,omitempty"`

	// Sandbox is the ID of one to open, in place of a snapshot. TakeOver is the generation that may be deposed.
	Sandbox  string `json:"sandbox,omitempty"`
	TakeOver uint64 `json:"take_over,omitempty,string"`

	// NewSandbox is the name of one to create from Source, which is an ID, and to open. It expires after TTLMs, if that is set.
	NewSandbox string `json:"new_sandbox,omitempty"`
	Source     string `json:"source,omitempty"`
	TTLMs      int64  `json:"ttl_ms,omitempty"`
}

// GrantID returns the ID under which the grant with this token is revoked.
func GrantID(token string) string { return "grant-" + token }

// Check returns an error if the grant makes no sense, or the key may not sign it.
// Only a node can tell whether the key may read the snapshot.
func (g *Grant) Check(key *Claims) error {
	if _, err := ids.ParseToken(g.Token); err != nil || g.Token != strings.ToLower(g.Token) {
		return errors.New("token: give a UUIDv7 in lower case")
	}
	if g.Snapshot != "" {
		if _, err := ids.ParseSnapshot(g.Snapshot); err != nil {
			return fmt.Errorf("snapshot: give its ID, and resolve a name first: %w", err)
		}
	}
	if err := cmp.Or(g.checkSandbox(), g.checkNewSandbox()); err != nil {
		return err
	}
	switch {
	case !key.SignsGrants:
		return fmt.Errorf("the key %s may not sign grants", key.ID)
	case g.Host == "" || strings.Contains(g.Host, "/"):
		return errors.New("host: give the name in the host's certificate")
	case g.Snapshot == "" && g.Namespace == "":
		return errors.New("give a snapshot to pin, a namespace to write to, or both")
	case g.Namespace == "" && (len(g.Labels) > 0 || len(g.HostLabels) > 0 || g.DeadlineMs != 0):
		return errors.New("labels and a deadline need a namespace")
	case g.Namespace == "" && g.MayRollBack:
		return errors.New("may_roll_back needs a namespace")
	case g.Namespace != "" && g.DeadlineMs <= 0:
		return errors.New("a grant with a namespace needs a deadline")
	case g.Namespace != "" && !key.MayWrite(g.Namespace):
		return fmt.Errorf("the key %s may not write to the namespace %.64q", key.ID, g.Namespace)
	}
	return CheckNamespace(g.Namespace)
}

func (g *Grant) checkSandbox() error {
	if g.Sandbox == "" && g.TakeOver == 0 {
		return nil
	}
	if _, err := ids.ParseSandbox(g.Sandbox); err != nil {
		return fmt.Errorf("sandbox: give its ID, and resolve a name first: %w", err)
	}
	if g.Snapshot != "" || g.Namespace == "" {
		return errors.New("a grant for a sandbox has that sandbox's namespace, and no snapshot")
	}
	return nil
}

func (g *Grant) checkNewSandbox() error {
	if g.NewSandbox == "" && g.Source == "" && g.TTLMs == 0 {
		return nil
	}
	name, err := ids.ParseSandboxName(g.NewSandbox)
	if err != nil {
		return fmt.Errorf("new_sandbox: %w", err)
	}
	_, notSnapshot := ids.ParseSnapshot(g.Source)
	_, notSandbox := ids.ParseSandbox(g.Source)
	switch {
	case notSnapshot != nil && notSandbox != nil:
		return errors.New("source: give the ID of a snapshot or of a sandbox, and resolve a name first")
	case g.TTLMs < 0:
		return errors.New("ttl_ms: it cannot be negative")
	case g.Snapshot != "" || g.Sandbox != "" || g.Namespace != name.Namespace:
		return errors.New("a grant for a new sandbox has that sandbox's namespace, and no snapshot or other sandbox")
	}
	return nil
}

// CheckNamespace returns an error if no request could name this namespace. A key whose scope is a
// pattern lets its owner make up the rest of the name.
func CheckNamespace(namespace string) error {
	const longest = 255
	if len(namespace) > longest || strings.ContainsRune(namespace, 0) {
		return fmt.Errorf("namespace: use at most %d bytes, none of them zero", longest)
	}
	return nil
}

// Sign returns a grant as the text to give to its host.
func (k *Key) Sign(g Grant) (string, error) {
	if err := g.Check(&k.Claims); err != nil {
		return "", err
	}
	encoded, err := encodeJSON(g)
	if err != nil {
		return "", err
	}
	signed := grantPrefix + k.encoded + "." + encoded
	text := signed + "." + encoding.EncodeToString(k.sum(signed))
	if len(text) > maxGrant {
		return "", fmt.Errorf("a grant has at most %d bytes; give it fewer labels", maxGrant)
	}
	return text, nil
}

// grantParts are the parts of a grant's text, still encoded.
type grantParts struct {
	key    string
	grant  string
	mac    string
	signed string // all that comes before the MAC
}

func splitGrant(text string) (grantParts, error) {
	rest, isGrant := strings.CutPrefix(text, grantPrefix)
	if !isGrant || len(text) > maxGrant || strings.Count(rest, ".") != 2 {
		return grantParts{}, errNotAGrant
	}
	key, rest, _ := strings.Cut(rest, ".")
	grant, mac, _ := strings.Cut(rest, ".")
	return grantParts{key: key, grant: grant, mac: mac, signed: text[:len(text)-len(mac)-1]}, nil
}

func (p grantParts) decode() (*Grant, error) {
	g := &Grant{}
	if err := decodeJSON(p.grant, g); err != nil {
		return nil, fmt.Errorf("the grant cannot be read: %w", err)
	}
	return g, nil
}

// ParseGrant reads a grant. It cannot tell whether the grant is genuine; a Verifier can.
func ParseGrant(text string) (*Grant, error) {
	parts, err := splitGrant(text)
	if err != nil {
		return nil, err
	}
	return parts.decode()
}
