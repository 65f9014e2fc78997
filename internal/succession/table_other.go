//go:build !linux

package succession

import "errors"

// NewTable fails, since workers need Linux.
func NewTable() (*Table, error) { return nil, errors.ErrUnsupported }
