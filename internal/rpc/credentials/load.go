package credentials

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/textfile"
)

// The files of a directory of credentials.
const (
	CAFile    = "ca.pem"
	CertFile  = "cert.pem"
	KeyFile   = "key.pem"
	TokenFile = "token"
	// tokenHashesFile lists the SHA-256 of each token that a scheduler accepts, one to a line.
	tokenHashesFile = "token-hashes"
	// tagSecretFile has what a scheduler gives clients to seal their tags with. It outlasts tokens and certificates.
	tagSecretFile = "tag-secret"
)

// Node is one node's credentials.
type Node struct {
	Identity
	// Dir holds CAFile, CertFile and KeyFile, for libraries that want paths.
	Dir string
	// TagSecret is set for a scheduler.
	TagSecret []byte

	certificate tls.Certificate
	authority   *x509.CertPool
	tokenHashes map[string]bool
}

// LoadNode reads a directory that Issue made, and checks that it is fit for role.
func LoadNode(dir string, role Role) (*Node, error) {
	n, err := Load(dir)
	if err != nil {
		return nil, err
	}
	if n.Role != role {
		return nil, fmt.Errorf("%s holds a %s's credentials, and this is a %s", dir, n.Role, role)
	}
	return n, nil
}

// Load reads a directory that Issue made for any role.
func Load(dir string) (*Node, error) {
	certificate, err := loadKeyPair(dir)
	if err != nil {
		return nil, fmt.Errorf("reading credentials: %w", err)
	}
	authority, err := loadAuthority(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	leaf := certificate.Leaf
	n := &Node{
		Identity: identityOf(leaf.Subject.OrganizationalUnit, leaf.Subject.CommonName),
		Dir:      dir, certificate: certificate, authority: authority,
	}
	if _, err := leaf.Verify(x509.VerifyOptions{Roots: authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return nil, fmt.Errorf("credentials in %s: %w", dir, err)
	}
	if n.Role == Scheduler {
		err = errors.Join(n.loadTokenHashes(), n.loadTagSecret())
	}
	return n, err
}

func (n *Node) loadTagSecret() error {
	path := filepath.Join(n.Dir, tagSecretFile)
	data, err := textfile.Read(path)
	if err != nil {
		return fmt.Errorf("reading credentials: %w; `swarmbox credentials` makes that file, and every scheduler needs the same one", err)
	}
	n.TagSecret = bytes.TrimSpace(data)
	if len(n.TagSecret) == 0 {
		return fmt.Errorf("%s is empty: copy another scheduler's", path)
	}
	return nil
}

func (n *Node) loadTokenHashes() error {
	path := filepath.Join(n.Dir, tokenHashesFile)
	data, err := textfile.Read(path)
	if err != nil {
		return fmt.Errorf("reading credentials: %w", err)
	}
	n.tokenHashes = map[string]bool{}
	for i, line := range strings.Split(string(data), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		hash, err := hex.DecodeString(line)
		if err != nil || len(hash) != sha256.Size {
			// The line is not shown, since it may be a token.
			return fmt.Errorf("line %d of %s is neither a SHA-256 in hexadecimal nor a comment that begins with #", i+1, path)
		}
		n.tokenHashes[hex.EncodeToString(hash)] = true
	}
	if len(n.tokenHashes) == 0 {
		return fmt.Errorf("%s lists no token", path)
	}
	return nil
}

// Expiry is when other nodes stop accepting this one.
func (n *Node) Expiry() time.Time { return n.certificate.Leaf.NotAfter }

// MutualTLS is for both ends of a connection between nodes. It shows that the other end belongs to
// the cluster; what it may do depends on PeerOf.
func (n *Node) MutualTLS() *tls.Config {
	config := n.PublicTLS()
	config.RootCAs, config.ServerName = n.authority, AnyNodeHost
	config.ClientCAs, config.ClientAuth = n.authority, tls.RequireAndVerifyClientCert
	return config
}

// PublicTLS is for serving clients, which have tokens rather than certificates.
func (n *Node) PublicTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{n.certificate}, SessionTicketsDisabled: true}
}

// Admits says whether an Authorization header bears a client's token. Only hashes are compared,
// so the time that it takes says nothing about a token.
func (n *Node) Admits(authorization string) bool {
	token := Bearer(authorization)
	return token != "" && n.tokenHashes[HashToken(token)]
}

// AdmitsHash is Admits for the hash of a token.
func (n *Node) AdmitsHash(hash string) bool { return n.tokenHashes[strings.ToLower(hash)] }

// Bearer returns the token of an Authorization header, if it has one.
func Bearer(authorization string) string {
	if scheme, token, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}

// NewToken draws a token.
func NewToken() string { return string(bytes.TrimSpace(newSecret())) }

// HashToken returns all that a node keeps of a token.
func HashToken(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

// Client is a client's credentials.
type Client struct {
	// TLS trusts the cluster's schedulers, at any address, and nothing else.
	TLS   *tls.Config
	Token string
}

// LoadClient returns nil when given neither a file nor a token.
func LoadClient(caFile, token string) (*Client, error) {
	// A shell's $(cat token) keeps the file's byte order mark, and drops the zero bytes of UTF-16.
	for _, mark := range []string{"\ufeff", "\xff\xfe", "\xfe\xff"} {
		token = strings.TrimPrefix(token, mark)
	}
	token = strings.TrimSpace(token)
	switch {
	case strings.ContainsFunc(token, func(r rune) bool { return r < ' ' || r > '~' }):
		return nil, errors.New("the token has a character that is not printable ASCII: give its one line, from a file saved as UTF-8")
	case caFile == "" && token == "":
		return nil, nil
	case caFile == "":
		return nil, errors.New("a token is sent only over TLS: give the cluster's ca.pem too (SWARMBOX_CA)")
	case token == "":
		return nil, errors.New("a cluster with TLS needs a token too (SWARMBOX_TOKEN)")
	}
	authority, err := loadAuthority(caFile)
	if err != nil {
		return nil, err
	}
	return &Client{&tls.Config{MinVersion: tls.VersionTLS13, RootCAs: authority, ServerName: Scheduler.Host()}, token}, nil
}

func loadKeyPair(dir string) (tls.Certificate, error) {
	certificate, certErr := textfile.Read(filepath.Join(dir, CertFile))
	key, keyErr := textfile.Read(filepath.Join(dir, KeyFile))
	if err := cmp.Or(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

func loadAuthority(file string) (*x509.CertPool, error) {
	data, err := textfile.Read(file)
	if err != nil {
		return nil, fmt.Errorf("reading credentials: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no certificate", file)
	}
	return pool, nil
}
