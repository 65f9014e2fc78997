package build

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"unicode/utf8"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"
	"github.com/moby/buildkit/frontend/dockerfile/shell"

	"github.com/swarmbox/swarmbox/internal/images/edit"
)

// maxExpandedBytes bounds what all of a Dockerfile's substitutions may give, since each line can double a variable.
const maxExpandedBytes = 4 << 20

// BuildKit's lexer recurses for each substitution within another, and copies its text.
const maxNested = 500

// A pattern may compare each of its bytes with each of a value's.
const bytePairsPerUnit = 16

var (
	// The first is a substitution that surely holds no other. The second may begin one, even over a line's end.
	flatSubstitution, anySubstitution = regexp.MustCompile("\\$\\{[^$'\"\\\\`{}/\n]*\\}"), regexp.MustCompile("\\$[{\\\\`]")

	hasPattern  = regexp.MustCompile(`\$\{.[^${}:]*[#%/]`)
	replacesAll = regexp.MustCompile(`\$\{[^${}/:]+//`)
	// Such a substitution can square the length of a variable.
	replacesAllWithVariable = regexp.MustCompile(replacesAll.String() + `(?s:\\.|'[^']*'|"[^"]*"|[^}])*\$[\pL\d_{]`)
)

// proxyArgs reach every RUN with no ARG, and are in no key.
var proxyArgs = []string{"HTTP_PROXY", "http_proxy", "HTTPS_PROXY", "https_proxy", "FTP_PROXY", "ftp_proxy", "NO_PROXY", "no_proxy", "ALL_PROXY", "all_proxy"}

const platform = "linux/" + runtime.GOARCH

func platformArgs() map[string]string {
	args := map[string]string{}
	for _, side := range []string{"BUILD", "TARGET"} {
		args[side+"PLATFORM"], args[side+"OS"], args[side+"ARCH"], args[side+"VARIANT"] = platform, "linux", runtime.GOARCH, ""
	}
	return args
}

func checkNesting(text string) error {
	if len(anySubstitution.FindAllStringIndex(flatSubstitution.ReplaceAllString(text, "_"), maxNested+1)) > maxNested {
		return fmt.Errorf("a Dockerfile may have %d substitutions that hold variables, quotes or slashes", maxNested)
	}
	return nil
}

// variables are a shell.EnvGetter that charges for what it gives.
type variables struct {
	values    map[string]string
	bytesLeft *int
	copies    int // how many times a value may be repeated
	// patternBytes is the most that the word's patterns can have, with the values so far.
	patternBytes int
	effort       *edit.Effort
}

func (v *variables) Keys() []string { return slices.Collect(maps.Keys(v.values)) }

func (v *variables) Get(name string) (string, bool) {
	value, found := v.values[name]
	if *v.bytesLeft -= v.copies * len(value); *v.bytesLeft < 0 || v.effort.Spend(v.patternBytes*len(value)/bytePairsPerUnit) != nil {
		return "", true
	}
	if v.patternBytes > 0 {
		v.patternBytes += v.copies * len(value)
	}
	return value, found
}

func (p *planner) expander(lex *shell.Lex, values map[string]string) instructions.SingleWordExpander {
	return func(word string) (string, error) {
		v := &variables{values: values, bytesLeft: &p.bytesLeft, copies: 1, effort: p.effort}
		if hasPattern.MatchString(word) {
			v.patternBytes = len(word)
		}
		if replacesAll.MatchString(word) {
			v.copies = len(word)
		}
		if replacesAllWithVariable.MatchString(word) {
			return "", errors.New("a variable within ${NAME//PATTERN/TEXT} is not served")
		}
		expanded, _, err := lex.ProcessWord(word, v)
		switch {
		case p.bytesLeft < 0:
			return "", fmt.Errorf("the Dockerfile's variables expand to over %d MiB", maxExpandedBytes>>20)
		case !utf8.ValidString(expanded):
			return "", errNotUTF8
		}
		return expanded, cmp.Or(p.effort.Spend(1), err)
	}
}

// expand substitutes variables in an instruction, in place.
func (p *planner) expand(command instructions.Command, values map[string]string) error {
	if c, ok := command.(instructions.SupportsSingleWordExpansion); ok {
		if err := c.Expand(p.expander(p.lex, values)); err != nil {
			return err
		}
	}
	if c, ok := command.(instructions.SupportsSingleWordExpansionRaw); ok {
		heredocs := shell.NewLex('\\')
		heredocs.SkipProcessQuotes = true
		return c.ExpandRaw(p.expander(heredocs, values))
	}
	return nil
}

// declare carries out an ARG. The caller's value comes first, then its default, and then that of an ARG before the first FROM.
func (p *planner) declare(command *instructions.ArgCommand, values map[string]string) (err error) {
	for _, arg := range command.Args {
		value, found := p.req.BuildArgs[arg.Key]
		switch {
		case found:
		case arg.Value != nil:
			if value, err = p.expander(p.lex, values)(*arg.Value); err != nil {
				return err
			}
		default:
			if value, found = p.globals[arg.Key]; !found {
				continue
			}
		}
		values[arg.Key] = value
	}
	return nil
}
