package e2b

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

const allTraffic = "0.0.0.0/0"

type network struct {
	AllowOut, DenyOut  []string
	Rules, EgressProxy map[string]json.RawMessage
	AllowInternet      *bool `json:"allow_internet_access"`
}

// rules returns allow_network as E2B means it, and a narrow form for an operator who does not permit that: port 443, and no internet.
func (n network) rules() (full, narrow []string, _ error) {
	offline := n.AllowInternet != nil && !*n.AllowInternet || slices.Contains(n.DenyOut, allTraffic)
	switch {
	case len(n.Rules)+len(n.EgressProxy) > 0:
		return nil, nil, sandbox.BadRequest("network rules and egress proxies are not served by Swarmbox: see its docs/e2b.md")
	case offline || len(n.AllowOut) > 0:
	case len(n.DenyOut) > 0:
		return nil, nil, sandbox.BadRequest("a deny_out other than %s is not served by Swarmbox: list what is allowed instead", allTraffic)
	default:
		full = []string{sandbox.Public}
	}
	for _, host := range n.AllowOut {
		switch {
		case strings.Contains(host, ":"):
			full, narrow = append(full, host), append(narrow, host)
		case host == allTraffic:
			full, narrow = append(full, sandbox.Public), append(narrow, sandbox.Public+":443")
		case sandbox.IsHostName(strings.ToLower(strings.TrimPrefix(host, "*."))):
			full, narrow = append(full, host+":80", host+":443"), append(narrow, host+":443")
		default:
			full, narrow = append(full, host+":1-65535"), append(narrow, host+":443")
		}
	}
	return full, narrow, nil
}

// apply gives use the full rules, and the narrow ones if those are forbidden.
func (n network) apply(use func(rules []string) error) error {
	full, narrow, err := n.rules()
	if err == nil {
		err = use(full)
	}
	if errors.Is(err, client.ErrForbidden) && !slices.Equal(full, narrow) {
		return use(narrow)
	}
	return err
}

func (s server) updateNetwork(w http.ResponseWriter, r *http.Request) error {
	var request network
	if err := readJSON(r, &request); err != nil {
		return err
	}
	id := r.PathValue("id")
	if err := request.apply(func(rules []string) error {
		_, err := s.client.SetNetwork(r.Context(), id, rules)
		return err
	}); err != nil {
		return s.blame(r.Context(), id, err)
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
