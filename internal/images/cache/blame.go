package cache

import (
	"errors"
	"io/fs"
)

// IsWorkersFault tells a LayerWriter's failure to use the worker's disk from its refusal of an entry.
func IsWorkersFault(err error) bool {
	_, ofDisk := errors.AsType[*fs.PathError](err)
	return ofDisk || errors.Is(err, errFull)
}
