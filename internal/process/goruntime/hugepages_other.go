//go:build !linux

package goruntime

func mapCodeInHugePages() {}
