package gateway

import (
	"encoding/base64"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

const (
	// tokenHeader takes the cluster's token, for a caller that needs Authorization for the server in a sandbox.
	tokenHeader = "Swarmbox-Token"
	// sourceHeader is on every answer that came from inside a sandbox, and on none of the scheduler's own.
	sourceHeader, fromSandbox = "Swarmbox-Source", "sandbox"
)

// originHeaders would let one sandbox's answer change how a client treats the scheduler's whole address.
var originHeaders = []string{"Set-Cookie2", "Clear-Site-Data", "Alt-Svc", "Strict-Transport-Security", "Service-Worker-Allowed", "Nel", "Report-To"}

// secretsIn returns what a header's value may offer as a token: all of it, what follows a scheme, and a Basic name or password.
func secretsIn(value string) []string {
	_, rest, _ := strings.Cut(value, " ")
	rest = strings.TrimSpace(rest)
	decoded, _ := base64.StdEncoding.DecodeString(rest) // if it is not Basic, this is no token either
	name, password, _ := strings.Cut(string(decoded), ":")
	return []string{value, rest, name, password}
}

// removeTokens takes every header that holds one of the cluster's tokens out of a request, and leaves the application's own
// credentials. It reports false if a token is in the URL too.
func (d door) removeTokens(r *http.Request) bool {
	defer r.Header.Del(tokenHeader)
	if d.node == nil {
		return true
	}
	var tokens []string
	for _, values := range r.Header {
		for _, value := range values {
			tokens = append(tokens, slices.DeleteFunc(secretsIn(value), func(secret string) bool { return !d.isToken(secret) })...)
		}
	}
	holdsToken := func(value string) bool {
		return slices.ContainsFunc(tokens, func(token string) bool {
			return strings.Contains(value, token) || slices.Contains(secretsIn(value), token)
		})
	}
	for name, values := range r.Header {
		r.Header[name] = slices.DeleteFunc(values, holdsToken)
	}
	return !holdsToken(r.RequestURI)
}

// confineHeaders keeps an answer from inside from passing for the scheduler's, or reaching beyond its port's own path.
func confineHeaders(resp *http.Response, prefix string) {
	resp.Header.Set(sourceHeader, fromSandbox)
	resp.Header.Set("Content-Security-Policy", "sandbox allow-scripts allow-forms")
	for _, name := range originHeaders {
		resp.Header.Del(name)
	}
	confineCookies(resp, prefix)
	confineRedirect(resp, prefix)
}

// cookieValue finds a value that browsers take as it is, and that Go's parser would refuse or change. That is one in
// quotes with escapes, as Python's servers write them, or a bare one, such as JSON.
var cookieValue = regexp.MustCompile(`^([^=;]+=)\s*("(?:[^"\\;[:cntrl:]]|\\[\w"\\])*"|[^"\s;[:cntrl:]][^;[:cntrl:]]*)(;.*)?$`)

// hiddenScope finds what a client that also splits at spaces, commas or quotes would take for an attribute.
var hiddenScope = regexp.MustCompile(`(?i)^[^"].*[\s,"]\$?(path|domain)\s*=`)

// confineCookies drops those that cannot be parsed, since clients would each read them in their own way.
func confineCookies(resp *http.Response, prefix string) {
	lines := resp.Header.Values("Set-Cookie")
	resp.Header.Del("Set-Cookie")
	for _, line := range lines {
		var keptValue string
		if parts := cookieValue.FindStringSubmatch(line); parts != nil && !hiddenScope.MatchString(parts[2]) {
			line, keptValue = parts[1]+parts[3], parts[2]
		}
		cookie, err := http.ParseSetCookie(line)
		if err != nil {
			continue
		}
		cookie.Domain = ""
		if strings.HasPrefix(cookie.Path, "/") {
			cookie.Path = prefix + cookie.Path
		} else {
			cookie.Path = "" // which means the request's own directory
		}
		resp.Header.Add("Set-Cookie", strings.Replace(cookie.String(), "=", "="+keptValue, 1))
	}
}

// confineRedirect keeps a redirect below the port's own path, and drops one that leads anywhere else.
func confineRedirect(resp *http.Response, prefix string) {
	sent := resp.Header.Get("Location")
	resp.Header.Del("Location")
	to, err := url.Parse(sent)
	if sent == "" || err != nil {
		return
	}
	to.RawPath = sentPath(to)
	if to = resp.Request.URL.ResolveReference(to); to.Host != resp.Request.URL.Host || climbs.MatchString(to.Path) {
		return
	}
	location := prefix + to.RequestURI()
	if to.Fragment != "" {
		location += "#" + to.EscapedFragment()
	}
	resp.Header.Set("Location", location)
}

// climbs finds a segment "..". Browsers take a backslash for a slash.
var climbs = regexp.MustCompile(`[/\\]\.\.([/\\;]|$)`)

// A confinedWriter is for what a proxy passes on with no call of confineHeaders: interim answers, and trailers.
type confinedWriter struct{ http.ResponseWriter }

func (w confinedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// WriteHeader drops interim answers, which some clients take for the final one. The server sends its own 100 Continue.
// The final header goes out at once. If the body then breaks, a client with no header would blame the scheduler.
func (w confinedWriter) WriteHeader(status int) {
	if status >= http.StatusOK {
		w.ResponseWriter.WriteHeader(status)
		_ = http.NewResponseController(w.ResponseWriter).Flush() // the next write fails too
	}
}

// confineTrailers is called once the body has been written.
func (w confinedWriter) confineTrailers() {
	for _, name := range append([]string{sourceHeader, "Set-Cookie", "Location"}, originHeaders...) {
		delete(w.Header(), name)
		delete(w.Header(), http.TrailerPrefix+name)
	}
}
