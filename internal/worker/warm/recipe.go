package warm

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

var (
	interpreterName = regexp.MustCompile(`^python[0-9.]*$`)
	// Each of these flags takes no value, and does the same to every program.
	plainFlags = regexp.MustCompile(`^-[bBEIOPsu]+$`)
	// These variables are settings of the interpreter or its libraries, so each value has templates of its own. A template gets
	// no other variable of a job's, which might be a secret.
	settingName = regexp.MustCompile(`^(PATH|HOME|LANG|LANGUAGE|LOCPATH|GCONV_PATH|TZ|TZDIR|LD_LIBRARY_PATH|GLIBC_TUNABLES|` +
		`PYTHON(PATH|HOME|HASHSEED|UNBUFFERED|DONTWRITEBYTECODE|IOENCODING|UTF8|OPTIMIZE|WARNINGS|NOUSERSITE|SAFEPATH|INTMAXSTRDIGITS|FAULTHANDLER)|` +
		`(LC|MALLOC|OMP|GOMP|KMP|OPENBLAS|MKL|NPY|NUMPY|SYMPY|MPMATH)_.*)$`)
)

// A recipe is all of a job that its template depends on.
type recipe struct {
	key         key
	sandbox     *sandbox.Spec // like the job, with no command, input or variable of its own
	interpreter []string      // with its flags
	modules     []string
}

type key [sha256.Size]byte

func (r recipe) mostColdMiB() int64 { return int64(r.sandbox.MemoryMib) / coldShare }

// recipeOf fails if no template could serve the job. The spec's image has been applied to it.
func recipeOf(spec *sandbox.Spec) (recipe, error) {
	interpreter, err := interpreterOf(spec.Command)
	if err != nil {
		return recipe{}, err
	}
	image, env := sandbox.PinnedImage(spec), map[string]string{}
	maps.Copy(env, image.GetConfig().GetEnv())
	if _, found := env["LD_PRELOAD"]; found {
		return recipe{}, errors.New("its image sets LD_PRELOAD")
	}
	for name, value := range spec.Env {
		if settingName.MatchString(name) {
			env[name] = value
		} else if strings.HasPrefix(name, "LD_") {
			return recipe{}, fmt.Errorf("it sets %.64s", name)
		}
	}
	parts := []any{
		sandbox.TenantOf(spec.Run), spec.Root, spec.WritableRoot, string(image.GetFile().GetSha256()), image.GetConfig().GetWorkingDir(), spec.User,
		spec.CpuMillis, spec.MemoryMib, spec.MaxProcesses, env, interpreter, spec.Preload,
	}
	return recipe{
		key: sha256.Sum256(fmt.Appendf(nil, "%#v", parts)), interpreter: interpreter, modules: spec.Preload,
		sandbox: &sandbox.Spec{
			Run: spec.Run, Root: spec.Root, WritableRoot: spec.WritableRoot, Image: spec.Image, PinnedImage: spec.PinnedImage, User: spec.User, Env: env,
			CpuMillis: spec.CpuMillis, CpuRequestMillis: spec.CpuRequestMillis, MemoryMib: spec.MemoryMib, MemoryRequestMib: spec.MemoryRequestMib,
			DiskMib: spec.DiskMib, DiskRequestMib: spec.DiskRequestMib, MaxProcesses: spec.MaxProcesses,
			TimeoutS: makeWithin.Seconds(), MaxResultBytes: maxComplaintBytes,
		},
	}, nil
}

// fixHashSeed gives a job the seed that its template has, whether or not it starts from one.
func fixHashSeed(spec *sandbox.Spec) {
	const name = "PYTHONHASHSEED"
	if _, found := spec.Env[name]; !found {
		env := map[string]string{name: "0"} // a snapshot's record shares the old map
		maps.Copy(env, spec.Env)
		spec.Env = env
	}
}

// interpreterOf returns the part of a command that comes before its script, -c, -m or -.
func interpreterOf(command []string) ([]string, error) {
	if len(command) == 0 || !interpreterName.MatchString(path.Base(command[0])) {
		return nil, errors.New("its command does not begin with python")
	}
	words := 1
	for words < len(command) && plainFlags.MatchString(command[words]) {
		words++
	}
	if rest := command[words:]; len(rest) > 0 && strings.HasPrefix(rest[0], "-") && rest[0] != "-" {
		if len(rest) < 2 || rest[0] != "-c" && rest[0] != "-m" {
			return nil, fmt.Errorf("it gives Python the option %.64s", rest[0])
		}
	}
	return slices.Clone(command[:words]), nil
}
