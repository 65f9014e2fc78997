package sandbox

import (
	"fmt"
	"math"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// MaxNetworkRules bounds a request's allow_network.
	MaxNetworkRules = 128
	// MaxRefused bounds the refused destinations that a sandbox's result names.
	MaxRefused = 16
	// Public is the host of a rule for the whole internet.
	Public = "public"
	// publicOnly ends a rule that reaches only what public does.
	publicOnly = "@" + Public
)

// A NetworkRule is one entry of allow_network or --permit-network. It has one kind of host.
type NetworkRule struct {
	// Name is in lower case. One that begins with a dot stands for every name that ends with it.
	Name      string
	Addresses netip.Prefix
	// Public alone stands for every public address and every name. With a Name or Addresses, it narrows those to that.
	Public              bool
	FirstPort, LastPort uint16
}

// The last label of a name begins with a letter, or a resolver might read the name as an address.
// Compiled, this takes 0.3 MB, which is a tenth of an idle worker's heap.
var hostName = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^([a-z0-9_][a-z0-9_-]{0,62}\.){0,15}[a-z][a-z0-9_-]{0,62}$`)
})

const maxHostNameBytes = 253

// IsHostName is for a name in lower case, with no dot at its end.
func IsHostName(name string) bool {
	return len(name) <= maxHostNameBytes && hostName().MatchString(name)
}

// NetworkRuleForms says what ParseNetworkRule reads.
const NetworkRuleForms = "public, or HOST:PORT, where HOST is a name, *.DOMAIN, an IPv4 address, ADDRESS/BITS or public, and PORT may be FIRST-LAST"

// ParseNetworkRule reads a rule.
func ParseNetworkRule(text string) (r NetworkRule, _ error) {
	rest, narrowed := strings.CutSuffix(strings.ToLower(text), publicOnly)
	if rest == Public {
		rest = fmt.Sprint(Public, ":1-", math.MaxUint16)
	}
	host, ports, _ := strings.Cut(rest, ":")
	first, last, isRange := strings.Cut(ports, "-")
	if !isRange {
		last = first
	}
	r.FirstPort, r.LastPort, r.Public = parsePort(first), parsePort(last), narrowed
	switch {
	case host == Public:
		r.Public = true
	case IsHostName(strings.TrimPrefix(host, "*.")):
		r.Name = strings.TrimPrefix(host, "*")
	case strings.Contains(host, "/"):
		r.Addresses, _ = netip.ParsePrefix(host)
	default:
		r.Addresses, _ = netip.ParsePrefix(host + "/32")
	}
	r.Addresses = r.Addresses.Masked()
	if r.FirstPort == 0 || r.LastPort < r.FirstPort || host != Public && r.Name == "" && !r.Addresses.Addr().Is4() {
		return NetworkRule{}, BadRequest("the destination %.64q must be %s", text, NetworkRuleForms)
	}
	return r, nil
}

// parsePort returns 0 for what is no port.
func parsePort(text string) uint16 {
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return 0
	}
	return uint16(port)
}

func (r NetworkRule) String() string {
	host, ports := r.Name, fmt.Sprint(r.FirstPort)
	if r.LastPort != r.FirstPort {
		ports += fmt.Sprint("-", r.LastPort)
	}
	if r.Public && !r.IsInternet() {
		ports += publicOnly
	}
	switch {
	case r.IsInternet():
		host = Public
	case r.Name == "":
		host = strings.TrimSuffix(r.Addresses.String(), "/32")
	case r.IsWildcard():
		host = "*" + r.Name
	}
	return host + ":" + ports
}

// IsInternet reports whether its host is public.
func (r NetworkRule) IsInternet() bool { return r.Public && r.Name == "" && !r.Addresses.IsValid() }

// IsWildcard reports whether its host is *.DOMAIN.
func (r NetworkRule) IsWildcard() bool { return strings.HasPrefix(r.Name, ".") }

// Names reports whether a name, or all of another rule's wildcard, matches the rule's Name.
func (r NetworkRule) Names(name string) bool {
	return name != "" && r.Name == name || r.IsWildcard() && strings.HasSuffix(name, r.Name)
}

// A Destination is where a sandbox has tried to connect. It has a name or an address.
type Destination struct {
	Name    string
	Address netip.Addr
	Port    uint16
}

func (d Destination) String() string {
	if d.Name != "" {
		return fmt.Sprint(d.Name, ":", d.Port)
	}
	return netip.AddrPortFrom(d.Address, d.Port).String()
}

func (r NetworkRule) matches(d Destination) bool {
	return r.FirstPort <= d.Port && d.Port <= r.LastPort && (r.IsInternet() || r.Names(d.Name) || r.Addresses.Contains(d.Address))
}

// reaches reports whether a connection that the rule matches may go to an address. Whoever owns a name decides what it resolves to.
func (r NetworkRule) reaches(address netip.Addr) bool {
	switch address = address.Unmap(); {
	case r.Public:
		return IsPublic(address)
	case address.IsLoopback():
		return r.Name == "localhost" || r.Addresses.Addr().IsLoopback()
	}
	return isRoutable(address)
}

// A NetworkPolicy is what a sandbox may reach, or what an operator permits sandboxes to ask for. Its zero value has nothing.
type NetworkPolicy []NetworkRule

// ParseNetworkPolicy reads a request's allow_network.
func ParseNetworkPolicy(rules []string) (p NetworkPolicy, _ error) {
	if len(rules) > MaxNetworkRules {
		return nil, BadRequest("allow_network may have %d destinations", MaxNetworkRules)
	}
	err := p.add(rules)
	return p, err
}

func (p *NetworkPolicy) add(rules []string) error {
	for _, text := range rules {
		rule, err := ParseNetworkRule(text)
		if err != nil {
			return err
		}
		*p = append(*p, rule)
	}
	return nil
}

// Matches reports whether a destination is allowed, if it turns out to have a fit address.
func (p NetworkPolicy) Matches(d Destination) bool {
	return slices.ContainsFunc(p, func(r NetworkRule) bool { return r.matches(d) })
}

// Allows reports whether a connection for a destination may go to an address.
func (p NetworkPolicy) Allows(d Destination, address netip.Addr) bool {
	return slices.ContainsFunc(p, func(r NetworkRule) bool { return r.matches(d) && r.reaches(address) })
}

// WithoutPublic has the rules that do not rest on an address being public.
func (p NetworkPolicy) WithoutPublic() NetworkPolicy {
	return slices.DeleteFunc(slices.Clone(p), func(r NetworkRule) bool { return r.Public })
}

// OnlyPublic has as much of each rule as public covers.
func (p NetworkPolicy) OnlyPublic() (narrowed NetworkPolicy) {
	for _, rule := range p {
		holdsAll := func(private netip.Prefix) bool {
			return private.Overlaps(rule.Addresses) && private.Bits() <= rule.Addresses.Bits()
		}
		if rule.Public = true; rule.Name != "localhost" && !slices.ContainsFunc(NotPublic, holdsAll) {
			narrowed = append(narrowed, rule)
		}
	}
	return narrowed
}

// Texts is the inverse of ParseNetworkPolicy.
func (p NetworkPolicy) Texts() (texts []string) {
	for _, rule := range p {
		texts = append(texts, rule.String())
	}
	return texts
}

// Set adds rules, with commas between, as a flag does.
func (p *NetworkPolicy) Set(list string) error { return p.add(strings.Split(list, ",")) }

func (p NetworkPolicy) String() string { return strings.Join(p.Texts(), ",") }

// Type names the flag's value.
func (NetworkPolicy) Type() string { return "destinations" }

// Permit is for an operator's policy. It fails unless one rule covers each of a request's.
// One that only public covers is narrowed in place, so that its worker lets it reach nothing private, and no node's machine.
func (p NetworkPolicy) Permit(rules []string) error {
	asked, err := ParseNetworkPolicy(rules)
	if err != nil {
		return err
	}
	for i, rule := range asked {
		covered := func(r NetworkRule) bool { return r.covers(rule) }
		if slices.ContainsFunc(p, covered) {
			continue
		}
		rule.Public = true
		if rule.Name == "localhost" || !slices.ContainsFunc(p, covered) {
			return apiv1.Errorf(apiv1.Error_forbidden, "sandboxes may not reach %s: see the schedulers' --permit-network", rules[i])
		}
		rules[i] += publicOnly
	}
	return nil
}

func (r NetworkRule) covers(asked NetworkRule) bool {
	switch first := asked.Addresses.Addr(); {
	case asked.FirstPort < r.FirstPort || asked.LastPort > r.LastPort:
		return false
	case r.Public && !asked.Public:
		return false
	case r.IsInternet():
		return !slices.ContainsFunc(NotPublic, asked.Addresses.Overlaps)
	case asked.Name != "":
		return r.Names(asked.Name)
	case first.IsLoopback() && !r.reaches(first):
		return false
	default:
		return r.Addresses.Contains(first) && r.Addresses.Bits() <= asked.Addresses.Bits() && (!asked.Addresses.IsSingleIP() || asked.reaches(first))
	}
}

// NextNetwork returns what a request makes of a sandbox's network.
func NextNetwork(now *apiv1.Network, req *apiv1.SetNetworkRequest) (*apiv1.Network, NetworkPolicy, error) {
	if req.IfVersion != nil && *req.IfVersion != now.GetVersion() {
		return nil, nil, Conflict("another call has changed the network: its version is %d, and not %d", now.GetVersion(), *req.IfVersion)
	}
	policy, err := ParseNetworkPolicy(req.AllowNetwork)
	return &apiv1.Network{AllowNetwork: req.AllowNetwork, Version: now.GetVersion() + 1}, policy, err
}
