package textfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryMarkedEncodingGivesTheSameText(t *testing.T) {
	for _, saved := range []string{"é\n", "\ufeffé\n", "\xff\xfe\xe9\x00\n\x00", "\xfe\xff\x00\xe9\x00\n"} {
		text, err := Decode([]byte(saved))
		require.NoError(t, err)
		require.Equal(t, "é\n", string(text))
	}
}

func TestWideTextThatCannotBeDecodedIsNamed(t *testing.T) {
	for _, saved := range []string{"a\x00b\x00", "\x00a\x00b", "\xff\xfe\x00\x00a\x00\x00\x00"} {
		_, err := Decode([]byte(saved))
		require.ErrorContains(t, err, "save the file as UTF-8")
	}
}

func TestWindows1252IsKeptAndCanBeRefused(t *testing.T) {
	text, err := Decode([]byte("a\nr\xe9ponses\n"))
	require.NoError(t, err)
	require.Equal(t, "a\nr\xe9ponses\n", string(text))
	require.ErrorContains(t, CheckUTF8(text), "line 2 is not UTF-8")
}

func TestErrorsOfJSONSayWhere(t *testing.T) {
	for text, want := range map[string]string{
		" \r\n":                   "it is empty",
		"{\n\"a\": 1,\n}":         "line 3: invalid character '}'",
		"{\n\"a\": \"1\"\n}":      "line 2: json: cannot unmarshal string",
		"{\n\"a\": 1\n":           "line 2: it ends before",
		"{\"a\": 1}\n\n{}\n":      "line 3: there is text after",
		"{\"b\": 1}":              `unknown field "b"`,
		"{\n\"a\": \"caf\xe9\"\n": "line 2 is not UTF-8",
	} {
		require.ErrorContains(t, UnmarshalJSON([]byte(text), new(struct{ A int })), want)
	}
}
