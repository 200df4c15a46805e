package client_test

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestClientLearnsAReplacementGateway(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t)
	var registered atomic.Pointer[[]api.Gateway]
	var listCount atomic.Int32
	original := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = json.NewEncoder(writer).Encode(api.GatewayList{Gateways: *registered.Load()})
		if request.URL.Path == "/v1/fleet/gateways" {
			listCount.Add(1)
		}
	}))
	defer original.Close()
	// The test certificate has these names.
	gateways := []api.Gateway{{Name: "127.0.0.1"}, {Name: "example.com", APIAddress: cluster.Gateways[0].Listener.Addr().String()}}
	registered.Store(new(gateways[:1]))
	profile := cluster.NewProfile(apitest.Engineer)
	profile.Gateways = []api.ProfileGateway{{Name: gateways[0].Name, APIURL: original.URL}}
	c, err := client.New(profile)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for deadline := time.Now().Add(time.Minute); len(c.GetGateways()) == 1 && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if _, _ = c.SelectGateway(t.Context()); listCount.Load() > 0 {
			registered.Store(&gateways)
		}
	}
	original.Close()
	if _, err := c.GetStatus(t.Context()); err != nil {
		t.Errorf("after the original gateway stopped: %v", err)
	}
}

// answerLookup answers one DNS query on a stream after delay, with 127.0.0.1.
func answerLookup(connection net.Conn, delay time.Duration) {
	defer connection.Close()
	buffer := make([]byte, 1024)
	count, _ := connection.Read(buffer)
	var message dnsmessage.Message
	if count < 2 || message.Unpack(buffer[2:count]) != nil {
		return
	}
	time.Sleep(delay)
	message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
	if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
		message.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}}}}
	}
	packed, _ := message.Pack()
	_, _ = connection.Write(append([]byte{0, byte(len(packed))}, packed...))
}

// The first lookup of this process, and those beside it, are answered 5.5 s after it, as when the first name server is down.
func init() {
	getAnswerTime := sync.OnceValue(func() time.Time { return time.Now().Add(5500 * time.Millisecond) })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go answerLookup(far, time.Until(getAnswerTime()))
		return near, nil
	}}
}

func TestSlowNameServerOnlyDelaysACall(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t)
	profile := cluster.NewProfile(apitest.Engineer)
	profile.Gateways = profile.Gateways[:1]
	profile.Gateways[0].APIURL = strings.Replace(profile.Gateways[0].APIURL, "127.0.0.1", "gateway.test.", 1)
	c, err := client.New(profile)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.GetStatus(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestOverrideReachesAGatewayThatTheProfileLacks(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t)
	added := api.Gateway{Name: "example.com", APIAddress: cluster.Gateways[0].Listener.Addr().String()}
	original := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(api.GatewayList{Gateways: []api.Gateway{{Name: "127.0.0.1"}, added}})
	}))
	defer original.Close()
	profile := cluster.NewProfile(apitest.Operator)
	profile.Gateways = []api.ProfileGateway{{Name: "127.0.0.1", APIURL: original.URL}}
	c, err := client.New(profile)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if result, err := c.OverrideRecovery(t.Context(), added.Name, ""); err != nil || result.Gateway == "" {
		t.Errorf("OverrideRecovery returned %+v and %v, expected the added gateway's result", result, err)
	}
	if _, err := c.OverrideRecovery(t.Context(), "unknown", ""); err == nil {
		t.Error("OverrideRecovery accepted an unregistered gateway")
	}
}
