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
	"strconv"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// An upload is read in pieces, each paid for first, since it may be compressed. A buffer that grows holds two copies.
const uploadPieceBytes, uploadCopies = 256 << 10, 2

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
	file, err := retry(r.Context(), s.api.ReadFile, &apiv1.ReadFileRequest{Id: to.id, User: to.user, Path: name})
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

// upload writes the body to a file or, if it is a form, each of its parts.
func (s server) upload(w http.ResponseWriter, r *http.Request) error {
	to, err := fileTarget(r)
	if err != nil {
		return err
	}
	sentUs, err := s.sentUs(r.Context(), to.id)
	if err != nil {
		return err
	}
	written := []writtenFile{}
	err = eachUpload(r, func(name string, body io.Reader) error {
		name, err := s.absolute(r.Context(), to, name)
		if err != nil {
			return err
		}
		written = append(written, writtenFile{path.Base(name), "file", name})
		return s.write(r.Context(), to, name, body, sentUs)
	})
	if err != nil {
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
	for count := 1; ; count++ {
		part, err := form.NextPart()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return unreadable(err)
		}
		if count > sandbox.MaxFiles {
			return sandbox.BadRequest("one upload may have %d files, and those have been written", sandbox.MaxFiles)
		}
		// part.FileName would drop the directories.
		_, disposition, _ := mime.ParseMediaType(part.Header.Get("Content-Disposition"))
		if err := write(cmp.Or(name, disposition["filename"]), part); err != nil {
			return err
		}
	}
}

func (s server) write(ctx context.Context, to target, name string, body io.Reader, sentUs int64) error {
	var content bytes.Buffer
	for content.Len() <= sandbox.MaxFileBytes { // WriteFile refuses more
		give, err := budget.Take(ctx, uploadCopies*uploadPieceBytes)
		if err != nil {
			return err
		}
		defer give()
		_, err = io.CopyN(&content, body, uploadPieceBytes)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return unreadable(err)
		}
	}
	file := &apiv1.File{Path: name, Content: content.Bytes()}
	bytesPerSecond := firstBytesPerSecond
	writePromptly := func(ctx context.Context, req *apiv1.WriteFileRequest) (_ *apiv1.Empty, err error) {
		transfer := sandbox.Seconds(float64(len(file.Content)) / float64(bytesPerSecond))
		req.ArriveByUs, err = s.arriveByUs(ctx, to.id, transfer)
		if err != nil {
			return nil, err
		}
		written, err := s.api.WriteFile(ctx, req)
		if isLate(err) {
			bytesPerSecond = max(bytesPerSecond/slowerBy, leastBytesPerSecond)
		}
		return written, err
	}
	return s.change(ctx, to.id, func(call *apiv1.CallID) error {
		_, err := retry(ctx, writePromptly, &apiv1.WriteFileRequest{Id: to.id, User: to.user, File: file, Call: call, SentUs: &sentUs})
		return err
	})
}

func unreadable(err error) error { return sandbox.BadRequest("the upload cannot be read: %v", err) }
