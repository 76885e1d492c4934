package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/kvfile"
	"github.com/tidemark/tidemark/internal/ids"
)

// The commands of one boot share a holder if they share a state directory. So the fence of
// a container that has died ends no hold of another, whatever credentials they have in common.

// registerTimeout is how long a run waits for shard 0 if it remembers its holder.
const registerTimeout = 2 * time.Second

// registerCLI returns the holder of the commands whose journals are in dir. It remembers the
// answer, because only shard 0 can give it, and holds on other shards must not
// depend on that one. It still asks, in case the holder has been fenced or the catalog restored.
func (r *remote) registerCLI(ctx context.Context, dir string) (*client.Host, error) {
	name, life, err := r.identityOfCommands(dir)
	if err != nil {
		return nil, err
	}
	identity := name + " " + life.String() + " "
	path := dir + ".holder"
	text, _ := os.ReadFile(path) // without it, the run waits for shard 0
	remembered, known := strings.CutPrefix(string(text), identity)
	asking := ctx
	if known {
		var cancel context.CancelFunc
		asking, cancel = context.WithTimeout(ctx, registerTimeout)
		defer cancel()
	}
	for ; ; life.Number++ {
		host, fenced, err := r.registerRunning(asking, &api.RegisterHostRequest{Host: name, BootId: life.String(), LeaveRoom: true}, api.CommandState_COMMAND_STATE_ENDED)
		switch {
		case errors.Is(err, api.QuotaExceeded):
			return r.registerForOneRun(ctx, name, life)
		case known && api.ReasonOf(err).Retryable():
			return r.Host(remembered), nil
		case err != nil:
			return nil, err
		case !fenced:
			if host.ID() != remembered {
				_ = dirs.WriteFile(path, []byte(identity+host.ID())) // the next run tries again
			}
			return host, nil
		case host.ID() == remembered: // There is nothing left to fall back on.
			known, asking = false, ctx
		}
	}
}

// identityOfCommands returns the host and the first life under which the commands with one directory of journals register.
func (r *remote) identityOfCommands(dir string) (host string, _ ids.Life, _ error) {
	machine, errOfMachine := r.machineName()
	hostname, errOfHostname := os.Hostname()
	directory, errOfDirectory := directoryTag(dir)
	if err := cmp.Or(errOfMachine, errOfHostname, errOfDirectory); err != nil {
		return "", ids.Life{}, err
	}
	if r.who != nil && machine == r.who.ID { // The name of an API key's machine says nothing of where the command runs.
		machine += "/" + hostname
	}
	// Without a boot ID all boots share a holder. That is safe, because the journals decide which holds to release.
	boot := cmp.Or(kvfile.BootID(), "unknown")
	return machine + "/cli", ids.Life{Boot: boot, Directory: hostname + "-" + directory, Number: 1}, nil
}

// directoryTag returns a short word that tells a directory from any other, and from a copy of its files.
func directoryTag(dir string) (string, error) {
	identity, err := dirs.Identity(dir)
	sum := sha256.Sum256([]byte(identity))
	return hex.EncodeToString(sum[:6]), err
}

// registerForOneRun is for a machine whose lasting holders take half of its quota, as when
// each command runs in a new container. Shard 0 fences this holder once the run has reported its end and it is empty.
// A fence from here could end a hold that was taken after any listing.
func (r *remote) registerForOneRun(ctx context.Context, name string, life ids.Life) (*client.Host, error) {
	life.Directory += "-" + rand.Text()
	host, _, err := r.registerRunning(ctx, &api.RegisterHostRequest{Host: name, BootId: life.String()}, api.CommandState_COMMAND_STATE_LAST_ENDED)
	return host, err
}
