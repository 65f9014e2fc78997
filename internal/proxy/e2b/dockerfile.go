package e2b

import (
	"cmp"
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	defaultImage, defaultUser = "e2bdev/base", "user"
	// E2B makes each user that a template names, and lets the default one use sudo.
	addUser   = `id -u "$0" >/dev/null 2>&1 || useradd -m -s /bin/bash "$0" || adduser -D "$0"`
	allowSudo = `; test -d "/home/$0" || { mkdir -p "/home/$0"; chown "$0" "/home/$0"; }; mkdir -p /etc/sudoers.d; echo "$0 ALL=(ALL:ALL) NOPASSWD: ALL" >"/etc/sudoers.d/$0"`
)

var plainWord = regexp.MustCompile(`^[\w.:/@-]*$`)

// A definition is a template as the SDKs send it.
type definition struct {
	FromImage, FromTemplate string
	FromImageRegistry       struct{ Type, Username, Password string }
	Steps                   []templateStep
	Force                   bool
	StartCmd                string
}

type templateStep struct {
	Type, FilesHash string
	Args            []string
	Force           bool
}

// A dockerfile is a definition, translated.
type dockerfile struct {
	lines []string
	steps []string // what the SDKs call the step of each line
	step  string
	// Until a directory is set, it is the user's home.
	user, dir string
}

func (d *dockerfile) add(format string, args ...any) {
	d.lines, d.steps = append(d.lines, fmt.Sprintf(format, args...)), append(d.steps, d.step)
}

func list(words ...string) []byte {
	encoded, _ := json.Marshal(words) // it cannot fail
	return encoded
}

// quote leaves variables to be expanded.
func quote(text string) string {
	return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(text) + `"`
}

// translate takes the image that the definition starts from, with its config if that is a template. Each upload is a file of the context, under its hash.
func translate(from string, inherited *apiv1.ImageConfig, def definition, labels map[string]uint32, context string) (*dockerfile, error) {
	d := &dockerfile{step: "base", user: defaultUser}
	words := []string{from}
	for i, step := range def.Steps {
		if step.Type == "COPY" {
			words = append(words, step.FilesHash)
			d.add("FROM scratch AS files-%d", i+1)
			d.add("ADD --chown=0:0 ./%s /", step.FilesHash)
		}
	}
	d.add("FROM %s", from)
	if inherited == nil {
		d.add("USER root")
		d.add("RUN %s", list("/bin/sh", "-ec", addUser+allowSudo, defaultUser))
		d.become(defaultUser)
	} else {
		d.user, d.dir = cmp.Or(inherited.User, "root"), inherited.WorkingDir
	}
	for i, step := range def.Steps {
		d.step = strconv.Itoa(i + 1)
		args := append(slices.Clone(step.Args), "", "", "", "")
		switch step.Type {
		case "RUN":
			d.run(cmp.Or(args[1], d.user), "/bin/bash", "-l", "-c", args[0])
		case "COPY":
			words = append(words, cmp.Or(args[2], d.user), args[3])
			d.copy(copyStep{
				stage: "files-" + d.step, upload: filepath.Join(context, filepath.Base(step.FilesHash)),
				source: args[0], destination: args[1], owner: cmp.Or(args[2], d.user), mode: args[3],
			})
		case "ENV":
			for pair := range slices.Chunk(step.Args, 2) {
				words = append(words, pair[0])
				d.add("ENV %s=%s", pair[0], quote(append(pair, "")[1]))
			}
		case "WORKDIR":
			d.dir = args[0]
			d.add("WORKDIR %s", quote(d.dir))
		case "USER":
			if !isNumbered(args[0]) && args[0] != "root" && args[0] != d.user {
				d.run("root", "/bin/sh", "-ec", addUser, args[0])
			}
			d.become(args[0])
		default:
			return nil, sandbox.BadRequest("a step of the type %.20q is not served by Swarmbox", step.Type)
		}
	}
	for name, value := range labels {
		d.add("LABEL %s=%d", name, value)
	}
	if i := slices.IndexFunc(words, func(word string) bool { return !plainWord.MatchString(word) }); i >= 0 {
		return nil, sandbox.BadRequest("%.100q is not a valid name", words[i])
	}
	if i := slices.IndexFunc(d.lines, func(line string) bool { return strings.ContainsAny(line, "\r\n") }); i >= 0 {
		return nil, sandbox.BadRequest("step %s has a line break in a variable or a name, which is not served by Swarmbox", d.steps[i])
	}
	return d, nil
}

func isNumbered(user string) bool {
	_, err := strconv.Atoi(user)
	return err == nil || strings.Contains(user, ":")
}

func (d *dockerfile) run(user string, command ...string) {
	d.add("USER %s", quote(user))
	d.add("RUN %s", list(command...))
	d.add("USER %s", quote(d.user))
}

func (d *dockerfile) become(user string) {
	d.user = user
	d.add("USER %s", quote(user))
	if d.dir == "" && !isNumbered(user) {
		d.add("WORKDIR %s", quote(homeOf(user)))
	}
}

func homeOf(user string) string {
	if user == "root" {
		return "/root"
	}
	return "/home/" + user
}
