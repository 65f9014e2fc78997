package registry

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// A registry names the server of its tokens, its realm. We send that the client's password, and send the registry whatever
// token comes back. So a registry that could name any host could have us fetch another's secret for it.

// wellKnownRealms are those of public registries that are on another host, as REGISTRY=HOST.
var wellKnownRealms = []string{"index.docker.io=auth.docker.io", "registry-1.docker.io=auth.docker.io", "registry.gitlab.com=gitlab.com"}

// CheckRealms checks a list of REGISTRY=HOST.
func CheckRealms(realms []string) error {
	for _, pair := range realms {
		registry, realm, _ := strings.Cut(pair, "=")
		if registry == "" || realm == "" || strings.Contains(pair, "/") {
			return fmt.Errorf("%q is not REGISTRY=HOST, where each is HOST[:PORT]", pair)
		}
	}
	return nil
}

// checkHost lets a request go elsewhere than the registry or its realm only if a manifest or a blob has been redirected there.
func (g guard) checkHost(req, first *http.Request) error {
	isForToken := first.URL.RawQuery != "" || first.Method == http.MethodPost // it always names a service, and no other has a query
	if req != first && !isForToken {
		return nil
	}
	host := strings.TrimSuffix(req.URL.Host, ":443")
	isOwn := host == g.registry || req.URL.Scheme == "https" && host == (&url.URL{Host: g.registry}).Hostname()
	if isOwn || slices.Contains(g.realms, g.registry+"="+host) {
		return nil
	}
	return fmt.Errorf("its registry wants a token from another host, which needs the collectors' --registry-realm %s=%s", g.registry, host)
}
