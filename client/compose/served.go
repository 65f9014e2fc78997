package compose

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"
)

// served has the keys that are served, with all that is below them. A * stands for a name, or for each item of a list.
// After an = come the only values that are served. Those in the second part change nothing that a program could notice here.
var served = strings.Fields(`
	services.*.image  services.*.build.context  services.*.build.dockerfile  services.*.build.args  services.*.build.target
	services.*.entrypoint  services.*.command  services.*.environment  services.*.env_file  services.*.user  services.*.working_dir
	services.*.stdin_open  services.*.tty  services.*.hostname  services.*.container_name  services.*.network_mode
	services.*.networks.*.aliases  services.*.depends_on.*.condition  services.*.depends_on.*.required  services.*.healthcheck
	services.*.cpus  services.*.mem_limit  services.*.mem_reservation  services.*.pids_limit
	services.*.deploy.resources.limits.cpus  services.*.deploy.resources.limits.memory  services.*.deploy.resources.limits.pids
	services.*.deploy.resources.reservations.cpus  services.*.deploy.resources.reservations.memory
	services.*.tmpfs  services.*.volumes.*.type=volume,bind,tmpfs  services.*.volumes.*.source  services.*.volumes.*.target
	services.*.volumes.*.read_only  services.*.volumes.*.bind.create_host_path  services.*.volumes.*.tmpfs.size
	networks.*.internal

	name  networks.*.name  networks.*.labels  networks.*.driver=bridge  networks.*.attachable  volumes.*.name  volumes.*.labels  volumes.*.driver=local
	services.*.expose  services.*.ports  services.*.labels  services.*.annotations  services.*.logging  services.*.profiles  services.*.init
	services.*.pull_policy  services.*.stop_signal  services.*.stop_grace_period  services.*.shm_size  services.*.depends_on.*.restart
	services.*.restart=no  services.*.scale=1  services.*.deploy.replicas=1  services.*.platform=linux,linux/amd64,linux/x86_64
	services.*.cap_add.*=CHOWN,DAC_OVERRIDE,FOWNER,FSETID,KILL,SETGID,SETUID,NET_BIND_SERVICE
	services.*.build.labels  services.*.build.tags  services.*.build.cache_from  services.*.build.cache_to
	services.*.volumes.*.consistency  services.*.volumes.*.bind.selinux
`)

// checkServed names every key that is not served.
func checkServed(parsed *types.Project) error {
	text, err := parsed.MarshalJSON()
	if err != nil {
		return err
	}
	var model map[string]any
	if err := json.Unmarshal(text, &model); err != nil {
		return err
	}
	maps.DeleteFunc(model, func(key string, _ any) bool { return strings.HasPrefix(key, "x-") })
	if refused := unserved(model, "", served); len(refused) > 0 {
		return fmt.Errorf("these Compose keys are not served: %s", strings.Join(slices.Compact(refused), ", "))
	}
	return nil
}

// unserved takes the value of a key, and what is left of the rules that lead to it.
func unserved(value any, key string, rules []string) (refused []string) {
	if slices.Contains(rules, "") {
		return nil
	}
	switch value := value.(type) {
	case nil:
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(value)) {
			refused = append(refused, unserved(value[name], strings.TrimPrefix(key+"."+name, "."), below(rules, name))...)
		}
	case []any:
		for _, item := range value {
			refused = append(refused, unserved(item, key, below(rules, "*"))...)
		}
	default:
		if len(rules) == 0 {
			return []string{key}
		} else if text := fmt.Sprint(value); !slices.Contains(strings.Split(rules[0], ","), text) {
			return []string{fmt.Sprintf("%s: %q", key, text)}
		}
	}
	if len(rules) == 0 && len(refused) > 0 { // the outermost key that is not served says it all
		return []string{key}
	}
	return refused
}

func below(rules []string, name string) (left []string) {
	for _, rule := range rules {
		first, rest := rule, ""
		if at := strings.IndexAny(rule, ".="); at >= 0 {
			first, rest = rule[:at], rule[at+1:]
		}
		if first == name || first == "*" {
			left = append(left, rest)
		}
	}
	return left
}
