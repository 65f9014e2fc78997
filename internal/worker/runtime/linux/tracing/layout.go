package tracing

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A layout has the offsets of fields of the kernel's structures, in bytes, by names such as "cred.uid".
// Under the name of a tracepoint's typedef it has that type's ID.
type layout map[string]int64

// endOfStructure is the name of a field whose offset is its structure's size.
const endOfStructure = ".(end)"

// In BTF, which Documentation/bpf/btf.rst of Linux describes, each type is three words, and then some more by its kind.
const typeBytes, memberBytes, kindStruct, kindTypedef = 12, 12, 4, 8

var bytesAfterType = [...]struct{ fixed, perMember int }{
	1: {fixed: 4}, 3: {fixed: 12}, kindStruct: {perMember: memberBytes}, 5: {perMember: memberBytes}, 6: {perMember: 8},
	13: {perMember: 8}, 14: {fixed: 4}, 15: {perMember: 12}, 17: {fixed: 4}, 19: {perMember: 12},
}

// readLayout reads the kernel's own description of its types, which is trusted. It takes the first structure of each name.
func readLayout(btf []byte, structures ...string) (layout, error) {
	word := func(b []byte, index int) int { return int(binary.NativeEndian.Uint32(b[4*index:])) }
	const headerBytes, magicAndVersion = 24, 0x01eb9f
	if len(btf) < headerBytes || word(btf, 0) != magicAndVersion {
		return nil, errors.New("the kernel describes its types in an unknown format")
	}
	body := btf[word(btf, 1):]
	types, names := body[word(btf, 2):][:word(btf, 3)], body[word(btf, 4):]
	nameOf := func(entry []byte) string {
		name, _, _ := bytes.Cut(names[word(entry, 0):], []byte{0})
		return string(name)
	}

	found := layout{}
	for id := int64(1); len(types) > 0 && len(structures) > 0; id++ {
		kind, members := word(types, 1)>>24&0x1f, word(types, 1)&0xffff
		if kind >= len(bytesAfterType) {
			return nil, fmt.Errorf("the kernel describes a type of the unknown kind %d", kind)
		}
		if kind == kindTypedef && strings.HasPrefix(nameOf(types), typeOfTracepoint) && slices.Contains(structures, nameOf(types)) {
			found[nameOf(types)] = id
			structures = slices.DeleteFunc(structures, func(s string) bool { return s == nameOf(types) })
		}
		if kind == kindStruct && slices.Contains(structures, nameOf(types)) {
			name := nameOf(types)
			found[name+endOfStructure] = int64(word(types, 2))
			for member := range slices.Chunk(types[typeBytes:][:members*memberBytes], memberBytes) {
				const offsetBits = 0xffffff // the rest is a bit field's width
				found[name+"."+nameOf(member)] = int64(word(member, 2) & offsetBits / 8)
			}
			structures = slices.DeleteFunc(structures, func(s string) bool { return s == name })
		}
		types = types[typeBytes+bytesAfterType[kind].fixed+members*bytesAfterType[kind].perMember:]
	}
	return found, nil
}
