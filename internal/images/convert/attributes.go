package convert

import (
	"archive/tar"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

const (
	// maxPulledAttributeBytes is what one file's attributes may take on a scratch disk, to which a write copies them, beside the
	// overlay's own. There each takes at most attributeOverhead beside its name and value.
	maxPulledAttributeBytes, attributeOverhead = 4000, 24
	// maxAttributeBytes is, by that count, more than a sandbox can give a file. It bounds their number, which must fit in a byte.
	maxAttributeBytes       = 6000
	paxAttribute            = "SCHILY.xattr."
	accessList, defaultList = "system.posix_acl_access", "system.posix_acl_default"
)

// In EROFS, each of these stands for the start of a name.
const userIndex, accessIndex, defaultIndex, securityIndex = 1, 2, 3, 6

// attributesOf returns the extended attributes that a program can see, each as EROFS stores it. The rest are for the host
// that unpacks a layer: its security labels, and orders to its overlay filesystem.
func attributesOf(header *tar.Header, maxBytes int) (entries [][]byte, err error) {
	room := maxBytes
	for _, key := range slices.Sorted(maps.Keys(header.PAXRecords)) {
		name, isAttribute := strings.CutPrefix(key, paxAttribute)
		value := header.PAXRecords[key]
		var index byte
		var rest string
		switch {
		case !isAttribute:
			continue
		case strings.HasPrefix(name, "user."):
			index, rest = userIndex, strings.TrimPrefix(name, "user.")
		case name == "security.capability":
			index, rest = securityIndex, "capability"
		case name == accessList:
			index = accessIndex
			value, err = withOwnIDs(value)
		case name == defaultList:
			index = defaultIndex
			value, err = withOwnIDs(value)
		default:
			continue
		}
		room -= attributeOverhead + len(rest) + len(value)
		switch {
		case err != nil:
			return nil, err
		case len(name) > maxNameBytes || name == "user.":
			return nil, fmt.Errorf("the name of an extended attribute is empty, or longer than %d bytes", maxNameBytes)
		case room < 0:
			return nil, fmt.Errorf("its extended attributes take over %d bytes", maxBytes)
		}
		entries = append(entries, encodeAttribute(index, rest, value))
	}
	return entries, nil
}

func encodeAttribute(index byte, rest, value string) []byte {
	entry := append(le.AppendUint16([]byte{byte(len(rest)), index}, uint16(len(value))), rest+value...)
	return append(entry, make([]byte, -len(entry)&3)...)
}

// recordsOf is the inverse of attributesOf.
func recordsOf(entries []string) map[string]string {
	const headerBytes = 4
	starts := map[byte]string{userIndex: "user.", accessIndex: accessList, defaultIndex: defaultList, securityIndex: "security."}
	records := map[string]string{}
	for _, entry := range entries {
		if len(entry) < headerBytes {
			continue
		}
		nameEnd := headerBytes + int(entry[0])
		if end := nameEnd + int(le.Uint16([]byte(entry[2:headerBytes]))); end <= len(entry) {
			records[paxAttribute+starts[entry[1]]+entry[headerBytes:nameEnd]] = entry[nameEnd:end]
		}
	}
	return records
}

func withOwnIDs(accessList string) (string, error) {
	list := []byte(accessList)
	err := MapAccessList(list, sandbox.OwnID)
	return string(list), err
}

// MapAccessList changes the users and groups that an access list names. linux/posix_acl_xattr.h defines its form.
func MapAccessList(list []byte, to func(id uint32) uint32) error {
	const headerBytes, entryBytes, namedUser, namedGroup = 4, 8, 0x02, 0x08
	if len(list)%entryBytes != headerBytes {
		return errors.New("its access list is malformed")
	}
	for entry := range slices.Chunk(list[headerBytes:], entryBytes) {
		if tag := le.Uint16(entry); tag == namedUser || tag == namedGroup {
			le.PutUint32(entry[4:], to(le.Uint32(entry[4:])))
		}
	}
	return nil
}
