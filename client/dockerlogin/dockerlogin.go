// Package dockerlogin finds the credentials that `docker login` has saved, in Docker's config.json or its credential helpers.
package dockerlogin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/docker/cli/cli/config"
	"github.com/docker/docker-credential-helpers/credentials"
	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// These are variables for tests.
var (
	// keepFor spares each create a helper's process. Helpers give tokens that last for longer.
	keepFor = time.Minute
	// helperTimeout ends a helper that waits for a locked keyring, or for a network that is down.
	helperTimeout = 10 * time.Second
)

// Logins remembers each registry's credentials for a minute. Its zero value is ready, and any goroutine may use it.
type Logins struct{ known sync.Map }

type login struct {
	mu        sync.Mutex
	auth      *apiv1.RegistryAuth
	keptUntil time.Time
	hasFailed bool
}

// Of returns the credentials for a registry such as ghcr.io, or nil if there are none. It suits client.Config.RegistryLogin.
// If they cannot be read, that is logged and the last that could are used. Nobody waits for the next try, so that a
// helper which hangs delays public images only once.
func (l *Logins) Of(registry string) *apiv1.RegistryAuth {
	entry, _ := l.known.LoadOrStore(registry, &login{})
	known := entry.(*login)
	known.mu.Lock()
	defer known.mu.Unlock()
	switch {
	case time.Now().Before(known.keptUntil):
	case !known.hasFailed:
		known.noteLocked(read(registry))
	default:
		known.keptUntil = time.Now().Add(helperTimeout + keepFor)
		go func() {
			auth, err := read(registry)
			known.mu.Lock()
			defer known.mu.Unlock()
			known.noteLocked(auth, err)
		}()
	}
	return known.auth
}

func (l *login) noteLocked(auth *apiv1.RegistryAuth, err error) {
	if l.keptUntil, l.hasFailed = time.Now().Add(keepFor), err != nil; l.hasFailed {
		slog.Warn("Docker's credentials cannot be read", "error", err)
	} else if l.auth = auth; auth.GetPassword() == "" {
		l.auth = nil
	}
}

func read(registry string) (*apiv1.RegistryAuth, error) {
	if registry == name.DefaultRegistry {
		registry = authn.DefaultAuthKey
	}
	file, err := config.Load(os.Getenv(config.EnvOverrideConfigDir))
	if err != nil {
		return nil, err
	}
	if helper := cmp.Or(file.CredentialHelpers[registry], file.CredentialsStore); helper != "" {
		return askHelper("docker-credential-"+helper, registry)
	}
	found, err := file.GetAuthConfig(registry)
	if found.IdentityToken != "" {
		found.Username, found.Password = sandbox.IdentityTokenUser, found.IdentityToken
	}
	return &apiv1.RegistryAuth{Username: found.Username, Password: found.Password, IfNeeded: true}, err
}

// askHelper stands in for Docker's library, which would wait for ever.
func askHelper(program, registry string) (*apiv1.RegistryAuth, error) {
	ctx, cancel := context.WithTimeout(context.Background(), helperTimeout)
	defer cancel()
	helper := exec.CommandContext(ctx, program, "get")
	helper.Stdin, helper.WaitDelay = strings.NewReader(registry), time.Second
	said, err := helper.Output()
	var found credentials.Credentials
	switch {
	case json.Unmarshal(said, &found) == nil && found.Secret != "":
	case err == nil || credentials.IsErrCredentialsNotFoundMessage(strings.TrimSpace(string(said))):
		return nil, nil
	default:
		return nil, fmt.Errorf("%s for %s: %w", program, registry, cmp.Or(ctx.Err(), err))
	}
	return &apiv1.RegistryAuth{Username: found.Username, Password: found.Secret, IfNeeded: true}, nil
}
