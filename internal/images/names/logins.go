package names

import (
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Credentials that are marked if_needed give an image two names, with and without them. The second is asked about only if the
// first fails. So a public image keeps its one record and its mirrors, whoever is logged in.

// choices are the credentials to try, in order. Both are the same if there is no choice.
type choices [2]*apiv1.RegistryAuth

func allChoices(auth *apiv1.RegistryAuth) choices {
	if !auth.GetIfNeeded() || !sandbox.HasCredentials(auth) {
		return choices{auth, auth}
	}
	return choices{{Tenant: auth.Tenant}, auth}
}

// choicesFor puts credentials first while they work, or each create in a private image would wait for a refusal.
func (c *Cache) choicesFor(image string, auth *apiv1.RegistryAuth) choices {
	all := allChoices(auth)
	if !all.hasSecond() {
		return all
	}
	key := sandbox.ImageKeyOf(canonical(image), auth)
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := c.names[key]; n != nil && n.err == nil && n.status.Digest != "" {
		return choices{all[1], all[0]}
	}
	return all
}

func (c choices) hasSecond() bool { return c[0] != c[1] }

// needSecond is false for an image that its registry has given, and that is itself at fault.
func (c choices) needSecond(first answer) bool {
	return c.hasSecond() && first.err != nil && (first.err.Retryable || first.status.GetDigest() == "")
}

// or returns the second answer, unless that would make a refusal of a failure that may pass.
func (a answer) or(second answer) answer {
	if second.err != nil && a.err != nil && a.err.Retryable {
		return a
	}
	return second
}
