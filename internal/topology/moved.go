package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Moved gives the present addresses of some replicas, by the addresses that lists of ledgers have for them. Those lists identify
// the cluster, and so stay as they are. It is written "a:1=d:1,b:1=e:1", and can be used as a flag.
type Moved map[string]string

// MovedIn returns the replicas that a map says have moved.
func MovedIn(m *nodev1.ClusterMap) Moved { return m.GetMoved() }

// Of returns where a listed replica is.
func (m Moved) Of(listed string) string { return cmp.Or(m[listed], listed) }

func (m Moved) String() string {
	var pairs []string
	for _, listed := range slices.Sorted(maps.Keys(m)) {
		pairs = append(pairs, listed+"="+m[listed])
	}
	return strings.Join(pairs, ",")
}

// Set makes Moved a flag.
func (m *Moved) Set(s string) error {
	*m = Moved{}
	for pair := range strings.FieldsFuncSeq(s, func(r rune) bool { return r == ',' }) {
		listed, present, _ := strings.Cut(pair, "=")
		_, listedErr := PeerAddress(listed)
		if _, err := PeerAddress(present); err != nil || listedErr != nil {
			return fmt.Errorf("%q must be HOST:PORT=HOST:PORT", pair)
		}
		(*m)[listed] = present
	}
	return nil
}

// Type names the flag's value in help.
func (Moved) Type() string { return "listed=present" }
