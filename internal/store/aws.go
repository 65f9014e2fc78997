package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// configuredRegion looks where AWS's own tools do. It is empty if none is set.
func configuredRegion() string {
	if region := cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")); region != "" {
		return region
	}
	home, _ := os.UserHomeDir() // a service may have none
	config, err := ini.LoadSources(ini.LoadOptions{AllowNestedValues: true}, cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(home, ".aws", "config")))
	if err != nil {
		return ""
	}
	section := "default"
	if profile := cmp.Or(os.Getenv("AWS_PROFILE"), section); profile != section {
		section = "profile " + profile
	}
	return config.Section(section).Key("region").String()
}

// A chain takes the credentials of the first provider that has any. The library's own hides why each failed, and sends requests unsigned.
type chain struct {
	providers []credentials.Provider
	// required is false only for a server that may take unsigned requests, until it has been sent a signed one.
	required bool
	current  credentials.Provider
}

func (c *chain) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	var errs []error
	c.current = nil
	for _, provider := range c.providers {
		value, err := provider.RetrieveWithCredContext(cc)
		if err == nil && value.AccessKeyID != "" {
			c.current, c.required = provider, true
			return value, nil
		}
		errs = append(errs, err)
	}
	if c.required {
		return credentials.Value{}, fmt.Errorf("the store has no credentials: %w", cmp.Or(errors.Join(errs...), errors.New("none are set")))
	}
	return credentials.Value{SignerType: credentials.SignatureAnonymous}, nil
}

func (c *chain) Retrieve() (credentials.Value, error) { return c.RetrieveWithCredContext(nil) }
func (c *chain) IsExpired() bool                      { return c.current == nil || c.current.IsExpired() }
