package sandbox

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestNetworkPolicy(t *testing.T) {
	var policy NetworkPolicy
	require.NoError(t, policy.Set("model.lab:8000,*.Mirror.org:443,10.1.0.0/16:80"))
	require.NoError(t, policy.Set("192.0.2.7:22,0.0.0.0/0:81,127.0.0.0/8:82"))
	for _, bad := range []string{"", "model.lab", "model.lab:*", "*:80", "*.10.0.0.1:80", "10.0.0.0/33:80", "[::1]:80"} {
		require.Error(t, new(NetworkPolicy).Set(bad), bad)
	}
	for code, destinations := range map[apiv1.Error_Code][]string{
		0: {"*.mirror.org:443", "*.a.mirror.org:443", "10.1.2.0/24:80", "MODEL.lab:8000", "files.mirror.org:443", "a.b.mirror.org:443", "10.1.2.3:80", "192.0.2.7:22", "198.51.100.1:81", "127.0.0.1:82"},
		apiv1.Error_forbidden: {
			"model.lab:8001", "x.model.lab:8000", "mirror.org:443", "evilmirror.org:443", "10.2.0.1:80", "192.0.2.8:22", "any.name:81",
			"169.254.169.254:81", "*.org:443", "10.0.0.0/8:80", "model.lab:8000-8001", "public:81", "100.100.100.200:81", "0.0.0.0:81", "224.0.0.1:81",
			"127.0.0.1:81", "127.0.0.0/8:81",
		},
		apiv1.Error_bad_request: {"model.lab", "model.lab:0", "model.lab:70000", "model.lab:9-8", "public:", "10.0.0:80@public", ":80@public", "[::1]:80", "2852039166:81", "a b:80", ":80"},
	} {
		for _, destination := range destinations {
			require.Equal(t, code, apiv1.ErrorOf(policy.Permit([]string{destination})).GetCode(), destination)
		}
	}
	require.Error(t, NetworkPolicy{}.Permit([]string{"model.lab:8000"}))
}

func TestWhatPublicPermits(t *testing.T) {
	var policy NetworkPolicy
	require.NoError(t, policy.Set("public:80-443,model.lab:443"))
	asked := []string{"public:80", "203.0.113.0/24:443", "Model.lab:443", "*.Example.com:80-81"}
	require.NoError(t, policy.Permit(asked))
	require.Equal(t, []string{"public:80", "203.0.113.0/24:443@public", "Model.lab:443", "*.Example.com:80-81@public"}, asked)
	require.NoError(t, policy.Permit(asked))
	for _, rule := range []string{"public", "public:22", "0.0.0.0/0:80", "8.0.0.0/6:80", "10.0.0.1:80", "localhost:80", "127.0.0.1:80", "168.63.129.16:80"} {
		require.Equal(t, apiv1.Error_forbidden, apiv1.ErrorOf(policy.Permit([]string{rule})).GetCode(), rule)
	}
}

func TestWhatANameMayResolveTo(t *testing.T) {
	allows := func(rule, name, address string) bool {
		policy, err := ParseNetworkPolicy([]string{rule})
		require.NoError(t, err)
		return policy.Allows(Destination{Name: name, Port: 443}, netip.MustParseAddr(address))
	}
	for address, want := range map[string]struct{ byName, asPublic bool }{
		"203.0.113.1": {true, true}, "2001:db8::1": {true, true},
		"10.0.0.1": {byName: true}, "::ffff:10.0.0.1": {byName: true}, "100.64.0.1": {byName: true}, "fd00::1": {byName: true},
		"64:ff9b::a00:1": {byName: true}, "2002:a00:1::": {byName: true},
		"127.0.0.1": {}, "::1": {}, "::": {}, "0.0.0.0": {}, "169.254.169.254": {}, "::ffff:169.254.169.254": {}, "fe80::1": {}, "fd00:ec2::254": {},
	} {
		require.Equal(t, want.byName, allows("*.mirror.org:443", "files.mirror.org", address), address)
		require.Equal(t, want.asPublic, allows("*.mirror.org:443@public", "files.mirror.org", address), address)
		require.Equal(t, want.asPublic, allows("public", "files.mirror.org", address), address)
	}
	require.True(t, allows("localhost:443", "localhost", "::1"))
	require.False(t, allows("localhost:443@public", "localhost", "::1"))
}

func TestAnOldCallCannotChangeTheNetwork(t *testing.T) {
	old := &apiv1.SetNetworkRequest{AllowNetwork: []string{"public"}, IfVersion: new(uint32(0))}
	closed, _, err := NextNetwork(nil, &apiv1.SetNetworkRequest{IfVersion: new(uint32(0))})
	require.NoError(t, err)
	_, _, err = NextNetwork(closed, old)
	require.Equal(t, apiv1.Error_conflict, apiv1.ErrorOf(err).GetCode())
}

func TestARetryHasTheSameHashAfterTheOperatorHasNamedItsHost(t *testing.T) {
	hashUnder := func(permitted string) uint64 {
		policy, err := ParseNetworkPolicy([]string{permitted})
		require.NoError(t, err)
		spec := &Spec{AllowNetwork: []string{"Model.Example.com:443"}}
		require.NoError(t, policy.Permit(spec.AllowNetwork))
		return SpecHash(spec)
	}
	require.Equal(t, hashUnder("model.example.com:443"), hashUnder(Public))
}

func TestThePublicPartOfAPolicy(t *testing.T) {
	var permitted NetworkPolicy
	require.NoError(t, permitted.Set("public:443,model.lab:8000,localhost:1,10.1.0.0/16:80,0.0.0.0/0:22"))
	public := permitted.OnlyPublic().Texts()
	require.Equal(t, []string{"public:443", "model.lab:8000@public", "0.0.0.0/0:22@public"}, public)
	require.NoError(t, permitted.Permit(public))
}
