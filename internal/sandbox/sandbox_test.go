package sandbox

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestAnIDWithAnyCharacterChangedIsNotFound(t *testing.T) {
	id := ID{Cell: 3, Incarnation: 872921634, Seq: 77}
	text := id.String()
	parsed, err := ParseID(text)
	require.NoError(t, err)
	require.Equal(t, id, parsed)
	for i := range text {
		_, err := ParseID(text[:i] + string(text[i]^1) + text[i+1:])
		require.Equal(t, apiv1.Error_not_found, apiv1.ErrorOf(err).GetCode(), "character %d", i)
	}
}

func FuzzParseID(f *testing.F) {
	f.Add(ID{1, 2, 3}.String())
	f.Add("sb-0-0-0-0")
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseID(text); err == nil {
			require.Equal(t, text, id.String())
		}
	})
}

func TestDefaultsDoNotMakeADifferentRequest(t *testing.T) {
	bare := &Spec{Key: "k", Command: []string{"true"}, Env: map[string]string{"A": "1", "B": "2"}}
	spelt := &Spec{Run: DefaultRun, Key: "k", Command: []string{"true"}, Env: map[string]string{"B": "2", "A": "1"}, MemoryMib: DefaultMemoryMiB}
	require.NoError(t, Normalize(bare))
	require.NoError(t, Normalize(spelt))
	require.Equal(t, KeyOf(bare), KeyOf(spelt))
	require.Equal(t, SpecHash(bare), SpecHash(spelt))
	spelt.Env["A"] = "3"
	require.NotEqual(t, SpecHash(bare), SpecHash(spelt))
}

func TestNormalizeRefusesBadRequests(t *testing.T) {
	for name, spoil := range map[string]func(*Spec){
		"no command":       func(s *Spec) { s.Command = nil },
		"NUL in command":   func(s *Spec) { s.Command = []string{"a\x00"} },
		"slash in run":     func(s *Spec) { s.Run = "a/b" },
		"long key":         func(s *Spec) { s.Key = strings.Repeat("k", MaxKeyBytes+1) },
		"NaN timeout":      func(s *Spec) { s.TimeoutS = math.NaN() },
		"negative timeout": func(s *Spec) { s.TimeoutS = -1 },
		"= in env":         func(s *Spec) { s.Env = map[string]string{"A=B": ""} },
		"escaping file":    func(s *Spec) { s.Files = []*apiv1.File{{Path: "a/../../b"}} },
		"absolute output":  func(s *Spec) { s.OutputFiles = []string{"/etc/passwd"} },
		"large stdin":      func(s *Spec) { s.Stdin = make([]byte, MaxSpecBytes) },
	} {
		spec := &Spec{Command: []string{"true"}}
		spoil(spec)
		require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(Normalize(spec)).GetCode(), name)
	}
}

func FuzzNormalize(f *testing.F) {
	seed, _ := (&Spec{Run: "r", Key: "k", Command: []string{"true"}, Files: []*apiv1.File{{Path: "a"}}}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, b []byte) {
		spec := &Spec{}
		if spec.UnmarshalVT(b) == nil && Normalize(spec) == nil {
			hash := SpecHash(spec)
			require.NoError(t, Normalize(spec))
			require.Equal(t, hash, SpecHash(spec))
			require.Positive(t, Resources{1, math.MaxInt64, math.MaxInt64}.Holds(Shape(spec)))
		}
	})
}
