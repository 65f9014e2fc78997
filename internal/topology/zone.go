package topology

import (
	"fmt"
	"regexp"
)

// zoneName takes any value of a Kubernetes label.
var zoneName = regexp.MustCompile(`^[A-Za-z0-9._-]{0,63}$`)

// CheckZone accepts an empty name, which means that the zone is not known.
func CheckZone(name string) error {
	if !zoneName.MatchString(name) {
		return fmt.Errorf("a zone's name has at most 63 letters, digits, dots, dashes and underscores, unlike %.80q", name)
	}
	return nil
}
