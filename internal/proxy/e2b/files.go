package e2b

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A file that is larger than smallFileBytes waits its turn for all the room that it may need, out of maxUploadingBytes. That is
// no more than one scheduler has room for.
const smallFileBytes, maxUploadingBytes = 1 << 20, 256 << 20

func fileTarget(r *http.Request) (target, error) {
	to, err := targetOf(r.Header)
	to.user = cmp.Or(r.URL.Query().Get("username"), to.user)
	return to, err
}

func (s server) download(w http.ResponseWriter, r *http.Request) error {
	to, err := fileTarget(r)
	if err != nil {
		return err
	}
	name, err := s.expandHome(r.Context(), to, r.URL.Query().Get("path"))
	if err != nil {
		return err
	}
	file, err := s.client.ReadFileAs(r.Context(), to.id, to.user, name)
	if err != nil {
		return s.blame(r.Context(), to.id, err)
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(len(file.Content)))
	_, _ = w.Write(file.Content) // it fails only if the caller has gone
	return nil
}

type writtenFile struct {
	Name string `json:"name"`
	Type string `json:"type"`
	Path string `json:"path"`
}

// upload writes the body to a file or, if it is a form, each of its parts. Those are written in turn, since links can
// give one file several names.
func (s server) upload(w http.ResponseWriter, r *http.Request) error {
	to, err := fileTarget(r)
	if err != nil {
		return err
	}
	mostBytes := int64(sandbox.MaxFileBytes)
	if r.ContentLength >= 0 && r.Header.Get("Content-Encoding") == "" {
		mostBytes = min(mostBytes, r.ContentLength)
	}
	ctx := r.Context()
	written, absolute := []writtenFile{}, s.resolver(ctx, to)
	err = eachUpload(r, func(name string, body io.Reader) error {
		name, err := absolute(name)
		if err != nil {
			return err
		}
		file, release, err := s.receive(ctx, name, body, mostBytes)
		if err != nil {
			return err
		}
		defer release()
		written = append(written, writtenFile{path.Base(name), "file", name})
		return s.blame(ctx, to.id, s.client.WriteFileAs(ctx, to.id, to.user, file))
	})
	if err != nil {
		_, _ = io.Copy(io.Discard, r.Body) // a caller that is still sending would see a broken connection, and not the error
		return err
	}
	writeJSON(w, http.StatusOK, written)
	return nil
}

func eachUpload(r *http.Request, write func(name string, body io.Reader) error) error {
	name := r.URL.Query().Get("path")
	if r.Header.Get("Content-Encoding") == "gzip" {
		body, err := gzip.NewReader(r.Body)
		if err != nil {
			return unreadable(err)
		}
		return write(name, body)
	}
	form, err := r.MultipartReader()
	if err != nil {
		return write(name, r.Body)
	}
	for {
		part, err := form.NextPart()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return unreadable(err)
		}
		name := name
		if name == "" {
			if name, err = pathOfPart(r.Header.Get("Content-Type"), part.Header.Get("Content-Disposition")); err != nil {
				return err
			}
		}
		if err := write(name, part); err != nil {
			return err
		}
	}
}

// formEscape is how the SDKs write a quote or a control character in a form. They do not escape a percent sign.
var formEscape = regexp.MustCompile(`%(22|0[1-9A-F]|1[0-9AC-F])`)

// pathOfPart reads the file name of a form's part, with its directories. Python's SDK doubles a backslash, as MIME does.
// JavaScript's FormData does not, and is known by the dashes that begin its boundary.
func pathOfPart(formType, disposition string) (string, error) {
	_, form, _ := mime.ParseMediaType(formType)
	if strings.HasPrefix(form["boundary"], "-") {
		disposition = strings.ReplaceAll(disposition, `\`, `\\`)
	}
	_, part, _ := mime.ParseMediaType(disposition)
	name := part["filename"]
	if escape := formEscape.FindString(name); escape != "" {
		return "", sandbox.BadRequest("write %.200q in a call of its own: among several files, %s may stand for itself or for another character", name, escape)
	}
	return name, nil
}

// receive reads one file of an upload, which may have up to mostBytes. It has its room until release is called.
func (s server) receive(ctx context.Context, name string, body io.Reader, mostBytes int64) (_ *apiv1.File, release func(), _ error) {
	var content bytes.Buffer
	var heldBytes int64
	_, err := io.CopyN(&content, body, smallFileBytes)
	if err == nil {
		if err := s.uploadBytes.Acquire(ctx, mostBytes); err != nil {
			return nil, nil, err
		}
		_, err = io.CopyN(&content, body, sandbox.MaxFileBytes+1-smallFileBytes)
		heldBytes = min(mostBytes, int64(content.Len()))
		s.uploadBytes.Release(mostBytes - heldBytes)
	}
	file, release := &apiv1.File{Path: name, Content: content.Bytes()}, func() { s.uploadBytes.Release(heldBytes) }
	if err != nil && !errors.Is(err, io.EOF) {
		err = unreadable(err)
	} else {
		err = sandbox.CheckFile(file)
	}
	if err != nil {
		release()
		return nil, nil, err
	}
	return file, release, nil
}

func unreadable(err error) error { return sandbox.BadRequest("the upload cannot be read: %v", err) }
