package etcdlog

import (
	"net/http"
	"reflect"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
)

// adapt makes the two changes to a server, before it starts, for which etcd has no setting; see
// journal/ledger-log.md. If a new version moves these fields, every test fails.
func adapt(server *etcdserver.EtcdServer, cfg Config, pace *pace) error {
	streams, err := newTransport(cfg, streamTimeout)
	if err != nil {
		return err
	}
	transport := *private[rafthttp.Transporter](server, "r", "transport")
	transport.RemoveAllPeers() // they are using both fields

	// etcd 3.7's own streams never time out: it puts the timeouts in Dial, and then also sets
	// DialContext, which net/http prefers.
	*private[http.RoundTripper](transport, "streamRt") = streams
	node := private[raft.Node](server, "r", "Node")
	*node = pacedNode{*node, pace, transport.Send}

	for replica := range cfg.Peers {
		if replica != cfg.Self {
			transport.AddPeer(memberID(replica), []string{cfg.peerURL(replica).String()})
		}
	}
	return nil
}

// private returns the address of an unexported field. It panics if there is none of type T.
func private[T any](owner any, path ...string) *T {
	field := reflect.ValueOf(owner).Elem()
	for _, name := range path {
		field = field.FieldByName(name)
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}
