package runcode

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"io"
	"maps"
	"slices"
	"unicode/utf8"
)

// pieceBytes of output are encoded at a time. JSON may take six bytes for one, and encoding/json holds
// all that it writes.
const pieceBytes = 8 << 10

func (r response) writeJSON(to io.Writer) error {
	w := bufio.NewWriterSize(to, pieceBytes) // it keeps its first error for Flush
	_, _ = w.Write(openObject(r))
	_, _ = w.WriteString(`,"run_result":`)
	if run := r.RunResult; run != nil {
		_, _ = w.Write(openObject(run))
		writeText(w, `,"stdout":"`, run.stdout)
		writeText(w, `","stderr":"`, run.stderr)
		_, _ = w.WriteString(`"}`)
	} else {
		_, _ = w.WriteString("null")
	}
	_, _ = w.WriteString(`,"files":{`)
	for i, path := range slices.Sorted(maps.Keys(r.files)) {
		if i > 0 {
			_ = w.WriteByte(',')
		}
		writeText(w, `"`, []byte(path))
		_, _ = w.WriteString(`":"`)
		encoder := base64.NewEncoder(base64.StdEncoding, w)
		_, _ = encoder.Write(r.files[path])
		_ = encoder.Close()
		_ = w.WriteByte('"')
	}
	_, _ = w.WriteString("}}\n")
	return w.Flush()
}

// openObject encodes a struct without its closing brace.
func openObject(v any) []byte {
	encoded, _ := json.Marshal(v) // its fields are strings and finite numbers
	return bytes.TrimSuffix(encoded, []byte("}"))
}

// writeText writes a prefix as it is, and then the inside of a JSON string.
func writeText(w *bufio.Writer, prefix string, text []byte) {
	_, _ = w.WriteString(prefix)
	for len(text) > 0 {
		n := min(len(text), pieceBytes)
		for extra := 1; extra < utf8.UTFMax && n < len(text) && !utf8.RuneStart(text[n]); extra++ {
			n++
		}
		quoted, _ := json.Marshal(string(text[:n])) // a string cannot fail
		_, _ = w.Write(quoted[1 : len(quoted)-1])
		text = text[n:]
	}
}
