package edit

import (
	"archive/tar"
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
	"github.com/ulikunitz/xz/lzma"

	"github.com/swarmbox/swarmbox/internal/images/convert"
)

// These have room for bzip2's largest block, and for twice the dictionary of xz -9.
const maxSniffedBytes, maxDictionaryBytes = 2 << 20, 128 << 20

func decompress(file io.Reader) (io.ReadCloser, error) {
	buffered := bufio.NewReader(file)
	switch start, _ := buffered.Peek(xz.HeaderLen); { // an error comes again at the next read
	case bytes.HasPrefix(start, []byte("BZh")):
		return io.NopCloser(bzip2.NewReader(buffered)), nil
	case xz.ValidHeader(start):
		plain, err := xz.ReaderConfig{DictCap: maxDictionaryBytes}.NewReader(buffered)
		return io.NopCloser(plain), err
	}
	return convert.Decompress(buffered)
}

// sniff tells a tar archive by its content, as Docker does, and returns the file from its start again.
func sniff(file io.Reader) (_ io.Reader, isArchive bool) {
	var start bytes.Buffer
	plain, err := decompress(io.TeeReader(io.LimitReader(file, maxSniffedBytes), &start))
	if err == nil {
		_, err = tar.NewReader(io.LimitReader(plain, maxSniffedBytes)).Next()
		plain.Close()
	}
	_, isTooLarge := errors.AsType[*lzma.ErrDictSize](err) // which unpack then says
	return io.MultiReader(&start, file), err == nil || isTooLarge || lacksFilter(err) || errors.Is(err, zstd.ErrWindowSizeExceeded)
}

// lacksFilter is true of an xz file that was made with a filter such as --x86. The library has no type for that error.
func lacksFilter(err error) bool {
	return err != nil && strings.HasPrefix(err.Error(), "xz:") && strings.Contains(err.Error(), "filter")
}

// unpack keeps every name and link within the destination, as Docker does.
func (c *copier) unpack(file io.Reader, destination string) error {
	plain, err := decompress(file)
	if err != nil {
		return err
	}
	defer plain.Close()
	if err := c.makeDirectories(destination, plainDirectory); err != nil {
		return err
	}
	c.inArchive = true
	defer func() { c.inArchive = false }()
	charged := &headerReader{Reader: plain, effort: c.effort}
	for archive := tar.NewReader(charged); ; charged.inFile = false {
		header, err := archive.Next()
		switch charged.inFile = true; {
		case err == io.EOF:
			return nil
		case lacksFilter(err):
			return fmt.Errorf("an xz file with a filter other than LZMA2 is not served, so COPY it and RUN tar: %w", err)
		case err != nil:
			return err
		case header.Typeflag == tar.TypeXGlobalHeader || path.Join("/", header.Name) == "/":
			continue
		case header.Typeflag == tar.TypeLink:
			header.Linkname = path.Join(destination, path.Join("/", header.Linkname))
		}
		header.Name = path.Join(destination, path.Join("/", header.Name))
		if err := c.place(destination, header, archive); err != nil {
			return fmt.Errorf("%.200q: %w", header.Name, err)
		}
	}
}
