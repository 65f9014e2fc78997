package store

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"

	"github.com/swarmbox/swarmbox/internal/textfile"
)

// awsSettings are what AWS's own tools read from the environment and from the profile in ~/.aws/config. One that is not set is empty.
type awsSettings struct {
	profile, region, endpoint, addressingStyle, caBundle string
}

func readAWSSettings() (awsSettings, error) {
	home, _ := os.UserHomeDir() // a service may have none
	path := cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(home, ".aws", "config"))
	text, err := textfile.Read(path)
	if _, isAbsent := errors.AsType[*fs.PathError](err); err != nil && !isAbsent {
		return awsSettings{}, err
	}
	config, err := ini.LoadSources(ini.LoadOptions{AllowNestedValues: true}, text)
	if err != nil {
		return awsSettings{}, fmt.Errorf("%s: %w", path, err)
	}
	s := awsSettings{profile: cmp.Or(os.Getenv("AWS_PROFILE"), os.Getenv("AWS_DEFAULT_PROFILE"), "default")}
	profile, err := config.GetSection("profile " + s.profile)
	if err != nil {
		profile = config.Section(s.profile)
	}
	value := func(key string) string { return profile.Key(key).String() }
	s.region = cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), value("region"))
	s.caBundle = cmp.Or(os.Getenv("AWS_CA_BUNDLE"), value("ca_bundle"))
	s.addressingStyle = s3Setting(profile, "addressing_style")
	if !strings.EqualFold(cmp.Or(os.Getenv("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"), value("ignore_configured_endpoint_urls")), "true") {
		s.endpoint = cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"),
			s3Setting(config.Section("services "+value("services")), "endpoint_url"), value("endpoint_url"))
	}
	return s, nil
}

// s3Setting reads a line that is indented under "s3 =".
func s3Setting(section *ini.Section, name string) string {
	for _, line := range section.Key("s3").NestedValues() {
		if key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) == name {
			return strings.TrimSpace(value)
		}
	}
	return ""
}

// mayUseRole is false if the only source of a role would be the machine's metadata service, and that is turned off.
func mayUseRole() bool {
	return !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") ||
		cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"), os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")) != ""
}

// trust adds a bundle's authorities to the system's, which include those of SSL_CERT_FILE.
func trust(config *tls.Config, bundle string) error {
	text, err := textfile.Read(bundle)
	if err != nil {
		return fmt.Errorf("the store's CA bundle: %w", err)
	}
	if config.RootCAs == nil {
		if config.RootCAs, err = x509.SystemCertPool(); err != nil {
			return err
		}
	}
	if !config.RootCAs.AppendCertsFromPEM(text) {
		return fmt.Errorf("the store's CA bundle %s holds no certificate", bundle)
	}
	return nil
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
