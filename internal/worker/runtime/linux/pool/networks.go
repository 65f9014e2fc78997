package pool

import (
	"os"
	"slices"
	"sync"
)

// A Networks has namespaces that have carried no packet. They keep counts of errors, which a program can set to any number,
// so one that has had a sandbox serves only that sandbox's tenant.
type Networks struct {
	limit int

	mu   sync.Mutex
	idle []idleNetwork // oldest first
}

type idleNetwork struct {
	namespace *os.File
	tenant    *string // nil if it has had no sandbox
}

// Take returns nil if none suits, and the init then makes a namespace. One of another tenant's makes way for that.
// With no tenant, it is for an init that may come to serve any.
func (p *Networks) Take(tenant *string) *os.File {
	namespace := p.pop(func(n idleNetwork) bool { return n.tenant == nil || tenant != nil && *n.tenant == *tenant })
	if namespace == nil && tenant != nil {
		p.pop(func(n idleNetwork) bool { return n.tenant != nil && *n.tenant != *tenant }).Close()
	}
	return namespace
}

func (p *Networks) pop(suits func(idleNetwork) bool) (namespace *os.File) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if at := slices.IndexFunc(p.idle, suits); at >= 0 {
		namespace = p.idle[at].namespace
		p.idle = slices.Delete(p.idle, at, at+1)
	}
	return namespace
}

// Give takes nil too.
func (p *Networks) Give(namespace *os.File, tenant *string) {
	if namespace == nil {
		return
	}
	p.mu.Lock()
	p.idle = append(p.idle, idleNetwork{namespace, tenant})
	p.mu.Unlock()
	p.Trim(p.limit)
}

func (p *Networks) Count() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.idle)
}

// Trim closes the oldest, until so many are left.
func (p *Networks) Trim(left int) {
	for p.Count() > left {
		p.pop(func(idleNetwork) bool { return true }).Close()
	}
}
