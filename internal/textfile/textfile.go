// Package textfile reads text as people's editors and shells save it.
package textfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read is os.ReadFile and Decode. Its errors name the file.
func Read(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, err := Decode(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

// Decode drops a byte order mark, and turns UTF-16 that has one into UTF-8. Other bytes stay as they are, since
// a comment in Windows-1252 does no harm. Where every character counts, call CheckUTF8 too.
func Decode(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, err
	}
	if at := bytes.IndexByte(text, 0); at >= 0 {
		return nil, fmt.Errorf("line %d has a zero byte, as in UTF-32, or UTF-16 with no byte order mark: save the file as UTF-8", lineAt(text, at))
	}
	return text, nil
}

// CheckUTF8 refuses text in an encoding of one byte to a character, since nothing says which it is.
func CheckUTF8(text []byte) error {
	number := 0
	for line := range bytes.Lines(text) {
		if number++; !utf8.Valid(line) {
			return fmt.Errorf("line %d is not UTF-8, and may be Windows-1252: save the file as UTF-8", number)
		}
	}
	return nil
}

// UnmarshalJSON decodes one JSON value that has no unknown field. Errors of syntax and of type give their line.
func UnmarshalJSON(text []byte, into any) error {
	if err := CheckUTF8(text); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", lineAt(text, int(syntax.Offset)-1), err)
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("line %d: %w", lineAt(text, int(wrong.Offset)-1), err)
	}
	switch {
	case errors.Is(err, io.EOF):
		return errors.New("it is empty")
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("line %d: it ends before its closing brace", lineAt(text, len(text)-1))
	case err != nil:
		return err
	}
	if rest := bytes.TrimSpace(text[decoder.InputOffset():]); len(rest) > 0 {
		return fmt.Errorf("line %d: there is text after the closing brace", lineAt(text, bytes.LastIndex(text, rest)))
	}
	return nil
}

// lineAt counts from 1.
func lineAt(text []byte, offset int) int {
	return 1 + bytes.Count(text[:min(max(offset, 0), len(text))], []byte("\n"))
}
