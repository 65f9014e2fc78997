package etcdlog

import (
	"net/http"
	"reflect"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// adapt makes the two changes to a server, before it starts, for which etcd has no setting; see
// journal/ledger-log.md. If a new version moves these fields, every test fails.
func adapt(server *etcdserver.EtcdServer, cfg Config) (clock, error) {
	streams, err := newTransport(cfg, streamTimeout)
	if err != nil {
		return clock{}, err
	}
	transport := *private[rafthttp.Transporter](server, "r", "transport")
	transport.RemoveAllPeers() // they have copies of what is about to change

	// etcd 3.7's own streams never time out: it puts the timeouts in Dial, and then also sets
	// DialContext, which net/http prefers.
	*private[http.RoundTripper](transport, "streamRt") = streams
	c := clock{newPace(cfg.Self, len(cfg.Peers)), server, transport.Send, make(chan time.Time)}
	transport.(*rafthttp.Transport).Raft = c
	ticker := private[*time.Ticker](server, "r", "ticker")
	(*ticker).Stop()
	*ticker = &time.Ticker{C: c.ticker}

	for replica := range cfg.Peers {
		if replica != cfg.Self {
			transport.AddPeer(memberID(replica), []string{cfg.peerURL(replica).String()})
		}
	}
	return c, nil
}

// private returns the address of an unexported field. It panics if there is none of type T.
func private[T any](owner any, path ...string) *T {
	field := reflect.ValueOf(owner).Elem()
	for _, name := range path {
		field = field.FieldByName(name)
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}
