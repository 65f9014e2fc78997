package credentials

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/textfile"
)

const (
	// DefaultValidity is how long a node's certificate lasts, unless the plan says otherwise.
	DefaultValidity   = 2 * 365 * 24 * time.Hour
	authorityValidity = 10 * DefaultValidity
	// A machine whose clock is behind must not refuse a new certificate.
	backdating = 30 * 24 * time.Hour
)

var workerName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*(-\*)?$`)

// A Plan says which credentials a cluster needs.
type Plan struct {
	// Workers are names, or "MACHINE-*" for a machine's numbered workers.
	Workers []string
	// Hosts are the names and addresses at which browsers and curl reach schedulers.
	Hosts    []string
	Validity time.Duration
}

// A Set is the directory that holds all of a cluster's credentials.
type Set string

// RoleDir is the directory for the nodes of a role other than Worker.
func (s Set) RoleDir(role Role) string { return filepath.Join(string(s), string(role)) }

// WorkerDir is the directory for one entry of Plan.Workers.
func (s Set) WorkerDir(name string) string {
	return filepath.Join(string(s), "workers", strings.TrimSuffix(name, "-*"))
}

// ClientDir holds CAFile and TokenFile.
func (s Set) ClientDir() string { return filepath.Join(string(s), "client") }

// ClientSettings returns what a client is configured with.
func (s Set) ClientSettings() (caFile, token string, err error) {
	text, err := textfile.Read(filepath.Join(s.ClientDir(), TokenFile))
	return filepath.Join(s.ClientDir(), CAFile), strings.TrimSpace(string(text)), err
}

// Client loads the client's credentials.
func (s Set) Client() (*Client, error) {
	caFile, token, err := s.ClientSettings()
	if err != nil {
		return nil, err
	}
	return LoadClient(caFile, token)
}

// Issue makes whichever of the plan's directories do not exist. It changes one that does only to renew
// it, which is asked for by removing its CertFile, or to add the schedulers' tagSecretFile.
func (s Set) Issue(plan Plan) error {
	for _, name := range plan.Workers {
		if !workerName.MatchString(name) {
			return fmt.Errorf("%q is neither a worker's name nor of the form MACHINE-*", name)
		}
	}
	a, err := s.openAuthority(cmp.Or(plan.Validity, DefaultValidity))
	if err != nil {
		return err
	}
	newToken := !exists(s.ClientDir())
	err = createDir(s.ClientDir(), func() (files, error) {
		return files{CAFile: a.certPEM, TokenFile: newSecret()}, nil
	})
	if err != nil {
		return err
	}
	errs := []error{s.issueScheduler(a, plan.Hosts, newToken)}
	for _, role := range []Role{Ledger, Collector, Monitor} {
		errs = append(errs, a.issue(s.RoleDir(role), Identity{role, string(role)}, nil, files{}))
	}
	for _, name := range plan.Workers {
		errs = append(errs, a.issue(s.WorkerDir(name), Identity{Worker, name}, nil, files{}))
	}
	return cmp.Or(errs...)
}

// issueScheduler lists the client's token only if that has just been drawn. An older one may have been taken off the list.
func (s Set) issueScheduler(a *authority, hosts []string, newToken bool) error {
	dir, contents := s.RoleDir(Scheduler), files{}
	if !exists(dir) {
		if !newToken {
			return fmt.Errorf("%s is missing, and with it the list of tokens that are accepted, which may no longer have the one in %s. "+
				"Make that directory, copy a scheduler's %s and %s into it, and run this again", dir, s.ClientDir(), tokenHashesFile, tagSecretFile)
		}
		client, err := s.Client()
		if err != nil {
			return err
		}
		contents[tokenHashesFile] = []byte(HashToken(client.Token) + "\n")
		contents[tagSecretFile] = newSecret()
	} else if path := filepath.Join(dir, tagSecretFile); !exists(path) {
		if err := os.WriteFile(path, newSecret(), 0o600); err != nil {
			return err
		}
	}
	return a.issue(dir, Identity{Scheduler, string(Scheduler)}, append([]string{"localhost", "127.0.0.1", "::1"}, hosts...), contents)
}

func newSecret() []byte { return []byte(rand.Text() + rand.Text() + "\n") }

type authority struct {
	tls.Certificate
	certPEM      []byte
	leafValidity time.Duration
}

func (s Set) openAuthority(leafValidity time.Duration) (*authority, error) {
	dir := filepath.Join(string(s), "authority")
	if !exists(dir) && exists(s.ClientDir()) {
		return nil, fmt.Errorf("%s is missing, and a new authority would not match the rest of %s", dir, s)
	}
	err := createDir(dir, func() (files, error) {
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: "Swarmbox authority"}, KeyUsage: x509.KeyUsageCertSign,
			IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		}
		return sign(template, authorityValidity, nil, files{})
	})
	if err != nil {
		return nil, err
	}
	pair, err := loadKeyPair(dir)
	if err != nil {
		return nil, fmt.Errorf("reading the authority: %w", err)
	}
	return &authority{pair, encode("CERTIFICATE", pair.Leaf.Raw), leafValidity}, nil
}

// issue makes a node's directory, or checks that the one already there is what was asked for.
func (a *authority) issue(dir string, who Identity, hosts []string, contents files) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: who.Name, OrganizationalUnit: []string{string(who.Role)}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
		DNSNames:    []string{AnyNodeHost, who.Role.Host()},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	contents[CAFile] = a.certPEM
	write := createDir
	if exists(dir) && !exists(filepath.Join(dir, CertFile)) {
		write = renewDir
	}
	if err := write(dir, func() (files, error) { return sign(template, a.leafValidity, a, contents) }); err != nil {
		return err
	}
	if err := checkIssued(dir, who, hosts); err != nil {
		return fmt.Errorf("%w; remove %s to have it made again", err, filepath.Join(dir, CertFile))
	}
	return nil
}

func checkIssued(dir string, who Identity, hosts []string) error {
	node, err := LoadNode(dir, who.Role)
	if err != nil {
		return err
	}
	if node.Identity != who {
		return fmt.Errorf("the certificate is for %q, not %q", node.Name, who.Name)
	}
	for _, host := range hosts {
		if err := node.certificate.Leaf.VerifyHostname(host); err != nil {
			return err
		}
	}
	return nil
}

// sign adds a new key and its certificate to contents. With no signer, the key signs for itself.
func sign(template *x509.Certificate, validity time.Duration, signer *authority, contents files) (files, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(validity)
	parent, parentKey := template, any(key)
	if signer != nil {
		parent, parentKey = signer.Leaf, signer.PrivateKey
	}
	certDER, certErr := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), parentKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	contents[CertFile], contents[KeyFile] = encode("CERTIFICATE", certDER), encode("PRIVATE KEY", keyDER)
	return contents, errors.Join(certErr, keyErr)
}

func encode(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

type files map[string][]byte

// createDir makes dir, whole or not at all, unless it exists. Only its owner can read it.
func createDir(dir string, generate func() (files, error)) error {
	if exists(dir) {
		return nil
	}
	contents, err := generate()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(dir), 0o700); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(filepath.Dir(dir), ".draft")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	for name, data := range contents {
		if err := os.WriteFile(filepath.Join(draft, name), data, 0o600); err != nil {
			return err
		}
	}
	return os.Rename(draft, dir)
}

// renewDir gives dir a new key and certificate, and leaves its list of tokens as it is. The certificate
// comes last, so that a renewal which was cut short is done again.
func renewDir(dir string, generate func() (files, error)) error {
	contents, err := generate()
	if err != nil {
		return err
	}
	for _, name := range []string{CAFile, KeyFile, CertFile} {
		if err := os.WriteFile(filepath.Join(dir, name), contents[name], 0o600); err != nil {
			return err
		}
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
