package reply

import (
	"net/netip"
	"strings"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
)

const dnsTTLSeconds = 60

// BuildDNSAnswer returns nil unless query is a DNS query.
func BuildDNSAnswer(registry *fleet.Registry, device netip.Addr, query []byte) []byte {
	var parser dnsmessage.Parser
	request, headerErr := parser.Start(query)
	question, err := parser.Question()
	if headerErr != nil || err != nil || request.Response {
		return nil
	}
	answer := dnsmessage.Message{
		Header:    dnsmessage.Header{ID: request.ID, OpCode: request.OpCode, Response: true, Authoritative: true, RecursionDesired: request.RecursionDesired},
		Questions: []dnsmessage.Question{question},
	}
	name, isInZone := strings.CutSuffix(strings.ToLower(question.Name.String()), fleet.DNSSuffix+".")
	switch payload := registry.ResolveName(device, name); {
	case !isInZone || request.OpCode != 0 || question.Class != dnsmessage.ClassINET:
		answer.RCode, answer.Authoritative = dnsmessage.RCodeRefused, false
	case payload == nil, grant.Check(registry, registry.GetDeviceByAddress(device).Engineer, grant.View(payload)) != nil:
		answer.RCode = dnsmessage.RCodeNameError
	case question.Type == dnsmessage.TypeA:
		answer.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class, TTL: dnsTTLSeconds},
			Body:   &dnsmessage.AResource{A: payload.Address.As4()},
		}}
	}
	encoded, _ := answer.Pack() // A name that cannot be encoded gives nil.
	return encoded
}
