package sandbox

import (
	"cmp"
	"crypto/rand"
	"errors"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A Spec is a create request that Normalize has passed.
type Spec = apiv1.CreateRequest

// What a request gets when it does not say.
const (
	DefaultRun         = "default"
	DefaultCPUMillis   = 1000
	DefaultMemoryMiB   = 512
	DefaultTimeout     = time.Hour
	DefaultResultBytes = 1 << 20
)

// Limits on a request.
const (
	MaxNameBytes    = 128
	MaxKeyBytes     = 512
	MaxTagBytes     = 32
	MaxCommandBytes = 1536 << 10 // arguments and environment together; Linux allows 2 MiB
	MaxLabelBytes   = 1024
	MaxFiles        = 1024
	MaxSpecBytes    = 16 << 20
	MaxResultBytes  = 16 << 20
	MaxFileBytes    = 100 << 20 // one ReadFile or WriteFile, or the stdin of one Exec
	MaxTimeout      = 7 * 24 * time.Hour
	MinCPUMillis    = 10
	MinMemoryMiB    = 4
	MaxCreateBatch  = 1000
	MaxExecBatch    = 100
	MaxGetBatch     = 10_000
)

// TryLabel is what the Python SDK adds to a job that it runs again. It must always fit, so up to MaxTryLabelBytes it does
// not count towards MaxLabelBytes.
const TryLabel, MaxTryLabelBytes = "swarmbox.try", 64

// Normalize checks a request and fills in its defaults.
func Normalize(spec *Spec) error {
	spec.Run = cmp.Or(spec.Run, DefaultRun)
	spec.CpuMillis = cmp.Or(spec.CpuMillis, DefaultCPUMillis)
	spec.MemoryMib = cmp.Or(spec.MemoryMib, DefaultMemoryMiB)
	spec.TimeoutS = cmp.Or(spec.TimeoutS, DefaultTimeout.Seconds())
	spec.MaxResultBytes = cmp.Or(spec.MaxResultBytes, DefaultResultBytes)
	if spec.Key == "" {
		spec.Key = rand.Text()
	}

	switch {
	case len(spec.Tag) > MaxTagBytes:
		return BadRequest("tag must be at most %d bytes", MaxTagBytes)
	case spec.Priority > MaxPriority:
		return BadRequest("priority must be from 0 to %d", MaxPriority)
	case spec.CpuMillis < MinCPUMillis:
		return BadRequest("cpu_millis must be at least %d", MinCPUMillis)
	case spec.MemoryMib < MinMemoryMiB:
		return BadRequest("memory_mib must be at least %d", MinMemoryMiB)
	case spec.MaxResultBytes > MaxResultBytes:
		return BadRequest("max_result_bytes must be at most %d", MaxResultBytes)
	case spec.SizeVT() > MaxSpecBytes:
		return BadRequest("the request is %d bytes, and the limit is %d", spec.SizeVT(), MaxSpecBytes)
	case spec.Idle && (len(spec.Command) > 0 || len(spec.Stdin) > 0):
		return BadRequest("an idle sandbox has no command and no stdin")
	case !spec.Idle && !namesProgram(spec.Command) && (spec.Image == "" && spec.Group == nil || len(spec.Command) > 0):
		return errNoProgram
	case spec.Root != "" && !isName(spec.Root):
		return BadRequest("root %s", nameRule)
	}
	if spec.Group != nil {
		if err := normalizeGroup(spec); err != nil {
			return err
		}
	}
	return cmp.Or(CheckRun(spec.Run), CheckKey(spec.Key), CheckTimeout(spec.TimeoutS),
		CheckCommand(spec.Command, spec.Env), checkLabels(spec.Labels), checkFiles(spec), normalizeImage(spec), checkRequests(spec), checkPreload(spec), checkIsolation(spec))
}

const nameRule = "must be 1 to 128 letters, digits or any of - _ . : @ + =, and not only dots"

// CheckRun checks the name of a run, which may be scoped to a tenant.
func CheckRun(scoped string) error {
	if _, run := Unscoped(scoped); !isName(run) {
		return BadRequest("run %s", nameRule)
	}
	return nil
}

// CheckKey checks an idempotency key.
func CheckKey(key string) error {
	if len(key) > MaxKeyBytes || !isText(key) {
		return BadRequest("key must be text of at most %d bytes", MaxKeyBytes)
	}
	return nil
}

// CheckTimeout checks a number of seconds.
func CheckTimeout(seconds float64) error {
	if !(seconds >= 0 && seconds <= MaxTimeout.Seconds()) { // also true of NaN
		return BadRequest("timeout_s must be between 0 and %.0f", MaxTimeout.Seconds())
	}
	return nil
}

// Seconds converts the API's durations.
func Seconds(s float64) time.Duration {
	d := time.Duration(s * float64(time.Second))
	if d == 0 && s > 0 { // since 0 means no limit
		return 1
	}
	return d
}

var errNoProgram = BadRequest("command must name a program")

func namesProgram(command []string) bool { return len(command) > 0 && command[0] != "" }

// CheckCommand checks that a command and its environment could be passed to a program.
func CheckCommand(command []string, env map[string]string) error {
	size := 0
	for i, arg := range command {
		if !isText(arg) {
			return BadRequest("command[%d] must be text with no NUL", i)
		}
		size += len(arg) + 1
	}
	for name, value := range env {
		if name == "" || strings.Contains(name, "=") || !isText(name) || !isText(value) {
			return BadRequest("env %.64q must have a name with no =, and be text with no NUL", name)
		}
		size += len(name) + len(value) + 2
	}
	if size > MaxCommandBytes {
		return BadRequest("command and env are %d bytes, and the limit is %d", size, MaxCommandBytes)
	}
	return nil
}

// CheckFile checks a file of a live sandbox. Its path is resolved inside the sandbox, so any will do.
func CheckFile(file *apiv1.File) error {
	if file.GetPath() == "" || !isText(file.Path) {
		return BadRequest("path must be given, as text with no NUL")
	}
	if len(file.Content) > MaxFileBytes {
		return BadRequest("file too large: the limit is %d bytes", MaxFileBytes)
	}
	return nil
}

func checkLabels(labels map[string]string) error {
	size := 0
	for name, value := range labels {
		if name == "" || !isText(name) || !isText(value) {
			return BadRequest("label %.64q must have a name, and be text with no NUL", name)
		}
		if name != TryLabel || len(name)+len(value) > MaxTryLabelBytes {
			size += len(name) + len(value)
		}
	}
	if size > MaxLabelBytes {
		return BadRequest("labels are %d bytes, and the limit is %d", size, MaxLabelBytes)
	}
	return nil
}

func checkFiles(spec *Spec) error {
	if len(spec.Files) > MaxFiles || len(spec.OutputFiles) > MaxFiles {
		return BadRequest("at most %d files and %d output_files are allowed", MaxFiles, MaxFiles)
	}
	for _, file := range spec.Files {
		if err := checkPath(file.GetPath()); err != nil {
			return BadRequest("file %.64q %v", file.GetPath(), err)
		}
	}
	for _, path := range spec.OutputFiles {
		if err := checkPath(path); err != nil {
			return BadRequest("output file %.64q %v", path, err)
		}
	}
	return nil
}

func checkPath(path string) error {
	if len(path) > 1024 || !isText(path) || !filepath.IsLocal(path) || filepath.Clean(path) == "." {
		return errors.New("must be a path of at most 1024 bytes inside the working directory")
	}
	return nil
}

func isText(s string) bool { return utf8.ValidString(s) && !strings.Contains(s, "\x00") }

func isName(s string) bool {
	for _, c := range []byte(s) {
		alphanumeric := 'a' <= c|0x20 && c|0x20 <= 'z' || '0' <= c && c <= '9'
		if !alphanumeric && strings.IndexByte("-_.:@+=", c) < 0 {
			return false
		}
	}
	return len(s) <= MaxNameBytes && strings.Trim(s, ".") != ""
}
