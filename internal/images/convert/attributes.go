package convert

import (
	"archive/tar"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	// maxAttributeBytes is what one file's attributes may take on a scratch disk, to which a write copies them. There each
	// takes attributeOverhead beside its name and value. That also bounds their number, which must fit in a byte.
	maxAttributeBytes, attributeOverhead = 4000, 24
	paxAttribute                         = "SCHILY.xattr."
	accessList, defaultList              = "system.posix_acl_access", "system.posix_acl_default"
)

// In EROFS, each of these stands for the start of a name.
const userIndex, accessIndex, defaultIndex, securityIndex = 1, 2, 3, 6

// attributesOf returns the extended attributes that a program can see, each as EROFS stores it. The rest are for the host
// that unpacks a layer: its security labels, and orders to its overlay filesystem.
func attributesOf(header *tar.Header) (entries [][]byte, err error) {
	room := maxAttributeBytes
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
			index, err = accessIndex, checkAccessList(value)
		case name == defaultList:
			index, err = defaultIndex, checkAccessList(value)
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
			return nil, fmt.Errorf("its extended attributes take over %d bytes", maxAttributeBytes)
		}
		entry := append(le.AppendUint16([]byte{byte(len(rest)), index}, uint16(len(value))), rest+value...)
		entries = append(entries, append(entry, make([]byte, -len(entry)&3)...))
	}
	return entries, nil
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

// checkAccessList reads the form that linux/posix_acl_xattr.h defines.
func checkAccessList(list string) error {
	const headerBytes, entryBytes, namedUser, namedGroup = 4, 8, 0x02, 0x08
	if len(list)%entryBytes != headerBytes {
		return errors.New("its access list is malformed")
	}
	for entry := range slices.Chunk([]byte(list[headerBytes:]), entryBytes) {
		if tag := le.Uint16(entry); (tag == namedUser || tag == namedGroup) && le.Uint32(entry[4:]) > maxID {
			return fmt.Errorf("its access list names a user or group above %d, which no sandbox has", maxID)
		}
	}
	return nil
}
