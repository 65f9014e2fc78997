package e2b

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"
)

// KeyHeader has the key that E2B's SDKs are given.
const KeyHeader = "X-Api-Key"

// A call for the daemon has these in place of the key.
const sandboxHeader, accessTokenHeader = "E2b-Sandbox-Id", "X-Access-Token"

// AccessTokens is the secret from which each sandbox's access token is made. A token lasts as long as this process.
type AccessTokens []byte

// NewAccessTokens draws a secret.
func NewAccessTokens() AccessTokens { return AccessTokens(rand.Text()) }

func (t AccessTokens) of(id string) string {
	mac := hmac.New(sha256.New, t)
	mac.Write([]byte(id))
	return hex.EncodeToString(mac.Sum(nil))
}

// Admit reports whether a request is a call for a sandbox's daemon, and has that sandbox's token.
func (t AccessTokens) Admit(r *http.Request) bool {
	service, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	forDaemon := service == "health" || service == "files" || service == "process.Process" || service == "filesystem.Filesystem"
	return t != nil && forDaemon && hmac.Equal([]byte(r.Header.Get(accessTokenHeader)), []byte(t.of(r.Header.Get(sandboxHeader))))
}
