package history

import (
	"strconv"
	"strings"
	"time"
)

// Tenant is one of a load that has several. Meta lists the default one first.
type Tenant struct {
	Name  string `json:"name"`
	Share uint32 `json:"share"`
	// It offers creates from and until so long after the start.
	From  time.Duration `json:"from_ns"`
	Until time.Duration `json:"until_ns"`
}

// TenantTag begins the keys and runs of the tenant at an index above 0.
func TenantTag(tag string, index int) string { return tag + "+" + strconv.Itoa(index) }

// TenantOf returns the index of a key's tenant.
func TenantOf(key string) int {
	tag, _, _ := strings.Cut(key, "-")
	_, number, _ := strings.Cut(tag, "+")
	index, _ := strconv.Atoi(number) // with none, it is the default tenant's
	return index
}

// Trespass is a call on a sandbox, made with another tenant's token.
type Trespass struct {
	ID, Call       string
	Sent, Returned Time
	// Hidden says that it got not_found, and Revealed that it reached the sandbox or learnt its run.
	Hidden, Revealed bool
}

func (*Trespass) kind() kind { return kindTrespass }

func (r *Trespass) fields(c *codec) {
	c.strings(&r.ID, &r.Call)
	c.times(&r.Sent, &r.Returned)
	c.flags(&r.Hidden, &r.Revealed)
}
