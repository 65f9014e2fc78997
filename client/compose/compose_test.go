package compose

import (
	"archive/tar"
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

func write(t *testing.T, files map[string]string) (dir string) {
	dir = t.TempDir()
	for name, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644))
	}
	return dir
}

func load(t *testing.T, dir string) (*client.Project, error) {
	return Load(t.Context(), Options{Files: []string{filepath.Join(dir, "compose.yaml")}, Env: []string{"TAG=7", "SWARMBOX_TOKEN=secret"}})
}

const everything = `
x-shared: &shared {init: true, restart: "no"}
services:
  db:
    <<: *shared
    image: postgres:${TAG}
    container_name: pg
    env_file: db.env
    environment: [FROM_DOTENV=$WORD, SWARMBOX_TEST_UNSET, SWARMBOX_TOKEN]
    ports: ["5432:5432"]
    networks: {back: {aliases: [store]}}
    healthcheck: {test: pg_isready -q, interval: 2s, retries: 9, start_period: 1m}
    deploy: {resources: {limits: {cpus: "0.5", memory: 1G}, reservations: {memory: 64M}}}
    volumes: [data:/var/lib/data/]
  main:
    build: {context: ./app, args: {A: b}}
    image: ours
    entrypoint: []
    command: sleep "1 2"
    tty: true
    privileged: false
    networks: [default, back]
    depends_on: {db: {condition: service_healthy}, absent: {condition: service_started, required: false}}
    volumes: [data:/data:ro]
  absent: {image: x, profiles: [debug], privileged: true}
  tap: {image: ours, network_mode: "service:db", pids_limit: -1}
networks: {back: {internal: true}}
volumes: {data: }
`

func TestAFileBecomesAGroup(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(everything)
	require.NoError(t, err)
	for _, text := range []string{everything, "\ufeff" + strings.ReplaceAll(everything, "\n", "\r\n"), utf16} {
		dir := write(t, map[string]string{"compose.yaml": text, ".env": "\ufeffWORD=hello\r\nTAG=1\r\n", "db.env": "FROM_FILE=yes"})
		p, err := load(t, dir)
		require.NoError(t, err)
		require.JSONEq(t, `{"volumes": [{"name": "volume1"}], "services": [
			{"name": "main", "entrypoint": [""], "command": ["sleep", "1 2"], "openStdin": true, "networks": ["back", "default"],
			 "dependsOn": [{"service": "db", "condition": "healthy"}], "mounts": [{"volume": "volume1", "path": "/data", "readOnly": true}]},
			{"name": "db", "image": "postgres:7", "env": {"FROM_DOTENV": "hello", "FROM_FILE": "yes"}, "networks": ["back"], "internal": true,
			 "aliases": ["pg", "store"], "cpuMillis": 500, "memoryMib": 1024, "memoryRequestMib": 64, "mounts": [{"volume": "volume1", "path": "/var/lib/data"}],
			 "healthCheck": {"command": ["/bin/sh", "-c", "pg_isready -q"], "intervalS": 2, "retries": 9, "startPeriodS": 60}},
			{"name": "tap", "networkOf": "db", "dependsOn": [{"service": "db"}]}]}`, protojson.Format(p.Group))
		build := client.ServiceBuild{Context: dir + "/app", Dockerfile: dir + "/app/Dockerfile", Args: map[string]string{"A": "b"}}
		require.Equal(t, map[string]client.ServiceBuild{"main": build, "tap": build}, p.Builds)
		p.Group.Services[0].Image, p.Group.Services[2].Image = "built", "built"
		require.NoError(t, sandbox.Normalize(&sandbox.Spec{Group: p.Group}))
	}
}

func TestWhatIsNotServedIsRefusedByName(t *testing.T) {
	for keys, refusal := range map[string]string{
		"privileged: true, devices: [/dev/kvm]": "not served: services.a.devices, services.a.privileged",
		"cap_add: [KILL, NET_ADMIN]":            `not served: services.a.cap_add: "NET_ADMIN"`,
		"restart: always":                       `not served: services.a.restart: "always"`,
		"build: {context: ., ssh: [default]}":   "not served: services.a.build.ssh",
		"ulimits: {nofile: 5}":                  "not served: services.a.ulimits",
		"deploy: {replicas: 2}":                 `services.a.deploy.replicas: "2"`,
		"deploy: {resources: {reservations: {devices: [{capabilities: [gpu]}]}}}": "services.a.deploy.resources.reservations.devices",
		"networks: {default: {ipv4_address: 10.0.0.2}}":                           "services.a.networks.default.ipv4_address",
		"network_mode: host":               `network_mode: "host" is not served`,
		"healthcheck: {interval: 1s}":      "needs a test",
		"volumes: [./pipe:/p]":             "a socket, a device or a pipe",
		"volumes: [./large:/p]":            "may have 16 MiB",
		"imagee: x":                        "imagee",
		"build: https://example.com/r.git": "must be a directory",
	} {
		dir := write(t, map[string]string{"compose.yaml": "services: {a: {image: x, " + keys + "}}", "large": ""})
		require.NoError(t, syscall.Mkfifo(dir+"/pipe", 0o600))
		require.NoError(t, os.Truncate(dir+"/large", 1<<40))
		_, err := load(t, dir)
		require.ErrorContains(t, err, refusal)
	}
	_, err := load(t, write(t, map[string]string{"compose.yaml": "services: {a: {image: x, depends_on: {b: {condition: service_started, required: false}}}, b: {image: x}}"}))
	require.ErrorContains(t, err, "depends_on.b.required")
	_, err = load(t, write(t, map[string]string{"compose.yaml": "services: {a: {image: x}, b: {image: x}}"}))
	require.ErrorContains(t, err, `name the main service, which must be one of ["a" "b"]`)
}

func TestBindsOfOneDirectoryShareACopy(t *testing.T) {
	dir := write(t, map[string]string{"task/conf/a.ini": "a", "lone": "b", "compose.yaml": `
services:
  z: {image: x, depends_on: [y], volumes: [./link/conf/a.ini:/a.ini:ro, ./lone:/lone, ./missing:/logs], tmpfs: "/tmp:size=1m"}
  y: {image: x, volumes: [./task:/task, ./missing:/logs, /task/hidden]}`})
	require.NoError(t, os.Symlink("task", dir+"/link"))
	p, err := load(t, dir)
	require.NoError(t, err)
	var mounts []string
	for _, s := range p.Group.Services {
		for _, m := range s.Mounts {
			mounts = append(mounts, s.Name+m.Path+"="+filepath.Join(m.Volume, m.Subpath))
		}
	}
	require.Equal(t, strings.Fields("z/a.ini=volume1/conf/a.ini z/lone=volume2/file z/logs=volume3 z/tmp=volume4 y/task=volume1 y/logs=volume3 y/task/hidden=volume5"), mounts)
	var names []string
	for entries := tar.NewReader(bytes.NewReader(p.Group.Volumes[0].Archive)); ; {
		entry, err := entries.Next()
		if err != nil {
			break
		}
		names = append(names, entry.Name)
	}
	require.Equal(t, []string{".", "conf", "conf/a.ini"}, names)
	require.NoError(t, sandbox.Normalize(&sandbox.Spec{Group: p.Group.CloneVT()}))

	require.NoError(t, os.Chtimes(dir+"/lone", time.Time{}, time.Unix(5, 0)))
	again, err := load(t, dir)
	require.NoError(t, err)
	require.Equal(t, sandbox.SpecHash(&sandbox.Spec{Group: p.Group}), sandbox.SpecHash(&sandbox.Spec{Group: again.Group}))
}

func TestBindsOfADirectoryThatIsYetToBeMadeShareItToo(t *testing.T) {
	p, err := load(t, write(t, map[string]string{"task/file": "", "compose.yaml": `
services: {a: {image: x, volumes: [./out:/out, ./out/a/b:/b, ./task:/task, ./task/logs:/logs], tmpfs: "/fixed:size=1m,ro"}}`}))
	require.NoError(t, err)
	var mounts, names []string
	for _, m := range p.Group.Services[0].Mounts {
		mounts = append(mounts, filepath.Join(m.Volume, m.Subpath))
		require.Equal(t, m.Path == "/fixed", m.ReadOnly)
	}
	require.Equal(t, strings.Fields("volume1 volume1/a/b volume2 volume2/logs volume3"), mounts)
	for _, volume := range p.Group.Volumes[:2] {
		entries := tar.NewReader(bytes.NewReader(volume.Archive))
		for entry, err := entries.Next(); err == nil; entry, err = entries.Next() {
			names = append(names, entry.Name)
		}
	}
	require.Equal(t, strings.Fields(". a a/b . file logs"), names)
	require.NoError(t, sandbox.Normalize(&sandbox.Spec{Group: p.Group}))
}

func TestAFileThatIsEndlessOrHugeIsRefusedUnread(t *testing.T) {
	const service = "services: {a: {image: x}}"
	for place, files := range map[string]map[string]string{
		"compose.yaml": {},
		".env":         {"compose.yaml": service},
		"env_file":     {"compose.yaml": "services: {a: {image: x, env_file: [/dev/null, {path: env_file, required: false}]}}"},
		"included":     {"compose.yaml": "include: [included]"},
		"extended":     {"compose.yaml": "services: {a: {extends: {file: extended, service: a}}}"},
		"sub/.env":     {"compose.yaml": "include: [sub/c.yaml]", "sub/c.yaml": service},
		"variables":    {"compose.yaml": "include: [{path: sub/c.yaml, env_file: variables}]", "sub/c.yaml": service},
		"sub/named":    {"compose.yaml": "include: [sub/c.yaml]", "sub/c.yaml": "include: [$NAME]", "sub/.env": "NAME=named"},
		"overlay":      {"compose.yaml": "include: [{path: sub/c.yaml, project_directory: .}]", "sub/c.yaml": "include: [{path: [d.yaml, overlay]}]", "d.yaml": service},
		"sub/base": {
			"compose.yaml": "services: {a: {extends: {file: sub/c.yaml, service: b}}}",
			"sub/c.yaml":   "services: {b: {extends: c}, c: {extends: {file: base, service: d}}}",
		},
	} {
		for refusal, create := range map[string]func(string) error{
			"is a socket, a device or a pipe": func(file string) error { return syscall.Mkfifo(file, 0o600) },
			"is a socket, a device":           func(file string) error { return os.Symlink("/dev/zero", file) },
			"is over 16 MiB":                  func(file string) error { return os.WriteFile(file, make([]byte, sandbox.MaxSpecBytes+1), 0o600) },
		} {
			file := filepath.Join(write(t, files), place)
			require.NoError(t, create(file))
			_, err := load(t, strings.TrimSuffix(file, place))
			require.ErrorContains(t, err, file+" "+refusal)
			require.NoError(t, os.Remove(file))
		}
	}
}

func TestFilesThatAreNotServedAreNotRead(t *testing.T) {
	for text, key := range map[string]string{
		"services: {a: {image: x, label_file: pipe}}":                           "services.a.label_file",
		"{services: {a: {image: x, secrets: [s]}}, secrets: {s: {file: pipe}}}": "services.a.secrets",
		"{services: {a: {image: x, configs: [c]}}, configs: {c: {file: pipe}}}": "services.a.configs",
	} {
		dir := write(t, map[string]string{"compose.yaml": text})
		require.NoError(t, syscall.Mkfifo(dir+"/pipe", 0o600))
		_, err := load(t, dir)
		require.ErrorContains(t, err, key)
	}
}

func TestFilesThatIncludeEachOtherAreRefused(t *testing.T) {
	_, err := load(t, write(t, map[string]string{"compose.yaml": "include: [sub/c.yaml]", "sub/c.yaml": "include: [../compose.yaml]"}))
	require.ErrorContains(t, err, "include cycle")
}

func TestAnEncodingThatCannotBeReadIsNamed(t *testing.T) {
	const service = "services: {a: {image: x, env_file: vars}}"
	for refusal, files := range map[string]map[string]string{
		"compose.yaml: line 2 is not UTF-8":      {"compose.yaml": service + "\n# r\xe9ponses"},
		"vars has a zero byte, as in UTF-16":     {"compose.yaml": service, "vars": "\xff\xfeA\x00=\x001\x00"},
		".env has a zero byte, as in UTF-16":     {"compose.yaml": service, ".env": "\xff\xfeA\x00=\x001\x00"},
		"service a: the variable B is not UTF-8": {"compose.yaml": service, "vars": "A=1 # r\xe9ponses\nB=caf\xe9"},
	} {
		_, err := load(t, write(t, files))
		require.ErrorContains(t, err, refusal)
	}
}
