package compose

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/compose-spec/compose-go/v2/dotenv"
	"github.com/compose-spec/compose-go/v2/loader"
	"github.com/compose-spec/compose-go/v2/types"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// Docker's parser reads each file that it meets to its end, and has no hook for that. So they are all checked before it does.

// checkFiles refuses a file that may have no end, or is too large. It leaves any other fault for the parser to report.
func checkFiles(names ...string) error {
	for _, name := range names {
		switch info, err := os.Stat(name); {
		case err != nil || info.IsDir() || name == os.DevNull:
		case !info.Mode().IsRegular():
			return fmt.Errorf("%s is a socket, a device or a pipe, and must be a plain file", name)
		case info.Size() > sandbox.MaxSpecBytes:
			return fmt.Errorf("%s is over %d MiB, which is too large for a Compose file or its variables", name, sandbox.MaxSpecBytes>>20)
		}
	}
	return nil
}

// checkEnvFiles also refuses UTF-16, as PowerShell writes it, of which the parser would only show the bytes.
func checkEnvFiles(names ...string) error {
	if err := checkFiles(names...); err != nil {
		return err
	}
	for _, name := range names {
		if text, _ := os.ReadFile(name); bytes.IndexByte(text, 0) >= 0 { // the parser reports an error
			return fmt.Errorf("%s has a zero byte, as in UTF-16: save the file as UTF-8", name)
		}
	}
	return nil
}

// references are the keys by which a Compose file makes the parser read others, apart from its services' env_file.
type references struct {
	Include  []types.IncludeConfig `yaml:"include"`
	Services map[string]struct {
		Extends types.ExtendsConfig `yaml:"extends"`
	} `yaml:"services"`
}

// checkReferences checks what a file includes or extends, to any depth. seen has the files that were checked, with their directories.
func checkReferences(ctx context.Context, file types.ConfigFile, dir string, env types.Mapping, seen map[[2]string]bool) error {
	if seen[[2]string{file.Filename, dir}] {
		return nil
	}
	seen[[2]string{file.Filename, dir}] = true
	if err := checkFiles(file.Filename); err != nil {
		return err
	}
	from := func(name string) string {
		if filepath.IsAbs(name) {
			return name
		}
		return filepath.Join(dir, name)
	}
	found := referencesOf(ctx, types.ConfigDetails{ConfigFiles: []types.ConfigFile{file}, WorkingDir: dir, Environment: env.Clone()})
	for _, service := range found.Services {
		if base := service.Extends.File; base != "" {
			if err := checkReferences(ctx, types.ConfigFile{Filename: from(base)}, filepath.Dir(from(base)), env, seen); err != nil {
				return err
			}
		}
	}
	for _, include := range slices.DeleteFunc(found.Include, func(i types.IncludeConfig) bool { return len(i.Path) == 0 }) {
		project := from(cmp.Or(include.ProjectDirectory, filepath.Dir(include.Path[0])))
		var envFiles []string
		for _, name := range include.EnvFile {
			envFiles = append(envFiles, from(name))
		}
		if envFiles == nil {
			envFiles = []string{filepath.Join(project, ".env")}
		}
		if err := checkEnvFiles(envFiles...); err != nil {
			return err
		}
		added, _ := dotenv.GetEnvFromFile(env, envFiles) // .env may be missing
		for _, name := range include.Path {
			if err := checkReferences(ctx, types.ConfigFile{Filename: from(name)}, project, env.Clone().Merge(added), seen); err != nil {
				return err
			}
		}
	}
	return nil
}

// referencesOf follows none of them. It finds none in a file that the parser will refuse.
func referencesOf(ctx context.Context, details types.ConfigDetails) (found references) {
	model, err := loader.LoadModelWithContext(ctx, details, withProjectName, func(o *loader.Options) {
		o.SkipInclude, o.SkipExtends, o.SkipValidation, o.SkipNormalization, o.SkipDefaultValues, o.ResolvePaths = true, true, true, true, true, false
	})
	if err == nil {
		_ = loader.Transform(model, &found)
	}
	return found
}
